//! The entries of the log, and the conditions under which each may be appended.

use std::iter::Sum;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_sky::{Cell, Radius};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Layout, Member, Proposal, Segment, Version};

const FORMAT: u8 = 1;

/// Something that happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// A batch became visible.
    Commit(Arc<Commit>),
    /// One part of a bulk load is staged, but not yet visible.
    Stage(Part, Arc<Commit>),
    /// All the parts of a bulk load became visible, as one batch.
    Publish {
        /// The catalog's name.
        catalog: String,
        /// The load's key.
        key: String,
        /// Which catalog of that name the parts were cut for.
        target: Target,
    },
    /// These nodes joined, or came back at another address or with another disk.
    Join(Vec<Member>),
    /// These cells are about to get this many rows, and need nodes if they have none yet.
    Place(Vec<(Cell, u64)>),
}

/// One of the parts of a bulk load, which different machines may send at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Which part this is, from 0.
    pub index: u32,
    /// How many parts the load has.
    pub count: u32,
}

/// A batch whose segments, margins included, are all safely staged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// The catalog's name.
    pub catalog: String,
    /// Which catalog of that name the batch was cut for or, for a part, which load it belongs to.
    pub target: Target,
    /// The sender's name for the batch, unique in its catalog.
    pub key: String,
    /// Tells a batch that is sent again from another with the same key.
    pub fingerprint: Fingerprint,
    /// The batch's segments.
    pub segments: Vec<Segment>,
    /// The catalogs that its receipt has matches against, and at what radius.
    pub matches: Vec<(String, Radius)>,
}

/// The catalog or the load that an entry adds to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Target {
    /// One that this entry creates.
    New(Arc<Layout>),
    /// The one that was created at this version.
    Existing(Version),
}

/// A summary of a batch's values and their order, blind to how they were chunked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// How many rows the batch has.
    pub rows: u64,
    /// The sum of a hash of each row with its place.
    pub hash: u64,
}

impl Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            rows: sum.rows + part.rows,
            hash: sum.hash.wrapping_add(part.hash),
        })
    }
}

impl Entry {
    pub(crate) fn proposal(&self) -> Result<Proposal> {
        let claim = |register: String| (register, None);
        let add_to = |register: String, target: &Target| match *target {
            Target::New(_) => claim(register),
            Target::Existing(created) => (register, Some(created)),
        };
        let expects = match self {
            Self::Commit(commit) => {
                let Commit { catalog, key, target, .. } = &**commit;
                vec![
                    claim(format!("key/{catalog}/{key}")),
                    add_to(format!("catalog/{catalog}"), target),
                ]
            }
            // A load's first part claims its key, so no ordinary batch can take that meanwhile.
            Self::Stage(Part { index, .. }, commit) => {
                let Commit { catalog, key, target, .. } = &**commit;
                vec![
                    claim(format!("part/{index}/{catalog}/{key}")),
                    add_to(format!("key/{catalog}/{key}"), target),
                ]
            }
            Self::Publish { catalog, key, target } => {
                vec![
                    claim(format!("published/{catalog}/{key}")),
                    add_to(format!("catalog/{catalog}"), target),
                ]
            }
            Self::Join(_) | Self::Place(_) => Vec::new(),
        };
        let unset = expects.iter().filter(|(_, version)| version.is_none());
        let sets = unset.map(|(register, _)| register.clone()).collect();
        Ok(Proposal { entry: self.encode()?, expects, sets })
    }

    fn encode(&self) -> Result<Vec<u8>> {
        let mut bytes = postcard::to_extend(self, vec![FORMAT]).map_err(Error::internal)?;
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        Ok(bytes)
    }

    pub(crate) fn decode(version: Version, bytes: &[u8]) -> Result<Self> {
        let refuse = |problem: &str| {
            Error::Unavailable(format!("version {version} of the ledger {problem}"))
        };
        let checked = bytes
            .split_last_chunk()
            .filter(|(body, sum)| xxh3_64(body) == u64::from_le_bytes(**sum));
        match checked.ok_or_else(|| refuse("fails its checksum; restore the ledger from a copy"))?.0
        {
            [FORMAT, body @ ..] => postcard::from_bytes(body).ok(),
            _ => None,
        }
        .ok_or_else(|| refuse("was written by a newer Skyweave; upgrade this one"))
    }
}
