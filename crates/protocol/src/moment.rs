//! When an attempt was made, in terms that a restore cannot confuse.
//!
//! Every attempt at a batch, a save or a change names a version that its sender has heard of, and is
//! void if its catalog was dropped after that. But the latest version goes back when an older
//! back-up or an older copy of a store takes over an address. So an attempt also names the era in
//! which it heard of its version.

use serde::{Deserialize, Serialize};
use skyweave_ledger::Version;
use skyweave_store::ClusterId;

/// A stretch of time in which versions only rise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    /// The store or cluster. A restored one has a name of its own.
    pub cluster: ClusterId,
    /// An embedded store may be replaced by a copy whenever it is closed, and a copy has the same
    /// name. So its era lasts only while some process has it open, and this names that time.
    pub opening: Option<u128>,
}

/// A version, as a gateway told of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// The version.
    pub version: Version,
    /// The era in which the gateway told of it.
    pub era: Option<Era>,
}

/// The version, in no particular era.
impl From<Version> for Moment {
    fn from(version: Version) -> Self {
        Self { version, era: None }
    }
}
