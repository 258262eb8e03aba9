//! Slowing, and then refusing, the senders of batches that make too many small segments.
//!
//! [`crate::view::debt`] says what is too many. An embedded store never counts, and so refuses nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::State;
use skyweave_protocol::{Ingest, Withdraws};
use skyweave_sky::Cell;
use tokio::time::sleep;

use super::Writer;
use crate::view::census::LEAST_FREE_BYTES;
use crate::view::debt::{Addition, Arriving, Debt, SMALL_BYTES, Standing};

/// How long a batch is held back when its catalog is just short of its limit.
const LONGEST_DELAY: Duration = Duration::from_secs(1);

/// Counting gets only a small part of a gateway's processor time.
const COUNT_EVERY: Duration = Duration::from_millis(500);
const REST_PER_COUNT: u32 = 20;

#[derive(Default)]
pub(super) struct Pacing {
    counted: Mutex<Option<Arc<Debt>>>,
    /// For each name, the small segments that this gateway is staging or committing.
    arriving: Mutex<BTreeMap<String, usize>>,
}

/// A batch's small segments count as owed until this is dropped, by when the ledger knows of them.
pub(super) struct Credit<'a> {
    pacing: &'a Pacing,
    name: &'a str,
    small: usize,
}

impl Drop for Credit<'_> {
    fn drop(&mut self) {
        let mut arriving = self.pacing.arriving.lock();
        if let Some(own) = arriving.get_mut(self.name) {
            *own -= self.small;
        }
        arriving.retain(|_, small| *small > 0);
    }
}

impl Pacing {
    /// How `name` stands before a batch with so many `small` segments, and the credit for those.
    fn reserve<'a>(
        &'a self,
        state: &State,
        name: &'a str,
        small: usize,
    ) -> (Option<Standing>, Credit<'a>) {
        let before = {
            let mut arriving = self.arriving.lock();
            let all = arriving.values().sum();
            let own = arriving.entry(name.to_owned()).or_default();
            *own += small;
            Arriving { own: *own - small, all }
        };
        let counted = self.counted.lock().clone();
        let standing = counted.map(|debt| debt.standing(state, name, before));
        (standing, Credit { pacing: self, name, small })
    }
}

impl Writer {
    /// Counts the small segments again and again, for as long as the process lives.
    pub(crate) async fn keep_counting_debt(&self) {
        let mut took = Duration::ZERO;
        loop {
            sleep(COUNT_EVERY.max(took * REST_PER_COUNT)).await;
            if !self.view.is_enrolled() {
                continue;
            }
            let (state, upkeep) = (self.view.roster.ledger.known(), self.view.settings.upkeep);
            metrics::gauge!("skyweave_late_batches").set(self.view.late_batches(&state) as f64);
            let inventory = self.view.roster.inventory.clone();
            let count = move || inventory.at(&state, |totals| Debt::count(&state, totals, &upkeep));
            let Ok((debt, cost)) = self.view.workers.costed_in_background(count).await else {
                continue;
            };
            metrics::gauge!("skyweave_unmerged_segments").set(debt.unmerged() as f64);
            metrics::gauge!("skyweave_scattered_segments").set(debt.scattered() as f64);
            metrics::gauge!("skyweave_scattered_segments_limit").set(debt.most_scattered() as f64);
            metrics::gauge!("skyweave_tail_segments").set(debt.tails().0 as f64);
            metrics::gauge!("skyweave_tail_bytes").set(debt.tails().1 as f64);
            metrics::gauge!("skyweave_slowed_catalogs").set(debt.slowed().count() as f64);
            (*self.pacing.counted.lock(), took) = (Some(Arc::new(debt)), cost);
        }
    }

    /// Holds a batch back, or refuses it, if its catalog is behind with merging.
    pub(super) async fn pace(&self, ingest: &Ingest) -> Result<()> {
        let state = self.view.roster.ledger.known();
        let (standing, _) = self.pacing.reserve(&state, &ingest.catalog, 0);
        let slowing = standing.map_or(0.0, |it| it.slowing(ingest.hints.is_backlog));
        if slowing == 0.0 || self.is_key_used(state.clone(), ingest).await? {
            return Ok(());
        }
        self.check_debt(ingest, standing, Addition::default()).await?;
        let delay = LONGEST_DELAY.mul_f64(slowing * slowing);
        metrics::counter!("skyweave_slowed_batches_total").increment(1);
        sleep(delay).await;
        Ok(())
    }

    /// Allows a batch to add segments for these cells and of these sizes, or refuses it.
    pub(super) async fn grant_credit<'a>(
        &'a self,
        ingest: &'a Ingest,
        segments: impl Iterator<Item = (Cell, u64)>,
    ) -> Result<Credit<'a>> {
        let small = segments.filter(|&(_, bytes)| bytes <= SMALL_BYTES);
        let added: Addition = small.map(|(cell, _)| cell).collect();
        let (standing, credit) =
            self.pacing.reserve(&self.view.roster.ledger.known(), &ingest.catalog, added.small);
        self.check_debt(ingest, standing, added).await.map(|()| credit)
    }

    /// Why a visit would be refused as things stand, if it `added` so much.
    pub(super) fn refusal_for_debt(
        &self,
        state: &State,
        name: &str,
        added: Addition,
    ) -> Option<Error> {
        let (standing, _) = self.pacing.reserve(state, name, 0);
        refusal(standing?, name, added)
    }

    async fn check_debt(
        &self,
        ingest: &Ingest,
        standing: Option<Standing>,
        added: Addition,
    ) -> Result<()> {
        let Some(refusal) = standing.and_then(|of| refusal(of, &ingest.catalog, added)) else {
            return Ok(());
        };
        // Full nodes merge nothing until they have room, which a withdrawal may be meant to make.
        let members = self.view.roster.ledger.known().members;
        let is_full = |(node, _)| !self.view.roster.has_room(&members, node, LEAST_FREE_BYTES);
        if ingest.withdraws == Withdraws::Listed && members.iter().any(is_full) {
            return Ok(());
        }
        // A batch that is stored must get its receipt, though another gateway has only just taken it.
        if self.is_key_used(self.view.latest().await?.into_state(), ingest).await? {
            return Ok(());
        }
        metrics::counter!("skyweave_overloads_total").increment(1);
        Err(refusal)
    }

    /// Whether `ingest` is a repeat or a conflict, neither of which adds a segment.
    async fn is_key_used(&self, state: State, ingest: &Ingest) -> Result<bool> {
        let Ingest { catalog, key, part, .. } = ingest;
        let state = self.view.keys.recall_batch(state, (catalog, key, &[])).await?;
        Ok(!matches!(state.catalogs.earlier(catalog, key, *part), Ok(None)))
    }
}

fn refusal(standing: Standing, name: &str, added: Addition) -> Option<Error> {
    // Like a full disk, and unlike an overload, this does not pass by itself.
    if !standing.will_have_room_for(added) {
        let small = added.small;
        return Some(Error::unavailable(format!(
            "the cluster has too many small segments that cannot be merged, and this batch would add {small}; \
             drop the small catalogs that are not needed, and then expire the versions that still have them"
        )));
    }
    (standing.is_at_its_limit() || !standing.has_room_for(added)).then(|| {
        Error::overloaded(format!(
            "the batches of '{name}' come faster than segments are merged; try again, or send fewer and larger batches"
        ))
    })
}
