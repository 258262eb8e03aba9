//! The rules by which entries of format 11 and earlier were judged, where today's differ.
//!
//! A verdict is not stored, but worked out again whenever the log is replayed. A stricter rule would
//! void batches that were acknowledged, and a looser one would store batches that were refused.

use super::Owner;
use super::table_weight::least_bytes_of_table;

/// Which rules judge the entry that is being applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Rules {
    #[default]
    Current,
    /// These differ in these ways:
    ///
    /// - A batch in a log segment needed no room, unless it created its catalog.
    /// - A table's bytes were shared out evenly among its rows.
    /// - The drop of a shared table spared the loads that had begun since it was asked for.
    /// - A new catalog took the grants of such a load.
    /// - The places of new objects were forgotten, and not first kept roughly.
    /// - An expired catalog's key files were not kept for the work that was under way.
    /// - A batch's matches might have been checked against an earlier catalog of the same name.
    /// - A batch's margins needed room too, and a tiny batch needed no more than its rows.
    /// - Every unfinished load counted as a table, but only one that began a catalog needed that room.
    /// - No dropped name was ever forgotten, nor the key of a load that was given up.
    OfFormat11,
}

impl Owner<'_> {
    /// `Owner::counted_bytes`, as format 11 had it.
    pub(crate) fn counted_evenly(&self) -> (u64, u64) {
        let (bytes, rows) = self.segments.iter().fold((0, 0), |(bytes, rows), segment| {
            (bytes + segment.bytes, rows + u64::from(segment.home_rows))
        });
        let shown = self.catalog.map_or(rows, |of| of.rows_shown(of.totals(), of.last_changed()));
        let live =
            (u128::from(bytes) * u128::from(shown.min(rows)) / u128::from(rows.max(1))) as u64;
        let least = least_bytes_of_table(self.layout);
        if self.name.is_some() { (live.max(least), bytes - live) } else { (0, bytes.max(least)) }
    }
}
