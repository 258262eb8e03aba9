//! The two passes over CSV files: a survey of every field's type, then the rows.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use skyweave_error::Result;

use super::blocks::{Block, Sheet};
use super::values::{Column, Fit};
use crate::batch::{Batches, assemble};
use crate::columns;
use crate::files::InputFile;
use crate::parallel::{Job, in_order};
use crate::source::{Selection, Source};

pub(crate) struct Files {
    schema: SchemaRef,
    pieces: Vec<Piece>,
}

/// One block of one file of a table.
#[derive(Clone)]
struct Piece {
    sheet: Arc<Sheet>,
    /// Where each of the table's columns is in this file.
    positions: Arc<[usize]>,
    block: Block,
    rows: usize,
}

impl Files {
    pub(crate) fn open(files: Vec<InputFile>) -> Result<Self> {
        let sheets = files.into_iter().map(|file| Sheet::open(file).map(Arc::new));
        let sheets = sheets.collect::<Result<Vec<_>>>()?;
        let first = (&sheets[0].file, sheets[0].names.as_slice());
        let positions = sheets
            .iter()
            .map(|sheet| columns::positions(first, (&sheet.file, &sheet.names)).map(Arc::from))
            .collect::<Result<Vec<Arc<[usize]>>>>()?;

        let jobs = zip(&sheets, &positions).flat_map(|(sheet, positions)| {
            sheet.blocks().map(|block| match block {
                Ok(block) => {
                    let (sheet, positions) = (sheet.clone(), positions.clone());
                    Job::once(block.bytes, move || Piece::survey(sheet, positions, block))
                }
                Err(error) => Job::failed(error),
            })
        });
        let (mut pieces, mut fits) = (Vec::new(), vec![Fit::ANY; first.1.len()]);
        for surveyed in in_order(jobs) {
            let (piece, piece_fits) = surveyed?;
            zip(&mut fits, piece_fits).for_each(|(fit, piece_fit)| fit.merge(piece_fit));
            pieces.push(piece);
        }
        let fields = zip(first.1, fits).map(|(name, fit)| Field::new(name, fit.data_type(), true));
        Ok(Self { schema: Arc::new(Schema::new(fields.collect::<Vec<_>>())), pieces })
    }
}

impl Piece {
    fn survey(
        sheet: Arc<Sheet>,
        positions: Arc<[usize]>,
        block: Block,
    ) -> Result<(Self, Vec<Fit>)> {
        let (mut rows, mut fits) = (0, vec![Fit::ANY; positions.len()]);
        sheet.parse(block, |fields, _| {
            rows += 1;
            zip(&mut fits, &*positions).for_each(|(fit, &position)| fit.admit(&fields[position]));
            Ok(())
        })?;
        Ok((Self { sheet, positions, block, rows }, fits))
    }

    fn decode(&self, selection: &Selection) -> Result<RecordBatch> {
        let Selection { columns: selected, schema } = selection;
        let mut columns: Vec<_> =
            schema.fields().iter().map(|field| Column::new(field.data_type(), self.rows)).collect();
        let mut rows = 0;
        self.sheet.parse(self.block, |fields, _| {
            rows += 1;
            zip(&mut columns, selected)
                .try_for_each(|(column, &index)| column.push(&fields[self.positions[index]]))
                .ok_or_else(|| self.sheet.file.changed())
        })?;
        if rows != self.rows {
            return Err(self.sheet.file.changed());
        }
        assemble(schema, columns.into_iter().map(Column::finish).collect(), rows)
    }

    fn line_of(&self, row: u64) -> Option<u64> {
        let (mut rows, mut found) = (0, None);
        let parsed = self.sheet.parse(self.block, |_, line| {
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
        Some(self.pieces.iter().map(|piece| piece.rows as u64).sum())
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        let selection = Arc::new(selection);
        Ok(Box::new(in_order(self.pieces.clone().into_iter().map(move |piece| {
            let values_bytes = piece.rows * selection.columns.len() * size_of::<f64>();
            let selection = selection.clone();
            Job::once(piece.block.bytes + values_bytes, move || piece.decode(&selection))
        }))))
    }

    fn locate(&self, mut row: u64) -> Option<String> {
        for piece in &self.pieces {
            if row < piece.rows as u64 {
                return Some(format!("line {} of {}", piece.line_of(row)?, piece.sheet.file));
            }
            row -= piece.rows as u64;
        }
        None
    }
}
