//! Parses a file only once, since its header has given the types. Opening it looks for its first comments.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use skyweave_batch::fixed_bytes;
use skyweave_error::{Result, invalid};

use super::Header;
use super::values::Declared;
use crate::astropy;
use crate::batch::{BATCH_BYTES, assemble};
use crate::copies::with_doubts_described;
use crate::csv::{Block, COMMENT_OR_ROW, Sheet, looks_like_a_row};
use crate::input::InputFile;
use crate::parallel::Job;
use crate::recipe::Column;
use crate::sequential::{Jobs, SequentialFile};
use crate::source::Selection;

#[derive(Clone)]
pub(crate) struct Part {
    sheet: Arc<Sheet>,
    schema: SchemaRef,
    columns: Vec<Column>,
    header: Arc<Header>,
}

impl SequentialFile for Part {
    fn open(file: InputFile) -> Result<Vec<Self>> {
        Ok(vec![Self::of(Sheet::open(file)?)?])
    }

    fn file(&self) -> &InputFile {
        &self.sheet.file
    }

    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn columns(&self) -> Vec<Column> {
        self.columns.clone()
    }

    fn rows(&self) -> Option<u64> {
        None
    }

    fn jobs(self: Arc<Self>, selection: Selection) -> Result<Jobs> {
        // A null array is nothing in the file, but takes its whole size in memory.
        let sizes = selection.schema.fields().iter().map(|field| fixed_bytes(field.data_type()));
        let row_bytes = sizes.fold(1, usize::saturating_add);
        let (selection, most_rows) = (Arc::new(selection), (BATCH_BYTES / row_bytes).max(1));
        Ok(Box::new(self.sheet.blocks().flat_map(move |block| {
            let job = |block: Block| {
                let (part, selection) = (self.clone(), selection.clone());
                let bytes = 4 * block.text.len() + block.most_rows().min(most_rows) * row_bytes;
                Job::once(bytes, move || part.decode(&block, &selection))
            };
            match block {
                Ok(block) => self.sheet.divide(block, most_rows).into_iter().map(job).collect(),
                Err(error) => vec![Job::failed(error)],
            }
        })))
    }
}

impl Part {
    pub(crate) fn of(mut sheet: Sheet) -> Result<Self> {
        let (file, names) = (&sheet.file, &sheet.layout.names);
        let header = sheet.layout.declared.take().filter(|ecsv| ecsv.fields.len() == names.len());
        let mut header = header
            .ok_or_else(|| invalid!("{file} has no ECSV header for its columns; write it again"))?;
        let declared = header.fields.iter().map(|field| field.name());
        if let Some((declared, found)) = zip(declared, names).find(|(a, b)| a.trim() != b.trim()) {
            return Err(invalid!(
                "{file} has `{found}` in its line of names where its ECSV header has \
                 `{declared}`; give both the same names in the same order"
            ));
        }
        header.remarks.join(&sheet.remarks_beside_yaml()?);
        let schema = Arc::new(Schema::new(header.fields.clone()));
        let (sheet, columns) = (Arc::new(sheet), astropy::columns(&schema, &header));
        Ok(Self { sheet, columns, schema, header: Arc::new(header) })
    }

    /// Refuses a `block` whose comments cast a new doubt on a column that is read, and one that could matter to it.
    fn check_is_heard(&self, block: &Block, selection: &Selection) -> Result<()> {
        let late = self.sheet.remarks_in(block);
        if late.is_empty() {
            return Ok(());
        }
        let mut header = Header::clone(&self.header);
        header.remarks.join(&late);
        let [late, early] = [&astropy::columns(&self.schema, &header), &self.columns].map(|all| {
            with_doubts_described(&Schema::new(Vec::from_iter(
                all.iter().map(|it| it.field.clone()),
            )))
        });
        // A column that astropy has stored in several has another name than any of them.
        let is_read = |name: &String| {
            selection.schema.index_of(name).is_ok() || self.schema.index_of(name).is_err()
        };
        let is_alike = |(late, early): (&FieldRef, &FieldRef)| {
            let described = |field: &FieldRef| field.metadata().get("description").cloned();
            described(late) == described(early) || !is_read(late.name())
        };
        if zip(late.fields(), early.fields()).all(is_alike) {
            return Ok(());
        }
        Err(invalid!(
            "{} has a comment far down among its rows that speaks of a unit or a frame; \
             move it up to just under the line of names, or delete it",
            self.sheet.file
        ))
    }

    fn decode(&self, block: &Block, selection: &Selection) -> Result<RecordBatch> {
        let (file, fields) = (&self.sheet.file, selection.schema.fields());
        if !block.text.ends_with(b"\n") {
            return Err(invalid!("{file} ends inside a line; copy it again, or end the line"));
        }
        self.check_is_heard(block, selection)?;
        let declared = |(field, &position): (&FieldRef, &usize)| {
            Declared::new(field.data_type(), self.header.are_json[position])
        };
        let mut columns: Vec<_> = zip(fields, &selection.columns).map(declared).collect();
        let mut rows = 0;
        self.sheet.parse(block, &selection.columns, |values, is_hashed, line| {
            if is_hashed {
                if self.schema.field(0).data_type().is_string() && looks_like_a_row(values) {
                    return Err(invalid!("line {} of {file} {COMMENT_OR_ROW}", line()));
                }
                return Ok(());
            }
            rows += 1;
            for (index, (column, &position)) in zip(&mut columns, &selection.columns).enumerate() {
                column.push(&values[position]).ok_or_else(|| {
                    let (line, name) = (line(), fields[index].name());
                    invalid!(
                        "line {line} of {file} has an array of the wrong size in `{name}`; mend it"
                    )
                })?;
            }
            Ok(())
        })?;
        let finish = |(column, field): (Declared, &FieldRef)| {
            let name = field.name();
            column.finish().map_err(|cause| {
                invalid!("`{name}` in {file} is not as its header says ({cause}); mend either")
            })
        };
        assemble(&selection.schema, zip(columns, fields).map(finish).collect::<Result<_>>()?, rows)
    }
}
