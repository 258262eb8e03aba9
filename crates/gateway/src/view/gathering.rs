//! Letting concurrent work leave together, without making lone work wait.
//!
//! An item that finds nothing under way leaves at once. Those that come meanwhile leave as one
//! group when it has ended, as in a database's group commit. So groups grow with the load.
//!
//! That alone would cut a burst into many small groups, if groups end quickly. So where items have
//! lately come in a crowd, the first of them waits briefly for the others.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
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

/// An item waits this long for each other one that is expected.
const WAIT_PER_ITEM: Duration = Duration::from_millis(1);

/// A small machine takes a crowd in more slowly than that. So the wait is up to so many times as
/// long, while no pause between two items is longer than this.
const MOST_STRETCH: u32 = 3;
const PAUSE_IN_A_CROWD: Duration = Duration::from_millis(8);

/// No more items than this are waited for. A larger group would save little for each of them.
const MOST_EXPECTED: usize = 32;

/// So no item waits longer than this for a second one.
const LONGEST_WAIT: Duration = WAIT_PER_ITEM.saturating_mul(MOST_EXPECTED as u32 - 1);

/// A crowd is expected again for this long.
const CROWD_MEMORY: Duration = Duration::from_secs(2);

/// The items that are waiting, by the kind that they can share a group with.
pub(crate) struct Gathering<Kind, Item>(Arc<Mutex<Kinds<Kind, Item>>>);

struct Kinds<Kind, Item> {
    queues: BTreeMap<Kind, Queue<Item>>,
    /// The recent crowds of the kinds that have no queue now.
    crowds: BTreeMap<Kind, Crowd>,
}

/// The most items that have lately been waiting or under way at once.
#[derive(Clone, Copy)]
struct Crowd {
    items: usize,
    seen: Instant,
}

/// Whenever there is a queue, a task is sending its groups off.
struct Queue<Item> {
    /// Each with its bytes, and when it came.
    items: VecDeque<(Item, usize, Instant)>,
    bytes: usize,
    /// How many items are in the groups that have left and not ended.
    under_way: usize,
    crowd: Crowd,
    least_wait: Duration,
    /// Tells that task that the queue has its first item, or all that it waits for.
    news: Arc<Notify>,
}

impl<Kind, Item> Default for Gathering<Kind, Item> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Kinds { queues: BTreeMap::new(), crowds: BTreeMap::new() })))
    }
}

impl<Kind: Ord + Clone + Send + Sync + 'static, Item: Send + 'static> Gathering<Kind, Item> {
    /// Has `item`, which takes so many `bytes`, passed to `run` with others of its `kind`.
    /// Once a second item has come, its group stays open for `least_wait` unless it is full.
    /// All this goes on even if the caller does not.
    pub(crate) fn join<Run: Future<Output = ()> + Send + 'static>(
        &self,
        kind: Kind,
        (item, bytes): (Item, usize),
        least_wait: Duration,
        run: impl Fn(Vec<Item>) -> Run + Send + 'static,
    ) {
        let news = {
            let Kinds { queues, crowds } = &mut *self.0.lock();
            let queue = match queues.entry(kind.clone()) {
                Entry::Occupied(queue) => return queue.into_mut().push(item, bytes, least_wait),
                Entry::Vacant(none) => none.insert(Queue::new(crowds.remove(&kind))),
            };
            queue.push(item, bytes, least_wait);
            queue.news.clone()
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
            let gap = Duration::from_millis(GAPS_MS[running.len().min(GAPS_MS.len() - 1)]);
            let (due, group);
            {
                let Kinds { queues, crowds } = &mut *self.0.lock();
                let Some(queue) = queues.get_mut(&kind) else { return };
                due = queue.ready_at().map(|ready| ready.max(last_left + gap));
                let is_due = due.is_some_and(|due| due <= Instant::now());
                group = (is_due || queue.is_full()).then(|| queue.take());
                if due.is_none() && running.is_empty() {
                    crowds.insert(kind.clone(), queue.crowd);
                    crowds.retain(|_, crowd| crowd.items > 1 && crowd.is_recent());
                    queues.remove(&kind);
                    return;
                }
            }
            if let Some(group) = group {
                let items = group.len();
                running.push(tokio::spawn(run(group)).map(move |_| items));
                last_left = Instant::now();
                continue;
            }
            tokio::select! {
                biased;
                Some(ended) = running.next() => {
                    if let Some(queue) = self.0.lock().queues.get_mut(&kind) {
                        queue.under_way -= ended;
                    }
                }
                () = news.notified() => {}
                () = sleep_until(due.unwrap_or(last_left)), if due.is_some() => {}
            }
        }
    }
}

