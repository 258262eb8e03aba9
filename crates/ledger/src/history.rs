//! A catalog's history: its batches and retractions in the order of their versions.
//!
//! [`Catalog::events_after`] is the only way to read it. The index behind that is not stored, but is
//! made again when a checkpoint or a back-up is read.

use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Version};

/// The arrival of a batch in its catalog, or its retraction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The first version that has the batch or, for a retraction, that no longer has it.
    pub version: Version,
    /// The batch's key.
    pub key: String,
    /// How many rows the batch has.
    pub rows: u64,
    /// Whether this is its retraction.
    pub is_retraction: bool,
}

/// The key of each event, by the event's version and then by its batch's. The two are equal for an
/// arrival, which therefore comes after the retractions of the same version.
#[derive(Clone, Debug, Default)]
pub(crate) struct History(OrdMap<(Version, Version), Arc<str>>);

impl History {
    pub(crate) fn of(catalog: &Catalog) -> Self {
        let mut history = Self::default();
        catalog.batches.iter().for_each(|(key, batch)| history.add_batch(key, batch.version));
        catalog.retracted.iter().for_each(|(&batch, &at)| history.add_retraction(batch, at));
        history
    }

    pub(crate) fn add_batch(&mut self, key: &str, version: Version) {
        self.0.insert((version, version), key.into());
    }

    pub(crate) fn add_retraction(&mut self, batch: Version, at: Version) {
        if let Some(key) = self.0.get(&(batch, batch)).cloned() {
            self.0.insert((at, batch), key);
        }
    }
}

impl Catalog {
    /// All that has happened to this catalog after `version`, in order, whether or not those versions
    /// have expired. The cost is that of the events that are read.
    pub fn events_after(&self, version: Version) -> impl Iterator<Item = Event> {
        let later = self.history.0.range((Excluded((version, version)), Unbounded));
        later.map(|(&(version, batch), key)| Event {
            version,
            key: key.to_string(),
            rows: self.batches.get(&**key).map_or(0, |batch| batch.fingerprint.rows),
            is_retraction: version != batch,
        })
    }
}
