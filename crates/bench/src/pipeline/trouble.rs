//! What may go wrong in the midst of a load, and when.

use std::ops::Range;
use std::time::Duration;

use skyweave_error::{Result, invalid};

use super::shape::Pipeline;

/// A stretch of a load in which something is amiss. The time before it shows what is usual.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Trouble {
    /// What happens.
    pub kind: TroubleKind,
    /// When it begins, from the start of the load.
    pub at: Duration,
    /// How long it lasts.
    pub length: Duration,
}

/// What happens in a [`Trouble`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TroubleKind {
    /// Every camera sends so many batches a second, in place of its usual number.
    Surge(f64),
    /// The first user sends so many more batches a second, on other fields and connections.
    Flood(f64),
    /// The first user sends nothing. At the end, all that it has taken meanwhile is due at once,
    /// and so are its last batches from before, of which it is in doubt.
    Outage,
    /// The load goes on as usual, and the caller does something to the cluster.
    Fault,
}

impl Trouble {
    pub(super) fn span(&self) -> Range<Duration> {
        self.at..self.at.saturating_add(self.length)
    }

    pub(super) fn check(&self, pipeline: &Pipeline) -> Result<()> {
        if self.at.is_zero() || self.length.is_zero() || self.span().end >= pipeline.duration {
            return Err(invalid!(
                "the trouble needs a usual time before it and after it; give a longer load"
            ));
        }
        if let TroubleKind::Surge(rate) | TroubleKind::Flood(rate) = self.kind {
            let batches = rate * pipeline.cameras as f64 * self.length.as_secs_f64();
            if !(batches > 0.0 && batches <= 1e7) {
                return Err(invalid!(
                    "a surge or a flood has 1 to 10 million batches; give such a rate"
                ));
            }
        }
        Ok(())
    }
}
