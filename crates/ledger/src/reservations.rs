//! The reservations by which release 0.6 kept ids free for a withdrawal.
//!
//! They count only at level 1. Later releases make none, and take [turns](crate::Turn) instead.

use serde::{Deserialize, Serialize};
use skyweave_error::Result;

use crate::{Commit, Ids, Level, OwnerId, State, rows_changed};

/// While this stands, no other batch with ids in its range is committed to its catalog.
///
/// No answer depends on it. Whoever has waited too long for it may end it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// The catalog.
    pub catalog: OwnerId,
    /// A random number, by which its withdrawal names it.
    pub number: u64,
    /// The range of ids. An entry in which this is empty ends the reservation.
    pub ids: Ids,
}

impl State {
    /// The reservation of any of these `ids` of the catalog called `name`.
    pub fn reservation_of(&self, name: &str, ids: Ids) -> Option<Reservation> {
        if self.reservations.is_empty() || self.level >= Level::SECOND {
            return None;
        }
        let reservation = self.reservations.get(&self.catalogs.get(name)?.id())?;
        Some(*reservation).filter(|of| !of.ids.shared_with(ids).is_empty())
    }

    /// Makes or ends a reservation. A catalog has one at a time.
    pub(crate) fn reserve(&mut self, new: Reservation) -> Result<()> {
        let standing = self.reservations.get(&new.catalog).map(|of| of.number);
        if standing.is_some_and(|number| number != new.number) {
            return Err(rows_changed());
        }
        self.reservations.insert(new.catalog, new);
        let stands = |(id, of): &(OwnerId, Reservation)| {
            !of.ids.is_empty() && self.catalogs.with_id(*id).is_some_and(|of| of.dropped.is_none())
        };
        self.reservations = self.reservations.clone().into_iter().filter(stands).collect();
        Ok(())
    }

    /// Refuses a commit whose ids are reserved for another.
    pub(crate) fn check_not_reserved(&self, name: &str, commit: &Commit) -> Result<()> {
        let own = commit.withdrawal.as_ref().map(|of| of.reservation);
        match self.reservation_of(name, commit.fingerprint.ids) {
            Some(other) if Some(other.number) != own => Err(rows_changed()),
            _ => Ok(()),
        }
    }

    /// Ends the reservation in the catalog called `name`, if it has this `number`.
    pub(crate) fn end_reservation(&mut self, name: &str, number: u64) {
        if let Some(own) = self.reservation_of(name, Ids::ANY).filter(|of| of.number == number) {
            self.reservations.remove(&own.catalog);
        }
    }
}
