//! Letting concurrent work leave together, without making lone work wait.
//!
//! An item that finds nothing under way leaves at once. Those that come meanwhile leave as one
//! group when it has ended, as in a database's group commit. Only a few groups are under way, and the
//! oldest item's goes next. So when everything is slow, groups grow, and each item is less work.
//!
//! That alone would cut a burst into many small groups, if groups end quickly. So where items have
//! lately come in a crowd, the first of them waits for as long as others keep coming.
//!
//! A busy gateway also has its items [linger](super::load), so that several visits share a group.
//!
//! A group has the items of one field, for the nodes of every field in it would have to read it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use skyweave_protocol::{Field, Priority};
use skyweave_sky::Cell;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

/// With none, one, two, or more groups under way that it has a field in common with, the next leaves
/// this long after the last one did. So a group that is stuck holds up others only briefly.
const GAPS_MS: [u64; 4] = [0, 25, 100, 400];

/// Groups that find objects in one patch take turns. So a later visit's items gain nothing by leaving
/// while an earlier one's are under way, and wait to leave with those that come meanwhile. If there
/// are none, one, or more such groups, they wait at most this long after the last one left.
const GAPS_IN_A_PATCH_MS: [u64; 3] = [0, 400, 1000];

/// With so many groups under way in all, the next leaves only after the longest gap.
const MOST_UNDER_WAY: usize = 6;
const MOST_UNDER_WAY_OF_A_BACKLOG: usize = 3;

/// A full group leaves at once, so a sender who fills groups delays nobody else.
const MOST_ITEMS: usize = 256;
const MOST_BYTES: usize = 4 << 20;

/// Fewer items are not worth a file and an entry, so the fields that have so few share a group.
/// Those are an array's, whose cameras each send one batch. See journal/0810-one-admission.md.
const FEWEST_OF_A_FIELD: usize = 8;

/// An item waits for a crowd until there is a pause of this long for each other one that is expected.
const PAUSE_PER_ITEM: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(10);

/// A camera's detectors reach a small machine within about this time.
const LONGEST_WAIT: Duration = Duration::from_millis(50);

/// A backlog is taken in slowly, for it gives way to visits, and nobody minds if it waits so many times as long.
const PATIENCE_OF_A_BACKLOG: u32 = 8;

/// No more items than this are waited for. A larger group would save little for each of them.
const MOST_EXPECTED: usize = 64;

/// So many bytes cost far more than their group does, and a larger one would only be slower to copy.
const MOST_LINGERING_BYTES: usize = 1 << 20;

/// A sender of fewer items at once is not what keeps a gateway busy, and would wait for little.
const FEWEST_TO_LINGER_FOR: usize = 4;

/// A crowd is expected again for this long.
const CROWD_MEMORY: Duration = Duration::from_secs(2);

/// The items that are waiting, by the kind that they can share a group with.
pub(crate) struct Gathering<Kind, Item>(Arc<Mutex<Kinds<Kind, Item>>>);

/// What decides an item's group, besides its kind.
#[derive(Clone, Copy, Default)]
pub(crate) struct Traits {
    pub(crate) field: Option<Field>,
    /// Its patch, if it must wait for earlier visits to that.
    pub(crate) patch: Option<Cell>,
    pub(crate) bytes: usize,
    pub(crate) is_backlog: bool,
    /// How long it may be kept for others, even if none are coming just now.
    pub(crate) linger: Duration,
}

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
    /// The oldest first.
    lots: Vec<Lot<Item>>,
    /// The groups that have left and not ended, in that order.
    under_way: Vec<Departure>,
    /// How many items those lots and groups have.
    present: usize,
    crowd: Crowd,
    is_backlog: bool,
    linger: Duration,
    /// Tells that task that a group may be due sooner than it thought.
    news: Arc<Notify>,
}

/// Items of one field that are to leave together.
struct Lot<Item> {
    field: Option<Field>,
    patches: BTreeSet<Cell>,
    items: Vec<Item>,
    bytes: usize,
    first_came: Instant,
    last_came: Instant,
}

#[derive(Clone, PartialEq, Eq)]
struct Departure {
    /// None if it has several.
    field: Option<Field>,
    patches: BTreeSet<Cell>,
    items: usize,
    at: Instant,
}

impl<Kind, Item> Default for Gathering<Kind, Item> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Kinds { queues: BTreeMap::new(), crowds: BTreeMap::new() })))
    }
}

