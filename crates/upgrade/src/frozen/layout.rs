//! What a catalog's columns are, and how wide its margin is.

use super::{Result, Void};
use arrow::datatypes::SchemaRef;
use serde::{Deserialize, Serialize};
use skyweave_sky::Radius;

use super::{Motion, schema_bytes};

/// The columns of a catalog at some version, or of some of its segments.
///
/// A segment has these columns and then two more: each row's key, and its place in its batch.
/// One that was merged from several batches has a third: each row's version. A log segment has
/// the number of each row's batch there instead.
///
/// A saved result is kept as a catalog of one batch, with no ids or positions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// The columns that the catalog's users see.
    #[serde(with = "schema_bytes")]
    pub(crate) schema: SchemaRef,
    /// Which column holds the ids: `Int64`, `UInt64` or `Utf8`.
    pub(crate) id: usize,
    /// Which column holds right ascension, as `Float64`.
    pub(crate) ra: usize,
    /// Which column holds declination, as `Float64`.
    pub(crate) dec: usize,
    /// Every segment has all of its batch's rows that are this near its cell.
    pub(crate) margin: Radius,
    /// Which columns say how the rows move.
    pub(crate) motion: Motion,
}

impl Layout {
    /// Whether this is the layout of a saved result. A catalog's roles are three different columns.
    pub(crate) fn is_saved(&self) -> bool {
        self.ra == self.dec
    }

    /// Succeeds unless this is a saved result.
    pub(crate) fn check_has_positions(&self) -> Result<()> {
        if self.is_saved() {
            return Err(Void);
        }
        Ok(())
    }
}
