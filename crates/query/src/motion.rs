//! Matches at an epoch: whether one can be answered, and how far apart its pairs may be stored.

use skyweave_batch::{DeclaredMotion, extreme_tracks, mas_per_year};
use skyweave_error::{Result, invalid};
use skyweave_ledger::{AtEpoch, check_year};
use skyweave_sky::Angle;

use crate::{Binding, Plan, Side, Source};

impl Binding {
    /// The epoch at which pairs are measured. With none, nothing moves.
    pub(crate) fn at_epoch(&self) -> Option<AtEpoch> {
        let [left, right] = &self.layouts[..] else { return None };
        let usual = left.motion.epoch_of_receipt(right.motion).filter(|_| self.is_of_batches);
        self.query.at_epoch.or(usual)
    }

    /// Whether the other side's rows are moved to the epochs of this `side`, whose own rows stay put.
    pub(crate) fn gives_epochs(&self, side: Side) -> bool {
        self.at_epoch() == Some(if side == Side::Left { AtEpoch::Left } else { AtEpoch::Right })
    }

    /// The columns of epochs and motions that are read of a side.
    pub(crate) fn motion_columns(&self, side: Side) -> impl Iterator<Item = usize> {
        let motion = self.layouts[side as usize].motion;
        // An upload is sent with only the columns that are read, and must have those that it names.
        let is_upload = matches!(self.query.sources().nth(side as usize), Some(Source::Upload(_)));
        let are_read = self.at_epoch().is_some() || (is_upload && motion.is_declared);
        motion.columns().into_iter().flatten().filter(move |_| are_read)
    }

    /// Succeeds if both sides have what it takes to move their rows, or if nothing is to move.
    pub(crate) fn check_motion(&self) -> Result<()> {
        if self.is_of_batches
            && self.query.join.is_some()
            && self.layouts[0].motion.is_declared
            && !self.gives_epochs(Side::Right)
        {
            self.check_none_is_overlooked(Side::Right)?;
        }
        let Some(at_epoch) = self.at_epoch() else { return Ok(()) };
        if let AtEpoch::Year(year) = at_epoch {
            check_year("at_epoch", year)?;
        }
        if self.pushdown.is_some() {
            return Err(invalid!("a join in SQL cannot have at_epoch yet; use a match"));
        }
        for (side, layout) in self.sides() {
            let (motion, gives_epochs) = (layout.motion, self.gives_epochs(side));
            if motion.epoch.is_none() && (gives_epochs || motion.pm.is_some()) {
                return Err(invalid!(
                    "the {side} side has no epoch, which a match with proper motion needs; give epoch with its table, or when its catalog is created"
                ));
            }
            if gives_epochs {
                continue;
            }
            self.check_none_is_overlooked(side)?;
            for column in motion.pm.into_iter().flatten() {
                mas_per_year(layout.schema.field(column))?;
            }
        }
        if self.layouts.iter().all(|layout| layout.motion.pm.is_none()) {
            return Err(invalid!(
                "at_epoch is given, but neither side has proper motions; give pm with a table or when its catalog is created, or leave at_epoch out"
            ));
        }
        Ok(())
    }

    /// Refuses a side whose rows would stay put although they plainly have proper motions.
    fn check_none_is_overlooked(&self, side: Side) -> Result<()> {
        let layout = &self.layouts[side as usize];
        if layout.motion.pm.is_none()
            && DeclaredMotion::default().find(&layout.schema)?.pm.is_some()
        {
            return Err(invalid!(
                "the {side} catalog has columns of proper motion, but was not created with pm, which cannot be added later; ingest its rows into a new catalog"
            ));
        }
        Ok(())
    }
}

impl Plan {
    /// By how many arcseconds at most a pair's stored positions are farther apart than the radius.
    pub(crate) fn drift_arcsec(&self) -> u32 {
        let Some(at_epoch) = self.task.binding().at_epoch() else { return 0 };
        let tracks = |side: Side| {
            extreme_tracks(self.task.layout(side), &self.sources[side as usize].shapes.seen)
        };
        let epochs = |side| tracks(side).map(|track| track.epoch);
        let drift = |side, years| {
            let [early, late] = tracks(side).map(|track| track.drift(years).arcsec());
            early.max(late)
        };
        let arcsec = match at_epoch {
            AtEpoch::Year(year) => drift(Side::Left, [year; 2]) + drift(Side::Right, [year; 2]),
            AtEpoch::Left => drift(Side::Right, epochs(Side::Left)),
            AtEpoch::Right => drift(Side::Left, epochs(Side::Right)),
        };
        // The thousandth is far more than rounding can add.
        (arcsec + 0.001).ceil() as u32
    }

    /// How far apart the stored positions of a pair can be.
    pub(crate) fn reach(&self) -> Angle {
        let join = self.task.binding().query.join.as_ref();
        let radius = join.map_or_else(Angle::default, |join| join.radius.angle());
        radius + Angle::from_arcsec(self.drift_arcsec().into())
    }
}
