//! A statement's join whose radius depends on its rows, as in `separation_arcsec(...) < 3 * a.error`.
//!
//! Each row gets a radius of its own, which the join treats as it would an error. The ledger knows
//! nothing of such radii. So the nodes first **scout** the side: each unit gives its largest few, and the
//! gateway makes the side's [`Extremes`] of those.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{Float64Type, UInt64Type};
use skyweave_error::{Error, Result};
use skyweave_sky::{Astrometry, Extent, Extremes, Quantity};

use crate::filter::Filter;
use crate::pace::Cost;
use crate::{Binding, Output, Plan, Pushdown, Query, Segments, Side, Task, Test, explain};

/// A unit of a scout gives this many rows. If it has more, the last one's radius is negated, and bounds them.
pub(crate) const ROWS_PER_SCOUT: usize = 256;

/// A statement may compute its limit in 32-bit floats, or in another order, and so a little higher.
const SLACK: f64 = 1.0 + 1e-5;

impl Binding {
    /// What gives the radius of each row of a side, in arcseconds.
    pub(crate) fn own_radius(&self, side: Side) -> Option<&Test> {
        let mut radii = self.pushdown.iter().flat_map(|pushdown| &pushdown.radii);
        radii.find_map(|(whose, radius)| (*whose == side).then_some(radius))
    }

    pub(crate) fn has_own_radii(&self) -> bool {
        self.pushdown.as_ref().is_some_and(|pushdown| !pushdown.radii.is_empty())
    }

    /// The radius of each of so many `rows` of a side, if they have any. It is 0 unless a row is `selected`.
    pub(crate) fn own_radii(
        &self,
        side: Side,
        (rows, selected): (usize, Option<&[bool]>),
        read: impl Fn(usize) -> Result<ArrayRef>,
        segments: &dyn Segments,
    ) -> Result<Option<Vec<f64>>> {
        let Some(radius) = self.own_radius(side) else { return Ok(None) };
        let radius = Filter::decode(radius, &self.layouts)?;
        let columns = radius.columns.iter().map(|&column| read(column)).collect::<Result<_>>()?;
        let (inputs, mut radii) = (radius.batch(columns, rows)?, Vec::with_capacity(rows));
        let selected = BooleanArray::from(selected.map_or_else(|| vec![true; rows], <[_]>::to_vec));
        let step = Cost::of_row(&radius.test, &inputs).rows_per_slice()?;
        for start in (0..rows).step_by(step) {
            segments.check_wanted()?;
            let count = step.min(rows - start);
            let values = radius
                .test
                .evaluate_selection(&inputs.slice(start, count), &selected.slice(start, count));
            let values = values.and_then(|values| values.into_array(count)).map_err(explain)?;
            let values = values.as_primitive_opt::<Float64Type>();
            // A missing radius has been made 0. A NaN is what is left of zero times an infinite one.
            radii.extend(
                values.ok_or_else(|| Error::internal("a radius is no float"))?.iter().map(
                    |value| {
                        value.map_or(0.0, |value| {
                            if value.is_nan() { f64::INFINITY } else { value.abs() * SLACK }
                        })
                    },
                ),
            );
        }
        Ok(Some(radii))
    }
}

impl Test {
    /// The columns of its side that it reads.
    pub(crate) fn columns(&self) -> impl Iterator<Item = usize> {
        self.inputs.iter().filter_map(|input| match *input {
            Output::Column(_, column) => Some(column),
            _ => None,
        })
    }

    fn on_the_left(&self) -> (Side, Self) {
        let mut moved = self.clone();
        moved.inputs = self.columns().map(|column| Output::Column(Side::Left, column)).collect();
        (Side::Left, moved)
    }
}

impl Plan {
    /// A search for the largest radii of a side, if its rows have their own.
    pub fn scout(&self, side: Side) -> Result<Option<Self>> {
        let binding = self.task.binding();
        let source = binding.query.sources().nth(side as usize);
        let Some((radius, source)) = binding.own_radius(side).zip(source) else { return Ok(None) };
        let filters = binding.pushdown.iter().flat_map(|pushdown| &pushdown.filters);
        let filters =
            filters.filter(|(whose, _)| *whose == side).map(|(_, test)| test.on_the_left());
        let (filters, radii, outputs) =
            (filters.collect(), vec![radius.on_the_left()], vec![Output::Separation]);
        let region = binding.query.region.clone().filter(|_| side == Side::Left);
        let task = Arc::new(Task::new(Binding {
            query: Query { region, ..Query::search(source.clone()) },
            layouts: vec![binding.layouts[side as usize].clone()],
            is_count: false,
            pushdown: Some(Pushdown { filters, radii, outputs, ..Pushdown::default() }),
            ..binding.clone()
        })?);
        Ok(Some(Self {
            task,
            tiling: self.tiling.clone(),
            sources: vec![self.sources[side as usize].clone()],
        }))
    }

    /// Adds some rows that a [scout](Self::scout) has `found` to the extremes of its side.
    pub fn note_scouted(extremes: &mut Extremes, found: &RecordBatch) {
        let radii = found.column(0).as_primitive::<Float64Type>().values();
        let keys = found.column(1).as_primitive::<UInt64Type>().values();
        let mut more =
            Extremes::of(&Astrometry::from_iter([(Quantity::Error, &radii[..])]), keys, keys.len());
        let error_arcsec = radii.iter().fold(0.0, |most, radius| (-radius).max(most));
        more.usual = more.usual.with(Extent { error_arcsec, ..Extent::default() });
        if !extremes.covers(&more) {
            extremes.add(&more);
        }
    }
}
