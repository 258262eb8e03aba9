//! Letting concurrent work leave together, without making lone work wait.
//!
//! An item that finds nothing under way leaves at once. Those that come meanwhile leave as one
//! group when it has ended, as in a database's group commit. So groups grow with the load.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use skyweave_protocol::Priority;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

/// With none, one, two, or more groups under way, the next leaves this long after the last one did.
/// So a group that is stuck on a slow node holds up others only briefly, but when everything is
/// slow, groups grow and there is less work for each item.
const GAPS_MS: [u64; 4] = [0, 25, 100, 400];

/// A full group leaves at once, so a sender who fills groups delays nobody else.
const MOST_ITEMS: usize = 256;
const MOST_BYTES: usize = 4 << 20;

/// The items that are waiting, by the kind that they can share a group with.
pub(super) struct Gathering<Kind, Item>(Arc<Mutex<BTreeMap<Kind, Queue<Item>>>>);

/// Whenever there is a queue, a task is sending its groups off.
struct Queue<Item> {
    items: VecDeque<(Item, usize)>,
    bytes: usize,
    /// Tells that task that the queue has its first item, or has filled.
    news: Arc<Notify>,
}

impl<Kind, Item> Default for Gathering<Kind, Item> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Kind: Ord + Clone + Send + Sync + 'static, Item: Send + 'static> Gathering<Kind, Item> {
    /// Has `item`, which takes so many `bytes`, passed to `run` with others of its `kind`.
    /// That goes on even if the caller does not.
    pub(super) fn join<Run: Future<Output = ()> + Send + 'static>(
        &self,
        kind: Kind,
        (item, bytes): (Item, usize),
        run: impl Fn(Vec<Item>) -> Run + Send + 'static,
    ) {
        let news = match self.0.lock().entry(kind.clone()) {
            Entry::Occupied(queue) => return queue.into_mut().push(item, bytes),
            Entry::Vacant(none) => {
                let (items, news) = ([(item, bytes)].into(), Arc::default());
                none.insert(Queue { items, bytes, news }).news.clone()
            }
        };
        Priority::current().runtime().spawn(Self(self.0.clone()).send_off(kind, news, run));
    }

    /// Starts the groups of one queue, until it is empty and all have ended.
    async fn send_off<Run: Future<Output = ()> + Send + 'static>(
        self,
        kind: Kind,
        news: Arc<Notify>,
        run: impl Fn(Vec<Item>) -> Run,
    ) {
        let (mut running, mut last_left) = (FuturesUnordered::new(), Instant::now());
        loop {
            let due =
                last_left + Duration::from_millis(GAPS_MS[running.len().min(GAPS_MS.len() - 1)]);
            let (is_due, is_waiting, group);
            {
                let mut queues = self.0.lock();
                let Some(queue) = queues.get_mut(&kind) else { return };
                (is_due, is_waiting) = (due <= Instant::now(), !queue.items.is_empty());
                group = (is_waiting && (is_due || queue.is_full())).then(|| queue.take());
                if !is_waiting && running.is_empty() {
                    queues.remove(&kind);
                    return;
                }
            }
            if let Some(group) = group {
                running.push(tokio::spawn(run(group)));
                last_left = Instant::now();
                continue;
            }
            tokio::select! {
                biased;
                Some(_) = running.next() => {}
                () = news.notified() => {}
                () = sleep_until(due), if is_waiting => {}
            }
        }
    }
}

impl<Item> Queue<Item> {
    fn push(&mut self, item: Item, bytes: usize) {
        self.items.push_back((item, bytes));
        self.bytes += bytes;
        if self.items.len() == 1 || self.is_full() {
            self.news.notify_one();
        }
    }

    /// As many of the first items as make a full group, or all.
    fn take(&mut self) -> Vec<Item> {
        let (mut group, before) = (Vec::new(), self.bytes);
        while group.len() < MOST_ITEMS
            && before - self.bytes < MOST_BYTES
            && let Some((item, bytes)) = self.items.pop_front()
        {
            self.bytes -= bytes;
            group.push(item);
        }
        group
    }

    fn is_full(&self) -> bool {
        self.items.len() >= MOST_ITEMS || self.bytes >= MOST_BYTES
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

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
    async fn groups_grow_when_all_are_slow() {
        let times_ms = Vec::from_iter((0..50).map(|item| 1 + 10 * item));
        assert_eq!(departures(5000, &times_ms).await, [(1, 1), (26, 2), (126, 10), (526, 37)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_group_waits_for_nothing() {
        let times_ms = [&[0][..], &[2; MOST_ITEMS]].concat();
        assert_eq!(departures(5000, &times_ms).await, [(0, 1), (2, MOST_ITEMS)]);
    }
}
