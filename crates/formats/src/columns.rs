//! Matches the columns of a folder's files by name, and makes them from what each file stores.

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use skyweave_batch::{OTHER_FRAME, Remarks, clashing_units, implied_frame, stored_type, unit_of};
use skyweave_error::{Result, contain, invalid};

use crate::batch::assemble;
use crate::epochs;
use crate::input::InputFile;
use crate::parallel::Job;
use crate::partitions::PartitionTypes;
use crate::recipe::{Column, Recipe};
use crate::source::Selection;

const FINE_TIMES: DataType = DataType::Timestamp(TimeUnit::Nanosecond, None);
const COARSE_TIMES: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

/// The columns that one file gives to its table.
#[derive(Clone)]
pub(crate) struct FileColumns {
    pub(crate) file: InputFile,
    stored: SchemaRef,
    /// After [`share`], these have the table's order and types.
    pub(crate) columns: Vec<Column>,
}

impl FileColumns {
    pub(crate) fn new(file: &InputFile, stored: SchemaRef, columns: Vec<Column>) -> Self {
        Self { file: file.clone(), stored, columns }
    }

    fn names(&self) -> Vec<String> {
        self.columns.iter().map(|column| column.field.name().clone()).collect()
    }
}

/// How some of a table's columns are made from those that are stored.
pub(crate) struct Making {
    /// The stored columns to decode, each once and in their own order.
    pub(crate) stored: Selection,
    /// What messages call the file or the table.
    name: String,
    columns: Vec<Column>,
    schema: SchemaRef,
}

impl Making {
    pub(crate) fn new(
        name: &str,
        stored: &SchemaRef,
        columns: &[Column],
        selection: &Selection,
    ) -> Result<Self> {
        let columns: Vec<_> = selection.columns.iter().map(|&at| columns[at].clone()).collect();
        let mut needs = Vec::new();
        for column in &columns {
            let refusal =
                |reason| invalid!("the column `{}` of {name} {reason}", column.field.name());
            column.list_needs(&mut needs).map_err(refusal)?;
        }
        needs.sort_unstable();
        needs.dedup();
        let (stored, schema) = (Selection::of(stored, needs)?, selection.schema.clone());
        Ok(Self { stored, name: name.to_owned(), columns, schema })
    }

    pub(crate) fn make(&self, decoded: &[ArrayRef], rows: usize) -> Result<RecordBatch> {
        let stored = |position| {
            decoded[self.stored.columns.partition_point(|&other| other < position)].clone()
        };
        let make = |column: &Column| {
            contain(|| column.make(&stored, rows)).map_err(|cause| {
                let (column, name) = (column.field.name(), &self.name);
                invalid!("cannot read the column `{column}` of {name} ({cause}); mend it")
            })
        };
        assemble(&self.schema, self.columns.iter().map(make).collect::<Result<_>>()?, rows)
    }
}

/// How some of a table's columns are read from one file.
pub(crate) struct Reading {
    file: InputFile,
    making: Making,
}

/// How to read `selection` from each of the `files`.
pub(crate) fn readings(files: &[FileColumns], selection: &Selection) -> Result<Vec<Arc<Reading>>> {
    let reading = |FileColumns { file, stored, columns }: &FileColumns| {
        let making = Making::new(&file.to_string(), stored, columns, selection)?;
        Ok(Arc::new(Reading { file: file.clone(), making }))
    };
    files.iter().map(reading).collect()
}

impl Reading {
    /// The stored columns to decode, each once and in the file's order.
    pub(crate) fn stored(&self) -> &Selection {
        &self.making.stored
    }

    /// Turns a job that decodes the stored columns into one that gives the table's. Every format's
    /// rows pass here, so this is where a file that was overwritten under its reader is caught.
    pub(crate) fn finish(self: &Arc<Self>, job: Job<RecordBatch>) -> Job<RecordBatch> {
        let reading = self.clone();
        job.map(move |decoded| {
            reading.file.check_unchanged()?;
            decoded.and_then(|decoded| reading.making.make(decoded.columns(), decoded.num_rows()))
        })
    }
}

/// Refuses to convert a `column` whose unit only some of the `files` declare. By itself, each of
/// the others would be taken to have the usual unit, such as degrees or mas/yr.
pub(crate) fn check_unit_is_shared(files: &[FileColumns], column: usize) -> Result<()> {
    let fields = files.iter().filter_map(|own| Some((&own.file, &own.columns.get(column)?.field)));
    let with = fields.clone().find_map(|(file, field)| Some((file, unit_of(field)?)));
    match (with, fields.clone().find(|(_, field)| unit_of(field).is_none())) {
        (Some((with, unit)), Some((without, field))) => Err(invalid!(
            "the column `{}` is {unit} in {with} but has no unit in {without}; \
             give it one unit in every file of the folder",
            field.name()
        )),
        _ => Ok(()),
    }
}

