//! Answering units. The same units and segments give the same piece on any node.

mod nearest;
mod pairs;
mod partners;
mod rank;
mod run;
mod searched;

use std::ops::Range;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, RecordBatchOptions};
use arrow::compute::{concat_batches, filter};
use skyweave_error::{Error, Result, invalid};
use skyweave_sky::Angle;
use skyweave_store::{batch_bytes, detach};

use crate::task::Output;
use crate::{Find, Keep, Piece, Segments, Side, Slice, Task, Unit};
use run::Run;
use searched::Searched;

/// A piece is cut off near this size, and the rest of its unit is answered separately.
pub const PIECE_BYTES: usize = 16 << 20;

/// That is judged by the mean row. However long the longest, no more than this is built at once.
const MOST_BUILT_BYTES: usize = 3 * PIECE_BYTES;

/// It is also cut off near this many steps of filters, a second or so, to give others their turn.
const PIECE_STEPS: usize = 1 << 30;

/// The join itself holds this much for each pair.
const BYTES_PER_PAIR: usize = 16;

impl Task {
    /// Answers as much of `units` as fits in one piece, which shares no memory with the segments.
    pub fn answer(&self, units: &[Unit], segments: &dyn Segments) -> Result<Piece> {
        let mut whole = Piece::default();
        let (mut bytes, mut steps) = (0, 0);
        for alike in units.chunk_by(Unit::searches_like) {
            let right = Searched::new(self, Side::Right, &alike[0].right, segments);
            let rivals = Searched::new(self, Side::Left, &alike[0].rivals, segments);
            for unit in alike {
                if bytes >= PIECE_BYTES || steps >= PIECE_STEPS || !whole.rest.is_empty() {
                    whole.rest.push(unit.clone());
                    continue;
                }
                segments.check_wanted()?;
                let left = Run::unfiltered(self, Side::Left, &unit.left, segments)?;
                let filter_steps = left.filter_steps()?;
                if filter_steps > PIECE_STEPS && left.rows.len() > 1 {
                    let halves = halves(&unit.left, left.rows);
                    whole.rest.extend(halves.map(|left| Unit { left, ..unit.clone() }));
                    continue;
                }
                steps += filter_steps;
                let piece = self.answer_one(unit, left, [&right, &rivals], segments)?;
                bytes += piece.batches.iter().map(batch_bytes).sum::<usize>();
                whole.rows += piece.rows;
                whole.batches.extend(piece.batches);
                whole.rest = piece.rest;
            }
        }
        if whole.batches.len() > 1 {
            whole.batches =
                vec![concat_batches(&self.built, &whole.batches).map_err(Error::internal)?];
        }
        let stage = self.binding().pushdown.as_ref().and_then(|pushdown| pushdown.stage.as_ref());
        let Some((stage, rows)) = stage.zip(whole.batches.first()) else { return Ok(whole) };
        let Some(staged) = stage.run(rows, bytes.max(2 * PIECE_BYTES), segments)? else {
            return Ok(Piece { rest: divide(units)?, ..Piece::default() });
        };
        whole.rows = staged.num_rows() as u64;
        whole.batches = Vec::from_iter((whole.rows > 0).then_some(staged));
        Ok(whole)
    }

    fn answer_one<'a>(
        &'a self,
        unit: &'a Unit,
        mut left: Run<'a>,
        [right, rivals]: [&'a Searched<'a>; 2],
        segments: &'a dyn Segments,
    ) -> Result<Piece> {
        left.selected = left.passing(Side::Left)?;
        if let Some(region) = &self.binding().query.region {
            left = left.within(region);
        }
        if left.selected_rows() == 0 {
            return Ok(Piece::default());
        }
        let Some(join) = &self.binding().query.join else { return self.search(&left) };
        let job =
            Job { task: self, unit, segments, left, right, rivals, radius: join.radius.angle() };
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
            self.batch(run.selected_rows(), column, None)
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
        rows: usize,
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
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        RecordBatch::try_new_with_options(self.built.clone(), arrays, &options)
            .map_err(Error::internal)
    }
}

/// A unit of a match, with its left rows loaded.
struct Job<'a> {
    task: &'a Task,
    unit: &'a Unit,
    segments: &'a dyn Segments,
    left: Run<'a>,
    right: &'a Searched<'a>,
    rivals: &'a Searched<'a>,
    radius: Angle,
}

/// Smaller shares of `units`, of which a stage made too much for one piece.
fn divide(units: &[Unit]) -> Result<Vec<Unit>> {
    match units {
        [unit] if unit.left.rows.len() > 1 => {
            let rows = unit.left.rows.start as usize..unit.left.rows.end as usize;
            Ok(halves(&unit.left, rows).map(|left| Unit { left, ..unit.clone() }).collect())
        }
        [_] => Err(invalid!("the statement makes too much of a single row; choose fewer columns")),
        _ => Ok(units.to_vec()),
    }
}

/// `rows` of a slice's segment in two halves, so that what was too much for one piece is shared out.
fn halves(slice: &Slice, rows: Range<usize>) -> impl Iterator<Item = Slice> {
    let middle = rows.start.midpoint(rows.end);
    [rows.start..middle, middle..rows.end]
        .into_iter()
        .filter(|half| !half.is_empty())
        .map(|half| Slice { rows: half.start as u32..half.end as u32, ..slice.clone() })
}
