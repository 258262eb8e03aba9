//! A unit's nearest neighbours, mutual neighbours, or rows with none.

use std::cell::OnceCell;
use std::cmp::Ordering;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Float64Array, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::interleave;
use arrow::datatypes::DataType;
use skyweave_error::{Error, Result};
use skyweave_sky::join::{Classed, Comparison, Nearest, Neighbour, Pairs, RunRow};
use skyweave_sky::{Points, Quantity};

use super::rank::{Id, Identities, Identity};
use super::run::Run;
use super::{
    BYTES_PER_PAIR, COLUMNS_PER_PIECE, Effort, Job, MOST_BUILT_BYTES, PIECE_BYTES, halves,
    in_halves,
};
use crate::pace::null_bytes;
use crate::{Keep, Piece, Side, Slice, Unit};

/// A left row, and its partner if it has one.
pub(super) type Row = (usize, Option<Neighbour>);

/// The runs of one side that are searched for neighbours.
///
/// Ids may be text, which is copied out of its file, and a wide search has many runs. So a run's ids
/// are read only when one of its rows is in a tie.
pub(super) struct Ranked<'a> {
    pub(super) runs: Vec<&'a Run<'a>>,
    identities: Vec<Identities>,
    /// Why some ids could not be read, which makes the search void.
    pub(super) failure: OnceCell<Error>,
}

/// What a row takes in a piece.
#[derive(Clone, Copy, Default)]
struct Size {
    mean_bytes: usize,
    most_bytes: usize,
}

impl Size {
    /// This opens every column that is wanted of `run`.
    fn of(run: &Run<'_>) -> Result<Self> {
        Ok(Self { mean_bytes: run.output_bytes_per_row()?, most_bytes: run.widest_output_bytes()? })
    }

    /// The size of a pair.
    fn beside(self, other: Self) -> Self {
        Self {
            mean_bytes: BYTES_PER_PAIR + self.mean_bytes + other.mean_bytes,
            most_bytes: BYTES_PER_PAIR + self.most_bytes + other.most_bytes,
        }
    }
}

