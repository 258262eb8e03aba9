//! Withdrawing rows by their ids, alone or in the version that stores others in their place.
//!
//! A gateway looks the rows up, and stages their [tombstones](crate::Tombstones). The commit is void
//! if anything has come since that look which may have changed its answer, so racing calls act as if
//! they had come one at a time. A gateway that keeps losing may [reserve](Reservation) the ids.

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, Stale, invalid};
use skyweave_store::Epoch;

use crate::{
    Catalog, Catalogs, Commit, IdList, Ids, Layout, OwnerId, Position, Segment, State, Version,
    Versions, conflict,
};

/// The rows that a commit takes out of its catalog.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Withdrawal {
    /// The version at which they were looked up.
    pub looked_at: Version,
    /// The range of the ids that were looked for.
    pub sought: Ids,
    /// Those of the ids that had rows.
    pub ids: IdList,
    /// How many of the rows each batch had, in order of version.
    pub rows_by_batch: Vec<(Version, u64)>,
    /// Their tombstones, cut into cells. The versions of these are yet to be set.
    pub tombstones: Vec<Segment>,
    /// When those were staged.
    pub epoch: Epoch,
    /// Their copies were confirmed after this.
    pub since: Position,
    /// The number of any [`Reservation`] that was made for it.
    pub reservation: u64,
}

/// The rows of earlier versions that a batch's own version no longer has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hidden {
    /// How many they are.
    pub rows: u64,
    /// Their ids, if the batch is a withdrawal or an upsert. Objects that have only moved are not listed.
    pub ids: Option<IdList>,
}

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

impl Withdrawal {
    pub(crate) fn hidden(&self) -> Hidden {
        let rows = self.rows_by_batch.iter().map(|(_, rows)| rows).sum();
        Hidden { rows, ids: Some(self.ids.clone()) }
    }
}

impl Catalog {
    /// False only if no batch after `version` has brought or hidden rows with any of these `ids`.
    pub fn may_have_changed(&self, ids: Ids, version: Version) -> bool {
        let later = self.unfiled_records().rev().take_while(|of| of.batch.version > version);
        let mut theirs = later.flat_map(|of| {
            let hidden = of.batch.hidden.ids.as_ref().map(|ids| ids.range().unwrap_or(Ids::ANY));
            [of.batch.fingerprint.ids].into_iter().chain(hidden)
        });
        self.filed.through() > version || theirs.any(|theirs| !theirs.shared_with(ids).is_empty())
    }

    /// Succeeds unless `new` columns would give its ids another type than its tombstones have.
    pub fn check_keeps_ids(&self, new: &Layout, withdraws: bool) -> Result<()> {
        let [old, new] = [&*self.layout, new].map(|of| of.schema.field(of.id).data_type());
        if old != new && (withdraws || self.has_tombstones()) {
            return Err(invalid!(
                "the ids of catalog '{}' are {old}, and cannot become {new} once rows are withdrawn or upserted; send ids of that type",
                self.name
            ));
        }
        Ok(())
    }
}

impl Catalogs {
    /// Succeeds if what is stored under `key` is a withdrawal or an upsert just if the call that repeats it `withdraws`.
    pub fn check_has_withdrawn(&self, (name, key): (&str, &str), withdraws: bool) -> Result<()> {
        let has = self.batch(name, key)?.is_some_and(|batch| batch.hidden.ids.is_some());
        if has == withdraws { Ok(()) } else { Err(conflict(name, key)) }
    }

    /// Takes the rows of `withdrawal` out of the catalog `owner`, from `version` on.
    pub(crate) fn withdraw(&mut self, owner: OwnerId, withdrawal: &Withdrawal, version: Version) {
        if withdrawal.tombstones.is_empty() {
            return;
        }
        let versions = Versions::only(version);
        let index = &mut self.hide_in(owner, versions).segments;
        withdrawal
            .tombstones
            .iter()
            .for_each(|of| index.insert(Segment { versions, ..of.clone() }));
        let Catalog { name, hiding, sizes, .. } = &mut self.by_creation[&owner];
        hiding.last_withdrawal = version;
        // No batch of objects is ever retracted.
        if crate::is_companion(name) {
            return;
        }
        hiding.rows_by_withdrawal.insert(version, withdrawal.hidden().rows);
        for &(batch, rows) in &withdrawal.rows_by_batch {
            let earlier = hiding.rows_by_batch.get(&batch).unwrap_or_default();
            hiding.rows_by_batch.insert(batch, earlier + rows);
            sizes.iter_mut().for_each(|sizes| sizes.withdraw(batch, rows));
        }
    }
}

impl State {
    /// The reservation of any of these `ids` of the catalog called `name`.
    pub fn reservation_of(&self, name: &str, ids: Ids) -> Option<Reservation> {
        if self.reservations.is_empty() {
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

    /// Refuses a commit whose ids are reserved for another, or whose look-up may no longer hold.
    pub(crate) fn check_withdrawal(&self, name: &str, commit: &Commit) -> Result<()> {
        let Commit { fingerprint, withdrawal, .. } = commit;
        let own = withdrawal.as_ref().map(|of| of.reservation);
        if self.reservation_of(name, fingerprint.ids).is_some_and(|of| Some(of.number) != own) {
            return Err(rows_changed());
        }
        let Some(withdrawal) = withdrawal.as_deref() else { return Ok(()) };
        let Withdrawal { looked_at, sought, ref rows_by_batch, ref tombstones, .. } = *withdrawal;
        let has_changed = |catalog: &Catalog| {
            catalog.may_have_changed(sought, looked_at)
                || rows_by_batch.iter().any(|&(batch, _)| catalog.is_retracted(batch))
        };
        let is_stored = tombstones.is_empty()
            || self.calendar.admit(withdrawal.epoch).is_ok()
                && self.check_safe(tombstones, withdrawal.since).is_ok();
        // Visits change objects of every id, so an edit of those is judged by where they are.
        let is_stale = commit.edit.is_none()
            && self.catalogs.get(name).map_or(!tombstones.is_empty(), has_changed);
        if is_stale || !is_stored { Err(rows_changed()) } else { Ok(()) }
    }

    /// Does what is left to do once `withdrawal` has been committed to the catalog called `name`.
    pub(crate) fn conclude_withdrawal(&mut self, name: &str, withdrawal: &Withdrawal) {
        withdrawal.tombstones.iter().for_each(|segment| self.tiling.refine_to(segment.cell));
        let own = self.reservation_of(name, Ids::ANY);
        if let Some(own) = own.filter(|of| of.number == withdrawal.reservation) {
            self.reservations.remove(&own.catalog);
        }
    }
}

/// The verdict on a commit that must wait for a reservation, or whose rows must be looked up again.
pub fn rows_changed() -> Error {
    Error::stale(Stale::Rows, "other calls were changing rows with these ids; send it again")
}
