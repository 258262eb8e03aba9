//! Dividing the right side of a batch's match into parts, each of which is searched where it is.
//!
//! A node has the segments of its cells, and a gateway has the recent log segments. Each searches
//! its part as if that were the whole catalog. The answers then [meet](Task::meet), just as those of
//! different cells do when left rows are spread.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skyweave_error::Result;
use skyweave_ledger::{Footprint, Segment, Snapshot};
use skyweave_sky::{Angle, Cell, EVERY_KEY, Key, rows_in};

use crate::{Plan, Side, Task, Unit};

impl Task {
    /// False for a match with a prior, for a probability needs all of a row's candidates in one place.
    pub fn can_be_parted(&self) -> bool {
        self.binding().query.uncertainty.prior.is_none() && self.binding().query.within.is_none()
    }

    /// What each part is asked. The left rows must be [carried](crate::Carried).
    pub fn for_part(self: &Arc<Self>) -> Result<Arc<Self>> {
        let must_meet = self.binding().query.join.as_ref().is_some_and(|of| !of.is_every_pair());
        if must_meet && self.can_be_parted() { self.spread() } else { Ok(self.clone()) }
    }
}

impl Plan {
    /// Takes out the log segments that pass `is_taken`, and gives the units that search them for each
    /// cell. It is offered those that the left rows can reach, newest first. The others are dropped.
    ///
    /// The left rows have these `keys`, and only log segments that pass `may_be_near` are looked at.
    pub fn take_logs(
        &mut self,
        keys: &[Key],
        may_be_near: impl Fn(&Segment) -> bool,
        mut is_taken: impl FnMut(&Segment) -> bool,
    ) -> Vec<(Cell, Vec<Unit>)> {
        let [left, right] = [Side::Left, Side::Right].map(|side| &self.sources[side as usize]);
        if !self.task.can_be_parted() || right.segments.tail().len() == 0 {
            return Vec::new();
        }
        let distance = self.farthest_partner();
        let near =
            |cell: Cell| (cell, logs_near(right, &keys[rows_in(keys, cell.keys())], distance));
        let of_cells = Vec::from_iter(left.segments.iter().map(|segment| near(segment.cell)));
        let age = |log: &Segment| (Reverse(log.versions.newest), log.id);
        let all = of_cells.iter().flat_map(|(_, logs)| logs).map(|&log| (age(log), log));
        let (mut taken, mut rest) = (BTreeMap::from_iter(all), right.segments.without_tail());
        taken.retain(|_, log| may_be_near(log));
        taken.extract_if(.., |_, log| !is_taken(log)).for_each(|(_, log)| rest.insert(log.clone()));
        let units = |(cell, mut logs): (Cell, Vec<&Segment>)| {
            logs.retain(|log| taken.contains_key(&age(log)));
            let slices = self.slices(Side::Right, logs.into_iter(), |_| EVERY_KEY);
            let mut units = (!slices.is_empty()).then(|| self.units_with(cell, Some(slices)))?;
            add_nearest_of_mutual(&mut units);
            Some((cell, units))
        };
        let units = of_cells.into_iter().filter_map(units).collect();
        self.sources[Side::Right as usize].segments = rest;
        units
    }

    /// False only if no right row that counts can be the partner of a left row in these `cells`.
    pub fn may_have_partners(&self, cells: &[Cell]) -> bool {
        let (right, distance) = (&self.sources[Side::Right as usize], self.farthest_partner());
        let mut around = cells.iter().flat_map(|cell| cell.surroundings(distance));
        distance > Angle::WIDEST_WINDOW
            || around.any(|cell| right.segments.overlapping(cell).any(|of| right.may_show(of)))
    }

    /// The [units](Self::units) of `cell`, as the [task for a part](Task::for_part) needs them.
    pub fn units_of_part(&self, cell: Cell) -> Vec<Unit> {
        let mut units = self.units(cell);
        if !self.task.is_spread() {
            add_nearest_of_mutual(&mut units);
        }
        units
    }

    /// How far apart the two rows of a pair may be stored.
    fn farthest_partner(&self) -> Angle {
        let radius = self.task.binding().query.join.as_ref().map(|join| join.radius.angle());
        self.reach().map(|reach| reach.greatest()).or(radius).unwrap_or_default()
    }
}

/// The log segments of `right` that count, and that may be within `distance` of rows with these `keys`.
///
/// This goes by the rows and not by their cell, which may be wider than a camera's whole field.
/// So the work depends on how many log segments are nearby, and not on the length of the tail.
fn logs_near<'a>(right: &'a Snapshot, keys: &[Key], distance: Angle) -> Vec<&'a Segment> {
    let counts = |log: &&Segment| right.may_show(log);
    if distance > Angle::WIDEST_WINDOW {
        return right.segments.tail().filter(counts).collect();
    }
    right.segments.tail_overlapping_any(cells_within(distance, keys)).filter(counts).collect()
}

/// Cells that hold everything within `distance` of the `keys`, and are no finer than footprints are.
fn cells_within(distance: Angle, keys: &[Key]) -> BTreeSet<Cell> {
    let (home, mut cells) = (|key| Cell::containing(key, Footprint::ORDER), BTreeSet::new());
    for keys in keys.chunk_by(|&a, &b| home(a) == home(b)) {
        let cell = home(keys[0]);
        cells.insert(cell);
        for &key in keys.iter().filter(|&&key| !cell.holds_all_around(key, distance)) {
            let coarse =
                |of: Cell| if of.order() > cell.order() { home(of.keys().start) } else { of };
            cells.extend(Cell::point(key).surroundings(distance).map(coarse));
        }
    }
    cells
}

/// The answers to a mutual match cannot meet without each part's nearest row, mutual or not.
pub(crate) fn add_nearest_of_mutual(units: &mut Vec<Unit>) {
    if units.first().is_some_and(|unit| !unit.rivals.is_empty()) {
        units.extend(units.clone().into_iter().map(|of| Unit { rivals: [].into(), ..of }));
    }
}
