//! How much to ask of a node at once.
//!
//! What a segment costs depends on the disk, the link and the night, so it is measured. An errand
//! that is too large would time out, lose all its work, and be asked again just as large.
//!
//! Each node has its own pace. One that stays far slower than others is left out where they can stand in.

use std::collections::BTreeSet;
use std::time::Duration;

use skyweave_ledger::Segment;
use skyweave_protocol::WRITES_AT_ONCE;
use skyweave_store::StagingId;
use tokio::time::Instant;

/// A node that answers pings may still have a disk that is stuck.
pub(crate) const PATIENCE: Duration = Duration::from_secs(15);

/// An errand should take about this long, rest included.
const AIM: Duration = Duration::from_secs(2);

const FEWEST_ITEMS: usize = 4;
const MOST_ITEMS: usize = 1024;

/// Each segment costs a file and a sync besides its bytes.
pub(crate) const BYTES_PER_SEGMENT: u64 = 32 << 10;

/// A node lags if its work takes this many times as long as that of others. Resting beside visits
/// makes it only three times as long.
const TIMES_SLOWER: f64 = 4.0;

/// Two times that differ by less than this factor count as alike.
const LEEWAY: f64 = 1.25;

/// A slow node is tried again after this long, which holds up one round.
const SLOW_FOR: Duration = Duration::from_secs(60);

/// Up to this size, an errand's time goes on waiting for syncs.
const BYTES_OF_A_SMALL_ERRAND: u64 = 2 << 20;
const ITEMS_OF_A_SMALL_ERRAND: usize = 128;

#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// How many items the next errand may have.
    pub(crate) items: usize,
}

impl Default for Pace {
    fn default() -> Self {
        Self { items: 8 * FEWEST_ITEMS }
    }
}

impl Pace {
    /// Learns from an errand of so many `items`.
    pub(crate) fn note(&mut self, items: usize, took: Duration) {
        let fitting = items as f64 * AIM.div_duration_f64(took.max(AIM / 4));
        // A quick errand that was not full says nothing against a larger one.
        let next = if took < AIM { self.items.max(fitting as usize) } else { fitting as usize };
        self.items = next.clamp(FEWEST_ITEMS, MOST_ITEMS);
    }
}

/// How long an errand took, and how much there was to do.
#[derive(Clone, Copy)]
pub(crate) struct Timing {
    items: usize,
    bytes: u64,
    took: Duration,
}

impl Timing {
    /// That of an errand with so many `items`, which `read` these segments.
    pub(crate) fn new<'a>(
        items: usize,
        read: impl Iterator<Item = &'a Segment>,
        took: Duration,
    ) -> Self {
        Self { items, bytes: read.map(|segment| segment.bytes + BYTES_PER_SEGMENT).sum(), took }
    }

    /// Whether it took too long, and was far slower than at least half of the `others`, if there are any.
    fn lags(self, others: &[Self]) -> bool {
        let for_a_byte = |timing: Self| timing.took.as_secs_f64() / timing.bytes as f64;
        let is_far_quicker = |other: &&Self| {
            other.took.mul_f64(LEEWAY) < self.took
                && TIMES_SLOWER * for_a_byte(**other) < for_a_byte(self)
        };
        let allowed = if self.items > FEWEST_ITEMS { AIM.mul_f64(LEEWAY) } else { AIM };
        self.took > allowed && 2 * others.iter().filter(is_far_quicker).count() >= others.len()
    }
}

/// How quickly one node does one kind of errand.
#[derive(Clone, Copy, Default)]
pub(crate) struct Speed {
    pub(crate) pace: Pace,
    pub(crate) last: Option<Timing>,
    has_lagged: bool,
    /// When it last lagged just after it had lagged before, so that a smaller errand was no help.
    found_slow: Option<Instant>,
    timed_out: Option<Instant>,
}

impl Speed {
    /// Learns from an errand, given how some `others` did theirs.
    pub(crate) fn note(&mut self, timing: Timing, others: &[Timing]) {
        let lags = timing.lags(others);
        self.pace.note(timing.items, timing.took);
        self.found_slow = (lags && self.has_lagged).then(Instant::now);
        (self.last, self.has_lagged) = (Some(timing), lags);
        self.timed_out = (timing.took >= PATIENCE).then(Instant::now).or(self.timed_out);
    }

    /// How many of these `segments`, each with its staging and its bytes, the next errand may copy.
    ///
    /// A staging's segments share a file, and several files are synced side by side. On a disk whose
    /// syncs are slow, an errand with fewer would take just as long. So the pace goes below that only
    /// after an errand has timed out, for then it may be a link or a source that is slow.
    pub(crate) fn most_to_copy(&self, segments: impl Iterator<Item = (StagingId, u64)>) -> usize {
        if self.timed_out.is_some_and(|at| at.elapsed() < SLOW_FOR) {
            return self.pace.items;
        }
        let (mut files, mut total_bytes) = (BTreeSet::new(), 0);
        let together = segments.take(ITEMS_OF_A_SMALL_ERRAND).take_while(|&(staging, bytes)| {
            files.insert(staging);
            total_bytes += bytes;
            files.len() <= WRITES_AT_ONCE && total_bytes <= BYTES_OF_A_SMALL_ERRAND
        });
        together.count().max(self.pace.items)
    }

    /// Whether others had better do its work, if they can.
    pub(crate) fn is_slow(&self, now: Instant) -> bool {
        self.found_slow.is_some_and(|at| now - at < SLOW_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_slow_only_if_it_lags_twice_behind_others_for_a_like_amount_of_work() {
        let timing = |bytes, ms| Timing { items: 10, bytes, took: Duration::from_millis(ms) };
        let (own, now) = (timing(100, 8000), Instant::now());
        for (other, is_slow) in [(timing(100, 500), true), (own, false), (timing(1, 50), false)] {
            let mut speed = Speed::default();
            for is_second in [false, true] {
                speed.note(own, &[other]);
                assert_eq!(speed.is_slow(now), is_slow && is_second);
            }
            assert!(!speed.is_slow(now + 2 * SLOW_FOR));
        }
    }

    #[test]
    fn slow_syncs_do_not_shrink_an_errand_below_the_files_that_are_synced_together() {
        let stagings = [(); 20].map(|()| StagingId::fresh());
        let ten_in_each =
            |bytes| stagings.into_iter().flat_map(move |staging| [(staging, bytes); 10]);
        let mut speed = Speed::default();
        speed.note(Timing { items: FEWEST_ITEMS, bytes: 1, took: 2 * AIM }, &[]);
        assert_eq!(speed.most_to_copy(ten_in_each(1000)), 10 * WRITES_AT_ONCE);
        assert_eq!(speed.most_to_copy(ten_in_each(1 << 20)), FEWEST_ITEMS);
        speed.note(Timing { items: 80, bytes: 1, took: PATIENCE }, &[]);
        assert_eq!(speed.most_to_copy(ten_in_each(1000)), 10);
    }

    #[test]
    fn errands_settle_at_what_a_node_can_do_in_time() {
        let mut pace = Pace::default();
        for (each_ms, expected) in [(10, 200), (250, 8), (1, MOST_ITEMS), (5000, FEWEST_ITEMS)] {
            for _ in 0..4 {
                pace.note(pace.items, Duration::from_millis(each_ms * pace.items as u64));
            }
            assert!(pace.items.abs_diff(expected) <= 1, "{} for {each_ms} ms", pace.items);
        }
    }
}
