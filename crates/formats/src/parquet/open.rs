//! Reads the footers of Parquet files and finds the schema that they share.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use skyweave_error::{Result, invalid};

use super::decode;
use super::footer::look_over;
use super::guard::{MISCOUNTED, damaged, guarded};
use crate::batch::Batches;
use crate::columns;
use crate::files::InputFile;
use crate::parallel::{Job, in_order};
use crate::source::{Selection, Source};

pub(crate) struct Files {
    schema: SchemaRef,
    parts: Vec<Arc<Part>>,
}

/// One file of a table.
pub(super) struct Part {
    pub(super) file: InputFile,
    pub(super) footer: ArrowReaderMetadata,
    /// Where each of the table's columns is in this file.
    pub(super) positions: Vec<usize>,
    rows: u64,
}

impl Files {
    pub(crate) fn open(files: Vec<InputFile>) -> Result<Self> {
        let jobs = files.into_iter().map(|file| Job::once(0, || Part::open(file)));
        let mut parts = in_order(jobs).collect::<Result<Vec<_>>>()?;
        let (first, first_names) = (parts[0].file.clone(), parts[0].names());
        let mut fields: Vec<Field> =
            parts[0].footer.schema().fields().iter().map(|field| (**field).clone()).collect();
        for part in &mut parts {
            let file = &part.file;
            part.positions = columns::positions((&first, &first_names), (file, &part.names()))?;
            for (field, &position) in fields.iter_mut().zip(&part.positions) {
                let other = part.footer.schema().field(position);
                let (ours, theirs) = (field.data_type(), other.data_type());
                if ours != theirs {
                    if loosened(ours) != loosened(theirs) {
                        return Err(invalid!(
                            "the column `{}` is {ours} in {first} but {theirs} in {file}; \
                             give it one type in every file of the folder",
                            field.name()
                        ));
                    }
                    field.set_data_type(loosened(ours));
                }
                field.set_nullable(field.is_nullable() || other.is_nullable());
            }
        }
        let parts = parts.into_iter().map(Arc::new).collect();
        Ok(Self { schema: Arc::new(Schema::new(fields)), parts })
    }
}

/// The type without what writers choose freely inside it: nullability, metadata and item names.
fn loosened(data_type: &DataType) -> DataType {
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

impl Part {
    fn open(file: InputFile) -> Result<Self> {
        let opened = file.open()?;
        guarded(&file, || look_over(&opened))?;
        let footer =
            guarded(&file, || ArrowReaderMetadata::load(&opened, ArrowReaderOptions::new()))?;
        let metadata = footer.metadata();
        let in_groups = metadata.row_groups().iter().try_fold(0_i64, |rows, group| {
            rows.checked_add(group.num_rows()).filter(|_| group.num_rows() >= 0)
        });
        let rows = metadata.file_metadata().num_rows();
        if in_groups != Some(rows) {
            return Err(damaged(&file, "the row counts in its footer disagree"));
        }
        // The decoder would believe a count of zero, and never look at the pages.
        let empty_groups = metadata.row_groups().iter().filter(|group| group.num_rows() == 0);
        if empty_groups.flat_map(|group| group.columns()).any(|chunk| chunk.num_values() != 0) {
            return Err(damaged(&file, MISCOUNTED));
        }
        Ok(Self { file, footer, positions: Vec::new(), rows: rows.unsigned_abs() })
    }

    fn names(&self) -> Vec<String> {
        self.footer.schema().fields().iter().map(|field| field.name().clone()).collect()
    }
}

impl Source for Files {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        self.parts.iter().try_fold(0_u64, |rows, part| rows.checked_add(part.rows))
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        Ok(decode::read(&self.parts, &selection))
    }

    fn locate(&self, mut row: u64) -> Option<String> {
        for part in &self.parts {
            if row < part.rows {
                return Some(format!("row {row} of {}", part.file));
            }
            row -= part.rows;
        }
        None
    }
}
