//! Taking one order's rows to one of its nodes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, TryFutureExt, ready, select_ok};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use skyweave_batch::{Cuts, without_keys};
use skyweave_error::{Error, Result};
use skyweave_ledger::Layout;
use skyweave_protocol::{
    Brief, Chain, Delivered, Delivery, Hedge, Node, Order, Peer, Sealed, Stop,
};
use skyweave_runtime::Peers;
use skyweave_store::batch_bytes;
use tokio::time::{Instant, timeout};

use super::slowness::Slowness;

/// About half of what a node takes to match an order of a crowded field. If no node is free by then,
/// the rows had better be on their way, since they can be copied and stored while they wait.
const LONGEST_WAIT_FOR_A_FREE_NODE: Duration = Duration::from_millis(25);

/// A node that has been so many times slower than the best may have a free core, but a bad disk or link.
const TOO_SLOW_TO_ASK: usize = 4;

/// A visit that has been cut and has its orders.
pub(super) struct Round {
    pub(super) nodes: Arc<Peers>,
    pub(super) slowness: Arc<Slowness>,
    pub(super) hedge: Arc<Hedge>,
    pub(super) is_backlog: bool,
    pub(super) cuts: Cuts,
    pub(super) layout: Arc<Layout>,
    pub(super) brief: Sealed<Brief>,
}

impl Round {
    /// Delivers to whichever of the order's own nodes should be quickest, and to another stop if
    /// that one is slow.
    pub(super) async fn deliver(&self, order: &Sealed<Order>) -> Result<Delivered> {
        let Order { segments, chain: Chain { stops, .. }, .. } = order.read()?;
        let build = |number| Ok(without_keys(self.cuts.segment(number)?, &self.layout));
        let rows = segments.iter().map(|of| build(of.id.number as usize));
        let rows = rows.collect::<Result<Vec<_>>>()?;
        let peers = stops.iter().map(|stop| Ok((stop, self.nodes.get(&stop.address)?)));
        let mut peers = peers.collect::<Result<Vec<_>>>()?;
        let likely_wait = |(stop, peer): &(&Stop, Arc<Peer<dyn Node>>)| {
            self.slowness.likely_wait(stop.disk, peer.calls())
        };
        peers.sort_by_cached_key(|it| (!it.0.is_own, likely_wait(it)));
        let most_wait = peers.first().map_or(0, likely_wait) * TOO_SLOW_TO_ASK;
        let rivals = peers.iter().take_while(|it| it.0.is_own && likely_wait(it) < most_wait);
        let rivals = Vec::from_iter(rivals);
        let is_any_busy = rivals.iter().any(|(stop, _)| self.slowness.is_busy(stop.disk));
        if rivals.len() > 1 && is_any_busy && !self.is_backlog {
            let asked = rivals.iter().map(|(_, peer)| peer.far.until_free()).collect();
            let chosen = first_free(asked).await;
            peers[..=chosen].rotate_right(1);
        }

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
                    is_backlog: self.is_backlog,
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
            let unexplained = || Error::Unavailable("too few of an order's nodes answer".into());
            return Err(delivered.failure.unwrap_or_else(unexplained));
        }
        delivered.restore(&rows, self.layout.id)
    }

    /// Whether any node that could be given `order` answers a ping.
    pub(super) async fn is_in_reach(&self, order: &Sealed<Order>) -> bool {
        let stops = order.read().into_iter().flat_map(|order| order.chain.stops);
        let peers = stops.filter_map(|stop| self.nodes.get(&stop.address).ok());
        let pings = peers.map(|peer| async move { peer.answers().await });
        FuturesUnordered::from_iter(pings).any(ready).await
    }
}

/// The place of the first node to say that it is free, or 0 if none does so soon.
///
/// Senders know nothing of each other's orders. If each went by its own past waits, they would all
/// turn to the same node at once. See journal/0471-asking-which-node-is-free.md.
async fn first_free(asked: Vec<BoxFuture<'_, Result<()>>>) -> usize {
    let answers = asked.into_iter().zip(0..).map(|(free, place)| free.map_ok(move |()| place));
    let first = select_ok(answers);
    match timeout(LONGEST_WAIT_FOR_A_FREE_NODE, first).await {
        Ok(Ok((place, _))) => place,
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{FutureExt, pending};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_first_free_node_is_chosen_and_dead_or_silent_ones_hold_an_order_only_briefly() {
        let free_in = |ms| sleep(Duration::from_millis(ms)).map(Ok).boxed();
        let dead = || ready(Err(Error::Unavailable("it is gone".into()))).boxed();
        assert_eq!(first_free(vec![dead(), free_in(20), free_in(5)]).await, 2);
        let began = Instant::now();
        assert_eq!(first_free(vec![pending().boxed(), dead(), free_in(900)]).await, 0);
        assert_eq!(began.elapsed(), LONGEST_WAIT_FOR_A_FREE_NODE);
    }
}
