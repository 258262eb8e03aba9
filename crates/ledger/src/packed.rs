//! An ordered map of numbers that takes a few bytes for each item. Cloning is cheap.
//!
//! Neighbouring versions differ little. So items are kept in blocks, each number as its difference
//! from that of the item before, in as few bytes as that takes. It is stored as any other map is.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use imbl::OrdMap;
use serde::de::{MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Version;

/// A look-up reads half a block, and a change writes a whole one.
const MOST_IN_A_BLOCK: usize = 128;

/// A key or a value that is nothing but a few numbers.
pub trait Numbers: Copy + Default {
    /// All of them, always in the same order.
    fn numbers(&mut self) -> impl Iterator<Item = &mut u64>;
}

impl Numbers for () {
    fn numbers(&mut self) -> impl Iterator<Item = &mut u64> {
        std::iter::empty()
    }
}

impl Numbers for u64 {
    fn numbers(&mut self) -> impl Iterator<Item = &mut u64> {
        std::iter::once(self)
    }
}

impl Numbers for Version {
    fn numbers(&mut self) -> impl Iterator<Item = &mut u64> {
        std::iter::once(&mut self.0)
    }
}

impl<A: Numbers, B: Numbers> Numbers for (A, B) {
    fn numbers(&mut self) -> impl Iterator<Item = &mut u64> {
        self.0.numbers().chain(self.1.numbers())
    }
}

/// The map.
#[derive(Clone)]
pub struct PackedMap<K, V> {
    /// Each is under its first key, and none is empty.
    blocks: OrdMap<K, Arc<[u8]>>,
    len: usize,
    values: PhantomData<V>,
}

fn unpack<K: Numbers, V: Numbers>(
    (first, block): (&K, &Arc<[u8]>),
) -> impl Iterator<Item = (K, V)> {
    let (mut item, mut bytes) = ((*first, V::default()), &block[..]);
    std::iter::from_fn(move || {
        for number in item.numbers() {
            let step;
            (step, bytes) = postcard::take_from_bytes(bytes).ok()?;
            *number = number.wrapping_add_signed(step);
        }
        Some(item)
    })
}

impl<K: Numbers + Ord, V: Numbers> PackedMap<K, V> {
    /// How many items it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The value under `key`.
    pub fn get(&self, key: &K) -> Option<V> {
        self.get_prev(key).filter(|(found, _)| found == key).map(|(_, value)| value)
    }

    /// Whether there is one.
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// All the items, in order.
    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        self.blocks.iter().flat_map(unpack)
    }

    /// Those that have any of these `keys`.
    pub(crate) fn range(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = (K, V)> {
        let (start, end) = (keys.start_bound().cloned(), keys.end_bound().cloned());
        let first = match &start {
            Bound::Included(key) | Bound::Excluded(key) => self.blocks.get_prev(key),
            Bound::Unbounded => None,
        };
        let blocks = self.blocks.range(first.map_or_else(K::default, |(first, _)| *first)..);
        (blocks.flat_map(unpack))
            .skip_while(move |(key, _)| !(start, Bound::Unbounded).contains(key))
            .take_while(move |(key, _)| (Bound::Unbounded, end).contains(key))
    }

    /// The item with `key`, or else the last before it.
    pub(crate) fn get_prev(&self, key: &K) -> Option<(K, V)> {
        unpack(self.blocks.get_prev(key)?).take_while(|(other, _)| other <= key).last()
    }

    pub(crate) fn last(&self) -> Option<(K, V)> {
        self.blocks.get_max().and_then(|(first, block)| unpack((first, block)).last())
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        self.insert_all([(key, value)]);
    }

    /// Inserts some `new` items, which are in order, and writes each block only once.
    pub(crate) fn insert_all(&mut self, new: impl IntoIterator<Item = (K, V)>) {
        let mut new = new.into_iter().peekable();
        while let Some((first, _)) = new.peek() {
            let ((mut items, _), first) = (self.take_block_of(first), *first);
            let next_block = self.blocks.get_next(&first).map(|(key, _)| *key);
            while let Some((key, value)) =
                new.next_if(|of| next_block.is_none_or(|next| of.0 < next))
            {
                match items.binary_search_by_key(&key, |(key, _)| *key) {
                    Ok(place) => items[place].1 = value,
                    Err(place) => items.insert(place, (key, value)),
                }
            }
            self.add_blocks(&items);
        }
    }

    /// Removes its first items, for as long as `is_old` says so.
    pub(crate) fn remove_first(&mut self, mut is_old: impl FnMut(K, V) -> bool) {
        while let Some(&(first, _)) = self.blocks.get_min() {
            let (items, _) = self.take_block_of(&first);
            if let Some(kept) = items.iter().position(|&(key, value)| !is_old(key, value)) {
                return self.add_blocks(&items[kept..]);
            }
        }
    }

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        let (mut items, place) = self.take_block_of(key);
        let removed = place.ok().map(|place| items.remove(place).1);
        self.add_blocks(&items);
        removed
    }

    /// Takes out the block where `key` belongs, and says where it is or would be in that.
    fn take_block_of(&mut self, key: &K) -> (Vec<(K, V)>, Result<usize, usize>) {
        let block = self.blocks.get_prev(key).or_else(|| self.blocks.iter().next());
        let items = Vec::from_iter(block.into_iter().flat_map(unpack));
        if let Some((first, _)) = items.first() {
            self.blocks.remove(first);
        }
        self.len -= items.len();
        let place = items.binary_search_by_key(key, |(key, _)| *key);
        (items, place)
    }

    /// The `items` are in order, and no block has any among them.
    fn add_blocks(&mut self, items: &[(K, V)]) {
        let blocks = items.len().div_ceil(MOST_IN_A_BLOCK).max(1);
        for items in items.chunks(items.len().div_ceil(blocks).max(1)) {
            let (mut previous, mut bytes) = ((items[0].0, V::default()), Vec::new());
            for mut item in items.iter().copied() {
                for (number, earlier) in item.numbers().zip(previous.numbers()) {
                    let step = number.wrapping_sub(*earlier).cast_signed();
                    #[expect(clippy::expect_used, reason = "a vector takes any number")]
                    let longer = postcard::to_extend(&step, bytes).expect("a number is written");
                    bytes = longer;
                }
                previous = item;
            }
            self.blocks.insert(items[0].0, bytes.into());
        }
        self.len += items.len();
    }
}

