//! Answering units. The same units and segments give the same piece on any node.

mod nearest;
mod pairs;
mod rank;
mod run;

use std::ops::Range;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter};
use skyweave_error::{Error, Result};
use skyweave_sky::Angle;
use skyweave_store::{batch_bytes, detach};

use crate::task::Output;
use crate::{Find, Keep, Piece, Segments, Side, Slice, Task, Unit};
use run::Run;

/// A piece is cut off near this size, and the rest of its unit is answered separately.
pub const PIECE_BYTES: usize = 16 << 20;

/// The join itself holds this much for each pair.
const BYTES_PER_PAIR: usize = 16;

impl Task {
    /// Answers as much of `units` as fits in one piece, which shares no memory with the segments.
    pub fn answer(&self, units: &[Unit], segments: &dyn Segments) -> Result<Piece> {
        let mut whole = Piece::default();
        let mut bytes = 0;
        for unit in units {
            if bytes >= PIECE_BYTES || !whole.rest.is_empty() {
                whole.rest.push(unit.clone());
                continue;
            }
            let piece = self.answer_one(unit, segments)?;
            bytes += piece.batches.iter().map(batch_bytes).sum::<usize>();
            whole.rows += piece.rows;
            whole.batches.extend(piece.batches);
            whole.rest = piece.rest;
        }
        if whole.batches.len() > 1 {
            whole.batches =
                vec![concat_batches(self.schema(), &whole.batches).map_err(Error::internal)?];
        }
        Ok(whole)
    }

    fn answer_one(&self, unit: &Unit, segments: &dyn Segments) -> Result<Piece> {
        let mut left = Run::load(self, Side::Left, &unit.left, segments)?;
        if let Some(region) = &self.binding().query.region {
            left = left.within(region);
        }
        if left.selected_rows() == 0 {
            return Ok(Piece::default());
        }
        let Some(join) = &self.binding().query.join else { return self.search(&left) };
        let job = Job { task: self, unit, segments, left, radius: join.radius.angle() };
        match join.find {
            Find::All if unit.is_for_unmatched => job.nearest(1, Keep::Unmatched),
            Find::All => job.pairs(),
            Find::Nearest(_) if join.keep == Keep::Unmatched => job.nearest(1, join.keep),
            Find::Nearest(k) => job.nearest(k.get().into(), join.keep),
            Find::Mutual => job.nearest(1, join.keep),
        }
    }

    fn search(&self, run: &Run<'_>) -> Result<Piece> {
        let mut piece = Piece::default();
        self.add_rows(&mut piece, run.selected_rows(), || {
            let selected = run.selected.clone().map(BooleanArray::from);
            let column = |_, column| match selected
                .as_ref()
                .filter(|selected| selected.false_count() > 0)
            {
                Some(selected) => filter(&run.column(column)?, selected).map_err(Error::internal),
                None => detach(&run.column(column)?),
            };
            self.batch(column, None)
        })?;
        Ok(piece)
    }

    /// Counts `rows` into `piece`, and builds them only if they are wanted.
    fn add_rows(
        &self,
        piece: &mut Piece,
        rows: usize,
        build: impl FnOnce() -> Result<RecordBatch>,
    ) -> Result<()> {
        piece.rows += rows as u64;
        if rows > 0 && !self.binding().is_count {
            piece.batches.push(build()?);
        }
        Ok(())
    }

    fn batch(
        &self,
        column: impl Fn(Side, usize) -> Result<ArrayRef>,
        separations: Option<ArrayRef>,
    ) -> Result<RecordBatch> {
        let array = |output: &Output| match *output {
            Output::Column(side, index) => column(side, index),
            Output::Separation => {
                separations.clone().ok_or_else(|| Error::internal("no separations"))
            }
        };
        let arrays = self.outputs.iter().map(array).collect::<Result<_>>()?;
        RecordBatch::try_new(self.schema().clone(), arrays).map_err(Error::internal)
    }
}

/// A unit of a match, with its left rows loaded.
struct Job<'a> {
    task: &'a Task,
    unit: &'a Unit,
    segments: &'a dyn Segments,
    left: Run<'a>,
    radius: Angle,
}

/// `rows` of a slice's segment in two halves, so that what was too much for one piece is shared out.
fn halves(slice: &Slice, rows: Range<usize>) -> impl Iterator<Item = Slice> {
    let middle = rows.start.midpoint(rows.end);
    [rows.start..middle, middle..rows.end]
        .into_iter()
        .filter(|half| !half.is_empty())
        .map(|half| Slice { rows: half.start as u32..half.end as u32, ..slice.clone() })
}
