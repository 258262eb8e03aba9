//! Answering the greetings that every gateway sends about once a second.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use skyweave_error::Result;
use skyweave_ledger::Position;
use skyweave_protocol::{Greeting, Hello};
use skyweave_store::{Epoch, Usage};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::StorageNode;

/// Measuring goes through all the packs, and only the console shows what a greeting says of them.
const USAGE_LASTS: Duration = Duration::from_secs(5);

/// The usage that was last measured, and when. Its lock lets one greeting at a time use the disk.
#[derive(Default)]
pub(super) struct Greetings(Arc<Mutex<Option<(Usage, Instant)>>>);

impl Greetings {
    /// Has the next greeting measure the disk again, so that gateways soon hear that it is full.
    pub(super) fn forget_usage(&self) {
        // If the lock is taken, the next write that is refused does this.
        self.0.try_lock().iter_mut().for_each(|measured| **measured = None);
    }
}

impl StorageNode {
    /// A greeting must not wait behind writes, for a node that is only busy has not failed.
    pub(super) async fn answer_greeting(&self, mut hello: Hello) -> Result<Greeting> {
        let neighbours = std::mem::take(&mut hello.neighbours);
        let gateway = hello.gateway.take();
        let gateways = if hello.asks_for_gateways { self.builds.gateways() } else { Vec::new() };
        let condition = self.store.condition().unless_dead()?;
        let (name, rack, incarnation) =
            (self.name.clone(), self.rack.clone(), self.incarnation.number());
        let mut measured = self.greetings.0.clone().lock_owned().await;
        let (store, now) = (self.store.clone(), Instant::now());
        let swept = Epoch(self.swept.load(Relaxed));
        let swept = if swept.0 == 0 { hello.fence } else { swept };
        let greet = move || {
            let disk = store.disk();
            // Only its own gateway can greet an embedded store's node.
            let is_claimed =
                hello.claims == Some(disk) || store.is_shared() || store.is_claimed()?;
            if is_claimed {
                store.claim(hello.cluster, &name)?;
                // An embedded store is told by its log, which first checks that it is still its own.
                if !store.is_shared() {
                    store.note_position(hello.position.0);
                }
            }
            let highest_position = Position(store.highest_position());
            measured.take_if(|(_, at)| now - *at >= USAGE_LASTS);
            let (usage, _) = *measured.get_or_insert_with(|| (store.usage(), now));
            Ok(Greeting {
                name,
                rack,
                disk,
                is_claimed,
                incarnation,
                highest_position,
                usage,
                condition,
                swept,
                time: Some(skyweave_protocol::machine_time()),
                build: Some(skyweave_protocol::Build::own()),
                gateways,
            })
        };
        let greeting = self.workers.blocking(greet).await?;
        if greeting.is_claimed {
            self.is_disk_own.store(true, Relaxed);
            self.builds.hear(hello.level, gateway);
            self.fence.fetch_max(hello.fence.0, Relaxed);
            self.swept.fetch_max(swept.0, Relaxed);
            // Otherwise a cluster's first visits would wait for TLS handshakes.
            let peers = neighbours.iter().filter_map(|at| self.fetcher.peers.get(at).ok());
            peers.for_each(|peer| peer.far.open_for_copies());
        }
        Ok(greeting)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use skyweave_protocol::{Connect, Node};
    use skyweave_store::memory::Memory;
    use skyweave_store::{ClusterId, Scratch, StagingId, Store, nameless};
    use tokio::time::sleep;

    use super::*;
    use skyweave_runtime::Workers;

    #[tokio::test]
    async fn a_staging_is_not_settled_on_the_disk_of_another_node() {
        let store = Arc::new(Store::on(Arc::new(Memory::default())).unwrap());
        let (cluster, (position, fence)) = (ClusterId::fresh(), Default::default());
        let (staging, rows) = (StagingId::fresh(), Arc::new(Int64Array::from(vec![1])));
        store.claim(cluster, "owner").unwrap();
        store.stage(fence, &[(staging.segment(0), nameless(vec![rows]).unwrap())]).unwrap();
        for (name, is_owner) in [("stranger", false), ("owner", true)] {
            let (spill, nobody): (_, Connect) =
                (Scratch::in_memory(), Arc::new(|_| unreachable!()));
            let node =
                StorageNode::new(name, "1", store.clone(), spill, Workers::inline(), nobody, None);
            let hello = Hello::new(cluster, position, fence);
            assert_eq!(node.greet(hello).await.is_ok(), is_owner);
            node.settle(staging, Some(Position(7)));
            node.settle(staging, None);
            assert_eq!(store.highest_position() == 7, is_owner);
            assert_eq!(store.usage().stored_bytes == 0, is_owner);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn greetings_share_one_measurement_of_the_disk_until_it_is_old() {
        let (disk, nobody): (_, Connect) = (Memory::default(), Arc::new(|_| unreachable!()));
        let (store, spill) = (Store::on(Arc::new(disk.clone())).unwrap(), Scratch::in_memory());
        let node = StorageNode::new("a", "1", store.into(), spill, Workers::inline(), nobody, None);
        let (position, fence) = Default::default();
        let hello = Hello::new(ClusterId::fresh(), position, fence);
        let free_bytes =
            async || node.answer_greeting(hello.clone()).await.unwrap().usage.free_bytes;
        let before = free_bytes().await;
        disk.state().total_bytes = 1 << 50;
        for is_old in [false, true] {
            sleep(USAGE_LASTS / 2).await;
            assert_eq!(free_bytes().await > before, is_old);
        }
    }
}
