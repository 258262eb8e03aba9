//! A node: it stores segments and answers units from them.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use async_trait::async_trait;
use futures::stream::{self, StreamExt, TryStreamExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Connect, Greeting, Node, Ping, Stage, Work, race};
use skyweave_query::{Piece, Slice};
use skyweave_store::{Scratch, SegmentId, StagingId, Store, batch_bytes, detach};

use crate::peers::{PATIENCE, Peers};
use crate::shelf::{Fetched, Shelf};
use crate::workers::blocking;
use crate::{Workers, telemetry};

/// Other nodes' segments are kept on disk up to this size, since neighbouring units want the same.
const FETCHED_BYTES: u64 = 1 << 30;

const FETCHES_AT_ONCE: usize = 4;

/// Segments this small stay in memory when fetched: a file for each would cost more than it saves.
const SMALL_SEGMENT_BYTES: usize = 1 << 20;

/// A segment, and which of its columns.
type Wanted = (SegmentId, Vec<usize>);

/// A node over one folder.
pub struct StorageNode {
    name: String,
    rack: String,
    store: Arc<Store>,
    workers: Workers,
    peers: Option<Peers>,
    spill: Arc<Scratch>,
    fetched: Cache<Wanted, RecordBatch, ByCost>,
}

#[derive(Clone)]
struct ByCost;

impl Weighter<Wanted, RecordBatch> for ByCost {
    /// Memory is dearer than disk, and even an empty segment takes some.
    fn weight(&self, _: &Wanted, rows: &RecordBatch) -> u64 {
        let bytes = batch_bytes(rows);
        (if bytes > SMALL_SEGMENT_BYTES { bytes } else { 8 * (bytes + 1024) }) as u64
    }
}

impl StorageNode {
    /// Opens the node's store in `folder`. With `connect`, it fetches segments that it lacks.
    /// Without, it is an embedded node, whose folder other processes may be using too.
    pub fn open(
        name: &str,
        rack: &str,
        folder: &Path,
        workers: Workers,
        connect: Option<Connect>,
    ) -> Result<Self> {
        Ok(Self {
            name: name.to_owned(),
            rack: rack.to_owned(),
            store: Arc::new(Store::open(folder, connect.is_none())?),
            workers,
            peers: connect.map(Peers::new),
            spill: Arc::new(Scratch::new(folder, 0)),
            fetched: Cache::with_weighter(4096, FETCHED_BYTES, ByCost),
        })
    }

    pub(crate) fn store(&self) -> &Store {
        &self.store
    }

    /// Fetches whichever of the work's segments this node's disk lacks or has damaged.
    async fn fetch_lacking(&self, peers: &Peers, work: &Work) -> Result<Fetched> {
        let mut seen = HashSet::new();
        let slices = work.units.iter().flat_map(|unit| unit.slices());
        let stored =
            slices.filter(|(_, slice)| !slice.holders.is_empty() && seen.insert(slice.segment));
        let (slices, wanted): (Vec<Slice>, Vec<Wanted>) = stored
            .map(|(side, slice)| (slice.clone(), (slice.segment, work.task.columns_read(side))))
            .unzip();
        let held = self.holds(wanted.clone()).await?;
        let lacking: Vec<_> =
            slices.into_iter().zip(wanted).zip(held).filter(|(_, is_held)| !is_held).collect();
        let fetches = stream::iter(lacking).map(|((slice, wanted), _)| async move {
            let rows = self
                .fetched
                .get_or_insert_async(&wanted, self.fetch(peers, work, &slice, &wanted.1))
                .await?;
            Ok((slice.segment, (wanted.1, rows)))
        });
        fetches.buffer_unordered(FETCHES_AT_ONCE).try_collect().await
    }

    async fn fetch(
        &self,
        peers: &Peers,
        work: &Work,
        slice: &Slice,
        columns: &[usize],
    ) -> Result<RecordBatch> {
        let holders = work
            .addresses
            .iter()
            .filter(|(node, _)| slice.holders.iter().any(|holder| holder.node == *node));
        let peers = holders.map(|(_, address)| peers.get(address)).collect::<Result<_>>()?;
        let arrays = race(peers, PATIENCE, |peer| async move {
            peer.far.read(slice.segment, columns.to_vec()).await
        })
        .await?;
        let rows = RecordBatch::try_from_iter(arrays.into_iter().map(|array| ("", array)))
            .map_err(Error::internal)?;
        metrics::counter!("skyweave_rows_fetched_total").increment(rows.num_rows() as u64);
        if batch_bytes(&rows) <= SMALL_SEGMENT_BYTES {
            return Ok(rows);
        }
        let spill = self.spill.clone();
        blocking(move || spill.keep(rows)).await
    }

    async fn answer_from(&self, work: &Work, fetched: Fetched) -> Result<Piece> {
        let shelf = Shelf::new(Some(self.store.clone()), work.carried.clone(), fetched);
        let (task, units) = (work.task.clone(), work.units.clone());
        self.workers.lane(task.is_receipt()).compute(move || shelf.answer(&task, &units)).await
    }
}

#[async_trait]
impl Ping for StorageNode {
    async fn ping(&self) -> Result<()> {
        Ok(())
    }
}

#[async_trait]
impl Node for StorageNode {
    async fn greet(&self, version: Version) -> Result<Greeting> {
        self.store.note_version(version.0);
        let (name, rack, highest_version) =
            (self.name.clone(), self.rack.clone(), Version(self.store.highest_version()));
        Ok(Greeting { name, rack, disk: self.store.disk(), highest_version })
    }

    async fn stage(&self, stage: Stage) -> Result<()> {
        if stage.disk != self.store.disk() {
            return Err(Error::Unavailable(format!(
                "node {} has another disk than the ledger knows",
                self.name
            )));
        }
        let rows: usize = stage.segments.iter().map(|(_, rows)| rows.num_rows()).sum();
        let store = self.store.clone();
        blocking(move || store.stage(stage.staging, &stage.segments)).await?;
        metrics::counter!("skyweave_rows_staged_total").increment(rows as u64);
        Ok(())
    }

    fn settle(&self, staging: StagingId, version: Option<Version>) {
        match version {
            Some(version) => self.store.note_version(version.0),
            None => self.store.discard(staging),
        }
    }

    async fn answer(&self, work: Work) -> Result<Piece> {
        metrics::counter!("skyweave_units_total").increment(work.units.len() as u64);
        // Nearly always everything is here, so what is lacking is only worked out after a failure.
        match (self.answer_from(&work, Fetched::new()).await, &self.peers) {
            (Err(Error::Unavailable(_)), Some(peers)) => {
                self.answer_from(&work, self.fetch_lacking(peers, &work).await?).await
            }
            (answered, _) => answered,
        }
    }

    async fn read(&self, segment: SegmentId, columns: Vec<usize>) -> Result<Vec<ArrayRef>> {
        let store = self.store.clone();
        let copy = move || {
            let copies = store.read(segment, &columns)?.iter().map(detach).collect();
            store.confirm(segment, &columns).and(copies)
        };
        blocking(copy).await
    }

    async fn metrics(&self) -> Result<String> {
        Ok(telemetry::render())
    }

    async fn holds(&self, segments: Vec<Wanted>) -> Result<Vec<bool>> {
        let store = self.store.clone();
        blocking(move || {
            Ok(segments
                .iter()
                .map(|(segment, columns)| store.confirm(*segment, columns).is_ok())
                .collect())
        })
        .await
    }
}
