//! A run's column as its segment has it, which is weighed before it is given the query's type.

use std::ops::Range;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::Field;
use skyweave_batch::{Growth, PLAIN_VALUE_BYTES, as_type};
use skyweave_error::{Result, invalid};
use skyweave_store::array_bytes;

use super::PIECE_BYTES;
use crate::pace::widest_bytes;

/// Work is divided until its rows grow by less than this, so only a single row can grow by more.
const MOST_GROWTH_BYTES: usize = 4 * PIECE_BYTES;

pub(super) struct Stored<'a> {
    /// They have the type of nulls if the segment lacks the column.
    pub(super) values: ArrayRef,
    /// The column in the query's version, if that has another type.
    wanted: Option<(&'a Field, Growth)>,
}

impl<'a> Stored<'a> {
    pub(super) fn new(values: ArrayRef, wanted: Option<&'a Field>) -> Self {
        let wanted = wanted.filter(|field| field.data_type() != values.data_type());
        let wanted = wanted.map(|it| (it, Growth::between(values.data_type(), it.data_type())));
        Self { values, wanted }
    }

    pub(super) fn is_as_wanted(&self) -> bool {
        self.wanted.is_none()
    }

    /// The new memory that it takes to convert some `rows`.
    pub(super) fn growth_bytes(&self, rows: Range<usize>) -> usize {
        self.wanted.as_ref().map_or(0, |(_, growth)| growth.bytes(&self.values, rows))
    }

    /// The most that all the values take once they are converted.
    pub(super) fn bytes(&self) -> usize {
        array_bytes(&self.values) + self.growth_bytes(0..self.values.len())
    }

    /// The most that any one of them then takes.
    pub(super) fn widest_bytes(&self) -> usize {
        let growth = self.wanted.as_ref().map(|(_, growth)| growth.widest_bytes(&self.values));
        widest_bytes(&self.values) + growth.unwrap_or(0)
    }

    /// `some` of the values, in the query's type.
    pub(super) fn convert(&self, some: ArrayRef) -> Result<ArrayRef> {
        let Some((field, growth)) = &self.wanted else { return Ok(some) };
        if growth.bytes(&some, 0..some.len()) > MOST_GROWTH_BYTES + PLAIN_VALUE_BYTES * some.len() {
            return Err(invalid!(
                "an older row would take over {} MiB with the fields that column '{:.80}' has gained since; \
                 leave out that row or that column, or ask for a version from before the change",
                MOST_GROWTH_BYTES >> 20,
                field.name()
            ));
        }
        as_type(&some, field.data_type())
    }
}
