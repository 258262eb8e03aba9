//! Joining runs whose rows move or have errors.

use std::cell::OnceCell;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array};
use arrow::util::display::array_value_to_string;
use skyweave_batch::Measures;
use skyweave_error::{Error, Result};
use skyweave_sky::join::{Classed, Classes, Comparison, Neighbour, Pairs, RunRow};
use skyweave_sky::{Angle, Points, Quantity};

use super::Job;
use super::run::{Run, once};
use crate::reach::Widening;
use crate::{Segments, Side, Task};

/// All that a comparison needs of some rows, besides their points.
pub(super) struct Compared {
    measures: Measures,
    classes: Classes,
    /// In a self-match, the measures that the rows have when they are on the other side.
    turned: OnceCell<Measures>,
}

impl Compared {
    pub(super) fn with<'a>(&'a self, points: Points<'a>) -> Classed<'a> {
        Classed { points, astrometry: self.measures.astrometry(), classes: &self.classes }
    }
}

impl Run<'_> {
    /// The radius of each row, if each has its own.
    pub(super) fn own_radii(
        &self,
        task: &Task,
        segments: &dyn Segments,
    ) -> Result<Option<Vec<f64>>> {
        let rows = (self.rows.len(), self.selected.as_deref());
        task.binding().own_radii(self.side, rows, |column| self.column(column), segments)
    }
}

