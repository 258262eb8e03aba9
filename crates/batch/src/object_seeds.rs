//! Giving a survey's own table of objects the columns of a companion.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array, new_null_array,
};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{CastOptions, cast_with_options, is_not_null, take};
use arrow::datatypes::{DataType, Field, Float64Type, Int64Type, Schema, SchemaRef};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Layout, OBJECT_ID, TALLIES};
use skyweave_sky::Radius;

use crate::roles::metadata_without_role;
use crate::{ColumnNames, DeclaredMotion, Intake, Purpose, Run, convertible, stored_type};

/// How the columns of one table become those of a companion.
pub struct Seeding {
    /// The columns that the table is given.
    pub schema: SchemaRef,
    /// Their roles.
    pub names: ColumnNames,
    /// The table's column for each of them, if it has one.
    sources: Vec<Option<usize>>,
    is_tallied: bool,
    given: SchemaRef,
}

/// The `values` of the column with this `name` as numbers of another `kind`, unless some do not fit.
pub(crate) fn as_numbers(values: &ArrayRef, kind: &DataType, name: &str) -> Result<ArrayRef> {
    let options = CastOptions { safe: false, ..CastOptions::default() };
    cast_with_options(&convertible(values)?, kind, &options)
        .map_err(|cause| invalid!("column '{name}' does not fit in {kind} ({cause}); convert it"))
}

/// Succeeds if `field` has numbers, which must be integers if the `kind` that they are to become is.
pub(crate) fn check_numbers(field: &Field, kind: &DataType, purpose: &str) -> Result<()> {
    let fits = |own: DataType| match kind.is_integer() {
        true => own.is_integer() || own.is_null(),
        false => own.is_numeric() || own.is_null(),
    };
    if stored_type(field.data_type()).is_some_and(fits) {
        return Ok(());
    }
    let wanted = if kind.is_integer() { "64-bit integers" } else { "numbers" };
    let (name, own) = (field.name(), field.data_type());
    Err(invalid!("column '{name}' is {own}, but {purpose} must be {wanted}; convert it"))
}

impl Seeding {
    /// That of a table with the `given` columns and `names`, for a companion that `is_tallied` or not.
    pub fn new(given: &SchemaRef, names: &ColumnNames, is_tallied: bool) -> Result<Self> {
        if names.motion != DeclaredMotion::default() {
            return Err(invalid!(
                "objects have no epochs, motions or errors; leave those arguments out, and their columns are kept as any others"
            ));
        }
        // An export's ids are the objects', even if the survey's own columns include one called `id`.
        let own_ids = given.fields().find(OBJECT_ID).map(|_| OBJECT_ID.to_owned());
        let names = ColumnNames { id: names.id.clone().or(own_ids), ..names.clone() };
        // The position is judged under its own names, which may cast a doubt on its unit or its frame.
        let found = Intake::new(given, &names, Purpose::Create(Radius::ZERO))?.layout;
        let mut sources = vec![Some(found.id), Some(found.ra), Some(found.dec)];
        if is_tallied {
            sources.extend(TALLIES.map(|name| given.index_of(name).ok()));
        }
        let usual = Layout::of_objects(Radius::ZERO, is_tallied).schema;
        let mut fields = Vec::<Field>::new();
        for (column, (usual, source)) in usual.fields().iter().zip(&sources).enumerate() {
            let own = source.map(|source| given.field(source));
            fields.push(match own.filter(|_| matches!(column, 1 | 2)) {
                Some(position) => position.clone().with_name(usual.name()),
                None => {
                    let purpose = format!("an object's {}", usual.name());
                    own.iter()
                        .try_for_each(|own| check_numbers(own, usual.data_type(), &purpose))?;
                    Field::clone(usual)
                }
            });
        }
        let others = (0..given.fields().len()).filter(|&at| !sources.contains(&Some(at)));
        for column in Vec::from_iter(others) {
            let field = given.field(column);
            if usual.fields().find(field.name()).is_some() {
                return Err(invalid!(
                    "the objects' id and position are stored as '{OBJECT_ID}', 'ra' and 'dec', but the table has another column '{}'; rename that",
                    field.name()
                ));
            }
            sources.push(Some(column));
            fields.push(field.clone().with_metadata(metadata_without_role(field)));
        }
        let schema = Arc::new(Schema::new_with_metadata(fields, given.metadata().clone()));
        let [id, ra, dec] = [0, 1, 2].map(|column| Some(schema.field(column).name().clone()));
        let names = ColumnNames { id, ra, dec, ..ColumnNames::default() };
        Ok(Self { schema, names, sources, is_tallied, given: given.clone() })
    }

