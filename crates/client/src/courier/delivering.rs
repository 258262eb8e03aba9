//! Taking one order's rows to one of its nodes.

use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_batch::{Cuts, without_keys};
use skyweave_cluster::Peers;
use skyweave_error::{Error, Result};
use skyweave_ledger::Layout;
use skyweave_protocol::{Brief, Delivered, Delivery, Hedge, Node, Order, Peer, Sealed, Stop};
use skyweave_store::batch_bytes;

/// A visit that has been cut and has its orders.
pub(super) struct Round {
    pub(super) nodes: Arc<Peers>,
    pub(super) hedge: Arc<Hedge>,
    pub(super) cuts: Cuts,
    pub(super) layout: Arc<Layout>,
    pub(super) brief: Sealed<Brief>,
}

impl Round {
    /// Delivers to the least busy of the order's own nodes, and to another stop if that one is slow.
    pub(super) async fn deliver(self: Arc<Self>, order: Sealed<Order>) -> Result<Delivered> {
        let Order { segments, stops, .. } = order.read()?;
        let build = |number| Ok(without_keys(self.cuts.segment(number)?, &self.layout));
        let rows = segments.iter().map(|of| build(of.id.number as usize));
        let rows = rows.collect::<Result<Vec<_>>>()?;
        let peers = stops.iter().map(|stop| Ok((stop, self.nodes.get(&stop.address)?)));
        let mut peers = peers.collect::<Result<Vec<_>>>()?;
        peers.sort_by_cached_key(|(stop, peer)| (!stop.is_own, peer.calls()));

        let tried = Mutex::new(Vec::new());
        let call = async |peer: Arc<Peer<dyn Node>>| {
            let (brief, order, slow) = (self.brief.clone(), order.clone(), tried.lock().clone());
            let (disk, rows) = (Stop::at(&stops, &peer)?.disk, rows.clone());
            tried.lock().push(disk);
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
        };
        let peers = peers.into_iter().map(|(_, peer)| peer).collect();
        let delivered = self.hedge.race(peers, rows.iter().map(batch_bytes).sum(), &call).await?;
        if delivered.voucher.is_none() {
            return Err(Error::Unavailable("too few of an order's nodes answer".into()));
        }
        delivered.restore(&rows, self.layout.id)
    }
}
