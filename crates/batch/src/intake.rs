//! Taking in a sender's rows: converting them, checking each, and sorting them.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch, UInt64Array, new_null_array,
};
use arrow::compute::{CastOptions, cast, cast_with_options, concat};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, Schema, SchemaRef};
use arrow::error::ArrowError;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Fingerprint, Layout, OBJECT_ID, Seen};
use skyweave_sky::{Position, Radius};

use crate::beneath::is_flat;
use crate::doubts::Doubts;
use crate::evolve::seen_in;
use crate::heading::columns_by_name;
use crate::layout::{FROM_SEXAGESIMAL, fitted_layout, new_layout, not_degrees};
use crate::mixtures::{SETTLED_TYPE, with_form};
use crate::motion_units::with_stated_units;
use crate::parts::check_rows_as;
use crate::types::stored_type;
use crate::widen::has_large_integer;
use crate::{
    ColumnNames, Columns, DeclaredMotion, Joining, Measures, Noted, Run, as_type, check_unpacked,
    convertible, fingerprint, fixed_bytes, sort, unpacked_bytes,
};

/// So many rows of a chunk may be listed as outliers, even if they are all that it has.
const OUTLIERS_PER_CHUNK: usize = 1024;

/// Columns are found by name, which takes time in the square of their number.
pub(crate) const MOST_COLUMNS: usize = 10_000;