impl Job<'_> {
    pub(super) fn comparison(&self, prober: Side) -> Option<Comparison> {
        self.task.binding().comparison(prober)
    }

    pub(super) fn widening(&self) -> Result<&Widening> {
        let told = self.unit.right.iter().find_map(|slice| slice.widening());
        told.ok_or_else(|| Error::internal("a unit does not say how far its rows reach"))
    }

    /// The rows of `run` in their classes, which are worked out once however many runs it is joined with.
    pub(super) fn classed<'r>(&self, run: &'r Run<'_>) -> Result<Classed<'r>> {
        Ok(self.compared_run(run)?.with(run.points()))
    }

    /// The same for some `partners` in the `right` runs, which are at these `points`.
    pub(super) fn compared_partners(
        &self,
        points: Points<'_>,
        partners: &[RunRow],
        right: &[&Run<'_>],
    ) -> Result<Compared> {
        let runs = right.iter().map(|run| self.classed(run)).collect::<Result<Vec<_>>>()?;
        let gather = |quantity| {
            let value =
                |at: &RunRow| runs[at.run as usize].astrometry.value(quantity, at.row as usize);
            (quantity, partners.iter().map(value).collect())
        };
        let all = self.task.layout(Side::Right).motion.columns.keys().copied();
        let used = all.filter(|&quantity| self.task.binding().uses(Side::Right, quantity));
        let used =
            used.chain(self.task.binding().has_radii_on(Side::Right).then_some(Quantity::Error));
        self.compared(Side::Right, points, Measures(used.map(gather).collect()))
    }

    fn compared_run<'r>(&self, run: &'r Run<'_>) -> Result<&'r Compared> {
        once(run.compared(), || self.compared(run.side, run.points(), self.measures(run)?))
    }

    fn compared(&self, side: Side, points: Points<'_>, measures: Measures) -> Result<Compared> {
        let limit = self.task.binding().limit().ok_or_else(|| Error::internal("no limit"))?;
        let targets = self.widening()?.targets[side as usize];
        Ok(Compared {
            classes: Classes::of(points, &measures.astrometry(), limit, targets),
            measures,
            turned: OnceCell::new(),
        })
    }

    fn measures(&self, run: &Run<'_>) -> Result<Measures> {
        let (binding, side, layout) = (self.task.binding(), run.side, self.task.layout(run.side));
        if run.rows.is_empty() {
            return Ok(Measures::default());
        }
        if let Some(radii) = run.own_radii(self.task, self.segments)? {
            return Ok(Measures(vec![(Quantity::Error, radii.into())]));
        }
        // A catalog like Gaia has one epoch, which need not be decoded for each row. If it was always
        // declared, it has no nulls.
        let is_only_for_epochs = |column| {
            let mut uses = layout.motion.columns.iter();
            uses.all(|(&quantity, &of)| of != column || quantity == Quantity::Epoch)
        };
        let read = |column| {
            let may_be_common = layout.motion.was_always_declared && is_only_for_epochs(column);
            let common = may_be_common.then(|| run.common_value(column)).transpose()?.flatten();
            common.map_or_else(|| run.column(column), Ok)
        };
        let measures = Measures::read(layout, |it| binding.uses(side, it), read)?;
        // Columns that were only recognised by their names have not been checked before.
        let check =
            || measures.first_fault(layout, binding.gives_epochs(side), run.selected.as_deref());
        let Some((row, error)) = (!layout.motion.was_always_declared).then(check).flatten() else {
            return Ok(measures);
        };
        let id = array_value_to_string(&run.column(layout.id)?, row).map_err(Error::internal)?;
        Err(error.within(format_args!("the {side} row with the id {id}")))
    }

    /// Which of a self-match's pairs are within the limit when they are turned round, in order.
    /// The `right_rows` are then on the left, and probe.
    pub(super) fn measure_turned(
        &self,
        comparison: Comparison,
        right: &Run<'_>,
        [left_rows, right_rows]: [Vec<u32>; 2],
    ) -> Result<Pairs> {
        let sides = [&self.turned(right, Side::Left)?, &self.turned(&self.left, Side::Right)?];
        let mut pairs = Pairs { probing: right_rows, searched: left_rows, ..Pairs::default() };
        comparison.measure(sides, &mut pairs);
        Ok(pairs)
    }

    /// The rows of `run` as they are measured on the other `side`. They must not be searched by class.
    fn turned<'r>(&self, run: &'r Run<'_>, side: Side) -> Result<Classed<'r>> {
        let is_used = |quantity| self.task.binding().uses(side, quantity);
        let read = || match self.task.binding().radius_column(side) {
            Some(column) => {
                let radii = self.task.binding().radii_in(side, &run.column(column)?)?;
                Ok(Measures(vec![(Quantity::Error, radii.into())]))
            }
            None => Measures::read(self.task.layout(run.side), is_used, |it| run.column(it)),
        };
        let compared = self.compared_run(run)?;
        let astrometry = once(&compared.turned, read)?.astrometry();
        Ok(Classed { astrometry, ..compared.with(run.points()) })
    }

    /// The column of `sep_sigma` for `pairs` with a `right` run, if the answer has one.
    pub(super) fn sigmas_of_pairs(
        &self,
        pairs: &Pairs,
        right: &Run<'_>,
        prober: Side,
    ) -> Result<Vec<ArrayRef>> {
        let (ours, theirs) = match prober {
            Side::Left => (&pairs.probing, &pairs.searched),
            Side::Right => (&pairs.searched, &pairs.probing),
        };
        let pair = |number: usize| {
            let separation = Angle::from_arcsec(pairs.separation_arcsec[number]);
            let at = RunRow { run: 0, row: theirs[number] };
            (ours[number] as usize, Some(Neighbour { separation, at }))
        };
        self.sigmas((0..ours.len()).map(pair), &[right])
    }

    /// The same for left `rows` that may each have a partner in one of the `right` runs.
    pub(super) fn sigmas(
        &self,
        rows: impl ExactSizeIterator<Item = (usize, Option<Neighbour>)>,
        right: &[&Run<'_>],
    ) -> Result<Vec<ArrayRef>> {
        let has_column = self.task.binding().query.uncertainty.uses_errors();
        let Some(comparison) = has_column.then(|| self.comparison(Side::Left)).flatten() else {
            return Ok(Vec::new());
        };
        if right.is_empty() {
            return Ok(vec![Arc::new(Float64Array::new_null(rows.len()))]);
        }
        let left = self.classed(&self.left)?;
        let right = right.iter().map(|run| self.classed(run)).collect::<Result<Vec<_>>>()?;
        let sigma = |(row, partner): (usize, Option<Neighbour>)| {
            let Neighbour { separation, at } = partner?;
            let sides = [&left, &right[at.run as usize]];
            Some(comparison.agreement(sides, [row as u32, at.row], separation).sigma)
        };
        Ok(vec![Arc::new(Float64Array::from_iter(rows.map(sigma)))])
    }
}
