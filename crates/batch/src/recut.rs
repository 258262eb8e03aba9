//! Making new segments from old: merging those of a cell, or dividing them among its children.
//!
//! This needs no other rows, for a cell's home and margin contain its children's. And it gives the
//! same rows in the same order on any machine, so each replica can do it for itself.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, UInt64Array};
use arrow::compute::{concat, take};
use arrow::datatypes::UInt64Type;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, Places, Segment, Shape, Version, Versions};
use skyweave_sky::{Cell, Tiling, margin_copies, rows_in};
use skyweave_store::{SegmentId, array_bytes};

use crate::fingerprint::hash_rows;
use crate::{as_layout, sort};

/// Merges are budgeted by the sizes in the ledger. But earlier builds counted a flag in a list as an
/// eighth of what it counts for now, and a null in a list as nothing.
const MOST_BYTES_PER_RECORDED_BYTE: u64 = 8;
const MOST_UNRECORDED_BYTES: u64 = 32 << 20;

/// Which segments to make from which.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recipe {
    /// The columns and the margin of the new segments.
    pub layout: Arc<Layout>,
    /// Their catalog's number for that layout.
    pub shape: Shape,
    /// Where each old segment has those columns. It is empty if all were written with that layout.
    pub places: Vec<Option<Arc<Places>>>,
    /// Segments that were all cut for one cell.
    pub old: Vec<Segment>,
    /// Cells that tile that cell, and the name of the segment for each.
    pub new: Vec<(Cell, SegmentId)>,
    /// The rows of these versions, which are in order, are left out: nothing can ask for them.
    pub purged: Vec<Version>,
}

/// One new segment.
pub struct Recut {
    /// Its cell.
    pub cell: Cell,
    /// Its name.
    pub id: SegmentId,
    /// How many of its rows are at home in the cell.
    pub home_rows: u32,
    /// Its rows in order of key, margin included.
    pub rows: RecordBatch,
}

impl Recut {
    /// A hash of all its values and their order, by which replicas see that they made the same.
    pub fn checksum(&self) -> u64 {
        hash_rows(self.rows.columns(), 0)
    }
}

impl Recipe {
    /// The versions that the new segments may have rows of.
    pub fn versions(&self) -> Versions {
        self.old.iter().map(|old| old.versions).reduce(Versions::spanning).unwrap_or_default()
    }

    /// The new segments that have any rows, given every column of each old one.
    pub fn follow(&self, old: &[Vec<ArrayRef>]) -> Result<Vec<Recut>> {
        self.check_size(old)?;
        let old = self.as_layout(old)?;
        let (keys, versions) =
            (gather(&old, self.layout.key())?, gather(&old, self.layout.version())?);
        let [keys, versions] =
            [&keys, &versions].map(|it| it.as_primitive::<UInt64Type>().values());
        let is_kept =
            |&row: &u32| self.purged.binary_search(&Version(versions[row as usize])).is_err();
        let order: Vec<u32> = sort::order(keys).values().iter().copied().filter(is_kept).collect();
        let keys: Vec<_> = order.iter().map(|&row| keys[row as usize]).collect();

        let mut tiling = Tiling::default();
        self.new.iter().for_each(|(cell, _)| tiling.refine_to(*cell));
        let is_divided = self.new.len() > 1;
        let copies =
            if is_divided { margin_copies(&keys, &tiling, self.layout.margin) } else { Vec::new() };
        let schema = self.layout.schema_of(self.versions().is_mixed());
        let mut cuts = Vec::new();
        for &(cell, id) in &self.new {
            let home = rows_in(&keys, cell.keys());
            let mut chosen: Vec<usize> =
                if is_divided { home.clone() } else { 0..keys.len() }.collect();
            let margin = &copies[copies.partition_point(|(of, _)| *of < cell)..];
            chosen.extend(margin.iter().take_while(|(of, _)| *of == cell).map(|(_, row)| row));
            chosen.sort();
            if !chosen.is_empty() {
                let rows = UInt32Array::from_iter_values(chosen.into_iter().map(|row| order[row]));
                cuts.push((cell, id, home.len() as u32, rows, Vec::new()));
            }
        }
        // One column at a time is gathered, so that the old rows are never all in memory twice.
        for column in 0..schema.fields().len() {
            let gathered = gather(&old, column)?;
            for (.., rows, taken) in &mut cuts {
                taken.push(take(&gathered, rows, None).map_err(Error::internal)?);
            }
        }
        let recut = |(cell, id, home_rows, _, taken)| {
            let rows = RecordBatch::try_new(schema.clone(), taken).map_err(Error::internal)?;
            Ok(Recut { cell, id, home_rows, rows })
        };
        cuts.into_iter().map(recut).collect()
    }

