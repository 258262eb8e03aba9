//! Keeping the most crowded part of the sky in the kernel's cache.
//!
//! A visit to a crowded field is matched with tens of millions of rows, and the next visit with the
//! rows beside those. No disk delivers them as fast as such visits come. So a node touches the columns
//! that matches read now and then, for its smallest cells first, since the sky is cut finest where it
//! is most crowded. The kernel may still take those pages back whenever it needs them.
//! See journal/0241-the-bulge-is-read-ahead.md.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use crate::Store;
use crate::pack::Pack;
use crate::packs::PackName;
use crate::stored::StoredColumn;
use crate::watchdog::using;

/// The keys of about a square degree. A field has few cells that are larger, so it is soon read.
const MOST_KEYS: u64 = (12 << 58) / 41_253;

/// A segment whose columns take less than this is read about as quickly as it is opened.
const LEAST_BYTES: u64 = 256 << 10;

/// The columns that matches read, of one segment in a crowded cell.
#[derive(Clone)]
pub struct Crowd {
    pack: PackName,
    /// About how many keys its cell has.
    keys: u64,
    columns: Vec<Range<u64>>,
}

impl Crowd {
    fn of(columns: &[StoredColumn], pack: &Pack, name: PackName) -> Option<Self> {
        let matched = || columns.iter().filter(|column| column.entry.is_for_matches);
        let columns = matched().map(|column| column.whole.bytes.clone()).collect();
        let crowd = Self { pack: name, keys: 0, columns };
        let key_column = matched().next_back().filter(|_| crowd.bytes() >= LEAST_BYTES)?;
        let outline = key_column.outline(&pack.file).ok()??;
        // The keys of its margin may be far from the cell's, so the middling block is the guide.
        let bounds = outline.least.iter().zip(&outline.greatest);
        let mut spans = Vec::from_iter(bounds.map(|(least, greatest)| greatest.abs_diff(*least)));
        spans.sort_unstable();
        let keys = spans.get(spans.len() / 2)?.saturating_mul(spans.len() as u64);
        (keys <= MOST_KEYS).then_some(Self { keys, ..crowd })
    }

    /// How much of the cache it takes.
    pub fn bytes(&self) -> u64 {
        self.columns.iter().map(|bytes| bytes.end - bytes.start).sum()
    }
}

/// The crowds of each pack that has been looked into. A pack never changes, so once is enough.
#[derive(Default)]
pub struct Crowds(BTreeMap<PackName, Vec<Crowd>>);

impl Crowds {
    /// Those that are now in `store`, densest first, and no more than take `most_bytes`.
    pub fn densest(&mut self, store: &Store, most_bytes: u64) -> Vec<Crowd> {
        let look_into = |name: PackName| -> io::Result<Vec<Crowd>> {
            let pack = Pack::open(store.packs.disk.open(&name.to_string())?, name.signer())?;
            let crowd = |columns: &[StoredColumn]| using(|| Crowd::of(columns, &pack, name));
            let earlier = pack.directory.segments.iter().filter_map(|of| crowd(&of.columns));
            Ok(pack
                .segments
                .iter()
                .filter_map(|of| crowd(&of.large_columns()))
                .chain(earlier)
                .collect())
        };
        let large = store.packs.names_of_at_least(LEAST_BYTES).into_iter();
        let known = |name| Some((name, self.0.remove(&name).or_else(|| look_into(name).ok())?));
        self.0 = large.filter_map(known).collect();

        let mut all = Vec::from_iter(self.0.values().flatten());
        all.sort_by_key(|crowd| crowd.keys);
        let fitting = all.into_iter().scan(most_bytes, |room, crowd| {
            *room = room.checked_sub(crowd.bytes())?;
            Some(crowd.clone())
        });
        fitting.collect()
    }
}

impl Store {
    /// Brings a crowd into the kernel's cache, or marks it there as lately used. Nothing is checked,
    /// and a failure is left for a read or the scrub to find.
    pub fn warm(&self, crowd: &Crowd) {
        let file = self.packs.disk.open(&crowd.pack.to_string());
        if let Ok(file) = file.and_then(|file| file.map()) {
            crowd.columns.iter().for_each(|bytes| using(|| file.touch(bytes)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, UInt64Array};

    use super::*;
    use crate::memory::Memory;
    use crate::{Epoch, Packing, Roles, StagingId, nameless};

    #[test]
    fn the_matched_columns_of_the_smallest_cells_are_chosen_while_there_is_room() {
        let store = Store::on(Arc::new(Memory::default())).unwrap();
        let stage = |rows: u64, step: u64| {
            let with_margin = (0..rows).map(|row| row * step).chain([1 << 61]);
            let keys = UInt64Array::from_iter_values(with_margin);
            let columns = nameless(vec![Arc::new(keys) as ArrayRef; 7]).unwrap();
            let packing = Packing::Compressed(Some(Roles { id: 0, ra: 1, dec: 2, key: 5 }));
            let staging = StagingId::fresh();
            store.stage_as(packing, Epoch(1), &[(staging.segment(0), columns)]).unwrap();
            staging
        };
        let stagings = [(10_001, 3), (10_001, 1), (10_001, MOST_KEYS), (2_000, 1), (10_001, 2)]
            .map(|(rows, step)| stage(rows, step));
        let mut crowds = Crowds::default();
        let mut chosen = |most_bytes| {
            let chosen = crowds.densest(&store, most_bytes);
            chosen.iter().for_each(|crowd| store.warm(crowd));
            Vec::from_iter(chosen.iter().map(|crowd| crowd.keys / 10_000))
        };
        assert_eq!(chosen(u64::MAX), [1, 2, 3]);
        assert_eq!(chosen(2 * 340_000), [1, 2]);
        store.discard(stagings[1]);
        assert_eq!(chosen(2 * 340_000), [2, 3]);
    }
}