impl<K, V> Default for PackedMap<K, V> {
    fn default() -> Self {
        Self { blocks: OrdMap::new(), len: 0, values: PhantomData }
    }
}

/// This is quick for items that come in order.
impl<K: Numbers + Ord, V: Numbers> FromIterator<(K, V)> for PackedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(items: I) -> Self {
        let (mut map, mut block, mut highest) = (Self::default(), Vec::new(), None);
        for (key, value) in items {
            let is_in_order = highest < Some(key);
            if !is_in_order || block.len() == MOST_IN_A_BLOCK {
                map.add_blocks(&std::mem::take(&mut block));
            }
            if is_in_order {
                highest = Some(key);
                block.push((key, value));
            } else {
                map.insert(key, value);
            }
        }
        map.add_blocks(&block);
        map
    }
}

impl<K: Numbers + Ord, V: Numbers + PartialEq> PartialEq for PackedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<K: Numbers + Ord + fmt::Debug, V: Numbers + fmt::Debug> fmt::Debug for PackedMap<K, V> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_map().entries(self.iter()).finish()
    }
}

impl<K: Numbers + Ord + Serialize, V: Numbers + Serialize> Serialize for PackedMap<K, V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut map = to.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(&key, &value))?;
        map.end()
    }
}

impl<'de, K, V> Deserialize<'de> for PackedMap<K, V>
where
    K: Numbers + Ord + Deserialize<'de>,
    V: Numbers + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Reader(PhantomData))
    }
}

/// Packs the items as they are read.
struct Reader<K, V>(PhantomData<(K, V)>);

impl<'de, K, V> Visitor<'de> for Reader<K, V>
where
    K: Numbers + Ord + Deserialize<'de>,
    V: Numbers + Deserialize<'de>,
{
    type Value = PackedMap<K, V>;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| items.next_entry().transpose()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn it_behaves_and_is_stored_like_an_ordinary_map() {
        let (mut packed, mut plain, mut all) = (PackedMap::default(), BTreeMap::new(), Vec::new());
        for step in 0..6000_u64 {
            let chance = xxh3_64(&step.to_le_bytes());
            // Small keys, those after a restore's leap, and the very highest.
            let near = [0, 1 << 48, u64::MAX - 499][(chance >> 32) as usize % 3];
            let (key, value) = (Version(near + chance % 500), Version(chance >> (step % 64)));
            assert_eq!(packed.get(&key), plain.get(&key).copied());
            let copied = |(key, value): (&Version, &Version)| (*key, *value);
            assert_eq!(packed.get_prev(&key), plain.range(..=key).next_back().map(copied));
            assert_eq!(packed.last(), plain.last_key_value().map(copied));
            let keys = (Bound::Excluded(key), Bound::Included(Version(key.0.saturating_add(200))));
            assert!(packed.range(keys).eq(plain.range(keys).map(copied)));
            if step % 5 < step / 1500 {
                assert_eq!(packed.remove(&key), plain.remove(&key));
            } else if step % 97 == 0 {
                let many =
                    (0..300).map(|of| (Version(near + 200 + of * (1 + step % 2) / 2), value));
                packed.insert_all(many.clone());
                plain.extend(many.clone());
                all.extend(many);
            } else if step % 501 == 0 {
                packed.remove_first(|other, _| other < key);
                plain = plain.split_off(&key);
            } else {
                packed.insert(key, value);
                plain.insert(key, value);
                all.push((key, value));
            }
        }
        let bytes = postcard::to_stdvec(&plain).unwrap();
        assert_eq!(postcard::to_stdvec(&packed).unwrap(), bytes);
        assert_eq!(postcard::from_bytes(&bytes), Ok(packed));
        let unordered = PackedMap::from_iter(all.clone());
        assert!(unordered.iter().eq(BTreeMap::from_iter(all)));
    }
}
