//! The write path: how a batch gets from a sender onto the nodes and into the ledger.
//!
//! There is one pipeline: admit, stage, publish, receipt. The routes differ only in the staging.
//!
//! | rows | admitted in | staged by |
//! |---|---|---|
//! | a large batch or a part, through the gateway | [`admit`] | [`cells`] |
//! | small batches | [`admit`] | [`group`], in a shared log segment |
//! | batches that ask for objects | [`admit`] | [`group`], after their [`association`] |
//! | a visit that goes straight to the nodes | [`orders`] | its sender, who brings vouchers to [`handover`] |
//! | an answer that is saved | [`save`] | the nodes that make it |
//!
//! All are published by [`commit`], and a batch then gets its [receipt](crate::receipt).

mod admit;
mod association;
mod assuming;
mod candidates;
mod cells;
mod changes;
mod commit;
mod fits;
mod group;
mod group_line;
mod handover;
mod headings;
mod ingest;
mod objects;
mod orders;
mod pacing;
mod repeats;
mod reruns;
mod restore;
mod save;
mod settling;
mod shares;
mod traffic;
mod turns;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_protocol::Priority;
use skyweave_runtime::workers::take_turn;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::fits::Fits;
use self::group::Groups;
use self::pacing::Pacing;
use self::shares::Shares;
use self::traffic::Traffic;
use self::turns::LocalTurns;
use crate::read::Reader;
use crate::receipt::{Arrival, Receipts, Wait};
use crate::replication::Stager;
use crate::sharing::{Desk, WAIT_FOR_A_TURN};
use crate::sorting::Sorter;
use crate::upkeep::flushing::Flushing;
use crate::view::View;

pub(crate) struct Writer {
    view: Arc<View>,
    desk: Arc<Desk>,
    sorter: Arc<Sorter>,
    stager: Stager,
    reader: Arc<Reader>,
    receipts: Arc<Receipts>,
    flushing: Arc<Flushing>,
    /// Places for each priority, so that loads and look-ups never take those of visits.
    places: [Arc<Semaphore>; 2],
    fits: Fits,
    groups: Groups,
    pacing: Pacing,
    shares: Shares,
    traffic: Traffic,
    turns: LocalTurns,
    /// What the columns take of the new catalogs that are being proposed.
    proposed_heading_bytes: Arc<AtomicUsize>,
}

impl Writer {
    pub(crate) fn new(
        (view, desk, sorter, stager): (Arc<View>, Arc<Desk>, Arc<Sorter>, Stager),
        reader: Arc<Reader>,
        receipts: Arc<Receipts>,
        flushing: Arc<Flushing>,
    ) -> Self {
        let places = [(); 2].map(|()| Arc::new(Semaphore::new(view.settings.most_batches)));
        let (groups, pacing, shares, traffic, turns, proposed_heading_bytes) = Default::default();
        Self {
            view,
            desk,
            sorter,
            stager,
            reader,
            receipts,
            flushing,
            places,
            fits: Fits::default(),
            groups,
            pacing,
            shares,
            traffic,
            turns,
            proposed_heading_bytes,
        }
    }

    pub(crate) async fn take_place(&self) -> Result<OwnedSemaphorePermit> {
        let calls = &self.places[Priority::current() as usize];
        take_turn(calls, 1, WAIT_FOR_A_TURN).await.ok_or_else(|| {
            Error::overloaded("the gateway has too many batches; try again, or send fewer at once")
        })
    }

    /// Admits a batch whose sender has `waited` for some time already.
    async fn arrive(&self, waited: Duration) -> Result<Arrival> {
        let wait = Wait::begin(waited);
        Ok(Arrival::new(wait, self.take_place().await?))
    }
}
