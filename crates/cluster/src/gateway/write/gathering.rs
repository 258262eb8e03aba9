//! Letting concurrent work leave together, without making lone work wait.
//!
//! An item that finds nothing under way leaves at once. Those that come meanwhile leave as one
//! group when it has ended, as in a database's group commit. So groups grow with the load.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_protocol::Priority;
use tokio::sync::Notify;
use tokio::time::sleep;

/// A group waits no longer than this for the one before, which may be stuck on a slow node.
const LONGEST_WAIT: Duration = Duration::from_millis(25);

/// A full group leaves at once, so a sender who fills groups delays nobody else.
const MOST_ITEMS: usize = 256;
const MOST_BYTES: usize = 4 << 20;

/// The items that are waiting, by the kind that they can share a group with.
pub(super) struct Gathering<Kind, Item>(Arc<Mutex<BTreeMap<Kind, Queue<Item>>>>);

/// Whenever there is a queue, a task is sending its groups off.
struct Queue<Item> {
    items: VecDeque<(Item, usize)>,
    bytes: usize,
    has_filled: Arc<Notify>,
}

impl<Kind, Item> Default for Gathering<Kind, Item> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Kind: Ord + Clone + Send + 'static, Item: Send + 'static> Gathering<Kind, Item> {
    /// Has `item`, which takes so many `bytes`, passed to `run` with others of its `kind`.
    /// That goes on even if the caller does not.
    pub(super) fn join<Run: Future<Output = ()> + Send + 'static>(
        &self,
        kind: Kind,
        (item, bytes): (Item, usize),
        run: impl Fn(Vec<Item>) -> Run + Send + 'static,
    ) {
        let has_filled = match self.0.lock().entry(kind.clone()) {
            Entry::Occupied(queue) => return queue.into_mut().push(item, bytes),
            Entry::Vacant(none) => {
                let (items, has_filled) = ([(item, bytes)].into(), Arc::default());
                none.insert(Queue { items, bytes, has_filled }).has_filled.clone()
            }
        };
        let gathering = Self(self.0.clone());
        Priority::current().runtime().spawn(async move {
            while let Some((group, is_next_full)) = gathering.take(&kind) {
                let running = tokio::spawn(run(group));
                if !is_next_full {
                    tokio::select! {
                        biased;
                        _ = running => {}
                        () = has_filled.notified() => {}
                        () = sleep(LONGEST_WAIT) => {}
                    }
                }
            }
        });
    }

    /// The next group, and whether the one after is full already. An empty queue is removed.
    fn take(&self, kind: &Kind) -> Option<(Vec<Item>, bool)> {
        let mut queues = self.0.lock();
        let queue = queues.get_mut(kind)?;
        let (mut group, before) = (Vec::new(), queue.bytes);
        while group.len() < MOST_ITEMS
            && before - queue.bytes < MOST_BYTES
            && let Some((item, bytes)) = queue.items.pop_front()
        {
            queue.bytes -= bytes;
            group.push(item);
        }
        if group.is_empty() {
            queues.remove(kind);
            return None;
        }
        Some((group, queue.is_full()))
    }
}

impl<Item> Queue<Item> {
    fn push(&mut self, item: Item, bytes: usize) {
        let was_full = self.is_full();
        self.items.push_back((item, bytes));
        self.bytes += bytes;
        if self.is_full() && !was_full {
            self.has_filled.notify_one();
        }
    }

    fn is_full(&self) -> bool {
        self.items.len() >= MOST_ITEMS || self.bytes >= MOST_BYTES
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// When each group left and how large it was, if each takes `busy_ms` and items come at `times_ms`.
    async fn departures(busy_ms: u64, times_ms: &[u64]) -> Vec<(u64, usize)> {
        let (gathering, began) = (Gathering::default(), Instant::now());
        let left = Arc::new(Mutex::new(Vec::new()));
        for &time_ms in times_ms {
            tokio::time::sleep_until(began + Duration::from_millis(time_ms)).await;
            let left = left.clone();
            gathering.join((), ((), 1), move |group| {
                left.lock().push((began.elapsed().as_millis() as u64, group.len()));
                sleep(Duration::from_millis(busy_ms))
            });
        }
        sleep(Duration::from_secs(10)).await;
        assert!(gathering.0.lock().is_empty());
        left.lock().clone()
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_item_leaves_at_once_and_those_behind_it_leave_together() {
        assert_eq!(departures(10, &[0, 2, 4, 6, 50]).await, [(0, 1), (10, 3), (50, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_group_that_is_stuck_holds_up_the_next_only_briefly() {
        assert_eq!(departures(5000, &[0, 2, 4]).await, [(0, 1), (25, 2)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_group_waits_for_nothing() {
        let times_ms = [&[0][..], &[2; MOST_ITEMS]].concat();
        assert_eq!(departures(5000, &times_ms).await, [(0, 1), (2, MOST_ITEMS)]);
    }
}
