//! The two passes over CSV files: a survey of every field's type, then the rows.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use skyweave_error::{Result, invalid};

use super::blocks::{Block, Sheet};
use super::values::{Column, Fit};
use crate::batch::{Batches, assemble};
use crate::columns::{self, FileColumns};
use crate::input::InputFile;
use crate::parallel::{Job, in_order};
use crate::recipe;
use crate::source::{Selection, Source};

pub(crate) struct Files {
    schema: SchemaRef,
    /// The columns that are in the files themselves.
    stored: SchemaRef,
    parts: Vec<Arc<Part>>,
    columns: Vec<FileColumns>,
    /// The rows of each block of each file.
    rows: Vec<Vec<usize>>,
}

/// One file of a table.
struct Part {
    sheet: Sheet,
    /// Where each of the first file's columns is in this file.
    positions: Vec<usize>,
}

impl Files {
    pub(crate) fn open(files: Vec<InputFile>) -> Result<Self> {
        let sheets = files.into_iter().map(Sheet::open).collect::<Result<Vec<_>>>()?;
        let (first, names) = (sheets[0].file.clone(), sheets[0].names.clone());
        let part = |sheet: Sheet| {
            if sheet.declared.is_some() {
                return Err(invalid!(
                    "{first} is plain CSV but {} is ECSV; move one of them away",
                    sheet.file
                ));
            }
            let positions = columns::positions((&first, &names), (&sheet.file, &sheet.names))?;
            Ok(Arc::new(Part { sheet, positions }))
        };
        let parts = sheets.into_iter().map(part).collect::<Result<Vec<_>>>()?;

        let jobs = parts.iter().enumerate().flat_map(|(index, part)| {
            part.sheet.blocks().map(move |block| match (block, part.clone()) {
                (Ok(block), part) => {
                    Job::once(block.text.len(), move || Ok((index, part.survey(&block)?)))
                }
                (Err(error), _) => Job::failed(error),
            })
        });
        let (mut rows, mut fits) = (vec![Vec::new(); parts.len()], vec![Fit::ANY; names.len()]);
        for surveyed in in_order(jobs) {
            let (index, (block_rows, block_fits)) = surveyed?;
            zip(&mut fits, block_fits).for_each(|(fit, block_fit)| fit.merge(block_fit));
            rows[index].push(block_rows);
        }
        let fields = zip(names, fits).map(|(name, fit)| Field::new(name, fit.data_type(), true));
        Self::new(fields.collect(), parts, rows)
    }

    fn new(fields: Vec<Field>, parts: Vec<Arc<Part>>, rows: Vec<Vec<usize>>) -> Result<Self> {
        let stored = Arc::new(Schema::new(fields));
        let of_file = |part: &Arc<Part>| {
            FileColumns::new(&part.sheet.file, stored.clone(), recipe::Column::all_stored(&stored))
        };
        let mut columns: Vec<_> = parts.iter().map(of_file).collect();
        Ok(Self { schema: columns::share(&mut columns)?, stored, parts, columns, rows })
    }
}

impl Part {
    fn survey(&self, block: &Block) -> Result<(usize, Vec<Fit>)> {
        let (mut rows, mut fits) = (0, vec![Fit::ANY; self.positions.len()]);
        self.sheet.parse(block, |fields, _| {
            rows += 1;
            zip(&mut fits, &self.positions)
                .for_each(|(fit, &position)| fit.admit(&fields[position]));
            Ok(())
        })?;
        Ok((rows, fits))
    }

    /// A job for each block that the survey found, with the rows that it found there.
    fn jobs(
        self: Arc<Self>,
        rows: Vec<usize>,
        selection: Arc<Selection>,
    ) -> impl Iterator<Item = Job<RecordBatch>> {
        let mut blocks = self.sheet.blocks();
        rows.into_iter().map(move |rows| match blocks.next() {
            Some(Ok(block)) => {
                let bytes = block.text.len() + rows * selection.columns.len() * size_of::<f64>();
                let (part, selection) = (self.clone(), selection.clone());
                Job::once(bytes, move || part.decode(&block, rows, &selection))
            }
            Some(Err(error)) => Job::failed(error),
            None => Job::failed(self.sheet.file.changed()),
        })
    }

    fn decode(
        &self,
        block: &Block,
        surveyed_rows: usize,
        selection: &Selection,
    ) -> Result<RecordBatch> {
        let Selection { columns: selected, schema } = selection;
        let mut columns: Vec<_> = schema
            .fields()
            .iter()
            .map(|field| Column::new(field.data_type(), surveyed_rows))
            .collect();
        let mut rows = 0;
        self.sheet.parse(block, |fields, _| {
            rows += 1;
            zip(&mut columns, selected)
                .try_for_each(|(column, &index)| column.push(&fields[self.positions[index]]))
                .ok_or_else(|| self.sheet.file.changed())
        })?;
        if rows != surveyed_rows {
            return Err(self.sheet.file.changed());
        }
        assemble(schema, columns.into_iter().map(Column::finish).collect(), rows)
    }

    fn line_of(&self, block: usize, row: u64) -> Option<u64> {
        let (mut rows, mut found) = (0, None);
        let parsed = self.sheet.parse(&self.sheet.blocks().nth(block)?.ok()?, |_, line| {
            if rows == row {
                found = Some(line());
            }
            rows += 1;
            Ok(())
        });
        parsed.ok().and(found)
    }
}

impl Source for Files {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        Some(self.rows.iter().flatten().map(|&rows| rows as u64).sum())
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        let readings = columns::readings(&self.columns, &selection)?;
        let parts = zip(self.parts.clone(), self.rows.clone()).zip(readings);
        Ok(Box::new(in_order(parts.flat_map(|((part, rows), reading)| {
            part.jobs(rows, Arc::new(reading.stored().clone())).map(move |job| reading.finish(job))
        }))))
    }

    fn files(&self) -> &[FileColumns] {
        &self.columns
    }

    fn with_text_in(&self, names: &[&str]) -> Option<Result<Arc<dyn Source>>> {
        let fields = self.stored.fields().iter().map(|field| {
            let is_text = names.contains(&field.name().as_str());
            let data_type = if is_text { &DataType::Utf8 } else { field.data_type() };
            Field::new(field.name(), data_type.clone(), true)
        });
        let files = Self::new(fields.collect(), self.parts.clone(), self.rows.clone());
        Some(files.map(|files| Arc::new(files) as _))
    }

    fn locate(&self, mut row: u64) -> Option<String> {
        for (part, rows) in zip(&self.parts, &self.rows) {
            for (block, &rows) in rows.iter().enumerate() {
                if row < rows as u64 {
                    return Some(format!(
                        "line {} of {}",
                        part.line_of(block, row)?,
                        part.sheet.file
                    ));
                }
                row -= rows as u64;
            }
        }
        None
    }
}
