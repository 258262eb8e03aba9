//! Whether a column that was taken for the ids by its name leads back to each row.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, Schema, UInt64Type};
use skyweave_error::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::convertible;
use crate::types::id_type;

/// The name that stands for the numbers of an upload's rows.
const ROW_NUMBER: &str = "row_number";

/// With one more chunk, this many hashes take 64 MiB. Beyond it, they must wait elsewhere.
const MOST_HASHES: usize = (8 << 20) - (1 << 16);

/// The name under which a table's rows can be numbered, which none of its own columns has.
pub fn row_number_name(schema: &Schema) -> String {
    let taken = schema.fields().iter().map(|field| field.name()).filter(|name| is_row_number(name));
    taken.max_by_key(|name| name.len()).map_or(ROW_NUMBER.into(), |longest| format!("{longest}_"))
}

/// Whether `name` asks for the rows to be numbered, if no column has it.
pub(crate) fn is_row_number(name: &str) -> bool {
    name.trim_end_matches('_') == ROW_NUMBER
}

/// Whether a usual name for ids is just as usual for a survey, a field or a host.
pub(crate) fn may_name_a_group(name: &str) -> bool {
    !name.trim_end_matches('_').to_lowercase().ends_with("id")
}

/// Looks for an id that is missing or repeated.
pub struct IdSurvey {
    hashes: Vec<u64>,
    /// The hashes are compared when there are this many, so that most repeats are found early.
    next_comparison: usize,
}

impl Default for IdSurvey {
    fn default() -> Self {
        Self { hashes: Vec::new(), next_comparison: 1 << 12 }
    }
}

impl IdSurvey {
    pub(crate) fn are_distinct(ids: &ArrayRef) -> Result<bool> {
        let mut survey = Self::default();
        Ok(survey.add(ids)? && survey.finish().is_some())
    }

    /// Takes the next `ids`. False means that the column is already known not to serve.
    pub fn add(&mut self, ids: &ArrayRef) -> Result<bool> {
        let Some(kind) = id_type(ids.data_type()) else { return Ok(false) };
        let ids = convertible(ids)?;
        if ids.logical_null_count() > 0 {
            return Ok(false);
        }
        let ids = cast(&ids, &kind).map_err(Error::internal)?;
        Ok(match kind {
            DataType::Utf8 => (ids.as_string::<i32>().iter().flatten())
                .all(|id| !id.trim().is_empty() && self.keep(id.as_bytes())),
            DataType::UInt64 => ids
                .as_primitive::<UInt64Type>()
                .values()
                .iter()
                .all(|id| self.keep(&id.to_le_bytes())),
            _ => ids
                .as_primitive::<Int64Type>()
                .values()
                .iter()
                .all(|id| self.keep(&id.to_le_bytes())),
        })
    }

    /// Whether it holds so many that it should be finished, and another begun.
    pub fn is_full(&self) -> bool {
        self.hashes.len() >= MOST_HASHES
    }

    /// The hashes of the ids that were added, in order, if all those serve.
    pub fn finish(mut self) -> Option<Vec<u64>> {
        self.compare().then_some(self.hashes)
    }

    fn keep(&mut self, id: &[u8]) -> bool {
        self.hashes.push(xxh3_64(id));
        if self.hashes.len() < self.next_comparison {
            return true;
        }
        self.next_comparison *= 16;
        self.compare()
    }

    fn compare(&mut self) -> bool {
        self.hashes.sort_unstable();
        self.hashes.windows(2).all(|pair| pair[0] != pair[1])
    }
}