impl<Kind: Ord + Clone + Send + Sync + 'static, Item: Send + 'static> Gathering<Kind, Item> {
    /// Has `item` passed to `run` with others of its `kind` and field.
    /// This goes on even if the caller does not.
    pub(crate) fn join<Run: Future<Output = ()> + Send + 'static>(
        &self,
        kind: Kind,
        item: Item,
        traits: Traits,
        run: impl Fn(Vec<Item>) -> Run + Send + 'static,
    ) {
        let news = {
            let Kinds { queues, crowds } = &mut *self.0.lock();
            let queue = match queues.entry(kind.clone()) {
                Entry::Occupied(queue) => return queue.into_mut().push(item, traits),
                Entry::Vacant(none) => none.insert(Queue::new(crowds.remove(&kind))),
            };
            queue.push(item, traits);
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
        let mut running = FuturesUnordered::new();
        loop {
            let (next, group, now);
            {
                let Kinds { queues, crowds } = &mut *self.0.lock();
                let Some(queue) = queues.get_mut(&kind) else { return };
                now = Instant::now();
                next = queue.next(now);
                group = next.filter(|&(due, _)| due <= now).map(|(_, lot)| queue.take(lot));
                if next.is_none() && running.is_empty() {
                    crowds.insert(kind.clone(), queue.crowd);
                    crowds.retain(|_, crowd| crowd.items > 1 && crowd.is_recent());
                    queues.remove(&kind);
                    return;
                }
            }
            if let Some((group, departure)) = group {
                running.push(tokio::spawn(run(group)).map(move |_| departure));
                continue;
            }
            tokio::select! {
                biased;
                Some(ended) = running.next() => {
                    if let Some(queue) = self.0.lock().queues.get_mut(&kind) {
                        queue.end(ended);
                    }
                }
                () = news.notified() => {}
                () = sleep_until(next.map_or(now, |(due, _)| due)), if next.is_some() => {}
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

impl<Item> Lot<Item> {
    fn is_full(&self) -> bool {
        self.items.len() >= MOST_ITEMS || self.bytes >= MOST_BYTES
    }

    fn may_linger(&self) -> bool {
        self.bytes < MOST_LINGERING_BYTES
    }

    fn is_worth_a_group(&self) -> bool {
        self.items.len() >= FEWEST_OF_A_FIELD || self.bytes >= MOST_BYTES / FEWEST_OF_A_FIELD
    }
}

impl<Item> Queue<Item> {
    fn new(crowd: Option<Crowd>) -> Self {
        let (lots, under_way, present, is_backlog, linger, news) = Default::default();
        let crowd = crowd.unwrap_or(Crowd::of(0));
        Self { lots, under_way, present, crowd, is_backlog, linger, news }
    }

    fn push(&mut self, item: Item, Traits { field, patch, bytes, is_backlog, linger }: Traits) {
        let (now, open) = (Instant::now(), |lot: &Lot<_>| lot.field == field && !lot.is_full());
        let at = self.lots.iter().position(open).unwrap_or_else(|| {
            let (patches, items) = Default::default();
            self.lots.push(Lot {
                field,
                patches,
                items,
                bytes: 0,
                first_came: now,
                last_came: now,
            });
            self.lots.len() - 1
        });
        let lot = &mut self.lots[at];
        let could_linger = lot.may_linger();
        lot.items.push(item);
        lot.patches.extend(patch);
        (lot.bytes, lot.last_came) = (lot.bytes + bytes, now);
        (self.present, self.is_backlog, self.linger) = (self.present + 1, is_backlog, linger);
        let present = Crowd::of(self.present);
        let have_all_come = present.items >= self.crowd.items || !self.crowd.is_recent();
        if have_all_come {
            self.crowd = present;
        }
        let has_grown = matches!(lot.items.len(), 1 | FEWEST_OF_A_FIELD)
            || could_linger != lot.may_linger()
            || lot.is_full();
        if has_grown || have_all_come {
            self.news.notify_one();
        }
    }

    /// When the next group is to leave, and the lot that it begins with. The oldest that is due goes first.
    fn next(&self, now: Instant) -> Option<(Instant, usize)> {
        let (times, most_under_way) = match self.is_backlog {
            true => (PATIENCE_OF_A_BACKLOG, MOST_UNDER_WAY_OF_A_BACKLOG),
            false => (1, MOST_UNDER_WAY),
        };
        let is_busy = self.under_way.len() >= most_under_way;
        let longest_gap = times * Duration::from_millis(GAPS_MS[GAPS_MS.len() - 1]);
        let has_room = self.under_way.last().filter(|_| is_busy).map(|last| last.at + longest_gap);
        // The lots that would share a group wait as one.
        let few = || self.lots.iter().filter(|lot| !lot.is_worth_a_group());
        let (items_of_few, last_of_few) =
            (few().map(|lot| lot.items.len()).sum(), few().map(|lot| lot.last_came).max());
        // Once a whole crowd is waiting, its senders may have no more to send until they are answered.
        let waiting: usize = self.lots.iter().map(|lot| lot.items.len()).sum();
        let may_grow = waiting < self.crowd.items && self.crowd.items >= FEWEST_TO_LINGER_FOR;
        let linger = if may_grow { self.linger } else { Duration::ZERO };
        let due = |lot: &Lot<Item>| {
            if lot.is_full() {
                return now;
            }
            let (field, items, last_came) = match lot.is_worth_a_group() {
                true => (lot.field, lot.items.len(), lot.last_came),
                false => (None, items_of_few, last_of_few.unwrap_or(lot.last_came)),
            };
            let others = if items < self.crowd.items { self.crowd.items - 1 } else { 0 };
            let pause = times * (PAUSE_PER_ITEM * others as u32).min(LONGEST_PAUSE);
            let gathered = (last_came + pause).min(lot.first_came + times * LONGEST_WAIT);
            [
                has_room,
                self.end_of_gap(field, times),
                self.end_of_gap_in_patches(lot),
                lot.may_linger().then(|| lot.first_came + linger),
            ]
            .into_iter()
            .flatten()
            .fold(gathered, Instant::max)
        };
        self.lots.iter().map(|lot| due(lot).max(now)).zip(0..).min()
    }

    /// Until when a group of `field` waits for those before it. One with no field waits for any.
    fn end_of_gap(&self, field: Option<Field>, times: u32) -> Option<Instant> {
        let is_near = |other: &&Departure| field.zip(other.field).is_none_or(|(a, b)| a == b);
        let near = || self.under_way.iter().filter(is_near);
        let gap = Duration::from_millis(GAPS_MS[near().count().min(GAPS_MS.len() - 1)]);
        near().next_back().map(|last| last.at + times * gap)
    }

    /// Until when `lot` waits for earlier visits to its patches. What came just after a group had left
    /// is the rest of the same visit, from other detectors, and need not wait for it.
    fn end_of_gap_in_patches(&self, lot: &Lot<Item>) -> Option<Instant> {
        let is_earlier = |group: &&Departure| {
            group.at + LONGEST_WAIT < lot.last_came && !group.patches.is_disjoint(&lot.patches)
        };
        let earlier = || self.under_way.iter().filter(is_earlier);
        let gap_ms = GAPS_IN_A_PATCH_MS[earlier().count().min(GAPS_IN_A_PATCH_MS.len() - 1)];
        earlier().next_back().map(|last| last.at + Duration::from_millis(gap_ms))
    }

    /// The group that begins with this lot.
    fn take(&mut self, lot: usize) -> (Vec<Item>, Departure) {
        let mut group = self.lots.remove(lot);
        if !group.is_worth_a_group() {
            while !group.is_full()
                && let Some(at) = self.lots.iter().position(|lot| self.may_come_along(lot))
            {
                let Lot { patches, items, bytes, .. } = self.lots.remove(at);
                group.patches.extend(patches);
                group.items.extend(items);
                (group.field, group.bytes) = (None, group.bytes + bytes);
            }
        }
        let Lot { field, patches, items, .. } = group;
        let departure = Departure { field, patches, items: items.len(), at: Instant::now() };
        self.under_way.push(departure.clone());
        (items, departure)
    }

    /// Whether `lot` is to join another small one. If it had to wait for its turn, so would that.
    fn may_come_along(&self, lot: &Lot<Item>) -> bool {
        !lot.is_worth_a_group()
            && self.end_of_gap_in_patches(lot).is_none_or(|end| end <= Instant::now())
    }

    fn end(&mut self, ended: Departure) {
        let at = self.under_way.iter().position(|group| *group == ended);
        self.present -= at.map_or(0, |at| self.under_way.remove(at).items);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// When each group left and how large it was, if each takes `busy_ms` and items come at `times_ms`.
    async fn departures(busy_ms: u64, times_ms: &[u64]) -> Vec<(u64, usize)> {
        let groups = groups(busy_ms, times_ms.iter().map(|&time_ms| (time_ms, 0))).await;
        groups.into_iter().map(|(time_ms, group)| (time_ms, group.len())).collect()
    }

    /// The same for items that each have the number of a field, with the fields of each group's items.
    async fn groups(busy_ms: u64, items: impl Iterator<Item = (u64, u64)>) -> Vec<(u64, Vec<u64>)> {
        lingering_groups(0, busy_ms, items).await
    }

    /// The same on a gateway that lets them linger.
    async fn lingering_groups(
        linger_ms: u64,
        busy_ms: u64,
        items: impl Iterator<Item = (u64, u64)>,
    ) -> Vec<(u64, Vec<u64>)> {
        let (gathering, began) = (Gathering::default(), Instant::now());
        let left = Arc::new(Mutex::new(Vec::new()));
        for (time_ms, number) in items {
            tokio::time::sleep_until(began + Duration::from_millis(time_ms)).await;
            let (left, field) = (left.clone(), Field::of(Cell::new(2, number).unwrap()));
            let linger = Duration::from_millis(linger_ms);
            let traits = Traits { field: Some(field), linger, ..Traits::default() };
            gathering.join((), number, traits, move |group| {
                left.lock().push((began.elapsed().as_millis() as u64, group));
                sleep(Duration::from_millis(busy_ms))
            });
        }
        sleep(Duration::from_secs(20)).await;
        assert!(gathering.0.lock().queues.is_empty());
        left.lock().clone()
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_item_leaves_at_once_and_those_behind_it_leave_together() {
        assert_eq!(departures(10, &[0, 2, 4, 6, 2050]).await, [(0, 1), (10, 3), (2050, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn items_that_come_one_after_another_never_wait() {
        assert_eq!(departures(10, &[0, 11, 22]).await, [(0, 1), (11, 1), (22, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_awaited_until_it_has_come_again_and_only_briefly() {
        let times_ms = [&[0; 20][..], &[100; 5], &[105; 10], &[110; 5], &[200]].concat();
        assert_eq!(departures(2, &times_ms).await, [(0, 20), (110, 20), (210, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_is_taken_in_slowly_still_leaves_as_one() {
        let times_ms = Vec::from_iter([0; 10].into_iter().chain((0..10).map(|at| 100 + 4 * at)));
        assert_eq!(departures(1, &times_ms).await, [(0, 10), (136, 10)]);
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
    async fn on_a_busy_gateway_visits_to_a_field_share_a_group_but_a_light_sender_does_not_wait() {
        let visits = || (0..400).map(|item| (item / 10 * 40, item / 10 % 2));
        let [idle, busy] =
            [lingering_groups(0, 60, visits()).await, lingering_groups(300, 60, visits()).await];
        assert!(idle.len() == 40 && busy.len() < 20, "{} and {}", idle.len(), busy.len());
        let few = || [0, 1, 2, 500].map(|time_ms| (time_ms, 0)).into_iter();
        assert_eq!(lingering_groups(300, 60, few()).await, groups(60, few()).await);
    }

    #[tokio::test(start_paused = true)]
    async fn visits_to_a_patch_wait_for_the_one_before_and_then_share_a_group() {
        let (gathering, began) = (Gathering::default(), Instant::now());
        let left = Arc::new(Mutex::new(Vec::new()));
        for (time_ms, patch) in [(0, 1), (30, 1), (150, 1), (250, 1), (2000, 1), (2100, 2)] {
            tokio::time::sleep_until(began + Duration::from_millis(time_ms)).await;
            let (left, patch) = (left.clone(), Cell::new(6, patch).ok());
            gathering.join((), (), Traits { patch, ..Traits::default() }, move |group| {
                left.lock().push((began.elapsed().as_millis() / 10, group.len()));
                sleep(Duration::from_millis(300))
            });
        }
        sleep(Duration::from_secs(20)).await;
        // The second item is the rest of the first visit, and the last is of another patch.
        assert_eq!(*left.lock(), [(0, 1), (3, 1), (33, 2), (200, 1), (210, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_group_waits_for_nothing() {
        let times_ms = [&[0][..], &[2; MOST_ITEMS]].concat();
        assert_eq!(departures(5000, &times_ms).await, [(0, 1), (2, MOST_ITEMS)]);
    }

    #[tokio::test(start_paused = true)]
    async fn fields_that_come_together_leave_apart_and_only_a_few_at_once() {
        let left = groups(100, (0..80).map(|item| (0, item % 8))).await;
        let time_ms = |field| if field < MOST_UNDER_WAY as u64 { 10 } else { 110 };
        assert_eq!(left, Vec::from_iter((0..8).map(|field| (time_ms(field), vec![field; 10]))));
    }

    #[tokio::test(start_paused = true)]
    async fn fields_that_have_only_an_item_or_two_share_a_group() {
        let left = groups(100, (0..40).map(|item| (0, if item < 10 { 0 } else { item }))).await;
        assert_eq!(Vec::from_iter(left.into_iter().map(|(_, group)| group.len())), [10, 30]);
    }
}
