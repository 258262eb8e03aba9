//! Matches at an epoch or by errors: what they read, and whether they can be answered.

use skyweave_batch::{DeclaredMotion, scale_of};
use skyweave_error::{Result, invalid};
use skyweave_ledger::{AtEpoch, GIVE_A_YEAR, Layout};
use skyweave_sky::join::{Comparison, Limit, When};
use skyweave_sky::{Quantity, Radius, YEARS};

use crate::motion_marks::{check_epoch_is_its_own, has_unnamed_motions};
use crate::{Binding, Side, Source, Test};

/// The epoch of a match that names none, but is given an epoch or a motion with one of its tables. As in
/// a receipt, the right rows move to the left rows' epochs, unless only the left ones can move.
pub fn implied_epoch([left, right]: [&Layout; 2]) -> Result<Option<AtEpoch>> {
    let choices = [(right, AtEpoch::Left), (left, AtEpoch::Right)];
    for (moving, at_epoch) in choices {
        if moving.motion.has(Quantity::PmEast) || has_overlooked_motion(moving)? {
            return Ok(Some(at_epoch));
        }
    }
    // Nothing moves, but errors may still grow.
    Ok(choices.into_iter().find(|(it, _)| it.motion.changes_with_time()).map(|(_, epoch)| epoch))
}

/// Whether its rows would stay put although they plainly have proper motions.
fn has_overlooked_motion(layout: &Layout) -> Result<bool> {
    Ok(!layout.motion.has(Quantity::PmEast)
        && (DeclaredMotion::check_none_is_text(&layout.schema).is_err()
            || DeclaredMotion::default().find(&layout.schema)?.has(Quantity::PmEast)
            || has_unnamed_motions(layout)))
}

impl Binding {
    /// The epoch at which pairs are measured. With none, nothing moves.
    pub(crate) fn at_epoch(&self) -> Option<AtEpoch> {
        let [left, right] = &self.layouts[..] else { return None };
        let usual = || left.motion.epoch_of_receipt(&right.motion).filter(|_| self.is_of_batches);
        self.query.at_epoch.or_else(usual)
    }

    /// The radius by which to guess how many pairs there are. Errors are mostly under an arcsecond.
    pub(crate) fn typical_radius(&self) -> Radius {
        match (self.limit(), &self.query.join) {
            (None | Some(Limit::Radius(_)), Some(join)) => join.radius,
            _ => Radius::from_arcsec(1.0).unwrap_or(Radius::ZERO),
        }
    }

    /// How near a pair must be. None for a search, and for a match of stored positions at a fixed radius.
    pub(crate) fn limit(&self) -> Option<Limit> {
        let radius = self.query.join.as_ref()?.radius.angle();
        if self.has_own_radii() {
            return Some(Limit::OwnRadii);
        }
        if let Some(sigma) = self.query.uncertainty.sigma {
            return Some(Limit::Sigma(sigma, radius));
        }
        (self.at_epoch().is_some() || self.query.uncertainty.uses_errors())
            .then_some(Limit::Radius(radius))
    }

    /// The test of a pair in a join in which `prober` probes, if there is a [limit](Self::limit).
    pub(crate) fn comparison(&self, prober: Side) -> Option<Comparison> {
        let when = |at_epoch| match at_epoch {
            AtEpoch::Year(year) => When::Year(year),
            _ if self.gives_epochs(prober) => When::Probing,
            _ => When::Searched,
        };
        Some(Comparison { limit: self.limit()?, when: self.at_epoch().map(when) })
    }

    /// Whether the other side's rows are moved to the epochs of this `side`, whose own rows stay put.
    pub(crate) fn gives_epochs(&self, side: Side) -> bool {
        self.at_epoch() == Some(if side == Side::Left { AtEpoch::Left } else { AtEpoch::Right })
    }

    /// Whether two rows may be another distance apart, or have another limit, when they change sides.
    pub(crate) fn measures_by_side(&self) -> bool {
        self.gives_epochs(Side::Left)
            || self.gives_epochs(Side::Right)
            || self.query.own_radii.is_some()
    }

