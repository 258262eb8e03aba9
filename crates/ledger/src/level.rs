//! The ledger's level, which says by which rules its entries are judged.
//!
//! Every follower must give every entry the same verdict. So a new rule, or a new field that a verdict
//! depends on, belongs to a new level, and counts only once an entry has raised the ledger to that.
//! Until then, the release that brings it can serve beside the one before. CONTRIBUTING.md has the steps.

use std::fmt;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};

/// A set of rules. It only ever rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u32);

impl Level {
    /// That of a ledger which release 0.6 has founded or converted.
    pub const FIRST: Self = Self(1);

    /// That of a ledger which release 0.7 has founded, or whose upgrade to it has been finished.
    pub const SECOND: Self = Self(2);

    /// The highest whose rules this build has. It has those of the one before too, and no others.
    pub const NEWEST: Self = Self::SECOND;

    /// The highest that this process takes part in. That is [`Self::NEWEST`], but for a rehearsal of an
    /// upgrade, in which `SKYWEAVE_ACT_OLDER=1` has it go no further than the release before would.
    pub fn own() -> Self {
        static OWN: OnceLock<Level> = OnceLock::new();
        let acts_older = || std::env::var_os("SKYWEAVE_ACT_OLDER").is_some_and(|set| set == "1");
        *OWN.get_or_init(|| Self(Self::NEWEST.0 - u32::from(acts_older())))
    }

    /// Refuses a ledger of this level, unless this process has its rules.
    pub fn check_known(self) -> Result<()> {
        self.check_known_to(Self::own())
    }

    fn check_known_to(self, newest: Self) -> Result<()> {
        let remedy = match newest.0.checked_sub(self.0) {
            Some(0 | 1) => return Ok(()),
            Some(_) => "upgrade it by one release at a time",
            None => "upgrade this Skyweave",
        };
        Err(Error::unavailable(format!(
            "the ledger has level {self}, and this Skyweave has level {newest}; {remedy}"
        )))
    }
}

impl Default for Level {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Checkpoint, EmbeddedLog, Entry, Ledger, Log, Position, State};

    #[test]
    fn a_build_knows_its_own_level_and_the_one_before() {
        let known = [3, 4, 5, 6].map(|level| Level(level).check_known_to(Level(5)).is_ok());
        assert_eq!(known, [false, true, true, false]);
    }

    #[test]
    fn it_never_falls() {
        let mut state = State::default();
        for (position, level) in [(1, 3), (2, 2)] {
            state.apply(Position(position), Entry::Raise(Level(level))).unwrap();
        }
        assert_eq!(state.level, Level(3));
    }

    #[tokio::test]
    async fn a_ledger_of_a_higher_level_is_refused_at_its_entry_and_at_its_checkpoint() {
        let folder = tempfile::tempdir().unwrap();
        let log = Arc::new(EmbeddedLog::open(&folder.path().join("ledger")).unwrap());
        let (follower, level) = (Ledger::new(log.clone()), Level(Level::NEWEST.0 + 1));
        follower.propose(&Entry::Raise(Level::NEWEST)).await.unwrap();
        let position = log.append(Entry::Raise(level).encode().unwrap()).await.unwrap();
        let refusal = follower.latest().await.unwrap_err();
        assert!(refusal.to_string().ends_with("upgrade this Skyweave"), "{refusal}");
        assert_eq!(follower.known().position, Position(1));

        // The rest of its checkpoint may be such that this build cannot read it at all.
        #[derive(Serialize)]
        struct Later(Level, u8);
        let state = crate::codec::encode(&Later(level, 7)).unwrap();
        log.fold(Checkpoint { position, state }).await.unwrap();
        assert_eq!(Ledger::new(log).latest().await.unwrap_err(), refusal);
    }
}
