//! Taking one order's rows to one of its nodes.

use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_batch::{Cuts, without_keys};
use skyweave_cluster::Peers;
use skyweave_error::{Error, Result};
use skyweave_ledger::Layout;
use skyweave_protocol::{Brief, Delivered, Delivery, Hedge, Node, Order, Peer, Sealed, Stop};
use skyweave_store::batch_bytes;
use tokio::time::Instant;

use super::slowness::Slowness;

/// A visit that has been cut and has its orders.
pub(super) struct Round {
    pub(super) nodes: Arc<Peers>,
    pub(super) slowness: Arc<Slowness>,
    pub(super) hedge: Arc<Hedge>,
    pub(super) cuts: Cuts,
    pub(super) layout: Arc<Layout>,
    pub(super) brief: Sealed<Brief>,
}

impl Round {
    /// Delivers to whichever of the order's own nodes should be quickest, and to another stop if
    /// that one is slow.
    pub(super) async fn deliver(self: Arc<Self>, order: Sealed<Order>) -> Result<Delivered> {
        let Order { segments, stops, .. } = order.read()?;
        let build = |number| Ok(without_keys(self.cuts.segment(number)?, &self.layout));
        let rows = segments.iter().map(|of| build(of.id.number as usize));
        let rows = rows.collect::<Result<Vec<_>>>()?;
        let peers = stops.iter().map(|stop| Ok((stop, self.nodes.get(&stop.address)?)));
        let mut peers = peers.collect::<Result<Vec<_>>>()?;
        peers.sort_by_cached_key(|(stop, peer)| {
            (!stop.is_own, self.slowness.likely_wait(stop.disk, peer.calls()))
        });

        let (tried, bytes) = (Mutex::new(Vec::new()), rows.iter().map(batch_bytes).sum());
        let call = async |peer: Arc<Peer<dyn Node>>| {
            let (brief, order) = (self.brief.clone(), order.clone());
            let slow = tried.lock().iter().map(|&(disk, _)| disk).collect();
            let (disk, rows) = (Stop::at(&stops, &peer)?.disk, rows.clone());
            tried.lock().push((disk, Instant::now()));
            peer.far
                .deliver(Delivery {
                    brief,
                    order,
                    disk,
                    is_first: true,
                    slow,
                    stored_as: None,
                    packed_rows: None,
                    rows,
                })
                .await
                .map(|delivered| (disk, delivered))
        };
        let peers = peers.into_iter().map(|(_, peer)| peer).collect();
        let (winner, delivered) = self.hedge.race(peers, bytes, &call).await?;
        for &(disk, began) in tried.lock().iter() {
            // The wait for the other copies would have been the same at any first node.
            let copying = delivered.timings.0.iter().filter(|it| it.0 == "copy" && disk == winner);
            let took = began.elapsed().saturating_sub(copying.map(|(_, took)| took).sum());
            self.slowness.note(disk, bytes, took);
        }
        if delivered.voucher.is_none() {
            return Err(Error::Unavailable("too few of an order's nodes answer".into()));
        }
        delivered.restore(&rows, self.layout.id)
    }
}
