//! Making new segments from old: merging those of a cell, dividing them among its children, or
//! gathering those of its descendants.
//!
//! This needs no other rows, for a cell's home and margin contain its children's. And it gives the
//! same rows in the same order on any machine, so each replica can do it for itself.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array, UInt64Array, new_null_array};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, UInt64Type};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, Merges, Places, Segment, Shape, Sifted, Version, Versions};
use skyweave_sky::{Cell, Tiling, margin_copies, rows_in};
use skyweave_store::{Encoded, SegmentId, array_bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::fingerprint::hash_rows;
use crate::{Identified, Sifting, as_type, sort};

/// Merges are budgeted by the sizes in the ledger. But earlier builds counted a flag in a list as an
/// eighth of what it counts for now, and a null in a list as nothing.
const MOST_BYTES_PER_RECORDED_BYTE: u64 = 8;
const MOST_UNRECORDED_BYTES: u64 = 32 << 20;

/// Old segments are read in bands of columns, each of about this size in all of them together.
const BAND_BYTES: u64 = 4 << 20;

/// Wherever the old segments of a recipe are read from.
pub trait OldSegments {
    /// About how much memory all the columns of a segment take.
    fn bytes(&self, segment: SegmentId) -> Result<u64>;

    /// The chosen columns of a segment, checked and in memory of their own.
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>>;
}

/// Which segments to make from which.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recipe {
    /// The columns and the margin of the new segments.
    pub layout: Arc<Layout>,
    /// Their catalog's number for that layout.
    pub shape: Shape,
    /// Where each old segment has those columns. It is empty if all were written with that layout.
    pub places: Vec<Option<Arc<Places>>>,
    /// Segments that were all cut for one cell, or all that a catalog has within one, or else log segments.
    pub old: Vec<Segment>,
    /// Cells that tile that cell, or any cells in a flush, and the name of the segment for each.
    pub new: Vec<(Cell, SegmentId)>,
    /// The rows of these versions, which are in order, are left out: nothing can ask for them.
    pub purged: Vec<Version>,
    /// So are those of all versions up to this one, if it is set.
    #[serde(default)]
    pub purged_through: Option<Version>,
    /// Set if their catalog has tombstones.
    #[serde(default)]
    pub sifting: Option<Sifting>,
    /// The merges of objects that are due, which the new segments are to have in their stored ids.
    /// Among the recipes of one errand, only a catalog's first [lists](Self::list_merges_once) them.
    #[serde(default)]
    pub merges: Option<Merges>,
}

/// One new segment.
pub struct Recut {
    /// Its cell.
    pub cell: Cell,
    /// Its name.
    pub id: SegmentId,
    /// The versions that it may have rows of.
    pub versions: Versions,
    /// How many of its rows are at home in the cell.
    pub home_rows: u32,
    /// How many are copies in its margin.
    pub margin_rows: u32,
    /// How much memory its rows take once they are decoded.
    pub bytes: u64,
    /// A hash of all its values and their order, by which replicas see that they made the same.
    pub checksum: u64,
    /// What is known of which of its rows are hidden.
    pub sifted: Sifted,
    /// Its rows in order of key, margin included.
    pub encoded: Encoded,
}

impl Recut {
    /// A segment that has no columns yet, and is to have so many home rows among so many in all.
    pub(crate) fn begin(
        (cell, id): (Cell, SegmentId),
        versions: Versions,
        (home_rows, rows): (usize, usize),
        layout: &Layout,
    ) -> Self {
        let (home_rows, margin_rows) = (home_rows as u32, (rows - home_rows) as u32);
        let (encoded, sifted) = (Encoded::new(layout.compressed()), Sifted::default());
        Self { cell, id, versions, home_rows, margin_rows, bytes: 0, checksum: 0, sifted, encoded }
    }

