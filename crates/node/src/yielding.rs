//! Leaving the disk to visits. A sync waits for whatever else is being written, whatever the
//! priority of the thread that wrote it.

use std::time::Duration;

use skyweave_store::{Epoch, Progress, Usage};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// Visits are taken to be over when none has come for this long.
const LULL: Duration = Duration::from_secs(1);

/// A twentieth of what a small machine's disk takes, for several nodes may share one.
const BYTES_PER_SECOND: f64 = 10e6;

/// A visit's sync may wait behind one portion from each node on its disk.
const PORTION_BYTES: usize = 2 << 20;

/// Freeing a file's blocks can take a disk as long as writing them did.
const REST_PER_PACK: Duration = Duration::from_millis(20);

/// A sweep with more to do rests less for each pack, so that garbage cannot outrun it. In a long
/// night, each sweep then frees what came during the last, about as evenly as it came.
const MOST_REST_PER_SWEEP: Duration = Duration::from_secs(60);
const MOST_REST_IF_HALF_FULL: Duration = Duration::from_secs(20);

/// Garbage can wait for a lull, but only through so many sweeps, for there may be none.
const MOST_SWEEPS_CUT_SHORT: u32 = 4;

/// A thorough sweep copies whole files to be rid of a few rows, so there is at most one a day.
const SECONDS_BETWEEN_THOROUGH_SWEEPS: u64 = 86_400;

/// A group's log segments share a pack, and are flushed up to about this far apart.
const SECONDS_FOR_A_PACK_TO_DIE: u64 = 30;

/// When this node last worked for a visit.
#[derive(Default)]
pub(super) struct Visits(parking_lot::Mutex<Option<Instant>>);

impl Visits {
    pub(super) fn note(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub(super) fn any_since(&self, then: Instant) -> bool {
        self.0.lock().is_some_and(|last| last >= then)
    }

    pub(super) fn are_coming(&self) -> bool {
        self.0.lock().is_some_and(|last| last.elapsed() <= LULL)
    }
}

/// Spaces out the writes that no visit waits for, by their size. How long they take is no guide:
/// a disk takes a burst quickly and stalls later, and a small write only waits for its sync.
#[derive(Default)]
pub(super) struct Yielding {
    resting_until: Mutex<Option<Instant>>,
}

impl Yielding {
    /// Ends when `bytes` may be written, which is at once unless `visits` are coming.
    pub(super) async fn turn(&self, visits: &Visits, bytes: usize) {
        let mut resting_until = self.resting_until.lock().await;
        if !visits.are_coming() {
            return;
        }
        if let Some(until) = *resting_until {
            sleep_until(until).await;
        }
        let rest = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
        *resting_until = Some(Instant::now() + rest);
    }
}

/// The same items in order, in portions, each with its size. A large item is one by itself.
pub(super) fn in_portions<T>(items: Vec<T>, bytes: impl Fn(&T) -> usize) -> Vec<(usize, Vec<T>)> {
    let mut portions: Vec<(usize, Vec<T>)> = Vec::new();
    for item in items {
        match portions.last_mut() {
            Some((total, portion)) if *total + bytes(&item) <= PORTION_BYTES => {
                *total += bytes(&item);
                portion.push(item);
            }
            _ => portions.push((bytes(&item), vec![item])),
        }
    }
    portions
}

/// The first epoch whose packs a sweep should not rewrite. While visits come, what is left in such a
/// pack is mostly dead by the next sweep, which then only has to delete it.
pub(super) fn too_young_to_rewrite(visits: &Visits, usage: Usage, fence: Epoch) -> Epoch {
    let can_wait = visits.are_coming() && has_room(usage);
    Epoch(fence.0.saturating_sub(if can_wait { SECONDS_FOR_A_PACK_TO_DIE } else { 0 }))
}

fn has_room(usage: Usage) -> bool {
    usage.stored_bytes < usage.free_bytes
}

/// How sweeps give way. A disk that is told of freed blocks can stall at a rate that it writes with ease.
#[derive(Default)]
pub(super) struct Sweeping {
    /// How many since the last lull.
    cut_short: u32,
    /// The fence of the last thorough sweep that ran to its end.
    pub(super) last_thorough: Option<Epoch>,
}

impl Sweeping {
    /// Whether a sweep should now remove the last bytes of expired retractions and drops.
    pub(super) fn may_be_thorough(&self, visits: &Visits, fence: Epoch) -> bool {
        let is_old = |last: Epoch| fence.0.abs_diff(last.0) >= SECONDS_BETWEEN_THOROUGH_SWEEPS;
        self.last_thorough.is_none_or(is_old) && !visits.are_coming()
    }

