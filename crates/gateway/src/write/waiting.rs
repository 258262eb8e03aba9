//! Waiting for the [turns](super::turns) of others, and ending those that are not in use any more.
//!
//! A gateway watches each turn once, however many of its calls wait for that. The watch outlives them,
//! so the turn of a gateway that has died ends even if every caller gives up sooner.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Entry, Ids, Queueing, Reservation, State, Turn};
use skyweave_protocol::Priority;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Writer;
use crate::view::roster::Roster;

/// A gateway says this often that it still needs its turn.
pub(super) const RENEW_EVERY: Duration = Duration::from_millis(500);

/// Others end a turn of which they hear nothing for so long. That is sooner for rows, whose turns
/// hold up plain batches as well.
const MOST_SILENCE_FOR_OBJECTS: Duration = Duration::from_secs(4);
const MOST_SILENCE_FOR_ROWS: Duration = Duration::from_secs(2);

/// Release 0.6 never renewed a reservation, and usually needed it for some milliseconds.
const LONGEST_RESERVATION: Duration = Duration::from_millis(500);

const LEAST_TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(2);

/// The watches of one gateway, by the ids of their turns.
#[derive(Default)]
pub(super) struct Watches(Mutex<BTreeMap<u128, Watch>>);

#[derive(Clone)]
struct Watch {
    /// Has the turn ended, although it is still being renewed.
    overdue: CancellationToken,
    ended: Shared<BoxFuture<'static, Result<()>>>,
}

impl Watch {
    /// Waits for the end of the turn, and brings that about once `patience` has run out.
    async fn outwait(self, patience: Duration) -> Result<()> {
        if timeout(patience, self.ended.clone()).await.is_err() {
            self.overdue.cancel();
        }
        self.ended.await
    }
}

impl Writer {
    /// Waits for the withdrawals and upserts that have queued for any of these `ids` of `catalog`. Those
    /// that queue later are not waited for, so a plain batch needs no turn of its own.
    pub(super) async fn give_way(&self, catalog: &str, ids: Ids) -> Result<()> {
        let ahead = self.view.roster.ledger.look_at(|state| state.turns.for_any_of(catalog, ids));
        if ahead.is_empty() {
            return Ok(());
        }
        metrics::counter!("skyweave_batches_held_up_total").increment(1);
        // All are watched from now on, for several gateways may have died together.
        for (watch, turn) in Vec::from_iter(ahead.iter().map(|turn| (self.watch(turn), turn))) {
            watch.outwait(turn.patience).await?;
        }
        Ok(())
    }

    /// Waits until the turn `ahead` has ended. It ends that itself if it takes too long, or is not renewed.
    pub(super) async fn outwait(&self, ahead: &Turn) -> Result<()> {
        self.watch(ahead).outwait(ahead.patience).await
    }

    /// The same for any reservation that release 0.6 has made of these `ids` of `catalog`.
    pub(super) async fn outwait_reservation(&self, catalog: &str, ids: Ids) -> Result<()> {
        let name = catalog.to_owned();
        let standing = move |state: &State| state.reservation_of(&name, ids);
        let Some(old) = self.view.roster.ledger.look_at(&standing) else { return Ok(()) };
        let sign = move |state: &State| standing(state).filter(|of| *of == old);
        let end = Entry::Reserve(Reservation { ids: Ids::NONE, ..old });
        match self.watch_for(old.number.into(), sign, (LONGEST_RESERVATION, end)).ended.await {
            // Another has taken its place.
            Err(refusal) if refusal.what_is_stale().is_some() => Ok(()),
            ended => ended,
        }
    }

    fn watch(&self, &Turn { id, ids, .. }: &Turn) -> Watch {
        let silence = ids.map_or(MOST_SILENCE_FOR_OBJECTS, |_| MOST_SILENCE_FOR_ROWS);
        let sign = move |state: &State| Some(state.turns.get(id)?.patience);
        self.watch_for(id, sign, (silence, Entry::Turn(Queueing::End(id))))
    }

    /// The watch of whatever has this `id`. It is begun if there is none.
    fn watch_for<Sign: PartialEq + Send + Sync + 'static>(
        &self,
        id: u128,
        sign: impl Fn(&State) -> Option<Sign> + Send + Sync + 'static,
        ending: (Duration, Entry),
    ) -> Watch {
        let begin = || {
            let (roster, all) = (self.view.roster.clone(), self.watches.clone());
            let overdue = CancellationToken::new();
            let is_overdue = overdue.clone();
            let watching = Priority::High.runtime().spawn(async move {
                let ended = keep_watch(&roster, sign, ending, &is_overdue).await;
                all.0.lock().remove(&id);
                ended
            });
            let ended = watching.map(|joined| joined.map_err(Error::internal)?);
            Watch { overdue, ended: ended.boxed().shared() }
        };
        self.watches.0.lock().entry(id).or_insert_with(begin).clone()
    }
}

/// Lasts until the ledger has no `sign` of a turn. If that does not change for some `silence`, or the
/// turn is `overdue`, this proposes its `end`.
async fn keep_watch<Sign: PartialEq>(
    roster: &Roster,
    sign: impl Fn(&State) -> Option<Sign>,
    (silence, end): (Duration, Entry),
    overdue: &CancellationToken,
) -> Result<()> {
    while let last @ Some(_) = roster.ledger.look_at(&sign) {
        let news = async {
            while roster.ledger.look_at(&sign) == last {
                roster.next().await?;
                sleep(LEAST_TIME_BETWEEN_LOOKS).await;
            }
            Ok::<_, Error>(())
        };
        match overdue.run_until_cancelled(timeout(silence, news)).await {
            Some(Ok(heard)) => heard?,
            _ => return roster.record(&end).await.map(drop),
        }
    }
    Ok(())
}
