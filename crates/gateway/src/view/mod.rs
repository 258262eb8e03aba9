//! What a gateway knows of its cluster: the ledger's state, which nodes answer, and old keys' records.
//!
//! Every other part of the gateway holds the [`View`], and reaches the ledger and the nodes through it.

pub(crate) mod census;
pub(crate) mod coarse;
pub(crate) mod debt;
mod enrolment;
mod eras;
pub(crate) mod gathering;
pub(crate) mod inventory;
pub(crate) mod keys;
mod lateness;
pub(crate) mod latest;
pub(crate) mod leases;
pub(crate) mod listing;
pub(crate) mod load;
pub(crate) mod names;
mod retention;
pub(crate) mod room;
pub(crate) mod roster;
pub(crate) mod speed;
mod times;

use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Digest, Layout, Ledger, Members, Placement, Segment, State, Time, Version};
use skyweave_protocol::Connect;
use skyweave_runtime::Workers;
use skyweave_runtime::peers::read_from;
use skyweave_sky::TilingPolicy;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::Instant;

pub use self::eras::Opening;
use self::keys::Keys;
use self::roster::Roster;
pub use self::roster::{LARGEST_SKEW, Surroundings};
use crate::Settings;

/// No more segments than this wait in memory, however slow the caller is.
pub(crate) const READS_AT_ONCE: usize = 8;

pub(crate) struct View {
    pub(crate) roster: Arc<Roster>,
    pub(crate) keys: Arc<Keys>,
    pub(crate) workers: Workers,
    pub(crate) settings: Settings,
    load: load::Load,
    enrolled: OnceCell<()>,
    /// Only an embedded store has this.
    opening: OnceLock<Opening>,
    /// When that last looked for batches that have come of age. This is held meanwhile.
    last_retracted: Mutex<Option<(Instant, Time)>>,
    /// Why the last look could not retract all of them.
    retention_faults: parking_lot::Mutex<Vec<String>>,
}

impl View {
    pub(crate) fn new(
        ledger: Ledger,
        connect: Connect,
        workers: Workers,
        settings: Settings,
    ) -> Self {
        let roster =
            Arc::new(Roster::new(ledger, connect, settings.nodes.clone()).named(&settings.name));
        let keys = Arc::new(Keys::new(roster.clone()));
        Self {
            roster,
            keys,
            workers,
            settings,
            load: load::Load::default(),
            enrolled: OnceCell::new(),
            opening: OnceLock::new(),
            last_retracted: Mutex::default(),
            retention_faults: Default::default(),
        }
    }

    /// Whether its callers are in this process, and nothing runs in the background.
    pub(crate) fn is_embedded(&self) -> bool {
        self.opening.get().is_some()
    }

    pub(crate) fn tiling_policy(&self, state: &State) -> TilingPolicy {
        let policy = self.settings.tiling.beside(state.catalogs.margins());
        policy.on_nodes(state.members.serving().count())
    }

    /// Reads from whichever holder has a sound copy, and gives the columns their names.
    pub(crate) async fn read_whole(
        &self,
        members: &Members,
        layout: &Layout,
        segment: &Segment,
    ) -> Result<RecordBatch> {
        let mut nodes: Vec<_> = segment.holders.iter().map(|holder| holder.node).collect();
        nodes.sort_by_key(|&node| Placement::affinity(segment.cell, node));
        let peers = nodes.into_iter().map(|node| self.roster.peer(members, node));
        let columns = read_from(peers.collect::<Result<_>>()?, &(segment.id, None)).await?;
        RecordBatch::try_new(layout.schema_of(segment.has_version_column()), columns)
            .map_err(Error::internal)
    }
}

/// The digest of the catalogs at each of `versions`, for a store that has no gateway yet.
pub async fn digests_at(
    ledger: Ledger,
    node: Connect,
    versions: &[Version],
) -> Result<Vec<Result<Digest>>> {
    let state = ledger.latest().await?;
    let keys = Keys::new(Arc::new(Roster::new(ledger, node, Vec::new())));
    let mut digests = Vec::new();
    for &version in versions {
        let digest = async {
            state.check_version(version)?;
            keys.recall_totals(state.clone(), version).await?.digest_at(version)
        };
        digests.push(digest.await);
    }
    Ok(digests)
}
