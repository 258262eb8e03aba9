//! Withdrawing rows by their ids, alone or in the version that stores others in their place.
//!
//! A gateway looks the rows up, and stages their [tombstones](crate::Tombstones). The commit is void
//! if anything has come since that look which may have changed its answer, so racing calls act as if
//! they had come one at a time. A gateway that keeps losing asks for a [turn](crate::Turn).

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, Stale, invalid};
use skyweave_store::Epoch;

use crate::{
    Catalog, Catalogs, Commit, IdList, Ids, Layout, Level, OwnerId, Position, Segment, State,
    Version, Versions, conflict,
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
    /// The number of any [`Reservation`](crate::Reservation) that release 0.6 made for it.
    pub reservation: u64,
    /// The id of its [turn](crate::Turn). From level 2 on, that ends if it is committed.
    #[serde(default)]
    pub turn: u128,
}

/// The rows of earlier versions that a batch's own version no longer has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hidden {
    /// How many they are.
    pub rows: u64,
    /// Their ids, if the batch is a withdrawal or an upsert. Objects that have only moved are not listed.
    pub ids: Option<IdList>,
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
    /// False only if a look-up in the catalog called `name` would still find the rows of `withdrawal`.
    pub fn may_have_outdated(&self, name: &str, withdrawal: &Withdrawal) -> bool {
        let Withdrawal { looked_at, sought, ref rows_by_batch, ref tombstones, .. } = *withdrawal;
        let has_changed = |catalog: &Catalog| {
            catalog.may_have_changed(sought, looked_at)
                || rows_by_batch.iter().any(|&(batch, _)| catalog.is_retracted(batch))
        };
        self.catalogs.get(name).map_or(!tombstones.is_empty(), has_changed)
    }

    /// Refuses a commit whose ids are reserved for another, or whose look-up may no longer hold.
    pub(crate) fn check_withdrawal(&self, name: &str, commit: &Commit) -> Result<()> {
        self.check_not_reserved(name, commit)?;
        let Some(withdrawal) = commit.withdrawal.as_deref() else { return Ok(()) };
        let is_stored = withdrawal.tombstones.is_empty()
            || self.calendar.admit(withdrawal.epoch).is_ok()
                && self.check_safe(&withdrawal.tombstones, withdrawal.since).is_ok();
        // Visits change objects of every id, so an edit of those is judged by where they are.
        let is_stale = commit.edit.is_none() && self.may_have_outdated(name, withdrawal);
        if is_stale || !is_stored { Err(rows_changed()) } else { Ok(()) }
    }

    /// Does what is left to do once `withdrawal` has been committed to the catalog called `name`.
    pub(crate) fn conclude_withdrawal(&mut self, name: &str, withdrawal: &Withdrawal) {
        withdrawal.tombstones.iter().for_each(|segment| self.tiling.refine_to(segment.cell));
        if self.level >= Level::SECOND {
            self.turns.end(withdrawal.turn);
        } else {
            self.end_reservation(name, withdrawal.reservation);
        }
    }
}

/// The verdict on a commit that must wait for a reservation, or whose rows must be looked up again.
pub fn rows_changed() -> Error {
    Error::stale(Stale::Rows, "other calls were changing rows with these ids; send it again")
}
