//! How much slower than usual Raft's clock runs, for elections must be slower than the network.

/// A spell of slowness that is over slows elections by at most this factor, and less with every look.
const MOST_REMEMBERED: u32 = 5;

#[derive(Default)]
pub(super) struct Pace {
    /// What the last round trip called for.
    measured: u32,
    /// What any recent one called for.
    suspected: u32,
    /// One quick round trip does not show that a crowded machine has time again.
    remembered: u32,
}

impl Pace {
    /// Raft gets one tick in so many.
    pub(super) fn ticks(&self) -> u32 {
        self.measured.max(self.remembered).max(1)
    }

    pub(super) fn remember(&mut self, ticks: u32) {
        self.remembered = self.remembered.max(ticks.min(MOST_REMEMBERED));
    }

    /// Takes note of a round trip. A single slow one is no spell, for a cut may have held it up.
    pub(super) fn look(&mut self, measured: u32, forgotten: u32) {
        self.remembered = self.remembered.saturating_sub(forgotten);
        self.remember(measured.min(self.suspected));
        self.suspected =
            self.suspected.saturating_sub(forgotten).max(measured.min(MOST_REMEMBERED));
        self.measured = measured;
    }
}
