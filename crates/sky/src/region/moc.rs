//! A multi-order coverage map, held as ranges of keys.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use super::Overlap;
use crate::{Cell, EVERY_KEY, Key};

/// These take 16 MB. The footprint of a large survey has a few hundred thousand.
const MOST_RANGES: usize = 1_000_000;

/// Ranges in order, none empty and no two touching.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Range<Key>>")]
pub(super) struct Moc(Arc<[Range<Key>]>);

impl TryFrom<Vec<Range<Key>>> for Moc {
    type Error = Error;

    fn try_from(ranges: Vec<Range<Key>>) -> Result<Self> {
        if let Some(bad) =
            ranges.iter().find(|keys| keys.start > keys.end || keys.end > EVERY_KEY.end)
        {
            return Err(invalid!(
                "the MOC has the range {bad:?}; give rising ranges of order-29 indices within {EVERY_KEY:?}"
            ));
        }
        let ranges = united(ranges);
        if ranges.len() > MOST_RANGES {
            return Err(invalid!(
                "the MOC has {} separate ranges, and may have {MOST_RANGES}; degrade it to a lower order, or ask about it in parts",
                ranges.len()
            ));
        }
        Ok(Self(ranges.into()))
    }
}

impl Moc {
    /// Only the ranges that touch any of `parts`.
    pub(super) fn touching(&self, parts: impl Iterator<Item = Range<Key>>) -> Self {
        Self(self.places(parts).into_iter().flat_map(|places| &self.0[places]).cloned().collect())
    }

    /// The memory that those take.
    pub(super) fn bytes_touching(&self, parts: impl Iterator<Item = Range<Key>>) -> usize {
        self.places(parts).into_iter().map(|places| size_of_val(&self.0[places])).sum()
    }

    /// Where those are in the list, in order and each once.
    fn places(&self, parts: impl Iterator<Item = Range<Key>>) -> Vec<Range<usize>> {
        let find = |keys: Range<Key>| {
            let first = self.0.partition_point(|range| range.end <= keys.start);
            first..self.0.partition_point(|range| range.start < keys.end)
        };
        united(parts.map(find).collect())
    }

    /// One piece at least, each with no more than so many `ranges`.
    pub(super) fn in_pieces(&self, ranges: usize) -> Vec<Self> {
        if self.0.len() <= ranges {
            return vec![self.clone()];
        }
        self.0.chunks(ranges).map(|piece| Self(piece.into())).collect()
    }

    pub(super) fn overlap(&self, keys: Range<Key>) -> Overlap {
        match self.0.get(self.0.partition_point(|range| range.end <= keys.start)) {
            None => Overlap::None,
            Some(range) => Overlap::new(
                range.start >= keys.end,
                range.start <= keys.start && keys.end <= range.end,
            ),
        }
    }
}

/// The union of `ranges`, in order, with none empty and no two touching.
fn united<Index: Copy + Ord>(mut ranges: Vec<Range<Index>>) -> Vec<Range<Index>> {
    ranges.retain(|keys| !keys.is_empty());
    ranges.sort_unstable_by_key(|keys| keys.start);
    ranges.dedup_by(|next, kept| {
        let touches = next.start <= kept.end;
        if touches {
            kept.end = kept.end.max(next.end);
        }
        touches
    });
    ranges
}

/// Reads `ORDER/INDEX` and `ORDER/FIRST-LAST` words. An order holds until the next one.
pub(super) fn parse(text: &str) -> Result<Vec<Range<Key>>> {
    let mut order = None;
    let mut ranges = Vec::new();
    // Version 2 of the standard may say that it is a MOC of space, and not of time.
    let text = text.trim_start().strip_prefix('s').unwrap_or(text);
    for word in text.split(|c: char| c.is_whitespace() || c == ',').filter(|word| !word.is_empty())
    {
        let unreadable =
            || invalid!("cannot read '{word}' in the MOC; write it like '3/10-12 4/200'");
        let mut indices = word;
        if let Some((new_order, rest)) = word.split_once('/') {
            order = Some(new_order.parse().map_err(|_| unreadable())?);
            indices = rest;
        }
        if !indices.is_empty() {
            let order = order.ok_or_else(unreadable)?;
            let cell = |index: &str| Cell::new(order, index.parse().map_err(|_| unreadable())?);
            let (first, last) = indices.split_once('-').unwrap_or((indices, indices));
            let (first, last) = (cell(first)?, cell(last)?);
            if first > last {
                return Err(unreadable());
            }
            ranges.push(first.keys().start..last.keys().end);
        }
    }
    Ok(ranges)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_of_the_sky_needs_only_the_ranges_that_touch_it() {
        let moc = Moc::try_from(Vec::from_iter((0..10).map(|n| 10 * n..10 * n + 5))).unwrap();
        let parts = || [84..90, 5..10, 24..31, 22..23, 85..90].into_iter();
        assert_eq!(*moc.touching(parts()).0, [20..25, 30..35, 80..85]);
        assert_eq!(moc.bytes_touching(parts()), 48);
    }
}
