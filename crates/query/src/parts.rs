//! Dividing the right side of a batch's match into parts, each of which is searched where it is.
//!
//! A node has the segments of its cells, and a gateway has the recent log segments. Each searches
//! its part as if that were the whole catalog. The answers then [meet](Task::meet), just as those of
//! different cells do when left rows are spread.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skyweave_error::Result;
use skyweave_ledger::{Footprint, Segment, SegmentIndex, Snapshot};
use skyweave_sky::{Angle, Cell, Key};

use crate::{Plan, Side, Task, Unit};

impl Task {
    /// False for a match with a prior, for a probability needs all of a row's candidates in one place.
    pub fn can_be_parted(&self) -> bool {
        self.binding().query.uncertainty.prior.is_none()
    }

    /// What each part is asked. The left rows must be [carried](crate::Carried).
    pub fn for_part(self: &Arc<Self>) -> Result<Arc<Self>> {
        let must_meet = self.binding().query.join.as_ref().is_some_and(|of| !of.is_every_pair());
        if must_meet && self.can_be_parted() { self.spread() } else { Ok(self.clone()) }
    }
}

impl Plan {
    /// Moves into a plan of their own those log segments which left rows with these `keys` can
    /// reach, and which pass `is_taken`. The newest are offered first. Those out of reach are dropped.
    pub fn take_logs(&mut self, keys: &[Key], is_taken: impl FnMut(&&Segment) -> bool) -> Self {
        let right = &self.sources[Side::Right as usize];
        let (mut taken, mut rest) = (SegmentIndex::default(), right.segments.clone());
        if self.task.can_be_parted() {
            let (near, far): (Vec<_>, Vec<_>) =
                self.logs_near(keys).into_iter().partition(is_taken);
            (taken, rest) = (near.into_iter().cloned().collect(), right.segments.without_tail());
            far.into_iter().for_each(|log| rest.insert(log.clone()));
        }
        let sources = vec![self.sources[0].clone(), Snapshot { segments: taken, ..right.clone() }];
        self.sources[Side::Right as usize].segments = rest;
        Self { task: self.task.clone(), tiling: self.tiling.clone(), sources }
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

    /// The right log segments that left rows with these `keys` can reach, newest first.
    ///
    /// This goes by the rows and not by their cells, which may be wider than a camera's whole field.
    /// So the work depends on how many log segments are nearby, and not on the length of the tail.
    fn logs_near(&self, keys: &[Key]) -> Vec<&Segment> {
        let right = &self.sources[Side::Right as usize];
        if right.segments.tail().len() == 0 {
            return Vec::new();
        }
        let (distance, mut logs) = (self.farthest_partner(), BTreeMap::new());
        if distance <= Angle::WIDEST_WINDOW {
            let cells = cells_within(distance, keys).into_iter();
            let near = cells.flat_map(|cell| right.segments.tail_overlapping(cell));
            logs.extend(near.map(|log| ((log.versions.newest, log.id), log)));
        } else {
            logs.extend(right.segments.tail().map(|log| ((log.versions.newest, log.id), log)));
        }
        logs.into_values().rev().filter(|log| right.may_show(log)).collect()
    }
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
