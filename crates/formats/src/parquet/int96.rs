//! Chooses the unit of INT96 times, which have nanoseconds and reach every year. No timestamp does both.

use std::iter::zip;

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType, TimestampNanosecondType};
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::Type;
use skyweave_error::Result;

use super::guard::guarded;
use super::open::read_stored;
use super::times::with_leaves;
use crate::input::InputFile;

pub(super) const FINE_AND_FAR: &str = "has times with nanoseconds and times outside the years 1678 \
    to 2261, which no timestamp holds together; write them in microseconds";

/// The columns of a file whose INT96 times have digits beyond their microseconds.
#[derive(Default)]
pub(super) struct FineTimes {
    in_nanoseconds: Vec<usize>,
    /// The names of those that nanoseconds cannot hold either.
    pub(super) unreadable: Vec<String>,
}

impl FineTimes {
    /// Reads all the INT96 times of `file`.
    pub(super) fn find(file: &InputFile, footer: &ArrowReaderMetadata) -> Result<Self> {
        let mut found = Self::default();
        let coarse = found.settle(file, footer.clone())?;
        for (place, field) in footer.schema().fields().iter().enumerate() {
            if field.data_type() == coarse.schema().field(place).data_type() {
                continue;
            }
            let read =
                |footer: &ArrowReaderMetadata| read_stored(file, footer.clone(), vec![place]);
            let mut seen = Seen::default();
            for (coarse, fine) in zip(read(&coarse)?, read(footer)?) {
                seen.add(coarse?.column(0), fine?.column(0));
            }
            match seen {
                Seen { is_fine: false, .. } => {}
                Seen { is_far: false, .. } => found.in_nanoseconds.push(place),
                _ => found.unreadable.push(field.name().clone()),
            }
        }
        Ok(found)
    }

    /// The `footer` with all other INT96 times in microseconds, as Spark counts them. A file from
    /// Arrow names its own unit, which is kept.
    pub(super) fn settle(
        &self,
        file: &InputFile,
        footer: ArrowReaderMetadata,
    ) -> Result<ArrowReaderMetadata> {
        let mut keys = footer.metadata().file_metadata().key_value_metadata().into_iter().flatten();
        let stored = footer.parquet_schema();
        let mut are_coarse = stored.columns().iter().enumerate().map(|(place, leaf)| {
            leaf.physical_type() == Type::INT96
                && !self.in_nanoseconds.contains(&stored.get_column_root_idx(place))
        });
        if keys.any(|pair| pair.key == ARROW_SCHEMA_META_KEY) || !are_coarse.clone().any(|is| is) {
            return Ok(footer);
        }
        let schema = with_leaves(footer.schema(), |leaf| match (are_coarse.next(), leaf) {
            (Some(true), DataType::Timestamp(..)) => {
                DataType::Timestamp(TimeUnit::Microsecond, None)
            }
            _ => leaf.clone(),
        });
        let options = ArrowReaderOptions::new().with_schema(schema);
        guarded(file, || ArrowReaderMetadata::try_new(footer.metadata().clone(), options))
    }
}

/// What some of a file's times are like.
#[derive(Default)]
struct Seen {
    /// Whether one has digits beyond its microseconds.
    is_fine: bool,
    /// Whether one is beyond what nanoseconds can count.
    is_far: bool,
}

impl Seen {
    /// Looks at the same values in microseconds and in nanoseconds, which wrap round.
    fn add(&mut self, coarse: &ArrayRef, fine: &ArrayRef) {
        if let Some(micros) = coarse.as_primitive_opt::<TimestampMicrosecondType>()
            && let Some(nanos) = fine.as_primitive_opt::<TimestampNanosecondType>()
        {
            for (micros, nanos) in zip(micros.iter().flatten(), nanos.iter().flatten()) {
                self.is_fine |= micros.wrapping_mul(1000) != nanos;
                self.is_far |= micros.checked_mul(1000).is_none();
            }
        }
        for (coarse, fine) in zip(coarse.to_data().child_data(), fine.to_data().child_data()) {
            self.add(&make_array(coarse.clone()), &make_array(fine.clone()));
        }
    }
}
