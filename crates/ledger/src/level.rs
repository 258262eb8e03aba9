//! The ledger's level, which says by which rules its entries are judged.
//!
//! Every follower must give every entry the same verdict. So a new rule, or a new field that a verdict
//! depends on, belongs to a new level, and counts only once an entry has raised the ledger to that.
//! Until then, the release that brings it can serve beside the one before. CONTRIBUTING.md has the steps.

use std::fmt;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};

/// A set of rules. It only ever rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u32);

impl Level {
    /// That of a ledger which has never been raised.
    pub const FIRST: Self = Self(1);

    /// The highest whose rules this build has.
    pub const NEWEST: Self = Self(1);

    /// Refuses a ledger of this level, unless this build has its rules.
    pub(crate) fn check_known(self) -> Result<()> {
        if self > Self::NEWEST {
            return Err(Error::unavailable(format!(
                "the ledger has level {self}, and this Skyweave knows only up to {}; upgrade this one",
                Self::NEWEST
            )));
        }
        Ok(())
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
