//! The order of rows that breaks ties and turns a self-match's pairs: by id, then by identity.

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Int64Type, UInt64Type};
use skyweave_error::Result;
use skyweave_ledger::Version;

use super::run::values;

/// A row's version and its place in its batch. Unlike its id, no other row of the catalog has it.
pub(super) type Identity = (Version, u64);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Id<'a> {
    Signed(i64),
    Unsigned(u64),
    Text(&'a str),
}

enum Ids {
    Signed(ScalarBuffer<i64>),
    Unsigned(ScalarBuffer<u64>),
    Text(StringArray),
}

/// The identities of a run's rows.
pub(super) struct Identities {
    /// Every row's version, unless there are `versions`.
    pub(super) version: Version,
    pub(super) versions: Option<ScalarBuffer<u64>>,
    pub(super) places: ScalarBuffer<u64>,
}

impl Identities {
    #[inline]
    pub(super) fn of(&self, row: usize) -> Identity {
        let version = self.versions.as_ref().map_or(self.version, |of| Version(of[row]));
        (version, self.places[row])
    }
}

/// The ranks of a run's rows.
pub(super) struct Ranks {
    ids: Ids,
    identities: Identities,
}

impl Ranks {
    pub(super) fn new(ids: &ArrayRef, identities: Identities) -> Result<Self> {
        let ids = match ids.data_type() {
            DataType::Utf8 => Ids::Text(ids.as_string().clone()),
            DataType::UInt64 => Ids::Unsigned(values::<UInt64Type>(ids)?),
            _ => Ids::Signed(values::<Int64Type>(ids)?),
        };
        Ok(Self { ids, identities })
    }

    #[inline]
    pub(super) fn identity(&self, row: usize) -> Identity {
        self.identities.of(row)
    }

    #[inline]
    pub(super) fn of(&self, row: usize) -> (Id<'_>, Identity) {
        let id = match &self.ids {
            Ids::Signed(ids) => Id::Signed(ids[row]),
            Ids::Unsigned(ids) => Id::Unsigned(ids[row]),
            Ids::Text(ids) => Id::Text(ids.value(row)),
        };
        (id, self.identity(row))
    }
}
