//! Percentiles of waits, among which a failure is infinite.

use std::fmt;

pub(crate) fn or_forever(wait_ms: Option<f64>) -> f64 {
    wait_ms.unwrap_or(f64::INFINITY)
}

/// Milliseconds in order, in which a failure is infinite.
pub(crate) struct Waits(Vec<f64>);

impl Waits {
    pub(crate) fn new(waits_ms: impl Iterator<Item = Option<f64>>) -> Self {
        let mut waits: Vec<_> = waits_ms.map(or_forever).collect();
        waits.sort_by(f64::total_cmp);
        Self(waits)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The least wait that this share of them do not exceed.
    pub(crate) fn percentile(&self, percent: usize) -> f64 {
        let rank = (self.0.len() * percent).div_ceil(100);
        self.0.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] = [50, 99, 100].map(|percent| self.percentile(percent));
        let (count, failed) = (self.0.len(), self.0.iter().filter(|ms| ms.is_infinite()).count());
        write!(out, "{count}, p50 {p50:.1} ms, p99 {p99:.1}, max {max:.1}, failed {failed}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_an_infinite_wait() {
        let waits = |failed| Waits::new((1..=200).map(|ms| (ms > failed).then_some(f64::from(ms))));
        assert_eq!(waits(0).to_string(), "200, p50 100.0 ms, p99 198.0, max 200.0, failed 0");
        assert_eq!(waits(3).to_string(), "200, p50 103.0 ms, p99 inf, max inf, failed 3");
    }
}