    pub(crate) fn push(&mut self, column: ArrayRef) -> Result<()> {
        self.bytes += array_bytes(&column) as u64;
        let hash = self.encoded.push(&column)?.map_or_else(|| hash_rows(&[column], 0), u64::from);
        self.checksum = xxh3_64_with_seed(&hash.to_le_bytes(), self.checksum);
        Ok(())
    }
}

impl Recipe {
    /// The versions that the new segments may have rows of.
    pub fn versions(&self) -> Versions {
        let all = self.old.iter().map(|old| old.versions).reduce(Versions::spanning);
        let Versions { oldest, newest } = all.unwrap_or_default();
        let first_kept =
            self.purged_through.map_or(oldest, |last| Version(last.0.saturating_add(1)));
        Versions { oldest: oldest.max(first_kept.min(newest)), newest }
    }

    /// Whether it may leave out any rows.
    pub fn purges(&self) -> bool {
        !self.purged.is_empty()
            || self.purged_through.is_some()
            || self.sifting.as_ref().is_some_and(Sifting::has_expired)
    }

    /// Leaves each catalog's list of merges in only the first of its `recipes`, for it may have megabytes.
    pub fn list_merges_once(recipes: &mut [Self]) {
        let mut listed = BTreeSet::new();
        let all = recipes.iter_mut().filter_map(|recipe| recipe.merges.as_mut());
        all.filter(|of| !listed.insert((of.owner, of.through)))
            .for_each(|again| again.all = Arc::default());
    }

    /// Undoes that.
    pub fn share_merges(recipes: &mut [Self]) {
        let mut first = BTreeMap::new();
        for Merges { owner, through, all, .. } in recipes.iter_mut().flat_map(|of| &mut of.merges) {
            *all = first.entry((*owner, *through)).or_insert_with(|| all.clone()).clone();
        }
    }

    /// Every segment that following it reads.
    pub fn sources(&self) -> impl Iterator<Item = &Segment> {
        self.old.iter().chain(self.sifting.iter().flat_map(|sifting| &sifting.tombstones))
    }

    /// The new segments that have any rows.
    pub fn follow(&self, old: &dyn OldSegments) -> Result<Vec<Recut>> {
        let bytes =
            self.checked_bytes(old)? + (self.old.len() * self.layout.overhead_bytes()) as u64;
        let words = |column: usize| {
            let words = self.gather(old, column..column + 1)?.remove(0);
            Ok::<_, Error>(words.as_primitive::<UInt64Type>().values().clone())
        };
        let (keys, versions) = (&words(self.layout.key())?, words(self.layout.version())?);
        let order = sort::order(keys);
        let hidden_at = self.hidden_at(old, (keys, &versions), &order)?;
        let hidden_at = |row: u32| hidden_at.get(row as usize).copied().flatten();
        let horizon = self.sifting.as_ref().map(|sifting| sifting.horizon).unwrap_or_default();
        let is_kept = |&row: &u32| {
            let version = Version(versions[row as usize]);
            Some(version) > self.purged_through
                && self.purged.binary_search(&version).is_err()
                && hidden_at(row).is_none_or(|hidden| hidden > horizon)
        };
        let mut order = Vec::from_iter(order.values().iter().copied().filter(is_kept));
        if let Some(cell) = self.gathered_cell() {
            let once = self.each_once(cell, [keys, &versions, &words(self.layout.place())?]);
            order.retain(|&row| once[row as usize]);
        }
        let keys: Vec<_> = order.iter().map(|&row| keys[row as usize]).collect();

        let mut tiling = Tiling::default();
        self.new.iter().for_each(|(cell, _)| tiling.refine_to(*cell));
        let is_divided = self.new.len() > 1;
        let copies =
            if is_divided { margin_copies(&keys, &tiling, self.layout.margin) } else { Vec::new() };
        let mut cuts = Vec::new();
        for (number, &(cell, id)) in self.new.iter().enumerate() {
            let home = rows_in(&keys, cell.keys());
            let mut chosen: Vec<usize> =
                if is_divided { home.clone() } else { 0..keys.len() }.collect();
            let margin = &copies[copies.partition_point(|(of, _)| *of < cell)..];
            chosen.extend(margin.iter().take_while(|(of, _)| *of == cell).map(|(_, row)| row));
            chosen.sort();
            let mut add = |id, chosen: Vec<usize>, sifted| {
                let counts = (chosen.iter().filter(|row| home.contains(row)).count(), chosen.len());
                let rows = UInt32Array::from_iter_values(chosen.into_iter().map(|row| order[row]));
                if !rows.is_empty() {
                    let new = Recut::begin((cell, id), self.versions(), counts, &self.layout);
                    cuts.push((rows, Recut { sifted, ..new }));
                }
            };
            let Some(sifting) = &self.sifting else {
                add(id, chosen, Sifted::default());
                continue;
            };
            let hidden =
                Vec::from_iter(chosen.extract_if(.., |row| hidden_at(order[*row]).is_some()));
            add(id, chosen, Sifted { through: sifting.through, gone_by: None });
            let each = hidden.iter().filter_map(|&row| hidden_at(order[row]));
            if let Some(hiding) = each.map(Versions::only).reduce(Versions::spanning) {
                let apart = sifting.apart.get(number).ok_or_else(|| Error::internal("no name"))?;
                let through = Version(hiding.oldest.0 - 1);
                add(*apart, hidden, Sifted { through, gone_by: Some(hiding.newest) });
            }
        }
        let width = self.layout.version() + usize::from(self.versions().is_mixed());
        let band = (width as u64 * BAND_BYTES / bytes.max(1)).clamp(1, width as u64) as usize;
        for first in (0..width).step_by(band) {
            for column in self.gather(old, first..width.min(first + band))? {
                for (rows, recut) in &mut cuts {
                    recut.push(take(&column, rows, None).map_err(Error::internal)?)?;
                }
            }
        }
        Ok(cuts.into_iter().map(|(_, recut)| recut).collect())
    }

