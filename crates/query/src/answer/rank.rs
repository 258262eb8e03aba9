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

/// The ids of a run's rows.
pub(super) enum Ids {
    Signed(ScalarBuffer<i64>),
    Unsigned(ScalarBuffer<u64>),
    Text(StringArray),
}

impl Ids {
    pub(super) fn new(ids: &ArrayRef) -> Result<Self> {
        Ok(match ids.data_type() {
            DataType::Utf8 => Self::Text(ids.as_string().clone()),
            DataType::UInt64 => Self::Unsigned(values::<UInt64Type>(ids)?),
            _ => Self::Signed(values::<Int64Type>(ids)?),
        })
    }

    #[inline]
    pub(super) fn of(&self, row: usize) -> Id<'_> {
        match self {
            Self::Signed(ids) => Id::Signed(ids[row]),
            Self::Unsigned(ids) => Id::Unsigned(ids[row]),
            Self::Text(ids) => Id::Text(ids.value(row)),
        }
    }
}

/// The identities of a run's rows.
#[derive(Default)]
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
    pub(super) ids: Ids,
    pub(super) identities: Identities,
}

impl Ranks {
    #[inline]
    pub(super) fn identity(&self, row: usize) -> Identity {
        self.identities.of(row)
    }

    #[inline]
    pub(super) fn of(&self, row: usize) -> (Id<'_>, Identity) {
        (self.ids.of(row), self.identity(row))
    }
}
