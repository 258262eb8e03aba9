//! Answering units. The same units and segments give the same piece on any node.

mod blocks;
mod compared;
mod gathered;
mod likely;
mod nearest;
mod pairs;
mod partners;
mod rank;
mod run;
mod scouting;
mod searched;
mod shown;
mod stacked;
mod stored;

use std::cell::{Cell, OnceCell};
use std::ops::Range;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, RecordBatchOptions};
use arrow::compute::{concat_batches, filter};
use skyweave_error::{Error, Result, invalid};
use skyweave_sky::Angle;
use skyweave_sky::join::MOST_MEASURED;
use skyweave_store::{batch_bytes, detach};

use crate::portion::share_of_cell;
use crate::task::Output;
use crate::{Find, Keep, Piece, Segments, Side, Slice, Task, Unit, slices_of};
use gathered::{Gathered, groups};
use run::{Run, once};
use searched::Searched;
use stored::Stored;

/// A piece is cut off near this size, and the rest of its unit is answered separately.
pub const PIECE_BYTES: usize = 16 << 20;

/// That is judged by the mean row. However long the longest, no more than this is built at once.
const MOST_BUILT_BYTES: usize = 3 * PIECE_BYTES;

/// It is also cut off near this many steps of filters and joins, a second or so, to give others their turn.
const PIECE_STEPS: usize = 1 << 30;

/// Joining one slice with another takes this many, however few their rows.
const STEPS_PER_JOIN: usize = 1000;

/// Each column of each slice that a piece opens takes some 600 bytes, however few its rows. So a
/// piece ends near this many, as if each took its part of the steps.
const COLUMNS_PER_PIECE: usize = 1 << 19;

/// So a piece ends about when the join would give up its core.
const STEPS_PER_SEPARATION: usize = PIECE_STEPS / MOST_MEASURED;

/// The join itself holds this much for each pair.
const BYTES_PER_PAIR: usize = 16;

/// A receipt's piece has room for this many times the pairs that are expected, but is never tiny.
const SLACK_OF_A_RECEIPT: f64 = 4.0;
const LEAST_PIECE_BYTES: usize = 256 << 10;

/// A catalog may have many earlier detections of each star. The piece has room for this many of them.
const MOST_COUNTERPARTS: f64 = 32.0;

/// A visit that wants columns of its own catalog wants light curves, which are this long in a deep field.
const MOST_POINTS_OF_A_CURVE: f64 = 1024.0;

impl Task {
    /// The size near which the piece for `units` is cut off.
    ///
    /// Hundreds of visits ask for pieces at once, and memory is set aside for each beforehand. So a
    /// receipt's piece is only as large as its left rows are likely to need.
    pub fn piece_bytes(&self, units: &[Unit]) -> usize {
        // A unit that begins in mid-segment is the rest of one that had too many pairs.
        if !self.is_receipt() || slices_of(units).any(|(_, slice)| slice.rows.start > 0) {
            return PIECE_BYTES;
        }
        // A group sets room aside for all its nodes at once, and cannot afford so much.
        let counterparts = if self.wants_curves() && !self.binding().is_for_group {
            MOST_POINTS_OF_A_CURVE
        } else {
            MOST_COUNTERPARTS
        };
        self.bytes_for(units, SLACK_OF_A_RECEIPT, counterparts)
            .clamp(LEAST_PIECE_BYTES, PIECE_BYTES)
    }

    /// About how large the answer to `units` is.
    pub fn expected_bytes(&self, units: &[Unit]) -> usize {
        self.bytes_for(units, 1.0, 0.0)
    }

    /// The same, if the left rows have as long light curves as they could, and those are wanted.
    pub fn bytes_with_curves(&self, units: &[Unit]) -> usize {
        self.bytes_for(units, 1.0, if self.wants_curves() { MOST_POINTS_OF_A_CURVE } else { 0.0 })
    }

    fn wants_curves(&self) -> bool {
        self.is_self_match() && self.columns_built(Side::Right).count() > 1
    }

    /// Whether a match tells rows apart by their places in their batches.
    fn reads_identities(&self) -> bool {
        self.is_self_match()
            || self.binding().query.join.as_ref().is_some_and(|it| it.find == Find::Mutual)
    }

