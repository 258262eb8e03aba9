//! Where a request's time went.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The phases of a request, in order, and how long each took.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timings(pub Vec<(String, Duration)>);

impl fmt::Display for Timings {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let phases =
            self.0.iter().map(|(phase, took)| format!("{phase}={:.1}ms", took.as_secs_f64() * 1e3));
        out.write_str(&phases.collect::<Vec<_>>().join(" "))
    }
}

/// Measures one phase after another.
#[derive(Clone)]
pub struct Stopwatch {
    phase_began: Instant,
    timings: Timings,
}

impl Stopwatch {
    /// Begins the first phase.
    pub fn start() -> Self {
        Self { phase_began: Instant::now(), timings: Timings::default() }
    }

    /// Ends the phase that was under way, and begins the next. One that is repeated adds up.
    pub fn lap(&mut self, phase: &str) {
        let began = std::mem::replace(&mut self.phase_began, Instant::now());
        match self.timings.0.iter_mut().find(|(earlier, _)| earlier == phase) {
            Some((_, took)) => *took += self.phase_began - began,
            None => self.timings.0.push((phase.to_owned(), self.phase_began - began)),
        }
    }

    /// The phases that have ended.
    pub fn stop(self) -> Timings {
        self.timings
    }

    /// The same, and they are added to the histogram called `metric`.
    pub fn finish(self, metric: &'static str) -> Timings {
        for (phase, took) in &self.timings.0 {
            metrics::histogram!(metric, "phase" => phase.clone()).record(*took);
        }
        self.timings
    }
}
