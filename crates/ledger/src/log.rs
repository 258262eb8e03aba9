//! What Skyweave asks of the system that orders its entries.

use async_trait::async_trait;
use skyweave_error::Result;

use crate::Version;

/// An entry, and the conditions under which it may join the log.
///
/// Conditions speak of *registers*: names that each remember the version of the last entry that
/// set them. Entries that share no register never hold each other up.
#[derive(Clone, Debug)]
pub struct Proposal {
    /// The encoded entry.
    pub entry: Vec<u8>,
    /// What each of these registers must hold. `None` means that it was never set.
    pub expects: Vec<(String, Option<Version>)>,
    /// The registers that this entry sets.
    pub sets: Vec<String>,
}

/// A durable, totally ordered log.
#[async_trait]
pub trait Log: Send + Sync {
    /// Appends an entry and sets its registers atomically, or returns `None` if a condition fails.
    ///
    /// `OutcomeUnknown` means that the entry may be in the log. After any other error it is not.
    async fn append(&self, proposal: Proposal) -> Result<Option<Version>>;

    /// A version no older than any append that returned before this call began.
    async fn pin(&self) -> Result<Version>;

    /// Every entry later than `after` and no later than `through`, in order.
    async fn read(&self, after: Version, through: Version) -> Result<Vec<(Version, Vec<u8>)>>;
}
