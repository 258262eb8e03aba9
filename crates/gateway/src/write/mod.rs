//! The write path: how a batch gets from a sender onto the nodes and into the ledger.
//!
//! There is one pipeline: admit, stage, publish, receipt. The routes differ only in the staging.
//!
//! | rows | admitted in | staged by |
//! |---|---|---|
//! | a large batch or a part, through the gateway | [`admit`] | [`cells`] |
//! | small batches | [`admit`] | [`group`], in a shared log segment |
//! | batches that ask for objects | [`admit`] | [`group`], after their [`association`] |
//! | a seed or a merge of objects | [`admit`], [`merging`] | [`cells`], and is published as one of the [`object_edits`] |
//! | a visit that goes straight to the nodes | [`orders`] | its sender, who brings vouchers to [`handover`] |
//! | a withdrawal, and what an upsert withdraws | [`withdrawing`] | [`look_ups`], as tombstones |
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
mod found_rows;
mod group;
mod group_line;
mod handover;
mod headings;
mod ingest;
mod look_ups;
mod merging;
mod object_edits;
mod objects;
mod orders;
mod own_columns;
mod pacing;
mod relief;
mod repeats;
mod reruns;
mod restore;
mod save;
mod seeded_ids;
mod settling;
mod shares;
mod taken_out;
mod turns;
mod waiting;
mod withdrawing;
mod withdrawn_ids;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use skyweave_error::Result;
use skyweave_protocol::{Hints, Ingest};

use self::fits::Fits;
use self::group::Groups;
use self::pacing::Pacing;
use self::relief::Relief;
use self::shares::Shares;
use self::turns::LocalTurns;
use self::waiting::Watches;
use crate::read::Reader;
use crate::receipt::{Arrival, Receipts, Wait};
use crate::replication::Stager;
use crate::sharing::{Admission, Admitted, Desk};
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
    admission: Admission,
    fits: Fits,
    groups: Groups,
    pacing: Pacing,
    relief: Relief,
    shares: Shares,
    turns: LocalTurns,
    watches: Arc<Watches>,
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
        let admission = Admission::new(view.settings.most_batches);
        let (groups, pacing, shares, turns, proposed_heading_bytes) = Default::default();
        Self {
            view,
            desk,
            sorter,
            stager,
            reader,
            receipts,
            flushing,
            admission,
            fits: Fits::default(),
            groups,
            pacing,
            relief: Relief::default(),
            shares,
            turns,
            watches: Arc::default(),
            proposed_heading_bytes,
        }
    }

    /// Waits until there is room for some work of `user`. Every kind of write begins with this.
    pub(crate) async fn take_place(&self, user: Arc<str>, hints: Hints) -> Result<Admitted> {
        self.admission.note_load(self.view.load());
        self.admission.admit(user, hints).await
    }

    /// Lets a batch in, once its catalog's flushing and merging allow that and there is room.
    ///
    /// A backlog is held back in its places, so that it comes more slowly. Before them, its senders
    /// would only keep more under way, until the catalog's live batches were refused as well.
    async fn arrive(&self, ingest: &Ingest) -> Result<Arrival> {
        let wait = Wait::begin(ingest.waited);
        if ingest.hints.is_backlog {
            let arrival = self.arrive_after(wait, ingest).await?;
            return self.pace(ingest).await.map(|()| arrival);
        }
        self.pace(ingest).await?;
        self.arrive_after(wait, ingest).await
    }

    /// The same, for a batch that adds nothing.
    async fn arrive_after(&self, wait: Wait, ingest: &Ingest) -> Result<Arrival> {
        let user = ingest.author.as_ref().map(|author| author.user.clone());
        Ok(Arrival::new(wait, self.take_place(user.unwrap_or_default(), ingest.hints).await?))
    }
}
