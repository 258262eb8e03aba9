//! What no gateway does for a node when rows come straight from their sender: limiting how many
//! come at once, and seeing to it that every copy of a segment is the same.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::{Delivery, Stage};
use skyweave_store::batch_bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::StorageNode;
use crate::workers::take_turn;

/// Past this much in deliveries, another waits a moment, and is then refused.
const MOST_DELIVERED_KIB: usize = 512 << 10;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(1);

/// So a node works on no more small deliveries at once than a gateway does on batches.
const LEAST_DELIVERED_KIB: usize = 2 << 10;

/// The rows themselves, and a parcel of them for each of two other nodes.
const COPIES_IN_MEMORY: usize = 3;

/// With so many, orders that have nothing to do with each other hardly ever share one.
const LOCKS: usize = 1 << 14;

pub(super) struct Guards {
    free_kib: Arc<Semaphore>,
    writing: Arc<[Mutex<()>]>,
}

impl Guards {
    pub(super) fn new() -> Self {
        let writing = std::iter::repeat_with(Mutex::default).take(LOCKS).collect();
        Self { free_kib: Arc::new(Semaphore::new(MOST_DELIVERED_KIB)), writing }
    }
}

impl StorageNode {
    /// Room for a sender's delivery and for its pairs. A copy needs none, or full nodes would wait for each other.
    pub(super) async fn admit(
        &self,
        delivery: &Delivery,
        pairs_bytes: usize,
    ) -> Result<Option<OwnedSemaphorePermit>> {
        if !delivery.is_first {
            return Ok(None);
        }
        let rows_bytes: usize = delivery.rows.iter().map(batch_bytes).sum();
        let bytes = COPIES_IN_MEMORY * rows_bytes + pairs_bytes;
        let kib = (bytes >> 10).clamp(LEAST_DELIVERED_KIB, MOST_DELIVERED_KIB) as u32;
        take_turn(&self.guards.free_kib, kib, WAIT_FOR_ROOM).await.map(Some).ok_or_else(|| {
            Error::overloaded(format!("node {} has too many visits; try again", self.name))
        })
    }

    /// Stores an order's segments, unless other rows are here under their names. An order says
    /// only how many rows there are, and may be delivered again, even after its commit.
    pub(super) async fn stage_once(&self, stage: Stage) -> Result<()> {
        let writing = self.guards.writing.clone();
        self.stage_by(stage, move |store, epoch, segments| {
            let first = segments.first().map(|(id, _)| id);
            let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(first);
            let _alone = writing[hash as usize % LOCKS].lock();
            for (id, rows) in segments {
                if store.copy(*id, None).is_ok_and(|earlier| earlier != rows.columns()) {
                    return Err(invalid!("the order was delivered with other rows; get another"));
                }
            }
            store.stage(epoch, segments)
        })
        .await
    }
}
