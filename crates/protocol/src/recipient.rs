//! What a sender is told of the catalog that it is about to send a batch to.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_ledger::{Layout, Sketch, Version};

/// A catalog, as far as one who may write to it needs to know it. It has none of the rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recipient {
    /// The version that this is of.
    pub version: Version,
    /// The first version that has it.
    pub created: Version,
    /// Its columns.
    pub layout: Arc<Layout>,
    /// The keys of its latest batches that are not retracted, newest first. A caller who may not read
    /// the catalog gets only those that are a [`KeyOfRows`].
    pub latest_keys: Vec<String>,
    /// A few hashes of each of those batches that came without a key.
    #[serde(default)]
    pub sketches: Vec<(String, Sketch)>,
}

/// The key of a batch that came without one, which its sender has made from its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyOfRows {
    /// How many they are.
    pub rows: u64,
    /// The sum of their hashes.
    pub hash: u64,
}

impl KeyOfRows {
    const INSTEAD: &str = "-for-";

    /// Its spelling for a batch that replaces those whose keys have this `hash`. One of them may have
    /// the same rows.
    pub fn instead_of(self, hash: u64) -> String {
        format!("{self}{}{hash:016x}", Self::INSTEAD)
    }

    /// The one that is spelled `key`, if that has the form.
    pub fn parse(key: &str) -> Option<Self> {
        let (rows, hash) = key.split_once("-rows-")?;
        let hash = hash.split_once(Self::INSTEAD).map_or(hash, |(hash, _)| hash);
        Some(Self { rows: rows.parse().ok()?, hash: u64::from_str_radix(hash, 16).ok()? })
    }
}

impl std::fmt::Display for KeyOfRows {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{}-rows-{:016x}", self.rows, self.hash)
    }
}