    fn check_size(&self, old: &[Vec<ArrayRef>]) -> Result<()> {
        let recorded: u64 = self.old.iter().map(|segment| segment.bytes).sum();
        let found: u64 = old.iter().flatten().map(|column| array_bytes(column) as u64).sum();
        if found > MOST_BYTES_PER_RECORDED_BYTE * recorded + MOST_UNRECORDED_BYTES {
            return Err(Error::Unavailable(format!(
                "segments that were taken for {recorded} bytes have {found}, and are left as they are"
            )));
        }
        Ok(())
    }

    /// The old segments in the new layout, with a column of versions whether or not they had one.
    fn as_layout(&self, old: &[Vec<ArrayRef>]) -> Result<Vec<Vec<ArrayRef>>> {
        let last = self.layout.version();
        let mut whole = Vec::new();
        for (number, (segment, columns)) in self.old.iter().zip(old).enumerate() {
            let places = self.places.get(number).and_then(Option::as_deref);
            let (_, columns, rows) =
                as_layout(columns, segment, places, &self.layout)?.into_parts();
            let versions = || Arc::new(UInt64Array::from_value(segment.versions.oldest.0, rows));
            let versions = columns.get(last).cloned().unwrap_or_else(|| versions());
            whole.push([&columns[..last], &[versions]].concat());
        }
        Ok(whole)
    }
}

/// One column of the `old` segments, end to end.
fn gather(old: &[Vec<ArrayRef>], column: usize) -> Result<ArrayRef> {
    let pieces: Vec<&dyn Array> = old.iter().map(|columns| columns[column].as_ref()).collect();
    concat(&pieces).map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use arrow::array::{FixedSizeListArray, NullArray};
    use arrow::datatypes::{DataType, Field, Schema};
    use skyweave_sky::Radius;
    use skyweave_store::{StagingId, nameless};

    use super::*;

    #[test]
    fn a_segment_that_is_far_larger_than_the_ledger_says_is_not_merged() {
        const ROWS: usize = 100;
        const ITEMS: usize = 1_000_000;
        let item = Arc::new(Field::new_list_field(DataType::Null, true));
        let nulls = Arc::new(NullArray::new(ROWS * ITEMS));
        let lists = Arc::new(FixedSizeListArray::new(item, ITEMS as i32, nulls, None)) as ArrayRef;
        let words = Arc::new(UInt64Array::from_value(0, ROWS)) as ArrayRef;
        let schema = Arc::new(Schema::new(vec![Field::new("x", lists.data_type().clone(), true)]));
        let layout = Arc::new(Layout { schema, id: 0, ra: 1, dec: 2, margin: Radius::ZERO });
        let columns = vec![lists, words.clone(), words];
        let (cell, id) = (Cell::point(0), StagingId::fresh().segment(0));
        let segment = Segment::saved(id, cell, &nameless(columns.clone()).unwrap());
        let old = vec![Segment { bytes: 16 * ROWS as u64, ..segment }];
        let (shape, places, purged) = Default::default();
        let recipe = Recipe { layout, shape, places, old, new: vec![(cell, id)], purged };
        assert!(recipe.follow(&[columns]).is_err());
    }
}
