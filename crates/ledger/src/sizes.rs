//! What each batch of a private catalog was charged, which is just what its retraction frees.
//!
//! Segments cannot say so, for flushes and merges mix batches and add margins.

use serde::{Deserialize, Serialize};

use crate::quota::share;
use crate::{Numbers, PackedMap, Version};

/// The charges of the batches that are not retracted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sizes {
    listed: PackedMap<Version, Size>,
    /// The rows that had been merged before any were listed, as before an upgrade.
    pooled: Size,
    /// Whoever reads a catalog must [recount](Self::recount) this.
    #[serde(skip)]
    listed_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename = "packed")]
struct Size {
    bytes: u64,
    rows: u64,
}

impl Numbers for Size {
    fn numbers(&mut self) -> impl Iterator<Item = &mut u64> {
        [&mut self.bytes, &mut self.rows].into_iter()
    }
}

impl Sizes {
    pub(crate) fn recount(&mut self) {
        self.listed_bytes = self.listed.iter().map(|(_, size)| size.bytes).sum();
    }

    /// Charges `batch` for some `bytes` and `rows`, besides any that it has been charged for.
    pub(crate) fn add(&mut self, batch: Version, bytes: u64, rows: u64) {
        let known = self.listed.get(&batch).unwrap_or_default();
        self.listed.insert(batch, Size { bytes: known.bytes + bytes, rows: known.rows + rows });
        self.listed_bytes += bytes;
    }

    /// Pools whatever is not listed, of a catalog that shows so many `bytes` and `rows` in all.
    pub(crate) fn pool_the_rest(&mut self, bytes: u64, rows: u64) {
        let listed_rows = self.listed.iter().map(|(_, size)| size.rows).sum();
        let (bytes, rows) =
            (bytes.saturating_sub(self.listed_bytes), rows.saturating_sub(listed_rows));
        self.pooled = Size { bytes, rows };
    }

    /// Any of its `rows` that are pooled are taken to be as wide as the others there.
    pub(crate) fn retract(&mut self, batch: Version, rows: u64) {
        let own = self.listed.remove(&batch).unwrap_or_default();
        self.free(own, rows);
    }

    /// The same for all the batches that are left up to the `last`.
    pub(crate) fn retract_through(&mut self, last: Version, rows: u64) {
        let mut own = Size::default();
        for (_, size) in self.listed.range(..=last) {
            own = Size { bytes: own.bytes + size.bytes, rows: own.rows + size.rows };
        }
        self.listed.remove_first(|batch, _| batch <= last);
        self.free(own, rows);
    }

    fn free(&mut self, own: Size, rows: u64) {
        self.listed_bytes -= own.bytes;
        self.take_from_pool(rows.saturating_sub(own.rows));
    }

    /// Frees the share of the charge of `batch` that falls to so many of its `rows`.
    pub(crate) fn withdraw(&mut self, batch: Version, rows: u64) {
        let own = self.listed.get(&batch).unwrap_or_default();
        let (bytes, listed_rows) = (share(own.bytes, rows, own.rows), rows.min(own.rows));
        self.listed.insert(batch, Size { bytes: own.bytes - bytes, rows: own.rows - listed_rows });
        self.listed_bytes -= bytes;
        self.take_from_pool(rows - listed_rows);
    }

    fn take_from_pool(&mut self, rows: u64) {
        let pooled_rows = rows.min(self.pooled.rows);
        self.pooled.bytes -= share(self.pooled.bytes, pooled_rows, self.pooled.rows);
        self.pooled.rows -= pooled_rows;
    }

    /// What they all come to.
    pub(crate) fn bytes_shown(&self) -> u64 {
        self.listed_bytes + self.pooled.bytes
    }
}
