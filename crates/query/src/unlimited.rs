//! The nearest rows, however far away they are.
//!
//! Such a match has no radius, so each cell gets one of its own: a distance within which the ledger
//! shows enough right rows for every point of the cell. The nearest rows can be no farther than those.

use std::collections::HashMap;

use skyweave_error::{Result, invalid};
use skyweave_ledger::Segment;
use skyweave_sky::{Cell, Radius};

use crate::plan::home_keys;
use crate::{Binding, Find, Plan, Shown, Side};

/// A left row that is far from them all may need every right row, on one node.
const MOST_RIGHT_ROWS: u64 = 50_000_000;

impl Binding {
    /// Whether this is such a match.
    pub fn has_no_radius(&self) -> bool {
        self.typical_radius() == Radius::UNLIMITED && self.query.within.is_none()
    }

    pub(crate) fn check_unlimited(&self, tests_pairs: bool) -> Result<()> {
        let needs_one = match self.query.join.as_ref().filter(|_| self.has_no_radius()) {
            Some(join) if !matches!(join.find, Find::Nearest(_)) => "finding any but the nearest",
            Some(_) if self.is_of_batches => "a batch's match",
            Some(_) if self.limit().is_some() => "a match with an epoch or a prior",
            Some(_) if tests_pairs => "a condition on both sides",
            _ => return Ok(()),
        };
        Err(invalid!(
            "{needs_one} needs a radius; give one from 0 to 3600 arcseconds, or give sigma"
        ))
    }
}

impl Plan {
    /// Readies a match with no radius, or refuses it if its right side is too large. Each cell may go
    /// through all the right segments, so those that can give no partner are left out here, once.
    pub fn prepare_unlimited(&mut self) -> Result<()> {
        if !self.task.binding().has_no_radius() {
            return Ok(());
        }
        let is_idle = |segment: &&Segment| {
            segment.home_rows == 0
                || self.slices(Side::Right, [*segment].into_iter(), home_keys).is_empty()
        };
        let all = self.sources[Side::Right as usize].segments.iter();
        for key in Vec::from_iter(all.filter(is_idle).map(Segment::key)) {
            self.sources[Side::Right as usize].segments.remove(key);
        }
        let rows = || {
            // A condition on the ids may have left out most of the table's batches.
            let right = &self.sources[Side::Right as usize];
            let segments = right.segments.iter().filter(|segment| right.may_show(segment));
            segments.map(|of| u64::from(of.home_rows)).sum::<u64>().min(self.count_right_rows())
        };
        if rows() > MOST_RIGHT_ROWS {
            return Err(invalid!(
                "with no radius, the right side may have {MOST_RIGHT_ROWS} rows at most; give a radius"
            ));
        }
        Ok(())
    }

    /// Segments whose home rows include the `k` nearest of every point in `cell`, the nearer first.
    pub(crate) fn nearest_segments(&self, cell: Cell, k: u16) -> Vec<&Segment> {
        let index = &self.sources[Side::Right as usize].segments;
        let apart = |segment: &Segment| segment.cell.centre().separation(cell.centre());
        // Nobody knows how many rows a filter leaves.
        let is_unfiltered = self.task.filters(Side::Right).next().is_none();
        let everywhere = Radius::UNLIMITED.angle();
        let mut distance = if is_unfiltered { cell.radius() + cell.radius() } else { everywhere };
        loop {
            let mut near = index.homes_near(cell, distance);
            let inside = near.iter().copied().filter(|segment| {
                apart(segment) + segment.cell.radius() + cell.radius() <= distance
            });
            // One of them may be the left row itself.
            let are_enough = self.surely_shown(inside) > k.into();
            if are_enough || distance >= everywhere {
                near.sort_by_cached_key(|segment| apart(segment).arcsec().to_bits());
                return near;
            }
            distance = distance + distance;
        }
    }

    /// How many of the home rows of some right `segments` the snapshot has at least.
    fn surely_shown<'a>(&self, segments: impl Iterator<Item = &'a Segment>) -> u64 {
        let (mut rows, mut tombstones) = (0, HashMap::new());
        for segment in segments.filter(|segment| segment.log.is_none()) {
            for slice in self.slices(Side::Right, [segment].into_iter(), home_keys) {
                // Nobody knows how many rows each of its batches has.
                let has_all_batches = |shown: &Shown| {
                    shown.versions == segment.versions && shown.retracted.is_empty()
                };
                if slice.shown.as_deref().is_none_or(has_all_batches) {
                    rows += u64::from(segment.home_rows);
                    let over = slice.tombstones().iter();
                    tombstones.extend(over.map(|of| (of.segment, u64::from(of.rows.end))));
                }
            }
        }
        // Each row that is hidden has a tombstone of its own.
        rows.saturating_sub(tombstones.values().sum())
    }
}
