//! What no gateway does for a node when rows come straight from their sender: limiting how many
//! come at once.

use std::sync::Arc;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_protocol::{Delivery, Priority};
use skyweave_runtime::workers::take_turn;
use skyweave_store::batch_bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::StorageNode;

/// Past this much in deliveries, another waits in line.
const MOST_DELIVERED_KIB: usize = 512 << 10;

/// Its rows have arrived already, and a refusal has them sent again, so that comes late. But it must
/// come before the sender takes the node to be stuck.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(5);

/// So a node works on no more small deliveries at once than a gateway does on batches.
const LEAST_DELIVERED_KIB: usize = 2 << 10;

/// The rows themselves, and a parcel of them for each of two other nodes.
const COPIES_IN_MEMORY: usize = 3;

pub(super) struct Guards {
    /// For each priority, so that a backlog never takes the room of live visits.
    free_kib: [Arc<Semaphore>; 2],
}

impl Guards {
    pub(super) fn new() -> Self {
        Self { free_kib: [(); 2].map(|()| Arc::new(Semaphore::new(MOST_DELIVERED_KIB))) }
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
        let free_kib = &self.guards.free_kib[Priority::current() as usize];
        take_turn(free_kib, kib, WAIT_FOR_ROOM).await.map(Some).ok_or_else(|| {
            Error::overloaded(format!("node {} has too many visits; try again", self.name))
        })
    }
}
