//! The entries of the log, and the conditions under which each may be appended.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_sky::Radius;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Layout, Proposal, Segment, Version};

const FORMAT: u8 = 1;

/// Something that happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// A batch became visible. Nothing else makes one so.
    Commit(Arc<Commit>),
}

/// A batch whose segments, margins included, are all safely staged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// The catalog's name.
    pub catalog: String,
    /// Which catalog of that name the batch was cut for.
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

/// The catalog that a commit adds to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Target {
    /// One that this commit creates.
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

impl Entry {
    pub(crate) fn proposal(&self) -> Result<Proposal> {
        let mut proposal =
            Proposal { entry: self.encode()?, expects: Vec::new(), sets: Vec::new() };
        let mut claim = |register: String| {
            proposal.expects.push((register.clone(), None));
            proposal.sets.push(register);
        };
        match self {
            Self::Commit(commit) => {
                let catalog = format!("catalog/{}", commit.catalog);
                claim(format!("key/{}/{}", commit.catalog, commit.key));
                match commit.target {
                    Target::New(_) => claim(catalog),
                    Target::Existing(created) => proposal.expects.push((catalog, Some(created))),
                }
            }
        }
        Ok(proposal)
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