    /// The version from which each row of the old segments is hidden, if any is. They have these `keys`
    /// and `versions`, and this is the `order` of the keys.
    fn hidden_at(
        &self,
        old: &dyn OldSegments,
        (keys, versions): (&[u64], &[u64]),
        order: &UInt32Array,
    ) -> Result<Vec<Option<Version>>> {
        let Some(sifting) = self.sifting.as_ref().filter(|of| !of.tombstones.is_empty()) else {
            return Ok(Vec::new());
        };
        let ids = self.gather(old, self.layout.id..self.layout.id + 1)?.remove(0);
        let order_of = |place: usize| order.value(place) as usize;
        let keys = Vec::from_iter((0..order.len()).map(|place| keys[order_of(place)]));
        let version = |place| Version(versions[order_of(place)]);
        let rows = Identified { ids: &sort::arrange(&ids, order)?, version: &version };
        let mut hidden_at = vec![None; keys.len()];
        for (place, hidden) in sifting.apply(old, &keys, rows)?.into_iter().enumerate() {
            hidden_at[order_of(place)] = hidden;
        }
        Ok(hidden_at)
    }

    /// The one cell that it makes a segment for, if the old ones are of several within that.
    pub fn gathered_cell(&self) -> Option<Cell> {
        let [(cell, _)] = self.new[..] else { return None };
        self.old.iter().any(|old| old.cell != cell).then_some(cell)
    }

    /// Which rows of the old segments to keep, so that `cell` has each once. Those at home stay. Of the
    /// copies in margins, one stays for each row outside the cell, which several of its parts may have.
    fn each_once(&self, cell: Cell, [keys, versions, places]: [&[u64]; 3]) -> Vec<bool> {
        let sources = self.old.iter().flat_map(|old| repeat_n(old.cell, old.rows() as usize));
        let mut outside = BTreeSet::new();
        let is_kept = |(row, source): (usize, Cell)| match cell.keys().contains(&keys[row]) {
            true => source.keys().contains(&keys[row]),
            false => outside.insert((keys[row], versions[row], places[row])),
        };
        sources.enumerate().map(is_kept).collect()
    }

