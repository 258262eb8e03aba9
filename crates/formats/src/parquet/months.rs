//! Finds the intervals that would lose their months, or turn negative.
//!
//! An `INTERVAL` of Parquet has months, days and milliseconds. The decoder gives either the first or
//! the other two, and drops the rest without a word. It also takes their top bit for a sign.

use arrow::array::{ArrayData, IntervalDayTimeArray, IntervalYearMonthArray};
use arrow::datatypes::{DataType, IntervalUnit};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use skyweave_error::Result;

use super::guard::guarded;
use super::open::read_stored;
use super::times::with_leaves;
use crate::input::InputFile;
use crate::recipe::{Column, Recipe};

const MONTHS: DataType = DataType::Interval(IntervalUnit::YearMonth);

const HAS_MONTHS: &str = "has intervals of months or years, or of over 596 hours, which cannot be \
    read from Parquet; write them as text or in days or, in Python, pass the table itself";

/// Marks as refused each of a file's `columns` that is read without the months that it has.
pub(super) fn refuse_lost_months(
    file: &InputFile,
    footer: &ArrowReaderMetadata,
    columns: &mut [Column],
) -> Result<()> {
    let usual = footer.schema();
    let schema = with_leaves(usual, |leaf| match leaf {
        DataType::Interval(IntervalUnit::DayTime) => MONTHS,
        other => other.clone(),
    });
    let places = 0..schema.fields().len();
    let places = Vec::from_iter(places.filter(|&place| schema.field(place) != usual.field(place)));
    if places.is_empty() {
        return Ok(());
    }
    for schema in [schema, usual.clone()] {
        let options = ArrowReaderOptions::new().with_schema(schema.clone());
        let footer =
            guarded(file, || ArrowReaderMetadata::try_new(footer.metadata().clone(), options))?;
        for batch in read_stored(file, footer, places.clone())? {
            let batch = batch?;
            for column in &mut *columns {
                let values = batch.column_by_name(column.field.name());
                if values.is_some_and(|values| is_misread(&values.to_data())) {
                    column.recipe = Recipe::Refused(HAS_MONTHS.into());
                }
            }
        }
    }
    Ok(())
}

fn is_misread(values: &ArrayData) -> bool {
    match values.data_type() {
        &MONTHS => IntervalYearMonthArray::from(values.clone()).iter().flatten().any(|of| of != 0),
        DataType::Interval(IntervalUnit::DayTime) => {
            let spans = IntervalDayTimeArray::from(values.clone());
            spans.iter().flatten().any(|span| span.milliseconds < 0)
        }
        _ => values.child_data().iter().any(is_misread),
    }
}
