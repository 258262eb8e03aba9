//! A multi-order coverage map, held as ranges of keys.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use super::Overlap;
use crate::{Cell, EVERY_KEY, Key};

/// Ranges in order, none empty and no two touching.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Range<Key>>")]
pub(super) struct Moc(Vec<Range<Key>>);

impl TryFrom<Vec<Range<Key>>> for Moc {
    type Error = Error;

    fn try_from(mut ranges: Vec<Range<Key>>) -> Result<Self> {
        if let Some(bad) =
            ranges.iter().find(|keys| keys.start > keys.end || keys.end > EVERY_KEY.end)
        {
            return Err(invalid!(
                "the MOC has the range {bad:?}; give rising ranges of order-29 indices within {EVERY_KEY:?}"
            ));
        }
        ranges.retain(|keys| !keys.is_empty());
        ranges.sort_unstable_by_key(|keys| keys.start);
        ranges.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
        Ok(Self(ranges))
    }
}

impl Moc {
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

/// Reads `ORDER/INDEX` and `ORDER/FIRST-LAST` words. An order holds until the next one.
pub(super) fn parse(text: &str) -> Result<Vec<Range<Key>>> {
    let mut order = None;
    let mut ranges = Vec::new();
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
