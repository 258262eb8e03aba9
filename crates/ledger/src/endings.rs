//! When each name was last dropped, or each load given up. This voids the attempts that linger from before.
//!
//! Only the latest are remembered. An attempt that is older than any which has been forgotten is void
//! too, whatever it names, and its sender begins again.

use std::borrow::Borrow;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::Version;

/// Beyond so many, the older half are forgotten. Verdicts depend on this, so it must never change.
const MOST_REMEMBERED: usize = 1 << 15;

/// The version of the last ending of each name. The empty name, which nothing can have, stands for
/// all that have been forgotten.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Endings<Name: Ord + Clone>(OrdMap<Name, Version>);

impl<Name: Ord + Clone + Default> Endings<Name> {
    /// When `name` last ended, if that was after `version` and is remembered.
    pub fn after<Of: Ord + ?Sized>(&self, name: &Of, version: Version) -> Option<Version>
    where
        Name: Borrow<Of>,
    {
        self.0.get(name).copied().filter(|at| *at > version)
    }

    /// All that are remembered.
    pub fn iter(&self) -> impl Iterator<Item = (&Name, Version)> {
        self.0.iter().filter(|(name, _)| **name != Name::default()).map(|(name, at)| (name, *at))
    }

    /// No ending after this version has been forgotten.
    pub fn forgotten_through(&self) -> Version {
        self.0.get(&Name::default()).copied().unwrap_or_default()
    }

    pub(crate) fn note(&mut self, name: Name, version: Version) {
        let last = self.0.entry(name).or_default();
        *last = version.max(*last);
        if self.0.len() > MOST_REMEMBERED {
            let mut versions = Vec::from_iter(self.0.values().copied());
            let through = *versions.select_nth_unstable(self.0.len() - MOST_REMEMBERED / 2 - 1).1;
            let later = std::mem::take(&mut self.0).into_iter().filter(|(_, at)| *at > through);
            self.0 = later.chain([(Name::default(), through)]).collect();
        }
    }
}
