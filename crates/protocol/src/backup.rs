//! A back-up on its way out of a gateway, or in. Its files are the client's business.

use arrow::array::RecordBatch;
use futures::stream::BoxStream;
use skyweave_error::Result;
use skyweave_ledger::{Contents, Leaps, Mark};
use skyweave_store::SegmentId;

/// Segments with their rows. None is missing if, and only if, this ends without an error.
pub type SegmentRows = BoxStream<'static, Result<(SegmentId, RecordBatch)>>;

/// A version, and segments of it.
pub struct Shipment {
    /// What the version has. It names no holders.
    pub contents: Contents,
    /// The numbers that earlier restores have left out of its versions.
    pub leaps: Leaps,
    /// An entry that the store's log had by then, by which it is known from a copy of its folder.
    /// A cluster gives none, and a restore needs none.
    pub mark: Option<Mark>,
    /// Its segments, in any order.
    pub segments: SegmentRows,
}