impl Crowd {
    fn of(items: usize) -> Self {
        Self { items: items.min(MOST_EXPECTED), seen: Instant::now() }
    }

    fn is_recent(self) -> bool {
        self.seen.elapsed() < CROWD_MEMORY
    }
}

impl<Item> Queue<Item> {
    fn new(crowd: Option<Crowd>) -> Self {
        let (items, bytes, under_way, least_wait, news) = Default::default();
        Self { items, bytes, under_way, crowd: crowd.unwrap_or(Crowd::of(0)), least_wait, news }
    }

    fn push(&mut self, item: Item, bytes: usize, least_wait: Duration) {
        self.least_wait = least_wait;
        self.items.push_back((item, bytes, Instant::now()));
        self.bytes += bytes;
        let present = Crowd::of(self.items.len() + self.under_way);
        let have_all_come = present.items >= self.crowd.items || !self.crowd.is_recent();
        if have_all_come {
            self.crowd = present;
        }
        if self.items.len() == 1 || have_all_come || self.is_full() {
            self.news.notify_one();
        }
    }

    /// When the first item will have waited long enough for others, if there is an item.
    fn ready_at(&self) -> Option<Instant> {
        let &(_, _, came) = self.items.front()?;
        let others = if self.items.len() < self.crowd.items { self.crowd.items - 1 } else { 0 };
        let (wait, &(_, _, last_came)) = (WAIT_PER_ITEM * others as u32, self.items.back()?);
        let longest = (MOST_STRETCH * wait).min(LONGEST_WAIT);
        let ready = (last_came + PAUSE_IN_A_CROWD).clamp(came + wait, came + longest);
        let least_wait = match (self.items.len(), others) {
            (1, 0) => Duration::ZERO,
            (1, _) => self.least_wait.min(LONGEST_WAIT),
            _ => self.least_wait,
        };
        Some(ready.max(came + least_wait))
    }

    /// As many of the first items as make a full group, or all.
    fn take(&mut self) -> Vec<Item> {
        let (mut group, before) = (Vec::new(), self.bytes);
        while group.len() < MOST_ITEMS
            && before - self.bytes < MOST_BYTES
            && let Some((item, bytes, _)) = self.items.pop_front()
        {
            self.bytes -= bytes;
            group.push(item);
        }
        self.under_way += group.len();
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
        departures_after(Duration::ZERO, busy_ms, times_ms).await
    }

    async fn departures_after(
        least_wait: Duration,
        busy_ms: u64,
        times_ms: &[u64],
    ) -> Vec<(u64, usize)> {
        let (gathering, began) = (Gathering::default(), Instant::now());
        let left = Arc::new(Mutex::new(Vec::new()));
        for &time_ms in times_ms {
            tokio::time::sleep_until(began + Duration::from_millis(time_ms)).await;
            let left = left.clone();
            gathering.join((), ((), 1), least_wait, move |group| {
                left.lock().push((began.elapsed().as_millis() as u64, group.len()));
                sleep(Duration::from_millis(busy_ms))
            });
        }
        sleep(Duration::from_secs(10)).await;
        assert!(gathering.0.lock().queues.is_empty());
        left.lock().clone()
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_item_leaves_at_once_and_those_behind_it_leave_together() {
        assert_eq!(departures(10, &[0, 2, 4, 6, 2050]).await, [(0, 1), (11, 3), (2050, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn items_that_come_one_after_another_never_wait() {
        assert_eq!(departures(10, &[0, 11, 22]).await, [(0, 1), (11, 1), (22, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_awaited_until_it_has_come_again_and_only_briefly() {
        let times_ms = [&[0; 20][..], &[100; 5], &[105; 10], &[110; 5], &[200]].concat();
        assert_eq!(departures(2, &times_ms).await, [(0, 20), (110, 20), (219, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_is_taken_in_slowly_still_leaves_as_one() {
        let times_ms = Vec::from_iter([0; 10].into_iter().chain((0..10).map(|at| 100 + 2 * at)));
        assert_eq!(departures(1, &times_ms).await, [(0, 10), (118, 10)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_item_waits_for_no_crowd_that_is_only_foretold() {
        let left = departures_after(Duration::from_millis(400), 10, &[0, 11, 500]).await;
        assert_eq!(left, [(0, 1), (11, 1), (500, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_was_foretold_leaves_as_one_though_the_last_was_smaller() {
        let times_ms = [0, 0, 100, 125, 140, 145, 260];
        let left = departures_after(Duration::from_millis(50), 1, &times_ms).await;
        assert_eq!(left, [(50, 2), (150, 4), (291, 1)]);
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