    /// The name that the table has for its ids.
    pub fn id_column(&self) -> &str {
        self.sources[0].map_or(OBJECT_ID, |column| self.given.field(column).name())
    }

    /// The companion's columns of tallies that the table does not have.
    pub fn lacking_tallies(&self) -> Vec<usize> {
        (0..self.sources.len()).filter(|&column| self.sources[column].is_none()).collect()
    }

    /// Some `rows` of the table, with the companion's columns.
    pub fn apply(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let names =
            |schema: &Schema| Vec::from_iter(schema.fields().iter().map(|it| it.name().clone()));
        if names(rows.schema_ref()) != names(&self.given) {
            return Err(invalid!(
                "a batch has other columns than its table's heading; give every batch the table's schema"
            ));
        }
        let (mut fields, mut columns) = (Vec::new(), Vec::new());
        for (column, (field, source)) in self.schema.fields().iter().zip(&self.sources).enumerate()
        {
            let is_tally = self.is_tallied && TALLIES.contains(&field.name().as_str());
            let mut values = match *source {
                None => new_null_array(field.data_type(), rows.num_rows()),
                Some(source) if column == 0 || is_tally => {
                    let name = self.given.field(source).name();
                    as_numbers(rows.column(source), field.data_type(), name)?
                }
                Some(source) => rows.column(source).clone(),
            };
            if is_tally {
                values = as_tally(&values)?;
            }
            // A sender may have unpacked a column already.
            let kind = values.data_type().clone();
            fields.push(Field::clone(field).with_data_type(kind).with_nullable(true));
            columns.push(values);
        }
        RecordBatch::try_new(Arc::new(Schema::new(fields)), columns).map_err(Error::internal)
    }
}

/// The `stored` objects that an upsert replaces, whose tallies it keeps unless it brings its own.
pub struct Replaced {
    stored: RecordBatch,
    rows_by_id: HashMap<i64, u32>,
}

impl Replaced {
    /// These rows begin with the columns of a tallied companion.
    pub fn new(stored: RecordBatch) -> Self {
        let ids = stored.column(0).as_primitive::<Int64Type>().values();
        Self { rows_by_id: ids.iter().copied().zip(0..).collect(), stored }
    }

    /// A `run` of the upsert, in which each of these objects has its stored values in the `kept` columns.
    pub fn kept_in(&self, run: &Run, kept: &[usize]) -> Result<Run> {
        let (schema, mut columns, count) = run.rows_in_order()?.load()?.into_parts();
        let ids = columns[0].as_primitive::<Int64Type>().values();
        let rows = UInt32Array::from_iter(ids.iter().map(|id| self.rows_by_id.get(id).copied()));
        let is_stored = is_not_null(&rows).map_err(Error::internal)?;
        for &column in kept {
            let stored = take(self.stored.column(column), &rows, None).map_err(Error::internal)?;
            columns[column] =
                zip(&is_stored, &stored, &columns[column]).map_err(Error::internal)?;
        }
        let rows = RecordBatch::try_new(schema, columns).map_err(Error::internal)?;
        Run::new(rows, UInt32Array::from_iter_values(0..count as u32), run.seen.clone())
    }
}

/// Counts with 0 for each null, or times with a null for each NaN.
fn as_tally(values: &ArrayRef) -> Result<ArrayRef> {
    let Some(counts) = values.as_primitive_opt::<Int64Type>() else {
        let times = values.as_primitive::<Float64Type>();
        return Ok(Arc::new(times.unary_opt::<_, Float64Type>(|it| (!it.is_nan()).then_some(it))));
    };
    if let Some(count) = counts.iter().flatten().find(|&count| count < 0) {
        return Err(invalid!("an object has {count} detections; give 0 or more"));
    }
    Ok(Arc::new(Int64Array::from_iter_values(counts.iter().map(Option::unwrap_or_default))))
}
