//! The ids that a companion's objects have ever had, by which no two objects get the same one.
//!
//! Every commit that brings an id into use is noted here. Whoever wants an id looks for it among the
//! objects of some version, unless this shows that it had never been used by then. The commit is void
//! if this shows that it may have come into use since. See journal/1010-an-id-names-one-object.md.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::{IdList, Ids, Version};

/// The detectors of a visit race, and their ids may alternate. So the lists of several visits are kept.
const MOST_LISTS: usize = 2048;
const MOST_BYTES_OF_LISTS: usize = 1 << 20;

/// Without lists, this only spares a seed a second look.
const MOST_RECENT_RANGES: usize = 32;

/// There is room for each detector of a camera to count in a range of its own.
const MOST_OLDER_RANGES: usize = 1024;

/// It may take an id for used that is not, which costs a look-up, but never the reverse.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UsedIds {
    /// In order of version.
    recent: Vector<Added>,
    /// How many bytes the lists of those have.
    bytes: usize,
    /// Ranges that do not overlap, in order, each with the last version that added to it.
    older: Arc<[(Version, Ids)]>,
}

/// The ids that came into use at one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Added {
    at: Version,
    range: Ids,
    /// If this is empty, they may be any in that range.
    list: IdList,
}

/// The places of those `sorted` ids that are in `range`.
fn places_in(sorted: &[i64], range: Ids) -> std::ops::Range<usize> {
    sorted.partition_point(|&id| id < range.least)..sorted.partition_point(|&id| id <= range.most)
}

impl UsedIds {
    /// Notes that ids in this `range` have come into use `at` the latest version. If there is a `list`, it has them all.
    pub(crate) fn note(&mut self, range: Ids, list: IdList, at: Version) {
        if range.is_empty() {
            return;
        }
        let most = if self.bytes == 0 { MOST_RECENT_RANGES } else { MOST_LISTS };
        if self.recent.len() >= most || self.bytes > MOST_BYTES_OF_LISTS {
            self.keep_at_most(most - most / 8, MOST_BYTES_OF_LISTS - MOST_BYTES_OF_LISTS / 8);
        }
        self.bytes += list.bytes();
        self.recent.push_back(Added { at, range, list });
    }

    /// Keeps only the ranges of all but so many recent additions, with so many `bytes`.
    fn keep_at_most(&mut self, count: usize, bytes: usize) {
        let mut all = self.older.to_vec();
        while (self.recent.len() > count || self.bytes > bytes)
            && let Some(Added { at, range, list }) = self.recent.pop_front()
        {
            self.bytes -= list.bytes();
            all.push((at, range));
        }
        all.sort_by_key(|(_, range)| range.least);
        join_across(&mut all, 1);
        // Closing the narrowest gaps takes the fewest free ids for used ones.
        if let Some(excess) = all.len().checked_sub(MOST_OLDER_RANGES + 1) {
            let gaps = all.windows(2).map(|two| two[1].1.least.abs_diff(two[0].1.most));
            let widest = *Vec::from_iter(gaps).select_nth_unstable(excess).1;
            join_across(&mut all, widest);
        }
        self.older = all.into();
    }

    /// The ranges that have been added to after `version`, with their lists if those are kept.
    fn after(&self, version: Version) -> impl Iterator<Item = (Ids, Option<&IdList>)> {
        let recent = self.recent.iter().rev().take_while(move |added| added.at > version);
        let is_all_recent = self.recent.front().is_some_and(|oldest| oldest.at <= version);
        let older = if is_all_recent { &[] } else { &self.older[..] };
        recent
            .map(|added| (added.range, Some(&added.list).filter(|list| !list.is_empty())))
            .chain(older.iter().filter(move |(at, _)| *at > version).map(|(_, ids)| (*ids, None)))
    }

    /// False only if no id in `range` has come into use after `version`.
    pub(crate) fn may_have_any(&self, range: Ids, version: Version) -> bool {
        self.after(version).any(|(used, _)| !used.shared_with(range).is_empty())
    }

    /// Those of the `sorted` ids that may have come into use after `version`.
    pub(crate) fn among(&self, sorted: &[i64], version: Version) -> Vec<i64> {
        let mut is_used = vec![false; sorted.len()];
        for (range, list) in self.after(version) {
            let places = places_in(sorted, range);
            if !is_used[places.clone()].contains(&false) {
                continue;
            }
            let column = list.and_then(|list| list.column().ok());
            let Some(used) = column.as_ref().and_then(|it| it.as_primitive_opt::<Int64Type>())
            else {
                is_used[places].fill(true);
                continue;
            };
            let mut used = used.values().iter().peekable();
            for place in places {
                while used.next_if(|&&id| id < sorted[place]).is_some() {}
                is_used[place] |= used.peek() == Some(&&sorted[place]);
            }
        }
        sorted.iter().zip(is_used).filter(|(_, is_used)| *is_used).map(|(id, _)| *id).collect()
    }
}

/// Joins the `ranges`, which are in order of their starts, unless one begins over `gap` past the end of the last.
fn join_across(ranges: &mut Vec<(Version, Ids)>, gap: u64) {
    ranges.dedup_by(|(later_at, later), (at, range)| {
        let is_joined = later.least <= range.most.saturating_add_unsigned(gap);
        if is_joined {
            (*at, *range) = ((*at).max(*later_at), range.spanning(*later));
        }
        is_joined
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Notes each of the `batches` at a version of its own, and counts the ids that were wrongly taken for used.
    fn needless_look_ups(batches: &[Vec<i64>]) -> usize {
        let (mut used, mut needless) = (UsedIds::default(), 0);
        for (number, ids) in (1..).zip(batches) {
            needless += used.among(ids, Version(0)).len();
            let list = IdList::of_integers(ids.clone()).unwrap();
            used.note(list.range().unwrap(), list, Version(number));
        }
        for (number, ids) in (1..).zip(batches).step_by(7) {
            assert_eq!(&used.among(ids, Version(number - 1)), ids);
            assert!(used.may_have_any(Ids::only(ids[0]), Version(number - 1)));
        }
        assert!(used.recent.len() <= MOST_LISTS && used.older.len() <= MOST_OLDER_RANGES);
        needless
    }

    fn camera(visits: i64, id: impl Fn(i64, i64, i64) -> i64) -> Vec<Vec<i64>> {
        let batch = |number: i64| {
            // The detectors of a visit come in no order.
            let mut ids =
                Vec::from_iter((0..5).map(|row| id(number / 189, number * 50 % 189, row)));
            ids.sort_unstable();
            ids
        };
        (0..visits * 189).map(batch).collect()
    }

    #[test]
    fn a_camera_looks_no_id_up_however_it_numbers_its_detections() {
        for id in [
            |visit, detector, row| visit << 32 | detector << 16 | row,
            |visit, detector, row| detector << 48 | visit << 16 | row,
            |visit, detector, row| visit * 945 + row * 189 + detector,
        ] as [fn(i64, i64, i64) -> i64; 3]
        {
            assert_eq!(needless_look_ups(&camera(30, id)), 0);
        }
    }

    #[test]
    fn no_used_id_is_forgotten_though_they_are_scattered_over_all_the_integers() {
        let hash = |visit: i64, detector: i64, row: i64| {
            (visit * 945 + row * 189 + detector).wrapping_mul(0x61C8_8646_80B5_83EB)
        };
        assert!(needless_look_ups(&camera(13, hash)) > 0);
    }
}
