//! How much to ask of a node at once.
//!
//! What a segment costs depends on the disk, the link and the night, so it is measured. An errand
//! that is too large would time out, lose all its work, and be asked again just as large.

use std::time::Duration;

/// An errand should take about this long, rest included.
const AIM: Duration = Duration::from_secs(2);

const FEWEST_ITEMS: usize = 4;
const MOST_ITEMS: usize = 1024;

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

#[cfg(test)]
mod tests {
    use super::*;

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
