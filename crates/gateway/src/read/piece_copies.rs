//! Copying a piece of a saved result from the node that made it to another.
//!
//! The taker fetches it. But two nodes that both answer the gateway may be unable to reach each
//! other. The gateway then carries the piece itself. It cannot tell which of the two is cut off,
//! and finding out takes seconds, so for a while it also carries their other pieces of the same save.

use std::collections::BTreeMap;
use std::time::Duration;

use skyweave_error::Result;
use skyweave_ledger::{NodeId, Segment};
use skyweave_protocol::{Errand, Stage};
use skyweave_runtime::lane::Lane;
use skyweave_runtime::peers::NodePeer;
use skyweave_store::nameless;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// A piece that is carried is in memory as it came and once decoded, and then packed and framed.
const COPIES_WHILE_CARRIED: usize = 4;

/// One gateway carries far less than the nodes can fetch, and a fetch may have failed by chance.
/// So a node is soon tried again, and after each further failure so many times later.
const FIRST_DETOUR: Duration = Duration::from_millis(500);
const GROWTH_OF_DETOURS: u32 = 4;

/// The nodes whose pieces the gateway carries for now.
#[derive(Default)]
pub(super) struct Detours(BTreeMap<NodeId, Detour>);

#[derive(Default)]
struct Detour {
    is_cut_off: CancellationToken,
    length: Duration,
    end: Option<Instant>,
}

impl Detours {
    /// A token that is cancelled while pieces are thought not to pass between `node` and others.
    pub(super) fn is_cut_off(&mut self, node: NodeId) -> CancellationToken {
        let (detour, now) = (self.0.entry(node).or_default(), Instant::now());
        if detour.end.take_if(|end| *end <= now).is_some() {
            detour.is_cut_off = CancellationToken::new();
        } else if detour.end.is_none() && detour.is_cut_off.is_cancelled() {
            detour.length = FIRST_DETOUR.max(GROWTH_OF_DETOURS * detour.length);
            detour.end = Some(now + detour.length);
        }
        detour.is_cut_off.clone()
    }
}

/// One copy that is to be made.
pub(super) struct Copying {
    /// What the taker is to fetch, which is one segment.
    pub(super) errand: Errand<Segment>,
    pub(super) maker: NodePeer,
    pub(super) taker: NodePeer,
    /// Cancelled once the maker, or the taker, may be cut off from other nodes.
    pub(super) are_cut_off: [CancellationToken; 2],
    /// Cancelled if not even the gateway can read the piece.
    pub(super) is_lost: CancellationToken,
}

impl Copying {
    /// Succeeds once the taker has stored the piece. If that is carried, it takes memory of `lane`.
    pub(super) async fn run(self, lane: Lane) -> Result<()> {
        let Self { errand, maker, taker, are_cut_off, is_lost } = self;
        let (disk, epoch, packings) = (errand.disk, errand.epoch, errand.packings.clone());
        let Segment { id, bytes, .. } = errand.items[0];
        let has_failed_to_fetch = tokio::select! {
            biased;
            () = are_cut_off[0].cancelled() => false,
            () = are_cut_off[1].cancelled() => false,
            fetched = async { taker.far.copy(errand).await } => {
                if fetched? == [true] {
                    return Ok(());
                }
                true
            }
        };
        let _memory = lane.reserve(COPIES_WHILE_CARRIED * bytes as usize).await?;
        let columns = maker.watch(maker.far.read((id, None))).await;
        let rows = columns.and_then(nameless).inspect_err(|_| is_lost.cancel())?;
        if has_failed_to_fetch {
            are_cut_off.iter().for_each(CancellationToken::cancel);
        }
        metrics::counter!("skyweave_pieces_carried_total").increment(1);
        let segments = vec![(id.number, rows)];
        taker
            .far
            .stage(Stage {
                disk,
                epoch,
                staging: id.staging,
                segments,
                packings,
                relay: None,
                packed_rows: None,
                are_tombstones: false,
            })
            .await
            .map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_is_soon_tried_again_and_later_after_each_failure() {
        let mut detours = Detours::default();
        for expected_ms in [500, 2000, 8000] {
            detours.is_cut_off(NodeId(1)).cancel();
            let began = Instant::now();
            while detours.is_cut_off(NodeId(1)).is_cancelled() {
                assert!(!detours.is_cut_off(NodeId(2)).is_cancelled());
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            assert_eq!(began.elapsed().as_millis(), expected_ms);
        }
    }
}
