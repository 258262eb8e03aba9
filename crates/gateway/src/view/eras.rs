//! Telling senders what [time](Moment) it is, and refusing the attempts that a restore has outdated.

use skyweave_error::{Error, Result};
use skyweave_ledger::{State, Version};
use skyweave_protocol::{Era, Moment};

use super::View;

/// A time throughout which some process has a store open, so that no copy can have taken its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    /// A random number that tells it from every other.
    pub name: u128,
    /// The latest version when it began.
    pub version: Version,
}

impl View {
    /// Makes this the gateway of an embedded store, which has been open since `opening`.
    pub(crate) fn belong_to(&self, opening: Opening) {
        self.opening.get_or_init(|| opening);
    }

    pub(crate) fn era(&self, state: &State) -> Option<Era> {
        let opening = self.opening.get().map(|opening| opening.name);
        state.cluster.map(|cluster| Era { cluster, opening })
    }

    pub(crate) fn moment(&self, state: &State) -> Moment {
        Moment { version: state.version(), era: self.era(state) }
    }

    /// Refuses an attempt that was meant for a store or cluster which has been replaced.
    ///
    /// An attempt must not name a later version than the latest either. A gateway often lags behind
    /// the one that told the sender, so the ledger checks that as it applies the commit. Whoever
    /// answers without a commit must call [`State::check_has_reached`] on the latest state.
    pub(crate) async fn check_era(&self, version: Version, era: Option<Era>) -> Result<()> {
        let is_current = |state: &State| era.is_none_or(|era| self.continues(state, era, version));
        if self.roster.ledger.look_at(is_current) || is_current(&self.latest().await?.into_state())
        {
            return Ok(());
        }
        Err(Error::overtaken(format!(
            "this was sent as of version {version}, of a store or cluster that has been replaced, as after a restore; send it again"
        )))
    }

    /// Whether all the versions that have been made here since `era` are later than `version`.
    /// That holds for a store that was merely closed and opened again.
    pub(crate) fn continues(&self, state: &State, era: Era, version: Version) -> bool {
        let was_opened_later = self.opening.get().is_some_and(|opening| opening.version >= version);
        Some(era) == self.era(state) || (Some(era.cluster) == state.cluster && was_opened_later)
    }
}