    /// Whether the match needs this `quantity` of a side's rows, if they have it.
    pub(crate) fn uses(&self, side: Side, quantity: Quantity) -> bool {
        let is_timely =
            self.at_epoch().is_some() && (quantity == Quantity::Epoch || !self.gives_epochs(side));
        (is_timely || !quantity.is_of_time())
            && (self.query.uncertainty.uses_errors() || !quantity.is_of_errors())
    }

    /// The columns of epochs, motions and errors that are read of a side.
    pub(crate) fn motion_columns(&self, side: Side) -> impl Iterator<Item = usize> {
        let (motion, source) =
            (&self.layouts[side as usize].motion, self.query.sources().nth(side as usize));
        // An upload is sent with only the columns that are read, and must have those that it names.
        let are_all_read = matches!(source, Some(Source::Upload(_)))
            && (motion.is_declared || motion.has_errors() || self.at_epoch().is_some());
        // In a self-match, the two sides are the same segments.
        let alike = move || {
            let sides = [Side::Left, Side::Right].into_iter().zip(self.query.sources());
            sides.filter_map(move |(side, its)| (Some(its) == source).then_some(side))
        };
        let is_read = move |quantity| are_all_read || alike().any(|side| self.uses(side, quantity));
        let declared = motion.columns.iter().filter(move |(quantity, _)| is_read(**quantity));
        declared
            .map(|(_, column)| *column)
            .chain(alike().filter_map(|side| self.own_radius(side)).flat_map(Test::columns))
            .chain(alike().filter_map(|side| self.radius_column(side)))
    }

    /// Succeeds if both sides have the errors that the match needs, if it needs any.
    pub(crate) fn check_errors(&self) -> Result<()> {
        let Some(join) = &self.query.join else { return Ok(()) };
        self.query.uncertainty.check(join.find)?;
        let lacking = || self.sides().into_iter().find(|(_, layout)| !layout.motion.has_errors());
        match self.query.uncertainty.uses_errors().then(lacking).flatten() {
            Some((side, _)) => Err(invalid!(
                "the {side} side has no errors, which sigma and prior need; give error or ellipse with its table, or when its catalog is created"
            )),
            None => Ok(()),
        }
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
        if let AtEpoch::Year(year) = at_epoch
            && !YEARS.contains(&year)
        {
            return Err(invalid!("at_epoch is {year}; {GIVE_A_YEAR}"));
        }
        for (side, layout) in self.sides() {
            let (motion, gives_epochs) = (&layout.motion, self.gives_epochs(side));
            if !motion.has(Quantity::Epoch) && (gives_epochs || motion.changes_with_time()) {
                let other = if gives_epochs { ", or give its year as at_epoch" } else { "" };
                return Err(invalid!(
                    "the {side} side has no epoch, which a match with proper motion needs; give epoch with its table, or when its catalog is created{other}"
                ));
            }
            if gives_epochs || motion.changes_with_time() {
                check_epoch_is_its_own(layout)
                    .map_err(|error| error.within(format_args!("the {side} side")))?;
            }
            if gives_epochs {
                continue;
            }
            self.check_none_is_overlooked(side)?;
            for (&quantity, &column) in &motion.columns {
                scale_of(quantity, layout.schema.field(column))?;
            }
        }
        if !self.layouts.iter().any(|layout| layout.motion.changes_with_time()) {
            return Err(invalid!(
                "at_epoch is given, but neither side has proper motions; give pm with a table or when its catalog is created, or leave at_epoch out"
            ));
        }
        Ok(())
    }

    fn check_none_is_overlooked(&self, side: Side) -> Result<()> {
        let layout = &self.layouts[side as usize];
        if has_overlooked_motion(layout)? {
            DeclaredMotion::check_none_is_text(&layout.schema)
                .map_err(|error| error.within(format_args!("the {side} side")))?;
            if has_unnamed_motions(layout) {
                return Err(invalid!(
                    "the {side} side has columns that were its proper motions where it came from; name them as pm, with an epoch, when you match or ingest the table, or leave them out if its rows are to stay put"
                ));
            }
            return Err(invalid!(
                "the {side} catalog has columns of proper motion, but was not created with pm, which cannot be added later; ingest its rows into a new catalog"
            ));
        }
        Ok(())
    }
}
