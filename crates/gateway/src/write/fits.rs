//! Remembering how a heading fits its catalog.
//!
//! A pipeline sends the same heading all night, and fitting its hundred columns by name takes longer
//! than checking the rows of a small batch. A fit depends only on the heading, the catalog's columns
//! and the sender's options, so it is worked out again only when one of those differs.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use parking_lot::Mutex;
use skyweave_batch::{Intake, Purpose, heading_bytes};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, Seen, is_companion};
use skyweave_protocol::{Heading, Ingest};

const MOST_FITS: usize = 128;

/// This is enough for a few hundred columns with descriptions, and bounds the memory of all the fits.
const LARGEST_HEADING_BYTES: usize = 128 << 10;

/// The latest fits that left their catalog's columns as they were.
#[derive(Default)]
pub(super) struct Fits(Mutex<VecDeque<Arc<Fit>>>);

struct Fit {
    schema: SchemaRef,
    /// The heading's names and the sender's options, as bytes.
    options: Vec<u8>,
    /// What the catalog's columns had held.
    seen: Vec<Seen>,
    /// It never sees a row. Each batch gets a copy.
    intake: Intake,
}

impl Fits {
    /// How the table with this `heading` is taken in for `purpose`.
    pub(super) fn intake(
        &self,
        ingest: &Ingest,
        Heading { schema, names }: &Heading,
        purpose: Purpose<'_>,
    ) -> Result<Intake> {
        let has_objects = ingest.associate.is_some();
        let take = match is_companion(&ingest.catalog) {
            true => Intake::for_objects,
            false if has_objects => Intake::with_objects,
            false => Intake::new,
        };
        let Purpose::Join(joining) = purpose else { return take(schema, names, purpose) };
        let options = (names, has_objects, joining.may_evolve, joining.is_guessed);
        let options = postcard::to_stdvec(&options).map_err(Error::internal)?;
        let (layout, seen) = (joining.columns.layout, joining.columns.seen);
        let is_same =
            |fit: &Arc<Fit>| fit.options == options && fit.seen == seen && fit.schema == *schema;
        if let Some(fit) = self.of(layout).into_iter().find(is_same) {
            return Ok(fit.intake.clone());
        }
        let intake = take(schema, names, purpose)?;
        let is_small =
            heading_bytes(schema) + heading_bytes(&layout.schema) <= LARGEST_HEADING_BYTES;
        if is_small && Arc::ptr_eq(&intake.layout, layout) {
            let (schema, seen, intake) = (schema.clone(), seen.to_vec(), intake.clone());
            let mut fits = self.0.lock();
            fits.truncate(MOST_FITS - 1);
            fits.push_front(Arc::new(Fit { schema, options, seen, intake }));
        }
        Ok(intake)
    }

    /// A fit holds its layout, so no other can come to have that address.
    fn of(&self, layout: &Arc<Layout>) -> Vec<Arc<Fit>> {
        self.0
            .lock()
            .iter()
            .filter(|fit| Arc::ptr_eq(&fit.intake.layout, layout))
            .cloned()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
    use arrow::datatypes::{DataType, Field, Schema};
    use skyweave_batch::{Chunk, ColumnNames, Columns, Joining};
    use skyweave_sky::Radius;

    use super::*;

    fn heading(flux: Field) -> Heading {
        let kinds =
            [("id", DataType::Int64), ("ra", DataType::Float64), ("dec", DataType::Float64)];
        let roles = kinds.into_iter().map(|(name, kind)| Field::new(name, kind, true));
        let schema = Arc::new(Schema::new(Vec::from_iter(roles.chain([flux]))));
        Heading { schema, names: ColumnNames::default() }
    }

    fn flux_in(unit: &str) -> Field {
        Field::new("flux", DataType::Float64, true)
            .with_metadata(HashMap::from([("unit".into(), unit.into())]))
    }

    fn catalog() -> Arc<Layout> {
        let Heading { schema, names } = heading(flux_in("Jy"));
        Intake::new(&schema, &names, Purpose::Create(Radius::ZERO)).unwrap().layout
    }

    fn fit(
        fits: &Fits,
        heading: &Heading,
        columns: Columns<'_>,
        may_evolve: bool,
    ) -> Result<Intake> {
        let purpose = Purpose::Join(Joining { columns, may_evolve, is_guessed: false });
        fits.intake(&Ingest::new("stars", "a"), heading, purpose)
    }

    #[test]
    fn a_heading_is_fitted_once_and_any_difference_is_judged_afresh() {
        let (fits, layout, usual) = (Fits::default(), catalog(), heading(flux_in("Jy")));
        let columns = Columns { layout: &layout, seen: &[Seen::ANYTHING; 4] };
        for _ in 0..3 {
            fit(&fits, &heading(flux_in("Jy")), columns, false).unwrap();
        }
        assert_eq!(fits.0.lock().len(), 1);

        assert!(fit(&fits, &heading(flux_in("mag")), columns, false).is_err());
        let names = ColumnNames { id: Some("flux".into()), ..ColumnNames::default() };
        assert!(fit(&fits, &Heading { names, ..usual.clone() }, columns, false).is_err());

        let roles = Heading { schema: usual.schema.project(&[0, 1, 2]).unwrap().into(), ..usual };
        assert!(fit(&fits, &roles, columns, true).is_ok());
        assert!(fit(&fits, &roles, columns, false).is_err());

        let words = heading(Field::new("flux", DataType::Utf8, true));
        assert!(fit(&fits, &words, columns, false).unwrap().may_refuse_a_type());
        let unused = Columns { seen: &[Seen::NOTHING; 4], ..columns };
        assert!(!fit(&fits, &words, unused, false).unwrap().may_refuse_a_type());
    }

    #[test]
    fn the_rows_of_one_batch_cast_no_doubt_on_the_next() {
        let (fits, layout, heading) = (Fits::default(), catalog(), heading(flux_in("Jy")));
        let is_taken = |degrees_apart: f64| {
            let steps =
                |of: f64| Float64Array::from_iter_values((0..200).map(|at| f64::from(at) * of));
            let ids = Arc::new(Int64Array::from_iter_values(0..200)) as ArrayRef;
            let others = [1.0, 3.0, 1.0].map(|of| Arc::new(steps(of * degrees_apart)) as ArrayRef);
            let columns = [ids].into_iter().chain(others).collect();
            let batches = vec![RecordBatch::try_new(heading.schema.clone(), columns).unwrap()];
            let intake =
                fit(&fits, &heading, Columns { layout: &layout, seen: &[] }, false).unwrap();
            intake.sort(Chunk { batches, table: 0, first_row: 0, first_place: 0 }).unwrap();
            intake.check_ranges().is_ok()
        };
        // The wider rows have just the range of the sky in hours.
        assert_eq!([0.12, 0.001, 0.12, 0.001].map(is_taken), [false, true, false, true]);
    }
}
