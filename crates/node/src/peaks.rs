//! Noticing that visits need the whole disk for a moment, so that merging and sweeping can pause.
//!
//! The measure is how many of the visits' writes are under way, on average. That rises when more come,
//! when they are larger, and when the disk is slower. It is held against its own recent past, so a
//! steady load is never a peak, however heavy it is. See journal/0852-the-bytes-of-a-night.md.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The spans over which the writes are averaged.
const LATELY: Duration = Duration::from_millis(500);
const USUALLY: Duration = Duration::from_secs(15);

const TIMES_THE_USUAL: f64 = 2.0;

/// With fewer writes under way than this, few of them would meet one of upkeep's.
const LEAST_PEAK: f64 = 0.15;

/// This is well within the steward's patience with an errand.
const PAUSE: Duration = Duration::from_secs(5);

/// So upkeep always keeps half of its time.
const PAUSE_AT_MOST_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Peaks(Mutex<Writes>);

#[derive(Default)]
struct Writes {
    under_way: u32,
    lately: f64,
    usually: f64,
    counted_at: Option<Instant>,
    paused_at: Option<Instant>,
}

/// A write of a visit, which is under way until this is dropped.
pub(super) struct Write<'a>(&'a Peaks);

impl Peaks {
    pub(super) fn begin_write(&self) -> Write<'_> {
        self.0.lock().up_to_now().under_way += 1;
        Write(self)
    }

    /// How long upkeep that can wait should now do so.
    pub(super) fn pause(&self) -> Duration {
        let mut writes = self.0.lock();
        let Writes { lately, usually, paused_at, .. } = writes.up_to_now();
        let is_peak = *lately > LEAST_PEAK.max(TIMES_THE_USUAL * *usually);
        if is_peak && paused_at.is_none_or(|at| at.elapsed() >= PAUSE_AT_MOST_EVERY) {
            metrics::counter!("skyweave_upkeep_pauses_total").increment(1);
            *paused_at = Some(Instant::now());
        }
        paused_at.map_or(Duration::ZERO, |at| PAUSE.saturating_sub(at.elapsed()))
    }
}

impl Writes {
    fn up_to_now(&mut self) -> &mut Self {
        let now = Instant::now();
        let passed = now - self.counted_at.replace(now).unwrap_or(now);
        for (mean, span) in [(&mut self.lately, LATELY), (&mut self.usually, USUALLY)] {
            // Unlike an exponential, this has the same bits on every machine.
            let weight = passed.div_duration_f64(span + passed);
            *mean += weight * (f64::from(self.under_way) - *mean);
        }
        self
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        self.0.0.lock().up_to_now().under_way -= 1;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// For how many of so many `seconds` upkeep pauses, if a write of `write_ms` begins every 50 ms.
    async fn paused_seconds(peaks: &Peaks, seconds: u64, write_ms: u64) -> u64 {
        let mut paused = 0;
        for _ in 0..20 * seconds {
            let write = peaks.begin_write();
            sleep(Duration::from_millis(write_ms)).await;
            drop(write);
            sleep(Duration::from_millis(50 - write_ms)).await;
            paused += u64::from(!peaks.pause().is_zero());
        }
        paused / 20
    }

    #[tokio::test(start_paused = true)]
    async fn upkeep_pauses_for_a_peak_but_not_for_a_light_load_or_a_steady_one() {
        let peaks = Peaks::default();
        assert_eq!(paused_seconds(&peaks, 60, 5).await, 0);
        assert_eq!(paused_seconds(&peaks, 5, 40).await, 4);
        paused_seconds(&peaks, 20, 40).await;
        assert_eq!(paused_seconds(&peaks, 600, 40).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_that_stands_still_pauses_upkeep_but_never_for_over_half_of_the_time() {
        let peaks = Peaks::default();
        let (mut stuck, mut paused) = (Vec::new(), Vec::new());
        for second in 0..20 {
            stuck.extend((0..1 << (second / 2)).map(|_| peaks.begin_write()));
            sleep(Duration::from_secs(1)).await;
            paused.push(peaks.pause().as_secs());
        }
        assert_eq!(paused, [[5, 4, 3, 2, 1, 0, 0, 0, 0, 0]; 2].concat());
    }
}
