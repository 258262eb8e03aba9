//! What a table needs from the place where its rows are, and the places that aren't files.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::datatypes::SchemaRef;
use parking_lot::Mutex;
use skyweave_batch::{clashing_units, unrecorded_unit};
use skyweave_error::{Error, Result, invalid};

use crate::batch::{Batches, assemble};
use crate::columns::FileColumns;

/// The key of a field's metadata with which Python says why it could not convert that column.
const REFUSAL: &str = "skyweave.refusal";

/// Why a column of a text file that looks like numbers may be meant as text.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Doubt {
    /// As numbers, its values lose some leading zeros.
    Zeros,
    /// As integers, they lose a `+`.
    Plus,
    /// As numbers or booleans, some words such as `NA` become nulls.
    Placeholders,
    /// A few of them are no numbers, so it is refused unless it is asked for as text.
    Strays,
    /// Many are words, or they are padded unevenly, so it is text, which is not put in order unless it is asked for as text.
    Mixed,
    /// All are numbers that are padded to one width, so it is text, and sorts rightly by itself.
    Codes,
}

pub(crate) trait Source: Send + Sync {
    fn schema(&self) -> SchemaRef;

    fn rows(&self) -> Option<u64>;

    /// The rows of the selected columns, in batches of any size.
    fn read(&self, selection: Selection) -> Result<Batches>;

    /// The columns as each of its files declares them.
    fn files(&self) -> &[FileColumns] {
        &[]
    }

    /// Where a row is, if there is more to say than its ordinal.
    fn locate(&self, _row: u64) -> Option<String> {
        None
    }

    fn is_repeatable(&self) -> bool {
        true
    }

    fn is_in_memory(&self) -> bool {
        false
    }

    /// The same rows with these columns as they are spelt, if their types were only guessed.
    fn with_text_in(&self, _names: &[&str]) -> Option<Result<Arc<dyn Source>>> {
        None
    }

    /// The rows of only some of its files, if it can leave the others out.
    fn only_files(&self, _is_wanted: &dyn Fn(&Path) -> bool) -> Option<Arc<dyn Source>> {
        None
    }

    /// Why the guess of this column's type might be wrong, if it might.
    fn doubt_about(&self, _name: &str) -> Option<Doubt> {
        None
    }

    /// The same rows with their positions in their own unit, if this converts them.
    fn unconverted(&self) -> Option<Arc<dyn Source>> {
        None
    }

    /// The table in memory or the stream that this is made of, if the notes in its metadata have
    /// given it other columns.
    fn without_notes(&self) -> Option<Arc<dyn Source>> {
        None
    }

    /// The columns of [`Self::without_notes`], with as much of their meaning as they can have.
    fn with_stored_columns(&self) -> Option<Arc<dyn Source>> {
        None
    }
}

/// Some of a source's columns, in the order wanted.
#[derive(Clone)]
pub(crate) struct Selection {
    pub(crate) columns: Vec<usize>,
    pub(crate) schema: SchemaRef,
}

impl Selection {
    /// These `columns` of a source whose schema is `whole`.
    pub(crate) fn of(whole: &SchemaRef, columns: Vec<usize>) -> Result<Self> {
        Ok(Self { schema: whole.project(&columns).map_err(Error::internal)?.into(), columns })
    }

    /// Selects from a batch that a caller claims has the schema `whole`.
    pub(crate) fn take(&self, batch: &RecordBatch, whole: &SchemaRef) -> Result<RecordBatch> {
        if let Some(refusal) =
            self.columns.iter().find_map(|&at| whole.field(at).metadata().get(REFUSAL))
        {
            return Err(invalid!("{refusal}"));
        }
        let is_all = self.columns.iter().copied().eq(0..whole.fields().len());
        if is_all && self.schema == *whole && batch.schema_ref() == whole {
            return Ok(batch.clone());
        }
        let (found, batch) = (batch.schema_ref(), conform(batch, whole)?);
        for (found, declared) in found.fields().iter().zip(whole.fields()) {
            if let Some([new, known]) = clashing_units(found, declared) {
                return Err(invalid!(
                    "a batch has the column `{}` in '{new}', but its table has it in '{known}'; \
                     convert it, so that every batch has the same unit",
                    found.name()
                ));
            }
            if let Some(unit) = unrecorded_unit(found, declared) {
                return Err(invalid!(
                    "a batch has the column `{}` in '{unit}', but its table gives it no unit; \
                     put the unit in the table's schema too",
                    found.name()
                ));
            }
        }
        let columns = self.columns.iter().map(|&column| batch.column(column).clone());
        assemble(&self.schema, columns.collect(), batch.num_rows())
    }
}

/// Checks a caller's batch against its schema, by name too: `ra` and `dec` have the same type.
pub(crate) fn conform(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let mut fields = batch.schema_ref().fields().iter().zip(schema.fields());
    if let Some((found, wanted)) = fields.find(|(found, wanted)| found.name() != wanted.name()) {
        return Err(invalid!(
            "a batch has the column `{}` where its table has `{}`; \
             give every batch the table's schema",
            found.name(),
            wanted.name()
        ));
    }
    assemble(schema, batch.columns().to_vec(), batch.num_rows())
}

impl fmt::Debug for Selection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.schema.fields().iter().map(|f| f.name())).finish()
    }
}

pub(crate) struct Memory {
    pub(crate) schema: SchemaRef,
    pub(crate) batches: Vec<RecordBatch>,
}

impl Source for Memory {
    fn is_in_memory(&self) -> bool {
        true
    }

    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        Some(self.batches.iter().map(|batch| batch.num_rows() as u64).sum())
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        let (schema, batches) = (self.schema(), self.batches.clone());
        Ok(Box::new(batches.into_iter().map(move |batch| selection.take(&batch, &schema))))
    }
}

pub(crate) struct Generated<Generate> {
    pub(crate) schema: SchemaRef,
    pub(crate) rows: Option<u64>,
    pub(crate) generate: Generate,
}

impl<Generate: Fn() -> Batches + Send + Sync> Source for Generated<Generate> {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        self.rows
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        let schema = self.schema();
        Ok(Box::new((self.generate)().map(move |batch| selection.take(&batch?, &schema))))
    }
}

pub(crate) struct Stream {
    pub(crate) schema: SchemaRef,
    pub(crate) reader: Mutex<Option<Box<dyn RecordBatchReader + Send>>>,
}

impl Source for Stream {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        None
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        let reader = self.reader.lock().take().ok_or_else(|| {
            invalid!(
                "this stream was already read, and a stream can be read only once; \
                 pass a new stream, a table or a file"
            )
        })?;
        let schema = self.schema();
        Ok(Box::new(reader.map(move |batch| match batch {
            Ok(batch) => selection.take(&batch, &schema),
            Err(cause) => Err(invalid!("the stream failed ({cause}); mend it and send it again")),
        })))
    }

    fn is_repeatable(&self) -> bool {
        false
    }
}