    /// Room for `slack` times the rows that are expected, or else for so many `counterparts` of each.
    fn bytes_for(&self, units: &[Unit], slack: f64, counterparts: f64) -> usize {
        let room_in_rows = |alike: &[Unit]| {
            let left = alike.iter().map(|unit| unit.left.rows.len()).sum::<usize>() as f64;
            let right = alike[0].right.iter().map(|slice| slice.rows.len()).sum::<usize>() as f64;
            let Some(join) = &self.binding().query.join else { return slack * left };
            let partners = 1.0
                + right * share_of_cell(self.binding().typical_radius(), alike[0].cell()).min(1.0);
            match join.find {
                Find::All => (slack * left * partners).max(right.min(counterparts * left)),
                Find::Nearest(k) => slack * left * partners.max(counterparts).min(k.get().into()),
                Find::Mutual | Find::Best => slack * left,
            }
        };
        let rows: f64 = units.chunk_by(Unit::searches_like).map(room_in_rows).sum();
        (rows * (BYTES_PER_PAIR as u64 + 8 * self.words_per_row()) as f64) as usize
    }

    /// Answers as much of `units` as fits in one piece, which shares no memory with the segments.
    pub fn answer(&self, units: &[Unit], segments: &dyn Segments) -> Result<Piece> {
        if self.binding().query.within.is_some() {
            return Err(Error::internal("a match with regions has no units"));
        }
        let mut whole = Piece::default();
        let (mut bytes, effort, piece_bytes) = (0, Effort::default(), self.piece_bytes(units));
        for alike in units.chunk_by(Unit::searches_like) {
            let groups: Vec<_> = groups(alike).map(|group| (group, OnceCell::new())).collect();
            let right = Searched::new(self, Side::Right, &alike[0].right, segments);
            let rivals = Searched::new(self, Side::Left, &alike[0].rivals, segments);
            let left_rows = |units: &[Unit]| units.iter().map(|unit| unit.left.rows.len()).sum();
            let mut rows_to_come: usize = left_rows(alike);
            for (group, gathered) in &groups {
                if bytes >= piece_bytes || effort.is_spent() || !whole.rest.is_empty() {
                    whole.rest.extend_from_slice(group);
                    continue;
                }
                segments.check_wanted()?;
                right.expect(left_rows(group), rows_to_come);
                rows_to_come -= left_rows(group);
                let answer = |unit, segments| {
                    self.answer_one(unit, [&right, &rivals], segments, piece_bytes, &effort)
                };
                let piece = if let [unit] = group {
                    answer(unit, segments)?
                } else {
                    let gathered = once(gathered, || Gathered::of(self, group, segments))?;
                    let piece = gathered.as_ref().map(|all| answer(&all.unit, all)).transpose()?;
                    // No other node knows the gathered rows, so none of them can be left over.
                    let handed_back = || Piece { rest: group.to_vec(), ..Piece::default() };
                    piece.filter(|piece| piece.rest.is_empty()).unwrap_or_else(handed_back)
                };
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
            return Ok(Piece { rest: self.divide(units)?, ..Piece::default() });
        };
        whole.rows = staged.num_rows() as u64;
        whole.batches = Vec::from_iter((whole.rows > 0).then_some(staged));
        Ok(whole)
    }

    /// Smaller shares of `units`, of which a stage made too much for one piece.
    fn divide(&self, units: &[Unit]) -> Result<Vec<Unit>> {
        let [unit] = units else { return Ok(units.to_vec()) };
        let rows_of = |slice: &Slice| slice.rows.start as usize..slice.rows.end as usize;
        if unit.left.rows.len() > 1 {
            return Ok(in_halves(unit, rows_of(&unit.left)).rest);
        }
        // One left row may have many partners, and all its pairs can be shared out by their right rows.
        let finds_all = self.binding().query.join.as_ref().is_some_and(|of| of.find == Find::All);
        let shares: Vec<Vec<Slice>> = match &unit.right[..] {
            _ if !finds_all || unit.is_for_unmatched => Vec::new(),
            [one] => halves(one, rows_of(one)).map(|half| vec![half]).collect(),
            all => all.chunks(all.len().div_ceil(2).max(1)).map(<[_]>::to_vec).collect(),
        };
        if shares.len() < 2 {
            return Err(invalid!(
                "the statement makes too much of a single row; choose fewer columns"
            ));
        }
        Ok(shares.into_iter().map(|right| Unit { right: right.into(), ..unit.clone() }).collect())
    }

    fn answer_one<'a>(
        &'a self,
        unit: &'a Unit,
        [right, rivals]: [&'a Searched<'a>; 2],
        segments: &'a dyn Segments,
        piece_bytes: usize,
        effort: &Effort,
    ) -> Result<Piece> {
        let mut left = Run::unfiltered(self, &unit.left, segments)?;
        if left.rows.is_empty() {
            return Ok(Piece::default());
        }
        let filter_steps = left.filter_steps()?;
        if filter_steps > PIECE_STEPS && left.rows.len() > 1 {
            return Ok(in_halves(unit, left.span()));
        }
        effort.add(filter_steps + STEPS_PER_JOIN * unit.right.len());
        effort.add_columns(self.columns_built(Side::Left).count());
        if let Some(region) = &self.binding().query.region {
            left = left.within(region)?;
        }
        left.selected = left.passing(Side::Left)?;
        if left.selected_rows() == 0 {
            return Ok(Piece::default());
        }
        let left = left.compacted();
        let Some(join) = &self.binding().query.join else {
            return match left.own_radii(self, segments)? {
                Some(radii) => self.scout(&left, radii),
                None => self.search(unit, &left),
            };
        };
        let job =
            Job { task: self, unit, segments, left, right, rivals, radius: join.radius.angle() };
        if let Some(prior) = &self.binding().query.uncertainty.prior {
            return job.likely(join, prior, effort);
        }
        match join.find {
            Find::Best => Err(Error::internal("the best partners are wanted with no prior")),
            Find::All if unit.is_for_unmatched => job.nearest(1, Keep::Unmatched, effort),
            Find::All => job.pairs(piece_bytes, effort),
            Find::Nearest(_) if join.keep == Keep::Unmatched => job.nearest(1, join.keep, effort),
            Find::Nearest(k) => job.nearest(k.get().into(), join.keep, effort),
            Find::Mutual => job.nearest(1, join.keep, effort),
        }
    }

