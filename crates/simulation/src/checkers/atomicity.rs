//! An ingest may be delayed or refused, but is never half-applied, and a refusal is for ever.
//!
//! That a batch is whole in every answer follows from exactness, for the model has no halves.

use std::sync::Arc;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Change, Version};
use skyweave_protocol::{Ingest, Receipt, Withdraws};

use super::Promise;
use super::surveys::{has_used_id, has_withdrawn_id};
use super::withdrawals::lacks_an_id;
use crate::history::{Parcel, Sending, Step};
use crate::world::World;

pub(crate) fn on_send(world: &World, parcel: &Arc<Parcel>) {
    let new = Sending { parcel: parcel.clone(), may_commit: true, committed_at: Vec::new() };
    world.history.lock().sendings.entry(parcel.name()).or_insert(new).may_commit = true;
}

pub(crate) fn on_step(world: &World, step @ Step { before, after, .. }: &Step) {
    if after.version().0 > before.version().0 + 1 {
        let how =
            format!("one change led from version {} to {}", before.version(), after.version());
        world.trace.violate(Promise::Atomicity, how);
    }
    let Some((entry, commit)) = step.batch() else { return };
    let (mut history, key) = (world.history.lock(), &commit.key);
    if after.version() == before.version() || history.keepsake_of(commit).is_some() {
        return;
    }
    if !history.sending_of(commit).may_commit {
        world.trace.violate(Promise::Atomicity, format_args!("{key} landed after its last word"));
    }
    let batches = history.at(before.version()).get(&entry.catalog).cloned().unwrap_or_default();
    for old in &history.sending_of(commit).parcel.replaces {
        world.trace.count("batches replaced", 1);
        if batches.get(old).is_none_or(|old| old.is_retracted) {
            world.trace.violate(Promise::Atomicity, format_args!("{key} replaced no batch {old}"));
        }
    }
}

/// A retraction or a drop has taken out, by `version`, all that was there when it was asked for.
pub(crate) fn on_change(world: &World, change: &Change, asked_at: Version, version: Version) {
    let (catalog, key) = match change {
        Change::Retract { catalog, key } => (catalog, Some(key)),
        Change::Drop(catalog) => (catalog, None),
        _ => return,
    };
    let batches = world.history.lock().at(version).get(catalog).cloned().unwrap_or_default();
    let mut meant = batches.iter().filter(|(other, _)| key.is_none_or(|key| key == *other));
    if meant.any(|(_, batch)| batch.version <= asked_at && !batch.is_retracted) {
        world.trace.violate(Promise::Atomicity, format_args!("{change:?} left rows in {version}"));
    }
}

/// The `ingest` of `parcel`, which began when the latest version was `asked_at`, has ended.
pub(crate) fn on_result(
    world: &World,
    parcel: &Arc<Parcel>,
    ingest: &Ingest,
    asked_at: Version,
    result: &Result<Receipt>,
) {
    let (mut history, key) = (world.history.lock(), &parcel.key);
    let batch_at = |version| history.at(version).get(&parcel.catalog)?.get(key).cloned();
    let is_ours = |of: &Arc<Parcel>| Arc::ptr_eq(of, parcel);
    let is_stored =
        batch_at(history.state.version()).is_some_and(|of| of.parcels.iter().any(is_ours));
    let is_retracted = |receipt: &Receipt, version| {
        batch_at(version).is_some_and(|of| of.version == receipt.version && of.is_retracted)
    };
    let has_rival = |other: &Sending| {
        other.parcel.key == *key && other.parcel.part == parcel.part && !is_ours(&other.parcel)
    };
    let was_retracted = |old: &String| {
        (asked_at.0..=history.state.version().0).any(|at| {
            let batches = history.at(Version(at)).get(&parcel.catalog).cloned();
            batches.is_some_and(|batches| batches.get(old).is_some_and(|old| old.is_retracted))
        })
    };
    let is_true = match result {
        Ok(receipt) if receipt.parts_awaited > 0 => {
            history.sendings[&parcel.name()].committed_at.iter().any(|&at| at <= receipt.version)
        }
        Ok(receipt) => batch_at(receipt.version).is_some_and(|batch| {
            batch.version == receipt.version
                && batch.parcels.iter().any(is_ours)
                && batch.rows().count() as u64 == receipt.rows
                && match receipt.retracted {
                    Some(at) => {
                        is_retracted(receipt, at) && !is_retracted(receipt, Version(at.0 - 1))
                    }
                    None => !is_retracted(receipt, asked_at),
                }
        }),
        Err(Error::Conflict(_)) if !is_stored && parcel.replaces.iter().any(was_retracted) => {
            world.trace.count("replacements that came too late", 1);
            true
        }
        Err(Error::Conflict(why)) if why.contains("is in use") => {
            let mut versions = (asked_at.0..=history.state.version().0).map(Version);
            world.trace.count("seeds of ids in use", 1);
            !is_stored && versions.any(|at| has_used_id(&history, parcel, at))
        }
        Err(Error::Conflict(why)) if why.contains("a withdrawn object") => {
            let mut versions = (asked_at.0..=history.state.version().0).map(Version);
            world.trace.count("seeds of withdrawn ids", 1);
            !is_stored && versions.any(|at| has_withdrawn_id(&history, parcel, at))
        }
        Err(Error::Conflict(_)) => history.sendings.values().any(has_rival),
        Err(Error::Unavailable(_)) => !is_stored,
        Err(Error::NotFound(why))
            if why.contains("nothing was withdrawn") || why.contains("nothing was merged") =>
        {
            let mut versions = (asked_at.0..=history.state.version().0).map(Version);
            world.trace.count("withdrawals of unknown ids", 1);
            !is_stored && versions.any(|at| lacks_an_id(&history, parcel, at))
        }
        Err(Error::NotFound(_) | Error::OutcomeUnknown(_)) => true,
        Err(Error::InvalidInput(why)) if why.contains("is a withdrawal") => {
            let is_replaced = |other: &Parcel| {
                other.withdraws == Withdraws::Listed && parcel.replaces.contains(&other.key)
            };
            !is_stored && history.sendings.values().any(|other| is_replaced(&other.parcel))
        }
        Err(Error::InvalidInput(_)) => {
            // A batch that is sent again is matched as of its own version.
            let since = batch_at(asked_at).map_or(asked_at, |batch| batch.version);
            history.was_saved_since(&parcel.catalog, asked_at)
                || ingest.matches.iter().any(|of| history.was_saved_since(&of.catalog, since))
        }
        Err(Error::Cancelled(why)) => {
            let search = format!("associate batch '{key}' of {}", parcel.catalog);
            let mut runs = history.cancelled.iter().zip(&history.cancelled_work);
            !is_stored && runs.any(|(id, work)| why.contains(id) && *work == search)
        }
        Err(Error::Denied(_)) => false,
    };
    if !is_true {
        let told = result.as_ref().map(|receipt| (receipt.version, receipt.rows));
        world.trace.violate(Promise::Atomicity, format_args!("{key} was falsely told {told:?}"));
    }
    // A part that lingers may begin its load again, if that has been given up meanwhile.
    let is_final = match result {
        Ok(_) | Err(Error::Unavailable(_) | Error::Cancelled(_)) => parcel.part.is_none(),
        Err(Error::NotFound(_)) => !parcel.listed.is_empty(),
        Err(Error::Conflict(why)) => why.contains("is in use"),
        Err(_) => false,
    };
    history.sendings.entry(parcel.name()).and_modify(|sending| sending.may_commit = !is_final);
}
