//! Copying a piece of a saved result from the node that made it to another.
//!
//! The taker fetches it. But two nodes that both answer the gateway may be unable to reach each
//! other. The gateway then carries the piece itself. It cannot tell which of the two is cut off,
//! and finding out takes seconds, so it also carries their other pieces of the same save.

use skyweave_error::Result;
use skyweave_ledger::Segment;
use skyweave_protocol::{Errand, Stage};
use skyweave_store::nameless;
use tokio_util::sync::CancellationToken;

use crate::lane::Lane;
use crate::peers::NodePeer;

/// A piece that is carried is in memory as it came and once decoded, and then packed and framed.
const COPIES_WHILE_CARRIED: usize = 4;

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
        taker.far.stage(Stage { disk, epoch, staging: id.staging, segments, packings }).await
    }
}