    fn search(&self, unit: &Unit, run: &Run<'_>) -> Result<Piece> {
        if run.rows.len() > 1 && self.is_too_much_for_a_piece(run)? {
            return Ok(in_halves(unit, run.span()));
        }
        let mut piece = Piece::default();
        self.add_rows(&mut piece, run.selected_rows(), || {
            let selected = run.selected.clone().map(BooleanArray::from);
            let selected = selected.filter(|selected| selected.false_count() > 0);
            let column = |_, column| {
                run.output(column, |values| match &selected {
                    Some(selected) => filter(values, selected).map_err(Error::internal),
                    None => detach(values),
                })
            };
            self.batch(run.selected_rows(), column, None, &[])
        })?;
        Ok(piece)
    }

    /// Whether the selected rows of a search may come to over twice the usual piece.
    fn is_too_much_for_a_piece(&self, run: &Run<'_>) -> Result<bool> {
        // If their numbers alone are too much, no column need be decoded to find that out.
        let fields = self.layout(Side::Left).schema.fields();
        let width = |column: usize| fields.get(column)?.data_type().primitive_width();
        let least_row_bytes: usize = self.columns_built(Side::Left).filter_map(width).sum();
        if run.selected_rows() * least_row_bytes > 2 * PIECE_BYTES {
            return Ok(true);
        }
        let columns = self.columns_built(Side::Left).map(|column| run.stored(column));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let all_bytes: usize = columns.iter().map(Stored::bytes).sum();
        let row_bytes = || columns.iter().map(Stored::widest_bytes).sum::<usize>();
        Ok(all_bytes > 2 * PIECE_BYTES && run.selected_rows() * row_bytes() > 2 * PIECE_BYTES)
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
        scores: &[ArrayRef],
    ) -> Result<RecordBatch> {
        let array = |output: &Output| match *output {
            Output::Column(side, index) => column(side, index),
            Output::Score(number) => {
                scores.get(number).cloned().ok_or_else(|| Error::internal("no scores"))
            }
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

/// How many steps a piece has taken so far.
#[derive(Default)]
struct Effort(Cell<usize>);

impl Effort {
    fn add(&self, steps: usize) {
        self.0.set(self.0.get().saturating_add(steps));
    }

    fn add_measured(&self, separations: usize) {
        self.add(STEPS_PER_SEPARATION * separations);
    }

    fn add_columns(&self, columns: usize) {
        self.add(PIECE_STEPS / COLUMNS_PER_PIECE * columns);
    }

    fn is_spent(&self) -> bool {
        self.0.get() >= PIECE_STEPS
    }
}

/// A piece that answers nothing, and hands back these `rows` of a unit's left segment in halves.
fn in_halves(unit: &Unit, rows: Range<usize>) -> Piece {
    let rest = halves(&unit.left, rows).map(|left| Unit { left, ..unit.clone() });
    Piece { rest: rest.collect(), ..Piece::default() }
}

/// `rows` of a slice's segment in two halves, so that what was too much for one piece is shared out.
fn halves(slice: &Slice, rows: Range<usize>) -> impl Iterator<Item = Slice> {
    let middle = rows.start.midpoint(rows.end);
    [rows.start..middle, middle..rows.end]
        .into_iter()
        .filter(|half| !half.is_empty())
        .map(|half| Slice { rows: half.start as u32..half.end as u32, ..slice.clone() })
}