/// The schema of the table that has these files. Each gets its partition's columns, and then has
/// its columns put in the table's order.
pub(crate) fn share(files: &mut [FileColumns]) -> Result<SchemaRef> {
    let inputs: Vec<_> = files.iter().map(|columns| columns.file.clone()).collect();
    let partition_types = PartitionTypes::of(inputs.iter());
    for FileColumns { file, columns, .. } in files.iter_mut() {
        partition_types.add_columns(file, columns);
        refuse_namesakes(columns);
    }
    let (first, first_names) = (&inputs[0], files[0].names());
    let mut fields: Vec<_> = files[0].columns.iter().map(|column| column.field.clone()).collect();
    let mut unit_givers = vec![first; fields.len()];
    for (file, own) in inputs.iter().zip(files.iter_mut()) {
        let positions = positions((first, &first_names), (file, &own.names()))?;
        own.columns = positions.iter().map(|&position| own.columns[position].clone()).collect();
        for ((field, unit_giver), column) in
            fields.iter_mut().zip(&mut unit_givers).zip(&mut own.columns)
        {
            let other = &column.field;
            // Like any other flaw of a column, this stops only a call that uses it.
            let differs = |what: &str,
                           first: &InputFile,
                           ours: &dyn Display,
                           theirs: &dyn Display| {
                Recipe::Refused(format!(
                    "is {theirs} there but {ours} in {first}; give it one {what} in every file of the folder"
                ))
            };
            let clash = clashing_units(field, other);
            let mut refusal =
                clash.map(|[ours, theirs]| differs("unit", unit_giver, &ours, &theirs));
            // Otherwise a first file without a unit would let the later ones disagree.
            if let (None, Some(unit)) = (unit_of(field), unit_of(other)) {
                field.metadata_mut().insert("unit".into(), unit.into());
                *unit_giver = file;
            }
            take_doubts(field, other);
            match shared_type(field.data_type(), other.data_type()) {
                Some(shared) => field.set_data_type(shared),
                None => {
                    refusal = Some(differs("type", first, field.data_type(), other.data_type()))
                }
            }
            let has_nulls = other.is_nullable() || other.data_type().is_null();
            field.set_nullable(field.is_nullable() || has_nulls);
            if let Some(refusal) = refusal {
                column.recipe = refusal;
            }
        }
    }
    for (column, field) in files.iter_mut().flat_map(|own| own.columns.iter_mut().zip(&fields)) {
        column.field.set_data_type(field.data_type().clone());
    }
    epochs::add_hidden(files, &mut fields);
    Ok(Arc::new(Schema::new(fields)))
}

/// The table is judged by its labels, so its `field` takes those of any `other` file that casts a doubt.
fn take_doubts(field: &mut Field, other: &Field) {
    if other.metadata() == field.metadata() {
        return;
    }
    let is_in_other_frame = implied_frame(other).is_some() && implied_frame(field).is_none();
    for key in ["ucd", "description"].into_iter().filter(|_| is_in_other_frame) {
        field.metadata_mut().remove(key);
        field.metadata_mut().extend(other.metadata().get(key).map(|it| (key.into(), it.clone())));
    }
    let frame = other.metadata().get(OTHER_FRAME);
    field.metadata_mut().extend(frame.map(|it| (OTHER_FRAME.into(), it.clone())));
    Remarks::of_column(other).mark(field);
}

/// The type that holds the values of both, if they differ only in what writers choose freely.
fn shared_type(ours: &DataType, theirs: &DataType) -> Option<DataType> {
    let both = [ours, theirs];
    if ours == theirs || theirs.is_null() {
        Some(ours.clone())
    } else if ours.is_null() {
        Some(theirs.clone())
    } else if both.contains(&&FINE_TIMES) && both.contains(&&COARSE_TIMES) {
        // A file's INT96 times are in nanoseconds only if some have them.
        Some(FINE_TIMES)
    } else if loosened(ours) == loosened(theirs) {
        Some(loosened(ours))
    } else {
        let [ours, theirs] = both.map(|kind| stored_type(kind).map(|kind| loosened(&kind)));
        ours.filter(|ours| Some(ours) == theirs.as_ref())
    }
}

/// Leaves one column for each name. If there were several, it is refused when it is used.
fn refuse_namesakes(columns: &mut Vec<Column>) {
    let mut counts = HashMap::<_, usize>::new();
    columns.iter().for_each(|column| *counts.entry(column.field.name().clone()).or_default() += 1);
    columns.retain_mut(|column| {
        let Some(count) = counts.remove(column.field.name()) else { return false };
        if count > 1 {
            let name = column.field.name();
            column.recipe =
                Recipe::Refused(format!("is one of two columns named `{name}`; rename one"));
        }
        true
    });
}

/// The type without what writers choose freely inside it: nullability, metadata and item names.
pub(crate) fn loosened(data_type: &DataType) -> DataType {
    let child =
        |name: &str, old: &FieldRef| Arc::new(Field::new(name, loosened(old.data_type()), true));
    match data_type {
        DataType::List(item) => DataType::List(child("item", item)),
        DataType::LargeList(item) => DataType::LargeList(child("item", item)),
        DataType::FixedSizeList(item, size) => DataType::FixedSizeList(child("item", item), *size),
        DataType::Struct(fields) => {
            DataType::Struct(fields.iter().map(|field| child(field.name(), field)).collect())
        }
        other => other.clone(),
    }
}

/// Where each of the `first` file's columns is in `file`, which must have those and no others.
pub(crate) fn positions(
    (first, first_names): (&InputFile, &[String]),
    (file, names): (&InputFile, &[String]),
) -> Result<Vec<usize>> {
    let mut unclaimed = HashMap::<_, Vec<_>>::new();
    for (position, name) in names.iter().enumerate().rev() {
        unclaimed.entry(name).or_default().push(position);
    }
    let missing = |name: &str, with: &InputFile, without: &InputFile| {
        invalid!(
            "{with} has a column `{name}` and {without} does not; \
             give every file of a folder the same columns"
        )
    };
    let positions = first_names
        .iter()
        .map(|name| {
            unclaimed.get_mut(name).and_then(Vec::pop).ok_or_else(|| missing(name, first, file))
        })
        .collect::<Result<_>>()?;
    match unclaimed.iter().filter(|(_, left)| !left.is_empty()).map(|(name, _)| name).min() {
        Some(name) => Err(missing(name, file, first)),
        None => Ok(positions),
    }
}