impl Job<'_> {
    /// The `k` nearest of as many left rows as fit. If the unit names rivals, they must be mutual.
    pub(super) fn nearest(mut self, k: usize, keep: Keep, effort: &Effort) -> Result<Piece> {
        let runs = self.right.runs_near(self.left.points(), self.radius)?;
        let right = Ranked::of(&runs)?;
        let k = k.min(right.runs.iter().map(|run| run.rows.len()).sum()).max(1);
        // A cell may have thousands of runs with a thousand columns each. So the largest stands for
        // them all until the partners are known, and only the runs of those are opened.
        let largest = right.runs.iter().max_by_key(|run| run.rows.len());
        let pair = Size::of(&self.left)?.beside(self.size_on_the_right(largest.copied())?);
        let fitting = (PIECE_BYTES / (k * pair.mean_bytes))
            .min(MOST_BUILT_BYTES / (k * pair.most_bytes))
            .clamp(1, self.left.rows.len());
        let all_rows = self.left.rows.clone();
        self.left = self.left.only(0..fitting);
        let Some(mut rows) = self.partners(&right, k, effort)? else {
            return Ok(in_halves(self.unit, self.left.in_segment(all_rows)));
        };
        rows.retain(|(_, partner)| {
            keep == Keep::Left || partner.is_some() == (keep == Keep::Matched)
        });
        let (mut piece, count) = (Piece::default(), self.count_fitting(&rows, &right, effort)?);
        let mut done = rows.get(count).map_or(fitting, |(row, _)| *row);
        let (before, after) = rows.split_at(rows.partition_point(|(row, _)| *row < done));
        if before.is_empty() && !after.is_empty() {
            // Even one row may have too many neighbours.
            let neighbours = &after[..after.partition_point(|(row, _)| *row == done)];
            piece.rest = self.among_few(done, neighbours, &right, count);
            done += 1;
        }
        let rest =
            halves(self.left.slice, self.left.in_segment(all_rows.start + done..all_rows.end));
        piece.rest.extend(rest.map(|left| Unit { left, ..self.unit.clone() }));
        self.task.add_rows(&mut piece, before.len(), || {
            self.gather(before, &right, &self.sigmas(before.iter().copied(), &right.runs)?)
        })?;
        Ok(piece)
    }

    /// What a partner in `run` adds to a row. Even with no partner, there are its nulls.
    fn size_on_the_right(&self, run: Option<&Run<'_>>) -> Result<Size> {
        let schema = &self.task.layout(Side::Right).schema;
        let nulls =
            self.task.columns_built(Side::Right).map(|of| null_bytes(schema.field(of).data_type()));
        let size = run.map(Size::of).transpose()?.unwrap_or_default();
        Ok(Size { most_bytes: size.most_bytes.max(nulls.sum()), ..size })
    }

    /// How many of `rows` fit in a piece, by their bytes and by the columns that they open. The first does.
    pub(super) fn count_fitting(
        &self,
        rows: &[Row],
        right: &Ranked<'_>,
        effort: &Effort,
    ) -> Result<usize> {
        let left = Size::of(&self.left)?;
        let alone = left.beside(self.size_on_the_right(None)?);
        let columns = self.task.columns_built(Side::Right).count();
        let (mut sizes, mut opened) = (vec![None; right.runs.len()], 0);
        let (mut mean_bytes, mut most_bytes) = (0, 0);
        for (count, (_, partner)) in rows.iter().enumerate() {
            let size = match partner.map(|of| of.at.run as usize).map(|run| (run, &mut sizes[run]))
            {
                None => alone,
                Some((_, Some(size))) => *size,
                Some((run, unknown)) => {
                    opened += columns;
                    effort.add_columns(columns);
                    *unknown.insert(left.beside(self.size_on_the_right(Some(right.runs[run]))?))
                }
            };
            (mean_bytes, most_bytes) = (mean_bytes + size.mean_bytes, most_bytes + size.most_bytes);
            let is_full = mean_bytes > PIECE_BYTES || most_bytes > MOST_BUILT_BYTES;
            if count > 0 && (is_full || opened > COLUMNS_PER_PIECE) {
                return Ok(count);
            }
        }
        Ok(rows.len())
    }

    /// Units for one `left` row, each of which searches only `count` of the neighbours that have
    /// been found for it, and so finds all of those again.
    fn among_few(&self, left: usize, rows: &[Row], right: &Ranked<'_>, count: usize) -> Vec<Unit> {
        let only = |run: &Run<'_>, row: u32| {
            let row = run.rows.start + row as usize;
            let row = run.in_segment(row..row + 1).start as u32;
            Slice { rows: row..row + 1, ..run.slice.clone() }
        };
        let mut partners: Vec<_> = rows.iter().filter_map(|(_, of)| Some((*of)?.at)).collect();
        partners.sort_unstable_by_key(|at| (at.run, at.row));
        let unit = |partners: &[RunRow]| Unit {
            left: only(&self.left, left as u32),
            right: partners.iter().map(|at| only(right.runs[at.run as usize], at.row)).collect(),
            ..self.unit.clone()
        };
        partners.chunks(count).map(unit).collect()
    }

    /// Each left row with each of its partners, or with none. None if finding them takes too long.
    fn partners(&self, right: &Ranked<'_>, k: usize, effort: &Effort) -> Result<Option<Vec<Row>>> {
        let (left, identities) = (self.left.points(), self.left.needed_identities()?);
        let mut rows: Vec<Row> = Vec::new();
        if self.task.pair_test.is_some() && self.task.binding().pushdown.is_some() {
            // A statement asks only whether a row has a partner, and not which is the nearest.
            let Some(partners) = self.any_partners(&right.runs, effort)? else { return Ok(None) };
            rows.extend(left.selected_rows().map(|row| (row, partners[row])));
        } else {
            let (is_self_match, is_of_batches) =
                (self.task.is_self_match(), self.task.binding().is_of_batches);
            let is_barred = |row, other: Identity| {
                let own = identities.of(row);
                other == own || (is_of_batches && other.0 > own.0)
            };
            let passing = |run: &Run<'_>, pairs: &Pairs| {
                let rows = [&pairs.probing[..], &pairs.searched];
                self.passing([&self.left, run], rows, &pairs.separation_arcsec)
            };
            let comparison = self.comparison(Side::Left).filter(|_| !right.runs.is_empty());
            let compared =
                comparison.zip(comparison.map(|_| self.classed(&self.left)).transpose()?);
            let nearest =
                self.search(left, compared, is_self_match.then_some(is_barred), passing, right, k)?;
            effort.add_measured(nearest.measured());
            if nearest.has_given_up() {
                return Ok(None);
            }
            for row in left.selected_rows() {
                match nearest.of(row) {
                    [] => rows.push((row, None)),
                    neighbours => {
                        rows.extend(neighbours.iter().map(|&neighbour| (row, Some(neighbour))))
                    }
                }
            }
        }
        if self.task.binding().ranking_column().is_some() {
            // They were chosen by their scaled separations, and are given with their true ones.
            for (row, partner) in &mut rows {
                if let Some(Neighbour { separation, at }) = partner {
                    let theirs = right.runs[at.run as usize].points().position(at.row as usize);
                    *separation = left.position(*row).separation(theirs);
                }
            }
        }
        if self.unit.rivals.is_empty() {
            return Ok(Some(rows));
        }
        self.part_the_unrequited(rows, &identities, right, effort)
    }

    /// Takes away each partner whose own nearest left row is another, unless that takes too long.
    fn part_the_unrequited(
        &self,
        mut rows: Vec<Row>,
        left: &Identities,
        right: &Ranked<'_>,
        effort: &Effort,
    ) -> Result<Option<Vec<Row>>> {
        let (is_self_match, is_for_group) =
            (self.task.is_self_match(), self.task.binding().is_for_group);
        // Many left rows may choose one partner, whose rivals are searched only once for each batch.
        let choice = |(row, partner): &Row| {
            let RunRow { run, row: partner } = partner.as_ref()?.at;
            Some((run, partner, is_for_group.then(|| left.of(*row).0)))
        };
        let mut choices = Vec::from_iter(rows.iter().filter_map(choice));
        choices.sort_unstable();
        choices.dedup();
        let partners = Vec::from_iter(choices.iter().map(|&(run, row, _)| RunRow { run, row }));
        if partners.is_empty() {
            return Ok(Some(rows));
        }
        let (mut keys, mut ra_deg, mut dec_deg) = (Vec::new(), Vec::new(), Vec::new());
        for at in &partners {
            let (points, row) = (right.runs[at.run as usize].points(), at.row as usize);
            keys.push(points.keys[row]);
            ra_deg.push(points.ra_deg[row]);
            dec_deg.push(points.dec_deg[row]);
        }
        let points = Points { keys: &keys, ra_deg: &ra_deg, dec_deg: &dec_deg, selected: None };
        let runs = self.rivals.runs_near(points, self.radius)?;
        let rivals = Ranked::of(&runs)?;
        // The other batches of a group are not on the left of this batch's match.
        let is_barred = |partner: usize, rival: Identity| {
            (is_self_match && rival == right.identity(partners[partner]))
                || choices[partner].2.is_some_and(|batch| rival.0 != batch)
        };
        let is_barred = (is_self_match || is_for_group).then_some(is_barred);
        let passing = |run: &Run<'_>, pairs: &Pairs| {
            self.passing_with_rivals((&right.runs, &partners), run, pairs)
        };
        let comparison = self.comparison(Side::Right);
        let gathered = comparison
            .map(|_| self.compared_partners(points, &partners, &right.runs))
            .transpose()?;
        let compared = comparison.zip(gathered.as_ref().map(|gathered| gathered.with(points)));
        let nearest = self.search(points, compared, is_barred, passing, &rivals, 1)?;
        effort.add_measured(nearest.measured());
        if nearest.has_given_up() {
            return Ok(None);
        }
        for row in &mut rows {
            let index = choice(row).and_then(|choice| choices.binary_search(&choice).ok());
            let chosen = index.and_then(|index| nearest.of(index).first());
            if chosen.map(|rival| rivals.identity(rival.at)) != Some(left.of(row.0)) {
                row.1 = None;
            }
        }
        Ok(Some(rows))
    }

    fn search<'p>(
        &self,
        probing: Points<'p>,
        compared: Option<(Comparison, Classed<'_>)>,
        is_barred: Option<impl Fn(usize, Identity) -> bool>,
        passing: impl Fn(&Run<'_>, &Pairs) -> Result<Vec<bool>>,
        searched: &'p Ranked<'_>,
        k: usize,
    ) -> Result<Nearest<'p, impl Fn(RunRow, RunRow) -> Ordering>> {
        let break_tie = move |a, b| searched.rank(a).cmp(&searched.rank(b));
        let mut nearest = Nearest::new(probing, self.radius, k, break_tie);
        for (number, (run, identities)) in (0..).zip(searched.runs.iter().zip(&searched.identities))
        {
            self.segments.check_wanted()?;
            let is_barred = |row, other| {
                is_barred.as_ref().is_some_and(|is_barred| is_barred(row, identities.of(other)))
            };
            if compared.is_none() && self.task.pair_test.is_none() {
                nearest.search(number, run.points(), is_barred);
            } else {
                let classed = compared.as_ref().map(|_| self.classed(run)).transpose()?;
                let both = compared.as_ref().zip(classed.as_ref());
                let compared =
                    both.map(|((comparison, ours), theirs)| (*comparison, [ours, theirs]));
                let passing = |pairs: &Pairs| passing(run, pairs);
                let ranked =
                    classed.as_ref().filter(|_| self.task.binding().ranking_column().is_some());
                let scales = ranked.map_or(&[][..], |rows| &rows.astrometry[Quantity::Error]);
                nearest.search_pairs(
                    number,
                    (run.points(), scales),
                    compared,
                    is_barred,
                    passing,
                )?;
            }
        }
        nearest.finish();
        searched.failure.get().cloned().map_or(Ok(nearest), Err)
    }

    pub(super) fn gather(
        &self,
        rows: &[Row],
        right: &Ranked<'_>,
        scores: &[ArrayRef],
    ) -> Result<RecordBatch> {
        let left_rows = UInt32Array::from_iter_values(rows.iter().map(|(row, _)| *row as u32));
        let partners = || rows.iter().map(|(_, partner)| partner.as_ref());
        let separations: Float64Array =
            partners().map(|partner| Some(partner?.separation.arcsec())).collect();
        // Which rows are wanted of each run. A row of nulls follows the runs, for those without a partner.
        let mut wanted: Vec<Vec<u32>> = vec![Vec::new(); right.runs.len()];
        let mut place = |partner: &Neighbour| {
            let of_run = &mut wanted[partner.at.run as usize];
            of_run.push(partner.at.row);
            (partner.at.run as usize, of_run.len() - 1)
        };
        let right_rows: Vec<_> =
            partners().map(|partner| partner.map_or((right.runs.len(), 0), &mut place)).collect();
        let wanted: Vec<_> = wanted.into_iter().map(UInt32Array::from).collect();
        let column = |side, column: usize| {
            if side == Side::Left {
                return self.left.take(column, &left_rows);
            }
            let field = self.task.layout(side).schema.fields().get(column);
            let null = new_null_array(field.map_or(&DataType::UInt64, |of| of.data_type()), 1);
            // Text is copied out of its file, so no more of it is kept than is taken.
            let read = |(run, rows): (&&Run<'_>, &UInt32Array)| match rows.len() {
                0 => Ok(null.clone()),
                _ => run.take(column, rows),
            };
            let mut arrays: Vec<ArrayRef> =
                right.runs.iter().zip(&wanted).map(read).collect::<Result<_>>()?;
            arrays.push(null);
            let arrays: Vec<&dyn Array> = arrays.iter().map(AsRef::as_ref).collect();
            interleave(&arrays, &right_rows).map_err(Error::internal)
        };
        self.task.batch(rows.len(), column, Some(Arc::new(separations)), scores)
    }
}

impl<'a> Ranked<'a> {
    pub(super) fn of(runs: &'a [Rc<Run<'a>>]) -> Result<Self> {
        let runs = Vec::from_iter(runs.iter().map(Rc::as_ref));
        let identities = runs.iter().map(|run| run.needed_identities()).collect::<Result<_>>()?;
        Ok(Self { runs, identities, failure: OnceCell::new() })
    }

    pub(super) fn identity(&self, at: RunRow) -> Identity {
        self.identities[at.run as usize].of(at.row as usize)
    }

    /// None after a failure.
    pub(super) fn rank(&self, at: RunRow) -> Option<(Id<'a>, Identity)> {
        if self.failure.get().is_some() {
            return None;
        }
        let ranks = self.runs[at.run as usize].ranks().map_err(|error| self.failure.set(error));
        Some(ranks.ok()?.of(at.row as usize))
    }
}
