//! Taking in a sender's rows: converting them, checking each, and sorting them.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch, UInt64Array};
use arrow::compute::{CastOptions, cast, cast_with_options, concat};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, Schema};
use arrow::error::ArrowError;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Fingerprint, Layout};
use skyweave_sky::{Position, Radius};

use crate::doubts::Doubts;
use crate::heading::columns_by_name;
use crate::layout::{
    FROM_SEXAGESIMAL, check_fits, check_units_are_known, check_values_fit, new_layout, not_degrees,
};
use crate::types::stored_type;
use crate::{
    ColumnNames, Run, check_rows, check_unpacked, convertible, fingerprint, sort, unpacked_bytes,
};

/// Columns are found by name, which takes time in the square of their number.
const MOST_COLUMNS: usize = 10_000;

/// What a table is taken in for.
#[derive(Clone, Copy)]
pub enum Purpose<'a> {
    /// To create a catalog with this margin.
    Create(Radius),
    /// To add to the catalog that has this layout.
    Append(&'a Arc<Layout>),
    /// To be compared with a batch that was stored with this layout.
    Repeat(&'a Arc<Layout>),
    /// To be matched with this margin, and not stored. If it has no ids, its rows are numbered.
    Upload(Radius),
}

/// Consecutive rows of a table.
pub struct Chunk {
    /// The rows.
    pub batches: Vec<RecordBatch>,
    /// Which of the call's tables they are from.
    pub table: usize,
    /// How many rows of that table came before them.
    pub first_row: u64,
    /// The place in its batch of the table's first row, which is 0 unless the table is a part.
    pub first_place: u64,
}

impl Chunk {
    /// One value as text, unless it is null or blank.
    fn text(&self, column: usize, mut row: usize) -> Option<String> {
        for batch in &self.batches {
            if row < batch.num_rows() {
                let value = convertible(&batch.column(column).slice(row, 1)).ok()?;
                let value = cast(&value, &DataType::Utf8).ok()?;
                let text = value.as_string::<i32>().iter().next()??.trim();
                return (!text.is_empty()).then(|| text.to_owned());
            }
            row -= batch.num_rows();
        }
        None
    }
}

/// How the columns of one table become those of a catalog.
pub struct Intake {
    /// The catalog's columns.
    pub layout: Arc<Layout>,
    /// The table's column for each of them, or none for row numbers.
    sources: Vec<Option<usize>>,
    given: Schema,
    doubts: Doubts,
}

impl Intake {
    /// Checks a table's columns.
    pub fn new(given: &Schema, names: &ColumnNames, purpose: Purpose<'_>) -> Result<Self> {
        if given.fields().len() > MOST_COLUMNS {
            return Err(invalid!("the table has over {MOST_COLUMNS} columns; leave some out"));
        }
        let (mut fields, columns) = (given.fields().iter().enumerate(), columns_by_name(given));
        if let Some((_, twice)) =
            fields.find(|(index, field)| columns[field.name().as_str()] != *index)
        {
            return Err(invalid!(
                "the table has two columns called '{}'; rename one",
                twice.name()
            ));
        }
        let layout = match purpose {
            Purpose::Create(margin) => Arc::new(new_layout(given, names, margin, false)?),
            Purpose::Upload(margin) => Arc::new(new_layout(given, names, margin, true)?),
            Purpose::Append(layout) => {
                check_fits(given, names, layout)?;
                check_units_are_known(given, layout)?;
                layout.clone()
            }
            Purpose::Repeat(layout) => {
                check_fits(given, names, layout)?;
                layout.clone()
            }
        };
        let source = |field: &FieldRef| columns.get(field.name().as_str()).copied();
        let sources = layout.schema.fields().iter().map(source).collect();
        let doubts = Doubts::new(given, names, &layout, purpose)?;
        Ok(Self { layout, sources, given: given.clone(), doubts })
    }

    /// Checks that `batch` has the table's columns, and finds how large it will be once converted.
    pub fn weigh(&self, batch: &RecordBatch) -> Result<usize> {
        let (found, declared) = (batch.schema_ref().fields(), self.given.fields());
        let is_same = |(found, declared): (&FieldRef, &FieldRef)| {
            // A sender may have unpacked a column already, to keep its message small.
            let (kind, given) = (found.data_type(), declared.data_type());
            found.name() == declared.name()
                && (kind == given || Some(kind) == stored_type(given).as_ref())
        };
        if found.len() != declared.len() || !found.iter().zip(declared).all(is_same) {
            return Err(invalid!(
                "a batch has other columns than its table's heading; give every batch the table's schema"
            ));
        }
        for &source in self.sources.iter().flatten() {
            convertible(batch.column(source))?;
        }
        let bytes = |(field, source): (&FieldRef, &Option<usize>)| {
            Some(unpacked_bytes(batch.column((*source)?), field.data_type()))
        };
        let columns = self.layout.schema.fields().iter().zip(&self.sources).filter_map(bytes);
        check_rows(batch, check_unpacked(columns.fold(0, usize::saturating_add))?)
    }

    /// Checks every row of `chunk`, and sorts them by key.
    pub fn sort(&self, chunk: Chunk) -> Result<(Run, Fingerprint)> {
        let first_place = chunk.first_place + chunk.first_row;
        let start = (chunk.table, chunk.first_row);
        self.doubts.check_may_add()?;
        let mut columns = self.check(chunk, Position::of_row)?;
        self.doubts.check_rows(&self.layout, &columns, start)?;
        let fingerprint = fingerprint::of(&columns, self.layout.id, first_place);
        let [ra, dec] = [self.layout.ra, self.layout.dec]
            .map(|column| columns[column].as_primitive::<Float64Type>());
        let key = |(&ra, &dec)| Position::new(ra, dec).map_or(0, Position::key);
        let keys = UInt64Array::from_iter_values(ra.values().iter().zip(dec.values()).map(key));
        let order = sort::order(keys.values());
        columns.push(Arc::new(keys));
        let mut columns = columns
            .into_iter()
            .map(|column| sort::arrange(&column, &order))
            .collect::<Result<Vec<_>>>()?;
        columns.push(Arc::new(UInt64Array::from_iter_values(
            order.values().iter().map(|&row| first_place + u64::from(row)),
        )));
        let rows =
            RecordBatch::try_new(self.layout.segment_schema(), columns).map_err(Error::internal)?;
        Ok((Run::new(rows), fingerprint))
    }

    /// Checks every row of `chunk`, and only takes their fingerprint.
    pub fn fingerprint(&self, chunk: Chunk) -> Result<Fingerprint> {
        let first_place = chunk.first_place + chunk.first_row;
        Ok(fingerprint::of(&self.check(chunk, Position::new)?, self.layout.id, first_place))
    }

    /// Judges the unit of the positions by how far the sorted rows reach. Ask only if they are a
    /// whole table, for a part of one may be any slice of the sky.
    pub fn check_ranges(&self) -> Result<()> {
        self.doubts.check_ranges(&self.layout)
    }

    /// The last check, after every chunk has passed. Positions in text get this far so that, if one
    /// bad value made the column text, the error names its row.
    pub fn finish(&self) -> Result<()> {
        let is_text = |field: &&Field| stored_type(field.data_type()) == Some(DataType::Utf8);
        let given = [self.layout.ra, self.layout.dec]
            .map(|column| Some(self.given.field(self.sources[column]?)));
        given.into_iter().flatten().find(is_text).map_or(Ok(()), |field| Err(not_degrees(field)))
    }

    /// The chunk's values in the catalog's columns and types, with each RA taken modulo 360.
    fn check(
        &self,
        chunk: Chunk,
        place: impl Fn(f64, f64) -> Result<Position>,
    ) -> Result<Vec<ArrayRef>> {
        let mut columns = (0..self.sources.len())
            .map(|column| self.convert(&chunk, column))
            .collect::<Result<Vec<_>>>()?;
        let layout = &self.layout;
        let blame = |error: Error, column: usize, row: usize| {
            let error =
                error.within(format_args!("column '{}'", layout.schema.field(column).name()));
            error.at_row(chunk.table, chunk.first_row + row as u64)
        };
        for column in [layout.id, layout.ra, layout.dec] {
            if let Some(row) = columns[column]
                .nulls()
                .and_then(|nulls| nulls.iter().position(|is_valid| !is_valid))
            {
                return Err(blame(self.why_null(&chunk, column, row), column, row));
            }
        }
        let [ra, dec] = [layout.ra, layout.dec]
            .map(|column| columns[column].as_primitive::<Float64Type>().values());
        let (mut checked_ra, mut checked_dec) =
            (Vec::with_capacity(ra.len()), Vec::with_capacity(ra.len()));
        for (row, (&ra, &dec)) in ra.iter().zip(dec).enumerate() {
            let at_fault = || if place(ra, 0.0).is_ok() { layout.dec } else { layout.ra };
            let position = place(ra, dec).map_err(|error| {
                blame(invalid!("{error}, or leave the row out"), at_fault(), row)
            })?;
            checked_ra.push(position.ra_deg());
            checked_dec.push(position.dec_deg());
        }
        columns[layout.ra] = Arc::new(Float64Array::from(checked_ra));
        columns[layout.dec] = Arc::new(Float64Array::from(checked_dec));
        Ok(columns)
    }

    /// Why an id or a position is null once converted.
    fn why_null(&self, chunk: &Chunk, column: usize, row: usize) -> Error {
        if column == self.layout.id {
            return invalid!(
                "the id is null, or too large for the catalog's ids; give every row an id"
            );
        }
        let what = if column == self.layout.ra { "RA" } else { "declination" };
        match self.sources[column].and_then(|source| chunk.text(source, row)) {
            Some(text) => invalid!("{what} is the text '{text:.40}'; {FROM_SEXAGESIMAL}"),
            None => invalid!("{what} is null or NaN; give degrees, or leave the row out"),
        }
    }

    fn convert(&self, chunk: &Chunk, column: usize) -> Result<ArrayRef> {
        let field = self.layout.schema.field(column);
        let Some(source) = self.sources[column] else {
            let rows: usize = chunk.batches.iter().map(RecordBatch::num_rows).sum();
            return Ok(Arc::new(Int64Array::from_iter_values(
                (chunk.first_row as i64..).take(rows),
            )));
        };
        // An id or a position that cannot be converted becomes null, and is then refused by row.
        let has_role = [self.layout.id, self.layout.ra, self.layout.dec].contains(&column);
        let options = CastOptions { safe: has_role, ..CastOptions::default() };
        let given = |batch: &RecordBatch| batch.columns().get(source).map(convertible).transpose();
        let convert = |values: Option<ArrayRef>| match values {
            Some(values) => cast_with_options(&values, field.data_type(), &options),
            None => Err(ArrowError::SchemaError("a batch lacks it".into())),
        };
        let given = chunk.batches.iter().map(given).collect::<Result<Vec<_>>>()?;
        if column != self.layout.ra && column != self.layout.dec {
            given.iter().flatten().try_for_each(|values| check_values_fit(values, field))?;
        }
        let parts = given.into_iter().map(convert).collect::<Result<Vec<_>, _>>();
        let whole =
            parts.and_then(|parts| concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>()));
        whole.map_err(|cause| {
            invalid!("cannot store column '{}' ({cause}); convert it or leave it out", field.name())
        })
    }
}