    /// How much memory the old segments take, unless that is far more than was planned for.
    fn checked_bytes(&self, old: &dyn OldSegments) -> Result<u64> {
        let recorded: u64 = self.old.iter().map(|segment| segment.bytes).sum();
        let found = self.old.iter().map(|segment| old.bytes(segment.id)).sum::<Result<u64>>()?;
        if found > MOST_BYTES_PER_RECORDED_BYTE * recorded + MOST_UNRECORDED_BYTES {
            return Err(Error::unavailable(format!(
                "segments that were taken for {recorded} bytes have {found}, and are left as they are"
            )));
        }
        Ok(found)
    }

    /// Some `columns` of the new layout, each with the rows of all the old segments end to end.
    fn gather(&self, old: &dyn OldSegments, columns: Range<usize>) -> Result<Vec<ArrayRef>> {
        let each = (0..self.old.len()).map(|number| self.read(old, number, columns.clone()));
        let each = each.collect::<Result<Vec<_>>>()?;
        let joined = |column: usize| {
            let pieces = Vec::from_iter(each.iter().map(|columns| columns[column].as_ref()));
            concat(&pieces).map_err(Error::internal)
        };
        (0..columns.len()).map(joined).collect()
    }

    /// The same of the old segment with this `number`. It gets versions whether or not it has them.
    fn read(
        &self,
        old: &dyn OldSegments,
        number: usize,
        columns: Range<usize>,
    ) -> Result<Vec<ArrayRef>> {
        let (segment, layout) = (&self.old[number], &self.layout);
        let (places, rows) =
            (self.places.get(number).and_then(Option::as_deref), segment.rows() as usize);
        let stored = |column: usize| {
            let place = places.map_or(Some(column), |places| places.find(column, layout));
            place.filter(|_| column < layout.version() || segment.has_version_column())
        };
        let mut read =
            old.read(segment.id, &Vec::from_iter(columns.clone().filter_map(stored)))?.into_iter();
        let column = |column: usize| {
            let kind =
                layout.schema.fields().get(column).map_or(&DataType::UInt64, |it| it.data_type());
            let fits =
                |it: &ArrayRef| it.len() == rows && (places.is_some() || it.data_type() == kind);
            match stored(column).map(|_| read.next().filter(fits)) {
                Some(Some(values)) => as_type(&values, kind),
                Some(None) => Err(Error::internal(format!("segment {} is misshapen", segment.id))),
                None if column < layout.version() => Ok(new_null_array(kind, rows)),
                None => Ok(Arc::new(UInt64Array::from_value(segment.versions.oldest.0, rows)) as _),
            }
        };
        let mut arrays = columns.clone().map(column).collect::<Result<Vec<_>>>()?;
        let objects = layout.column_of_objects().filter(|column| columns.contains(column));
        if let Some((merges, column)) = self.merges.as_ref().zip(objects) {
            let versions = self.read(old, number, layout.version()..layout.version() + 1)?;
            let versions = versions[0].as_primitive::<UInt64Type>();
            let merges = Merges { applied: segment.merged_through, ..merges.clone() };
            let ids = &mut arrays[column - columns.start];
            *ids = merges.corrected(ids, |row| Version(versions.value(row)));
        }
        Ok(arrays)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{FixedSizeListArray, NullArray};
    use arrow::datatypes::{Field, Schema};
    use skyweave_sky::Radius;
    use skyweave_store::{StagingId, nameless};

    use super::*;

    /// Every segment has these columns. This notes the most that one read has asked for.
    struct Alike(Vec<ArrayRef>, std::cell::Cell<usize>);

    impl OldSegments for Alike {
        fn bytes(&self, _: SegmentId) -> Result<u64> {
            Ok(self.0.iter().map(|column| array_bytes(column) as u64).sum())
        }

        fn read(&self, _: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
            self.1.set(self.1.get().max(columns.len()));
            Ok(columns.iter().map(|&column| self.0[column].clone()).collect())
        }
    }

    /// Merges two segments that each have these `columns`. Also gives the most that were read at once.
    fn merged(mut columns: Vec<ArrayRef>) -> (Recut, usize) {
        let schema = nameless(columns.clone()).unwrap().schema();
        let layout = Arc::new(Layout {
            schema,
            id: 0,
            ra: 1,
            dec: 2,
            margin: Radius::ZERO,
            motion: Default::default(),
        });
        let zeros = Arc::new(UInt64Array::from_value(0, columns[0].len())) as ArrayRef;
        columns.extend([zeros.clone(), zeros]);
        let (cell, id) = (Cell::point(0), StagingId::fresh().segment(0));
        let old = vec![Segment::saved(id, cell, &nameless(columns.clone()).unwrap()); 2];
        let (shape, places, purged) = Default::default();
        let recipe = Recipe {
            layout,
            shape,
            places,
            old,
            new: vec![(cell, id)],
            purged,
            purged_through: None,
            sifting: Default::default(),
            merges: None,
        };
        let old = Alike(columns, 0.into());
        (recipe.follow(&old).unwrap().remove(0), old.1.get())
    }

    #[test]
    fn a_thousand_columns_are_merged_a_few_megabytes_at_a_time() {
        let column: ArrayRef = Arc::new(UInt64Array::from_iter_values(0..2000));
        let (new, most_read) = merged(vec![column; 1000]);
        assert_eq!((new.home_rows, new.bytes), (4000, 4000 * 8 * 1002));
        assert!((most_read * 4000 * 8) as u64 <= BAND_BYTES, "{most_read}");
    }

    #[test]
    fn a_checksum_changes_with_any_value_and_with_the_order_of_rows_or_of_columns() {
        let checksum = |columns: [[u64; 2]; 2]| {
            merged(columns.map(|it| Arc::new(UInt64Array::from(it.to_vec())) as _).to_vec())
                .0
                .checksum
        };
        let first = checksum([[1, 2], [3, 4]]);
        assert_eq!(first, checksum([[1, 2], [3, 4]]));
        for other in [[[0, 2], [3, 4]], [[1, 2], [3, 5]], [[2, 1], [3, 4]], [[3, 4], [1, 2]]] {
            assert_ne!(first, checksum(other));
        }
    }

    #[test]
    fn a_segment_that_is_far_larger_than_the_ledger_says_is_not_merged() {
        const ROWS: usize = 100;
        const ITEMS: usize = 1_000_000;
        let item = Arc::new(Field::new_list_field(DataType::Null, true));
        let nulls = Arc::new(NullArray::new(ROWS * ITEMS));
        let lists = Arc::new(FixedSizeListArray::new(item, ITEMS as i32, nulls, None)) as ArrayRef;
        let words = Arc::new(UInt64Array::from_value(0, ROWS)) as ArrayRef;
        let schema = Arc::new(Schema::new(vec![Field::new("x", lists.data_type().clone(), true)]));
        let layout = Arc::new(Layout {
            schema,
            id: 0,
            ra: 1,
            dec: 2,
            margin: Radius::ZERO,
            motion: Default::default(),
        });
        let columns = vec![lists, words.clone(), words];
        let (cell, id) = (Cell::point(0), StagingId::fresh().segment(0));
        let segment = Segment::saved(id, cell, &nameless(columns.clone()).unwrap());
        let old = vec![Segment { bytes: 16 * ROWS as u64, ..segment }];
        let (shape, places, purged) = Default::default();
        let recipe = Recipe {
            layout,
            shape,
            places,
            old,
            new: vec![(cell, id)],
            purged,
            purged_through: None,
            sifting: Default::default(),
            merges: None,
        };
        assert!(recipe.follow(&Alike(columns, 0.into())).is_err());
    }
}
