//! Converts the positions of a file from another unit of angle to degrees, as they are read.

use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Float64Type, Schema, SchemaRef};
use skyweave_batch::{OTHER_HALF_IN, RemarkedUnits, Stated, degrees_per_unit, unit_of};
use skyweave_error::{Error, Result};

use crate::batch::{Batches, assemble};
use crate::columns::check_unit_is_shared;
use crate::source::{Doubt, Selection, Source};

pub(crate) struct InDegrees {
    source: Arc<dyn Source>,
    schema: SchemaRef,
    /// What each column is multiplied by, if it is converted.
    factors: Vec<Option<f64>>,
    columns: Vec<usize>,
    stated: Stated,
}

impl InDegrees {
    /// Converts each of the `columns` that holds numbers in a known unit of angle. If anything is
    /// `stated`, they are RA and declination, in that order.
    pub(crate) fn new(source: Arc<dyn Source>, columns: &[usize], stated: Stated) -> Result<Self> {
        let convert = |(column, field): (usize, &Arc<Field>)| {
            let Some(axis) = columns.iter().position(|&wanted| wanted == column) else {
                return (field.clone(), None);
            };
            let mut field = Field::clone(field);
            stated.label(&mut field, axis == 0);
            let Some(factor) = degrees_per_unit(&field).filter(|_| field.data_type().is_numeric())
            else {
                return (Arc::new(field), None);
            };
            field.set_data_type(DataType::Float64);
            field.metadata_mut().insert("unit".into(), "deg".into());
            (Arc::new(field), Some(factor))
        };
        let (mut fields, factors): (Vec<_>, Vec<_>) =
            source.schema().fields().iter().enumerate().map(convert).unzip();
        if let [ra, dec] = *columns {
            // Beside an RA in hours, a declination can only be in degrees.
            let halves = [(dec, ra), (ra, dec)].into_iter();
            for (half, other) in halves.skip(usize::from(factors[ra] == Some(15.0))) {
                let is_bare =
                    fields[half].data_type().is_numeric() && unit_of(&fields[half]).is_none();
                if is_bare && factors[other].is_some() {
                    let unit = unit_of(source.schema().field(other)).unwrap_or_default().to_owned();
                    let labels = Arc::make_mut(&mut fields[half]).metadata_mut();
                    labels.insert(OTHER_HALF_IN.into(), unit);
                }
            }
        }
        // Nor do the degrees that one file declares settle the remarks of another.
        let is_not_in_degrees = |&&column: &&usize| {
            let mut own = source.files().iter().filter_map(|file| file.columns.get(column));
            factors[column].is_some()
                || own.any(|own| RemarkedUnits::of([&own.field; 2]).first().is_some())
        };
        for &column in columns.iter().filter(is_not_in_degrees).filter(|_| stated.unit.is_none()) {
            check_unit_is_shared(source.files(), column)?;
        }
        Ok(Self {
            source,
            schema: Arc::new(Schema::new(fields)),
            factors,
            columns: columns.to_vec(),
            stated,
        })
    }
}

impl Source for InDegrees {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        self.source.rows()
    }

    fn read(&self, Selection { columns, schema }: Selection) -> Result<Batches> {
        let factors: Vec<_> = columns.iter().map(|&column| self.factors[column]).collect();
        let batches = self.source.read(Selection::of(&self.source.schema(), columns)?)?;
        Ok(Box::new(batches.map(move |batch: Result<RecordBatch>| {
            let batch = batch?;
            let columns = batch.columns().iter().zip(&factors).map(|(values, factor)| {
                factor.map_or_else(|| Ok(values.clone()), |factor| multiply(values, factor))
            });
            assemble(&schema, columns.collect::<Result<_>>()?, batch.num_rows())
        })))
    }

    fn locate(&self, row: u64) -> Option<String> {
        self.source.locate(row)
    }

    fn is_repeatable(&self) -> bool {
        self.source.is_repeatable()
    }

    fn with_text_in(&self, names: &[&str]) -> Option<Result<Arc<dyn Source>>> {
        let wrap = |source| Ok(Arc::new(Self::new(source, &self.columns, self.stated)?) as _);
        Some(self.source.with_text_in(names)?.and_then(wrap))
    }

    fn only_files(&self, is_wanted: &dyn Fn(&Path) -> bool) -> Option<Arc<dyn Source>> {
        let fewer = Self::new(self.source.only_files(is_wanted)?, &self.columns, self.stated);
        Some(Arc::new(fewer.ok()?))
    }

    fn doubt_about(&self, name: &str) -> Option<Doubt> {
        self.source.doubt_about(name)
    }

    fn unconverted(&self) -> Option<Arc<dyn Source>> {
        self.factors.iter().any(Option::is_some).then(|| self.source.clone())
    }
}

fn multiply(values: &ArrayRef, factor: f64) -> Result<ArrayRef> {
    let values = cast(values, &DataType::Float64).map_err(Error::internal)?;
    Ok(Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(|x| x * factor)))
}
