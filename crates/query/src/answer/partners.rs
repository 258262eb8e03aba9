//! Partners that must pass a statement's test on both rows, besides being near.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, UInt32Array};
use arrow::compute::take;
use skyweave_error::{Error, Result};
use skyweave_sky::join::{MOST_MEASURED, Neighbour, Pairs, RunRow, pairs_within};
use skyweave_sky::{Angle, Points};

use super::run::Run;
use super::{BYTES_PER_PAIR, Effort, Job, PIECE_BYTES};
use crate::{Output, Side};

impl Job<'_> {
    /// Drops the pairs that fail the task's test, if it has one.
    pub(super) fn test(&self, pairs: &mut Pairs, right: &Run<'_>, prober: Side) -> Result<()> {
        let Some(test) = self.task.pair_test.as_ref().filter(|_| !pairs.probing.is_empty()) else {
            return Ok(());
        };
        let pair_bytes =
            BYTES_PER_PAIR + self.left.widest_output_bytes()? + right.widest_output_bytes()?;
        let (mut passed, step) =
            (vec![true; pairs.probing.len()], PIECE_BYTES.div_ceil(pair_bytes));
        for (start, passed) in (0..).step_by(step).zip(passed.chunks_mut(step)) {
            let these = start..start + passed.len();
            let column = |input: &Output| match *input {
                Output::Column(side, column) => {
                    let run = if side == Side::Left { &self.left } else { right };
                    let rows = if side == prober { &pairs.probing } else { &pairs.searched };
                    let rows = UInt32Array::from(rows[these.clone()].to_vec());
                    take(&run.column(column)?, &rows, None).map_err(Error::internal)
                }
                Output::Score(_) => Err(Error::internal("a test reads a score")),
                Output::Separation => {
                    let separations = pairs.separation_arcsec[these.clone()].to_vec();
                    Ok(Arc::new(Float64Array::from(separations)) as ArrayRef)
                }
            };
            let columns = self.task.pair_inputs().iter().map(column).collect::<Result<_>>()?;
            test.narrow(columns, None, passed, self.segments)?;
        }
        retain(&mut pairs.probing, &passed);
        retain(&mut pairs.searched, &passed);
        retain(&mut pairs.separation_arcsec, &passed);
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
                let probing = Points {
                    keys: &left.keys[done..],
                    ra_deg: &left.ra_deg[done..],
                    dec_deg: &left.dec_deg[done..],
                    selected: Some(&is_alone[done..]),
                };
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