    /// Begins a sweep. Gives how long it should rest before each further pack, or none if it should end.
    pub(super) fn begin(
        &mut self,
        visits: &Visits,
        usage: Usage,
    ) -> impl FnMut(Progress) -> Option<Duration> {
        let has_room = has_room(usage);
        if !visits.are_coming() {
            self.cut_short = 0;
        }
        // To wait again, once a wait has been in vain, would only gather the work into bursts.
        let (can_wait, mut rested_bytes) = (has_room && self.cut_short < MOST_SWEEPS_CUT_SHORT, 0);
        let most = if has_room { MOST_REST_PER_SWEEP } else { MOST_REST_IF_HALF_FULL };
        move |Progress { packs, freed_bytes }| {
            if !visits.are_coming() {
                return Some(Duration::ZERO);
            }
            if can_wait && freed_bytes >= PORTION_BYTES as u64 {
                self.cut_short += 1;
                return None;
            }
            let bytes = freed_bytes - std::mem::replace(&mut rested_bytes, freed_bytes);
            let for_bytes = if has_room { bytes as f64 / BYTES_PER_SECOND } else { 0.0 };
            let rest = REST_PER_PACK.max(Duration::from_secs_f64(for_bytes));
            Some(rest.min(most.div_f64(packs.max(1) as f64)))
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_sweep_is_thorough_once_a_day_and_only_in_a_lull() {
        let (mut sweeping, visits) = (Sweeping::default(), Visits::default());
        assert!(sweeping.may_be_thorough(&visits, Epoch(5)));
        sweeping.last_thorough = Some(Epoch(5));
        assert!(!sweeping.may_be_thorough(&visits, Epoch(86_000)));
        visits.note();
        assert!(!sweeping.may_be_thorough(&visits, Epoch(87_000)));
        sleep(2 * LULL).await;
        assert!(sweeping.may_be_thorough(&visits, Epoch(87_000)));
    }

    #[tokio::test(start_paused = true)]
    async fn writes_rest_for_their_size_while_visits_come_and_only_then() {
        let (yielding, visits) = (Yielding::default(), Visits::default());
        let three_writes_ms = async |bytes| {
            let began = Instant::now();
            join_all([(); 3].map(|()| yielding.turn(&visits, bytes))).await;
            began.elapsed().as_millis()
        };
        assert_eq!(three_writes_ms(1_000_000).await, 0);
        visits.note();
        assert_eq!(three_writes_ms(10_000).await, 2);
        assert_eq!(three_writes_ms(1_000_000).await, 201);
        sleep(LULL).await;
        assert_eq!(three_writes_ms(1_000_000).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn young_packs_wait_to_be_rewritten_only_while_visits_come_and_there_is_room() {
        let visits = Visits::default();
        let young = |free_bytes| {
            let usage = Usage { stored_bytes: 100, free_bytes, ..Usage::default() };
            too_young_to_rewrite(&visits, usage, Epoch(100)).0
        };
        assert_eq!(young(200), 100);
        visits.note();
        assert_eq!([200, 100].map(young), [70, 100]);
    }

    #[test]
    fn portions_keep_every_item_and_only_a_lone_one_is_too_large() {
        let portions = in_portions(vec![1, 1, 1, 5, 0, 2], |mib| mib << 20);
        let portions = Vec::from_iter(portions.iter().map(|(bytes, of)| (bytes >> 20, &of[..])));
        assert_eq!(portions, [(2, &[1, 1][..]), (1, &[1]), (5, &[5]), (2, &[0, 2])]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_sweep_rests_only_while_visits_come_and_less_if_it_has_much_to_do() {
        let (mut sweeping, visits) = (Sweeping::default(), Visits::default());
        let mut rest = sweeping.begin(&visits, Usage::default());
        let mut rest_ms = |packs| rest(Progress { packs, freed_bytes: 0 }).unwrap().as_millis();
        assert_eq!(rest_ms(10), 0);
        visits.note();
        assert_eq!([rest_ms(10), rest_ms(10_000)], [20, 2]);
        sleep(2 * LULL).await;
        assert_eq!(rest_ms(10), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn much_garbage_waits_for_a_lull_but_not_for_ever_nor_on_a_disk_that_is_half_full() {
        let (mut sweeping, visits) = (Sweeping::default(), Visits::default());
        let mut goes_on = |free_bytes| {
            let usage = Usage { stored_bytes: 100, free_bytes, ..Usage::default() };
            sweeping.begin(&visits, usage)(Progress { packs: 9, freed_bytes: 1 << 30 }).is_some()
        };
        assert!(goes_on(200));
        visits.note();
        assert_eq!([200; 6].map(&mut goes_on), [false, false, false, false, true, true]);
        sleep(2 * LULL).await;
        assert!(goes_on(200));
        visits.note();
        assert_eq!([200, 100].map(&mut goes_on), [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn with_no_lull_garbage_goes_at_an_even_rate() {
        let (mut sweeping, visits) =
            (Sweeping { cut_short: MOST_SWEEPS_CUT_SHORT, last_thorough: None }, Visits::default());
        visits.note();
        let mut rest = sweeping.begin(&visits, Usage { free_bytes: 1, ..Usage::default() });
        let mut rest_ms =
            |packs, freed_bytes| rest(Progress { packs, freed_bytes }).unwrap().as_millis();
        assert_eq!([rest_ms(10, 5_000_000), rest_ms(10, 6_000_000)], [500, 100]);
        assert_eq!(rest_ms(1000, 9_000_000), 60);
    }
}
