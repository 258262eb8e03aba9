//! What entries' keys and the manifest hold. The first byte of each gives its format.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};

use super::blob::Blob;
use super::protocol::Pair;
use crate::Position;

const INLINE: u8 = 0;
const BLOB: u8 = 2;
const MANIFEST: u8 = 3;

/// The value of an entry's key.
pub(super) enum Body<'a> {
    Inline(&'a [u8]),
    Blob(Blob),
}

impl<'a> Body<'a> {
    pub(super) fn encode(&self) -> Result<Vec<u8>> {
        match self {
            Self::Inline(entry) => Ok([&[INLINE], *entry].concat()),
            Self::Blob(blob) => encode(BLOB, blob),
        }
    }

    pub(super) fn decode(pair: &'a Pair) -> Result<Self> {
        match &pair.value[..] {
            [INLINE, entry @ ..] => Ok(Self::Inline(entry)),
            _ => decode(BLOB, pair).map(Self::Blob),
        }
    }
}

/// The newest checkpoint, and what may be missing because of it. All is zero before the first.
///
/// It is written before anything is deleted, so a member that lacks a key also shows why.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub(super) position: Position,
    pub(super) state: Blob,
    /// The entries through here may be gone.
    pub(super) trimmed: Position,
    /// The lowest shelf from which nothing is deleted.
    pub(super) floor: u64,
    /// The revision that wrote this.
    #[serde(skip)]
    pub(super) revision: u64,
}

impl Manifest {
    pub(super) fn encode(&self) -> Result<Vec<u8>> {
        encode(MANIFEST, self)
    }

    pub(super) fn decode(pair: Option<&Pair>) -> Result<Self> {
        let Some(pair) = pair else { return Ok(Self::default()) };
        Ok(Self { revision: pair.revision, ..decode(MANIFEST, pair)? })
    }
}

fn encode(format: u8, value: &impl Serialize) -> Result<Vec<u8>> {
    postcard::to_extend(value, vec![format]).map_err(Error::internal)
}

fn decode<T: DeserializeOwned>(format: u8, pair: &Pair) -> Result<T> {
    let unreadable = |why| Error::Unavailable(format!("the ledger's key {} {why}", pair.key));
    let rest = pair.value.strip_prefix(&[format]);
    let rest = rest.ok_or_else(|| unreadable("is in an unknown format; upgrade Skyweave"))?;
    postcard::from_bytes(rest).map_err(|_| unreadable("is damaged; restore the ledger from a copy"))
}
