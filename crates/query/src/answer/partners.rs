//! Partners that must pass a test on both rows, besides being near.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, UInt32Array};
use skyweave_error::{Error, Result};
use skyweave_sky::join::{MOST_MEASURED, Neighbour, Pairs, RunRow, pairs_within};
use skyweave_sky::{Angle, Points};

use super::run::Run;
use super::{BYTES_PER_PAIR, Effort, Job, PIECE_BYTES};
use crate::{Keep, Output, Side};

impl Job<'_> {
    /// Whether two rows may be a pair one way round, and not the other.
    pub(super) fn may_pass_one_way(&self) -> bool {
        self.task.pair_test.is_some() || self.task.binding().measures_by_side()
    }

    /// Drops the pairs that fail the task's test, if it has one, and those that a self-match has twice.
    pub(super) fn test(&self, pairs: &mut Pairs, right: &Run<'_>, prober: Side) -> Result<()> {
        let query = &self.task.binding().query;
        let wants_both_ways = query.uncertainty.prior.is_some()
            || query.join.as_ref().is_some_and(|join| join.keep == Keep::Left);
        let may_repeat = self.task.is_self_match()
            && self.may_pass_one_way()
            && !wants_both_ways
            && !self.is_after(right);
        if (self.task.pair_test.is_none() && !may_repeat) || pairs.probing.is_empty() {
            return Ok(());
        }
        let mut rows = [&pairs.probing[..], &pairs.searched];
        rows.rotate_left(prober as usize);
        let mut passed = self.passing([&self.left, right], rows, &pairs.separation_arcsec)?;
        if may_repeat {
            self.drop_repeats(right, rows, &pairs.separation_arcsec, &mut passed)?;
        }
        retain(&mut pairs.probing, &passed);
        retain(&mut pairs.searched, &passed);
        retain(&mut pairs.separation_arcsec, &passed);
        Ok(())
    }

    /// Whether each pair of a left and a right run's `rows` passes the test.
    pub(super) fn passing(
        &self,
        runs: [&Run<'_>; 2],
        rows: [&[u32]; 2],
        separations: &[f64],
    ) -> Result<Vec<bool>> {
        let mut passed = vec![true; separations.len()];
        let Some(test) = self.task.pair_test.as_ref().filter(|_| !passed.is_empty()) else {
            return Ok(passed);
        };
        let pair_bytes =
            BYTES_PER_PAIR + runs[0].widest_output_bytes()? + runs[1].widest_output_bytes()?;
        let step = PIECE_BYTES.div_ceil(pair_bytes);
        for (start, passed) in (0..).step_by(step).zip(passed.chunks_mut(step)) {
            let these = start..start + passed.len();
            let column = |input: &Output| match *input {
                Output::Column(side, column) => {
                    let rows = UInt32Array::from(rows[side as usize][these.clone()].to_vec());
                    runs[side as usize].take(column, &rows)
                }
                Output::Score(_) => Err(Error::internal("a test reads a score")),
                Output::Separation => {
                    let separations = separations[these.clone()].to_vec();
                    Ok(Arc::new(Float64Array::from(separations)) as ArrayRef)
                }
            };
            let columns = self.task.pair_inputs().iter().map(column).collect::<Result<_>>()?;
            test.narrow(columns, passed, self.segments)?;
        }
        Ok(passed)
    }

    /// The same for `pairs` of some right rows, which are `partners` in several runs, with `rivals`.
    pub(super) fn passing_with_rivals(
        &self,
        (right, partners): (&[&Run<'_>], &[RunRow]),
        rivals: &Run<'_>,
        pairs: &Pairs,
    ) -> Result<Vec<bool>> {
        let partner = |pair: usize| partners[pairs.probing[pair] as usize];
        let mut order = Vec::from_iter(0..pairs.probing.len());
        order.sort_unstable_by_key(|&pair| partner(pair).run);
        let mut passed = vec![false; order.len()];
        for some in order.chunk_by(|&a, &b| partner(a).run == partner(b).run) {
            let left_rows = Vec::from_iter(some.iter().map(|&pair| pairs.searched[pair]));
            let right_rows = Vec::from_iter(some.iter().map(|&pair| partner(pair).row));
            let separations = Vec::from_iter(some.iter().map(|&of| pairs.separation_arcsec[of]));
            let runs = [rivals, right[partner(some[0]).run as usize]];
            let verdicts = self.passing(runs, [&left_rows, &right_rows], &separations)?;
            some.iter().zip(verdicts).for_each(|(&pair, verdict)| passed[pair] = verdict);
        }
        Ok(passed)
    }

    /// A self-match meets each pair both ways round. If it passes both ways, only the one with the
    /// smaller id on the left is kept.
    pub(super) fn drop_repeats(
        &self,
        right: &Run<'_>,
        [left_rows, right_rows]: [&[u32]; 2],
        separations: &[f64],
        passed: &mut [bool],
    ) -> Result<()> {
        let (left_ranks, right_ranks) = (self.left.ranks()?, right.ranks()?);
        let (may_be_right, may_be_left) = (self.left.swappable()?, right.swappable()?);
        let is_of_batches = self.task.binding().is_of_batches;
        let may_repeat = |&pair: &usize| {
            let (left, right) = (left_rows[pair] as usize, right_rows[pair] as usize);
            passed[pair]
                && left_ranks.of(left) > right_ranks.of(right)
                && (!is_of_batches || left_ranks.identity(left).0 == right_ranks.identity(right).0)
                && may_be_right.is_none_or(|passing| passing[left])
                && may_be_left.is_none_or(|passing| passing[right])
        };
        let doubted = Vec::from_iter((0..passed.len()).filter(may_repeat));
        if doubted.is_empty() {
            return Ok(());
        }
        let [ours, theirs] =
            [left_rows, right_rows].map(|rows| Vec::from_iter(doubted.iter().map(|&of| rows[of])));
        let turned = match self.comparison(Side::Left) {
            Some(comparison) if self.task.binding().measures_by_side() => {
                self.measure_turned(comparison, right, [ours, theirs])?
            }
            _ => Pairs {
                probing: theirs,
                searched: ours,
                separation_arcsec: doubted.iter().map(|&pair| separations[pair]).collect(),
                ..Pairs::default()
            },
        };
        let rows = [&turned.probing[..], &turned.searched];
        let verdicts = self.passing([right, &self.left], rows, &turned.separation_arcsec)?;
        // The turned pairs are in the order of the doubted ones, but lack those beyond the limit.
        let mut verdicts = turned.searched.iter().zip(&turned.probing).zip(verdicts).peekable();
        for pair in doubted {
            let verdict = verdicts.next_if(|(of, _)| *of == (&left_rows[pair], &right_rows[pair]));
            passed[pair] = !verdict.is_some_and(|(_, is_repeat)| is_repeat);
        }
        Ok(())
    }

    /// For each left row, any one partner among `right` that passes the test. None if finding them
    /// for several rows takes too long.
    pub(super) fn any_partners(
        &self,
        right: &[&Run<'_>],
        effort: &Effort,
    ) -> Result<Option<Vec<Option<Neighbour>>>> {
        let left = self.left.points();
        let (mut partners, mut measured) = (vec![None; left.keys.len()], 0);
        let mut is_alone: Vec<_> = (0..partners.len()).map(|row| left.is_selected(row)).collect();
        for (number, run) in (0..).zip(right) {
            let searched = run.points();
            let pair_bytes =
                BYTES_PER_PAIR + self.left.output_bytes_per_row()? + run.output_bytes_per_row()?;
            let (mut done, enough) = (0, PIECE_BYTES.div_ceil(pair_bytes));
            while done < partners.len() {
                if measured > MOST_MEASURED && partners.len() > 1 {
                    return Ok(None);
                }
                let probing = Points { selected: Some(&is_alone), ..left }.after(done);
                let mut pairs = if let Some(comparison) = self.comparison(Side::Left) {
                    let sides = [&self.classed(&self.left)?, &self.classed(run)?];
                    comparison.pairs(sides, done..partners.len(), enough, |row, _| is_alone[row])
                } else {
                    let mut pairs =
                        pairs_within(probing, searched, self.radius, enough, |_, _| true);
                    pairs.probing.iter_mut().for_each(|row| *row += done as u32);
                    Pairs { rows_done: done + pairs.rows_done, ..pairs }
                };
                self.test(&mut pairs, run, Side::Left)?;
                for (pair, &row) in pairs.probing.iter().enumerate() {
                    let separation = Angle::from_arcsec(pairs.separation_arcsec[pair]);
                    let at = RunRow { run: number, row: pairs.searched[pair] };
                    partners[row as usize] = Some(Neighbour { separation, at });
                    is_alone[row as usize] = false;
                }
                done = pairs.rows_done;
                measured += pairs.measured;
                effort.add_measured(pairs.measured);
            }
        }
        Ok(Some(partners))
    }
}

fn retain<T>(values: &mut Vec<T>, passed: &[bool]) {
    let mut passed = passed.iter();
    values.retain(|_| passed.next() == Some(&true));
}
