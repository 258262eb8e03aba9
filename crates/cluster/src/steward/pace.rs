//! How much to ask of a node at once.
//!
//! What a segment costs depends on the disk, the link and the night, so it is measured. An errand
//! that is too large would time out, lose all its work, and be asked again just as large.
//!
//! Each node has its own pace. One that stays far slower than others is left out where they can stand in.

use std::time::Duration;

use skyweave_ledger::Segment;
use tokio::time::Instant;

/// An errand should take about this long, rest included.
const AIM: Duration = Duration::from_secs(2);

const FEWEST_ITEMS: usize = 4;
const MOST_ITEMS: usize = 1024;

/// Each segment costs a file and a sync besides its bytes.
pub(super) const BYTES_PER_SEGMENT: u64 = 32 << 10;

/// A node lags if its work takes this many times as long as that of others. Resting beside visits
/// makes it only three times as long.
const TIMES_SLOWER: f64 = 4.0;

/// Two times that differ by less than this factor count as alike.
const LEEWAY: f64 = 1.25;

/// A slow node is tried again after this long, which holds up one round.
const SLOW_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// How many items the next errand may have.
    pub(super) items: usize,
}

impl Default for Pace {
    fn default() -> Self {
        Self { items: 8 * FEWEST_ITEMS }
    }
}

impl Pace {
    /// Learns from an errand of so many `items`.
    pub(super) fn note(&mut self, items: usize, took: Duration) {
        let fitting = items as f64 * AIM.div_duration_f64(took.max(AIM / 4));
        // A quick errand that was not full says nothing against a larger one.
        let next = if took < AIM { self.items.max(fitting as usize) } else { fitting as usize };
        self.items = next.clamp(FEWEST_ITEMS, MOST_ITEMS);
    }
}

/// How long an errand took, and how much there was to do.
#[derive(Clone, Copy)]
pub(super) struct Timing {
    items: usize,
    bytes: u64,
    took: Duration,
}

impl Timing {
    /// That of an errand with so many `items`, which `read` these segments.
    pub(super) fn new<'a>(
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
    pub(super) pace: Pace,
    pub(super) last: Option<Timing>,
    has_lagged: bool,
    /// When it last lagged just after it had lagged before, so that a smaller errand was no help.
    found_slow: Option<Instant>,
}

impl Speed {
    /// Learns from an errand, given how some `others` did theirs.
    pub(super) fn note(&mut self, timing: Timing, others: &[Timing]) {
        let lags = timing.lags(others);
        self.pace.note(timing.items, timing.took);
        self.found_slow = (lags && self.has_lagged).then(Instant::now);
        (self.last, self.has_lagged) = (Some(timing), lags);
    }

    /// Whether others had better do its work, if they can.
    pub(super) fn is_slow(&self, now: Instant) -> bool {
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