/// What a table is taken in for.
#[derive(Clone, Copy)]
pub enum Purpose<'a> {
    /// To create a catalog with this margin.
    Create(Radius),
    /// To add to a catalog, whose columns may have to change for it.
    Join(Joining<'a>),
    /// To find its id and position among this catalog's columns. A gateway may still refuse it.
    Preview(&'a Arc<Layout>),
    /// To be compared with a batch that was stored with this layout.
    Repeat(&'a Arc<Layout>),
    /// To be matched with this margin, and not stored. If it has no ids, its rows are numbered.
    Upload(Radius),
}

impl<'a> Purpose<'a> {
    /// To add to a catalog, of whose columns only the `layout` is known.
    pub fn append(layout: &'a Arc<Layout>, may_evolve: bool) -> Self {
        let columns = Columns { layout, seen: &[] };
        Self::Join(Joining { columns, may_evolve, is_guessed: false })
    }

    /// The columns that its catalog has already.
    fn layout(self) -> Option<&'a Layout> {
        match self {
            Self::Create(_) | Self::Upload(_) => None,
            Self::Join(Joining { columns: Columns { layout, .. }, .. })
            | Self::Preview(layout)
            | Self::Repeat(layout) => Some(layout),
        }
    }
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

/// How the columns of one table become those of a catalog. A copy serves for another table with the
/// same heading, for it has seen none of the rows.
#[derive(Clone)]
pub struct Intake {
    /// The catalog's columns, as they must be to hold the table.
    pub layout: Arc<Layout>,
    segment_schema: SchemaRef,
    /// The table's column for each of the catalog's, or none for row numbers and for one that it lacks.
    sources: Vec<Option<usize>>,
    /// The values that were declared as one number. As `sources`, they follow the table's columns.
    constants: Vec<f64>,
    /// Why the table may give only nulls to a column, if that is so.
    refusals: Arc<[Option<Error>]>,
    is_repeat: bool,
    is_guessed: bool,
    given: Schema,
    doubts: Doubts,
}

/// What `names` declare, with the epoch that the table's file declares, if that is needed.
fn with_epoch_of_file(
    given: &Schema,
    names: &ColumnNames,
    purpose: Purpose<'_>,
) -> Option<DeclaredMotion> {
    given.fields().iter().find(|field| field.metadata().contains_key(crate::EPOCH_OF_FILE))?;
    let known = purpose.layout();
    let ra = match known {
        Some(layout) => given.index_of(layout.role_names()?[1]).ok()?,
        None => *names.positions(given).first()?,
    };
    names.motion.with_epoch_of_file(given, given.field(ra), known)
}

impl Intake {
    /// Checks a table's columns.
    pub fn new(given: &Schema, names: &ColumnNames, purpose: Purpose<'_>) -> Result<Self> {
        // The store may have given a catalog columns of its own, such as that of the objects.
        if given.fields().len() > purpose.layout().map_or(0, Layout::key).max(MOST_COLUMNS) {
            return Err(invalid!("the table has over {MOST_COLUMNS} columns; leave some out"));
        }
        let (sent, stated) = (given.clone(), with_stated_units(given, names, purpose));
        let (given, names) =
            stated.as_ref().map_or((given, names), |(given, names)| (given, names));
        let (added, constants) = with_epoch_of_file(given, names, purpose)
            .as_ref()
            .unwrap_or(&names.motion)
            .constants(given)?;
        let extended = (!added.is_empty()).then(|| {
            let fields = given.fields().iter().cloned().chain(added.into_iter().map(Arc::new));
            Schema::new(Vec::from_iter(fields))
        });
        let given = extended.as_ref().unwrap_or(given);
        let (mut fields, columns) = (given.fields().iter().enumerate(), columns_by_name(given));
        if let Some((_, twice)) =
            fields.find(|(index, field)| columns[field.name().as_str()] != *index)
        {
            return Err(invalid!(
                "the table has two columns called '{}'; rename one",
                twice.name()
            ));
        }
        let new = |margin, may_number| {
            Ok::<_, Error>((Arc::new(new_layout(given, names, margin, may_number)?), Vec::new()))
        };
        let (layout, refusals) = match purpose {
            Purpose::Create(margin) => new(margin, false)?,
            Purpose::Upload(margin) => new(margin, true)?,
            Purpose::Join(joining) => fitted_layout(given, names, joining, false)?,
            Purpose::Preview(layout) => {
                let columns = Columns { layout, seen: &vec![Seen::NOTHING; layout.key()] };
                let joining = Joining { columns, may_evolve: true, is_guessed: true };
                fitted_layout(given, names, joining, false)?
            }
            Purpose::Repeat(layout) => {
                let columns = Columns { layout, seen: &[] };
                let joining = Joining { columns, may_evolve: true, is_guessed: true };
                Some(fitted_layout(given, names, joining, true)?)
                    .filter(|(fitted, _)| fitted == layout)
                    .ok_or_else(|| invalid!("the table has more columns than the stored batch"))?
            }
        };
        let is_repeat = matches!(purpose, Purpose::Repeat(_));
        let is_guessed = is_repeat || matches!(purpose, Purpose::Join(of) if of.is_guessed);
        let source = |field: &FieldRef| columns.get(field.name().as_str()).copied();
        let sources = layout.schema.fields().iter().map(source).collect();
        let doubts = Doubts::new(given, names, &layout, purpose)?;
        Ok(Self {
            segment_schema: layout.segment_schema(),
            layout,
            sources,
            constants,
            refusals: refusals.into(),
            is_repeat,
            is_guessed,
            given: sent,
            doubts,
        })
    }

    /// The same for a table whose last column was added for its objects, and so is never its id.
    pub fn with_objects(given: &Schema, names: &ColumnNames, purpose: Purpose<'_>) -> Result<Self> {
        let (Purpose::Create(_), Some((added, sent))) = (purpose, given.fields().split_last())
        else {
            return Self::new(given, names, purpose);
        };
        let as_sent = Schema::new_with_metadata(sent.to_vec(), given.metadata().clone());
        let mut intake = Self::new(&as_sent, names, purpose)?;
        let schema = &mut Arc::make_mut(&mut intake.layout).schema;
        let fields = Vec::from_iter(schema.fields().iter().chain([added]).cloned());
        *schema = Schema::new_with_metadata(fields, schema.metadata().clone()).into();
        // The columns that were given as numbers follow the table's, which has one more now.
        intake.sources.iter_mut().flatten().for_each(|it| *it += usize::from(*it >= sent.len()));
        intake.sources.push(Some(sent.len()));
        Ok(Self { given: given.clone(), segment_schema: intake.layout.segment_schema(), ..intake })
    }

    /// The same for a table that [seeds](crate::Seeding) objects. Their positions are the store's to
    /// move, so no column is taken for a proper motion.
    pub fn for_objects(given: &Schema, names: &ColumnNames, purpose: Purpose<'_>) -> Result<Self> {
        let mut intake = Self::new(given, names, purpose)?;
        if matches!(purpose, Purpose::Create(_)) {
            Arc::make_mut(&mut intake.layout).motion = Default::default();
        }
        Ok(intake)
    }

    /// The same for the first batch of a catalog that has objects. If the table names its rows' own
    /// by narrow integers or by nulls, they are stored as the ids of objects are.
    #[must_use]
    pub fn with_wide_objects(mut self) -> Self {
        let is_narrow =
            |kind: &DataType| kind.is_null() || kind.is_integer() && *kind != DataType::UInt64;
        let mut fields = self.layout.schema.fields().to_vec();
        let own = fields.iter_mut().find(|it| it.name() == OBJECT_ID && is_narrow(it.data_type()));
        let Some(own) = own else { return self };
        Arc::make_mut(own).set_data_type(DataType::Int64);
        Arc::make_mut(&mut self.layout).schema = Arc::new(Schema::new(fields));
        Self { segment_schema: self.layout.segment_schema(), ..self }
    }

    /// Whether the table has a column that names its rows' objects.
    pub fn brings_objects(&self) -> bool {
        self.layout.column_of_objects().is_some_and(|column| self.sources[column].is_some())
    }

    /// The same, if the table's types are known to be guessed or declared. Only under a guessed type
    /// may a word such as `NA` stand for a null.
    #[must_use]
    pub fn with_guessed_types(self, is_guessed: bool) -> Self {
        Self { is_guessed, ..self }
    }

    /// The same, if the table is known to be one part of a load or a whole batch.
    #[must_use]
    pub fn for_part(mut self, is_part: bool) -> Self {
        if is_part {
            self.doubts.allow_a_slice(&self.layout);
        }
        self
    }

    /// Each column of the layout that was given as one number, and that number.
    pub fn constants(&self) -> impl Iterator<Item = (usize, f64)> {
        let value = |source: Option<usize>| {
            Some(self.constants[source?.checked_sub(self.given.fields().len())?])
        };
        self.sources
            .iter()
            .enumerate()
            .filter_map(move |(column, &source)| Some((column, value(source)?)))
    }

    /// Whether some column is of a type that does not fit, and so may have only nulls.
    pub fn may_refuse_a_type(&self) -> bool {
        self.refusals.iter().any(Option::is_some)
    }

    /// Checks that `batch` has the table's columns, and finds how large it will be once converted.
    pub fn weigh(&self, batch: &RecordBatch) -> Result<usize> {
        let (found, declared) = (batch.schema_ref().fields(), self.given.fields());
        let is_same = |(found, declared): (&FieldRef, &FieldRef)| {
            // A sender may have unpacked a column already, to keep its message small.
            let (kind, given) = (found.data_type(), declared.data_type());
            Arc::ptr_eq(found, declared)
                || (found.name() == declared.name()
                    && (kind == given || Some(kind) == stored_type(given).as_ref()))
        };
        if found.len() != declared.len() || !found.iter().zip(declared).all(is_same) {
            return Err(invalid!(
                "a batch has other columns than its table's heading; give every batch the table's schema"
            ));
        }
        let sent = |source: &Option<usize>| batch.columns().get((*source)?);
        for values in self.sources.iter().filter_map(sent).filter(|of| !is_flat(of.data_type())) {
            convertible(values)?;
        }
        let bytes = |(field, source): (&FieldRef, &Option<usize>)| {
            let of_nulls = || batch.num_rows().saturating_mul(fixed_bytes(field.data_type()));
            sent(source).map_or_else(of_nulls, |values| unpacked_bytes(values, field.data_type()))
        };
        let columns = self.layout.schema.fields().iter().zip(&self.sources).map(bytes);
        check_rows_as(
            batch,
            check_unpacked(columns.fold(0, usize::saturating_add))?,
            &self.layout.schema,
        )
    }

    /// Checks every row of `chunk`, and sorts them by key.
    pub fn sort(&self, chunk: Chunk) -> Result<(Run, Fingerprint)> {
        let first_place = chunk.first_place + chunk.first_row;
        let start = (chunk.table, chunk.first_row);
        self.doubts.check_may_add()?;
        let mut columns = self.check(chunk, Position::of_row)?;
        self.doubts.check_rows(&self.layout, &columns, start)?;
        let (motion, column) = (&self.layout.motion, |column: usize| Ok(columns[column].clone()));
        let measures =
            Measures::read(&self.layout, |quantity| motion.is_checked(quantity), column)?;
        if let Some((row, error)) = measures.first_fault(&self.layout, true, None) {
            return Err(error.at_row(start.0, start.1 + row as u64));
        }
        let fingerprint = fingerprint::of(&columns, self.layout.id, first_place);
        let [ra, dec] = [self.layout.ra, self.layout.dec]
            .map(|column| columns[column].as_primitive::<Float64Type>());
        let keys = UInt64Array::from(skyweave_sky::keys_of(ra.values(), dec.values()));
        let mut noted = Noted::of(&self.layout, &columns, keys.values(), OUTLIERS_PER_CHUNK)?;
        if self.is_guessed {
            self.note_guesses(&columns, &mut noted.columns);
        }
        let order = sort::order(keys.values());
        columns.push(Arc::new(keys));
        columns.push(Arc::new(UInt64Array::from_iter_values((first_place..).take(order.len()))));
        let rows =
            RecordBatch::try_new(self.segment_schema.clone(), columns).map_err(Error::internal)?;
        Ok((Run::new(rows, order, noted.into())?, fingerprint))
    }

    /// Corrects what was `seen` in those `columns` whose types the sender has only guessed.
    fn note_guesses(&self, columns: &[ArrayRef], seen: &mut [Seen]) {
        for (column, seen) in seen.iter_mut().enumerate() {
            let stored = self.layout.schema.field(column);
            let given = self.sources[column].and_then(|source| self.given.fields().get(source));
            let given = given.map_or(stored, AsRef::as_ref);
            if !given.metadata().contains_key(SETTLED_TYPE) {
                *seen = with_form(seen.without(Seen::DECLARED), &columns[column], [given, stored]);
            }
        }
    }

    /// Checks every row of `chunk`, and only takes their fingerprint.
    pub fn fingerprint(&self, chunk: Chunk) -> Result<Fingerprint> {
        let first_place = chunk.first_place + chunk.first_row;
        Ok(fingerprint::of(&self.check(chunk, Position::new)?, self.layout.id, first_place))
    }

    /// Judges the unit of the positions by how far the sorted rows reach.
    pub fn check_ranges(&self) -> Result<()> {
        self.doubts.check_ranges(&self.layout)
    }

    /// The last check, after every chunk has passed. Positions in text get this far so that, if one
    /// bad value made the column text, the error names its row.
    pub fn finish(&self) -> Result<()> {
        let is_text = |field: &&Field| stored_type(field.data_type()) == Some(DataType::Utf8);
        let given = [self.layout.ra, self.layout.dec]
            .map(|column| Some(&**self.given.fields().get(self.sources[column]?)?));
        given.into_iter().flatten().find(is_text).map_or(Ok(()), |field| Err(not_degrees(field)))
    }

    /// The chunk's values in the catalog's columns and types, with each RA taken modulo 360.
    fn check(
        &self,
        chunk: Chunk,
        place: impl Fn(f64, f64) -> Result<Position>,
    ) -> Result<Vec<ArrayRef>> {
        let mut columns = Vec::with_capacity(self.segment_schema.fields().len());
        for column in 0..self.sources.len() {
            columns.push(self.convert(&chunk, column)?);
        }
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
        self.doubts.see_positions(ra, dec)?;
        if Position::are_all_as_checked(ra, dec) {
            for (column, values) in [(layout.ra, ra.clone()), (layout.dec, dec.clone())] {
                columns[column] = Arc::new(Float64Array::new(values, None));
            }
            return Ok(columns);
        }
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
        let rows: usize = chunk.batches.iter().map(RecordBatch::num_rows).sum();
        let Some(source) = self.sources[column] else {
            return Ok(if column == self.layout.id {
                Arc::new(Int64Array::from_iter_values((chunk.first_row as i64..).take(rows)))
            } else {
                new_null_array(field.data_type(), rows)
            });
        };
        if let Some(added) = source.checked_sub(self.given.fields().len()) {
            return match field.data_type() {
                DataType::Float64 => {
                    Ok(Arc::new(Float64Array::from_value(self.constants[added], rows)))
                }
                kind => Err(invalid!(
                    "the catalog's column '{}' is {kind}; give the table that column instead of a number",
                    field.name()
                )),
            };
        }
        // This is the usual case, and for a small batch the rest costs more than its values do.
        if let [batch] = &chunk.batches[..]
            && let Some(values) = batch.columns().get(source)
            && is_flat(field.data_type())
            && [values.data_type(), self.given.field(source).data_type()] == [field.data_type(); 2]
        {
            return Ok(values.clone());
        }
        // An id or a position that cannot be converted becomes null, and is then refused by row.
        let has_role = [self.layout.id, self.layout.ra, self.layout.dec].contains(&column);
        let options = CastOptions { safe: has_role, ..CastOptions::default() };
        let own_type = stored_type(self.given.field(source).data_type()).filter(|_| !has_role);
        let own_type = own_type.as_ref().unwrap_or(field.data_type());
        let given = |batch: &RecordBatch| batch.columns().get(source).map(convertible).transpose();
        let convert = |values: Option<ArrayRef>| match values {
            Some(values) => cast_with_options(&values, own_type, &options),
            None => Err(ArrowError::SchemaError("a batch lacks it".into())),
        };
        let given = chunk.batches.iter().map(given).collect::<Result<Vec<_>>>()?;
        if column == self.layout.id
            && let Some(Some(refusal)) = self.refusals.get(column)
            && !(self.is_guessed && given.iter().flatten().all(are_integers_but_for_a_plus))
        {
            return Err(self.refusing(refusal.clone()));
        }
        let parts = given.into_iter().map(convert).collect::<Result<Vec<_>, _>>();
        let whole =
            parts.and_then(|parts| concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>()));
        let whole = whole.map_err(|cause| {
            invalid!("cannot store column '{}' ({cause}); convert it or leave it out", field.name())
        })?;
        if own_type == field.data_type() {
            return Ok(whole);
        }
        let (seen, name, known) = (seen_in(&whole), field.name(), field.data_type());
        // A file's column is read as text if it has nothing but the likes of `---`.
        let is_settled = self.given.field(source).metadata().contains_key(SETTLED_TYPE);
        if self.is_guessed && !is_settled && own_type.is_string() && !seen.has(Seen::WORD) {
            return Ok(new_null_array(known, rows));
        }
        let refusal = match self.refusals.get(column) {
            Some(Some(refusal)) if seen.has(Seen::VALUE) => refusal.clone(),
            _ if has_large_integer(&whole, Some(known)) => invalid!(
                "column '{name}' is {own_type}, but the catalog's is {known}, which cannot hold {}; convert it, or use a new catalog",
                if known.is_temporal() {
                    "times outside the years 1678 to 2261"
                } else {
                    "integers beyond 2^53 exactly"
                }
            ),
            _ => return as_type(&whole, known),
        };
        Err(self.refusing(refusal))
    }

    fn refusing(&self, refusal: Error) -> Error {
        if self.is_repeat { Error::conflict(refusal) } else { refusal }
    }
}

fn are_integers_but_for_a_plus(values: &ArrayRef) -> bool {
    let is_plain = |text: &str| text.parse().is_ok_and(|number: i128| number.to_string() == text);
    values.as_string_opt::<i32>().is_some_and(|texts| {
        texts.iter().flatten().all(|text| is_plain(text.strip_prefix('+').unwrap_or(text)))
    })
}
