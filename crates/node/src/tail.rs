//! Answering from excerpts of log segments and [strays](super::strays), which have only the rows that a request needs.
//!
//! The units are changed to name rows of the excerpts, and so the join sees ordinary, small segments.
//! Whatever is handed back is changed again, for another node has other excerpts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use skyweave_batch::Area;
use skyweave_error::{Error, Result};
use skyweave_ledger::Holders;
use skyweave_protocol::{SkyRows, Work};
use skyweave_query::{Need, Slice, Unit};
use skyweave_runtime::shelf::Fetched;
use skyweave_store::SegmentId;

use super::caches::Cached;
use super::sky_rows::{Found, rows_fetched};
use super::strays::{Strays, searched_for_few};
use super::{StorageNode, caches};

/// Each visit to a field is matched with the same log segments as the last, and a few more. This is
/// about three times what those of a whole camera take, with the columns that a match of ids reads.
const KEPT_BYTES: u64 = 64 << 20;
const BYTES_PER_COLUMN: usize = 256;

/// An excerpt with more columns is seldom wanted twice, and would only push the others out.
const MOST_COLUMNS_KEPT: usize = 32;

/// A kept excerpt grows when a request needs more. Past so many areas, it becomes the whole segment.
const MOST_AREAS_KEPT: usize = 32;

/// The latest excerpts that matches have used, by their segments and columns.
pub(super) struct KeptExcerpts(Cache<(SegmentId, Vec<usize>), Arc<Cached<Excerpt>>, ByMemory>);

/// The rows that a segment has in some areas, or else all its rows.
struct Excerpt {
    areas: Option<Vec<Area>>,
    found: Found,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<(SegmentId, Vec<usize>), Arc<Cached<Excerpt>>> for ByMemory {
    fn weight(
        &self,
        (_, columns): &(SegmentId, Vec<usize>),
        excerpt: &Arc<Cached<Excerpt>>,
    ) -> u64 {
        let bytes = excerpt.item.found.rows.as_ref().map_or(0, |kept| kept.rows.bytes());
        (bytes + BYTES_PER_COLUMN * columns.len()) as u64
    }
}

impl Default for KeptExcerpts {
    fn default() -> Self {
        Self(caches::undivided(KEPT_BYTES, ByMemory))
    }
}

impl KeptExcerpts {
    pub(super) fn forget_idle(&self) {
        caches::forget_idle(&self.0);
    }
}

impl Excerpt {
    fn covers(&self, wanted: Option<&[Area]>) -> bool {
        let Some(own) = &self.areas else { return true };
        wanted.is_some_and(|all| all.iter().all(|area| own.iter().any(|own| own.contains(area))))
    }
}

/// Makes `areas` hold `more` too. None stands for the whole sky.
fn widen(areas: &mut Option<Vec<Area>>, more: Option<&[Area]>) {
    let (Some(own), Some(more)) = (&mut *areas, more) else { return *areas = None };
    for area in more {
        if !own.iter().any(|own| own.contains(area)) {
            own.push(*area);
        }
    }
}

/// The excerpts for one request.
#[derive(Default)]
pub(super) struct Tail {
    excerpts: BTreeMap<SegmentId, (Vec<usize>, Arc<Excerpt>)>,
    /// Strays that are small, or of which any row may be needed.
    whole: Fetched,
    /// Whether any slice of an excerpt's segment begins after its first row.
    is_divided: bool,
}

/// Some rows of a segment, and where it is.
type Want<'a> = (SkyRows, &'a Holders);

impl StorageNode {
    /// All that `work` needs of its log segments and of its `strays`.
    pub(super) async fn tail_for(&self, work: &Work, mut strays: Strays<'_>) -> Result<Tail> {
        let (task, kept, mut tail) = (&work.task, &self.kept_excerpts.0, Tail::default());
        let is_excerpted = |slice: &Slice| match strays.get(&slice.segment) {
            Some((side, first)) => {
                first.has_blocks_to_choose() && !task.binding().layouts[*side as usize].is_saved()
            }
            None => slice.is_excerpted() && !slice.holders.is_empty(),
        };
        let mut wanted: BTreeMap<SegmentId, Want<'_>> = BTreeMap::new();
        for Need { side, slice, areas } in task.needs(&work.units, is_excerpted) {
            let key = task.key_column(side, slice);
            let key = key.ok_or_else(|| Error::internal("a segment lacks its keys"))?;
            let (segment, columns) = (slice.segment, Vec::new());
            let nothing = SkyRows { segment, columns, key, areas: Some(Vec::new()), circles: None };
            let (rows, _) = wanted.entry(segment).or_insert((nothing, &slice.holders));
            rows.columns.extend(task.columns_of(side, slice));
            rows.columns.sort();
            rows.columns.dedup();
            widen(&mut rows.areas, areas.as_deref());
            tail.is_divided |= slice.rows.start > 0;
        }
        let mut circled = if strays.is_empty() { BTreeSet::new() } else { searched_for_few(work) };
        circled.retain(|segment| strays.contains_key(segment) && wanted.contains_key(segment));
        let (mut lacking, mut near_left_rows) = (Vec::new(), Vec::new());
        for (segment, (mut rows, holders)) in wanted {
            let is_stray = strays.contains_key(&segment);
            if is_stray && rows.areas.is_none() && !circled.contains(&segment) {
                continue;
            }
            strays.remove(&segment);
            if circled.contains(&segment) {
                near_left_rows.push((rows, holders));
                continue;
            }
            let known = is_to_keep(work, &rows).then(|| kept.get(&(segment, rows.columns.clone())));
            match known.flatten().map(|known| known.used()) {
                Some(known) if known.covers(rows.areas.as_deref()) => {
                    tail.excerpts.insert(segment, (rows.columns, known));
                    continue;
                }
                Some(known) if !is_stray => {
                    widen(&mut rows.areas, known.areas.as_deref());
                    rows.areas.take_if(|areas| areas.len() > MOST_AREAS_KEPT);
                }
                _ => {}
            }
            lacking.push((rows, holders));
        }
        self.add_excerpts(work, lacking, &mut tail).await?;
        let whole = strays.into_values().map(|(side, slice)| (slice, task.columns_of(side, slice)));
        let whole = Vec::from_iter(whole);
        tail.whole.extend(self.fetcher.fetch_columns(work, whole).await?);
        if !circled.is_empty() {
            // These come last, for the left rows may themselves have been fetched.
            let units = tail.narrowed(&work.units);
            // Left rows that are damaged here are fetched later. Until then, only their cells are known.
            let circles = self.circles_for(work, units, circled, tail.segments()).await;
            let mut circles = circles.unwrap_or_default();
            for (rows, _) in &mut near_left_rows {
                if let Some(circles) = circles.remove(&rows.segment) {
                    (rows.areas, rows.circles) = (Some(Vec::new()), Some(circles));
                }
            }
            self.add_excerpts(work, near_left_rows, &mut tail).await?;
        }
        Ok(tail)
    }

    async fn add_excerpts(
        &self,
        work: &Work,
        wanted: Vec<Want<'_>>,
        tail: &mut Tail,
    ) -> Result<()> {
        if wanted.is_empty() {
            return Ok(());
        }
        let _turn = self.fetcher.turn(work).await?;
        let found = self.find_rows(&wanted, &work.addresses).await?;
        metrics::counter!("skyweave_rows_fetched_total").increment(rows_fetched(&found));
        for ((rows, _), found) in wanted.into_iter().zip(found) {
            let is_spilled = found.rows.as_ref().is_some_and(|kept| kept.rows.is_spilled());
            let is_kept = is_to_keep(work, &rows) && !is_spilled;
            let excerpt = Arc::new(Excerpt { areas: rows.areas, found });
            if is_kept {
                self.kept_excerpts
                    .0
                    .insert((rows.segment, rows.columns.clone()), Cached::new(excerpt.clone()));
            }
            tail.excerpts.insert(rows.segment, (rows.columns, excerpt));
        }
        Ok(())
    }
}

/// Whether a later request is likely to want these `rows` too.
fn is_to_keep(work: &Work, rows: &SkyRows) -> bool {
    let is_match = work.task.binding().query.join.is_some();
    is_match && rows.columns.len() <= MOST_COLUMNS_KEPT && rows.circles.is_none()
}

impl Tail {
    /// The whole strays, and the excerpts that have any rows, under the names of their segments.
    pub(super) fn segments(&self) -> Fetched {
        let each = self.excerpts.iter().filter_map(|(segment, (columns, excerpt))| {
            Some((*segment, (columns.clone(), excerpt.found.rows.clone()?)))
        });
        each.chain(self.whole.clone()).collect()
    }

    /// `units` as they are to be answered from [these segments](Self::segments).
    pub(super) fn narrowed(&self, units: &[Unit]) -> Vec<Unit> {
        self.renumbered(units, |slice, numbers| {
            let before = |row| numbers.partition_point(|&number| number < row) as u32;
            let rows = before(slice.rows.start)..before(slice.rows.end);
            (!rows.is_empty()).then(|| Slice { rows, ..slice.clone() })
        })
    }

    /// Parts of [narrowed](Self::narrowed) units, as any node can answer them.
    pub(super) fn restored(&self, units: &[Unit]) -> Vec<Unit> {
        self.renumbered(units, |slice, numbers| {
            let rows = in_segment(&slice.rows, numbers, self.is_divided)?;
            Some(Slice { rows, ..slice.clone() })
        })
    }

    /// `units`, with each slice of an excerpt's segment as `change` makes it, or else left out.
    fn renumbered(
        &self,
        units: &[Unit],
        change: impl Fn(&Slice, &[u32]) -> Option<Slice>,
    ) -> Vec<Unit> {
        if self.excerpts.is_empty() {
            return units.to_vec();
        }
        let one = |slice: &Slice| match self.excerpts.get(&slice.segment) {
            Some((_, excerpt)) => change(slice, &excerpt.found.numbers),
            None => Some(slice.clone()),
        };
        let mut changed = Vec::with_capacity(units.len());
        for alike in units.chunk_by(Unit::searches_like) {
            let [right, rivals]: [Arc<[Slice]>; 2] =
                [&alike[0].right, &alike[0].rivals].map(|all| all.iter().filter_map(one).collect());
            changed.extend(alike.iter().filter_map(|unit| {
                let (left, right, rivals) = (one(&unit.left)?, right.clone(), rivals.clone());
                Some(Unit { left, right, rivals, ..*unit })
            }));
        }
        changed
    }
}

/// The rows of a segment that stand for these `rows` of its excerpt, which has those `numbers`.
fn in_segment(rows: &Range<u32>, numbers: &[u32], is_divided: bool) -> Option<Range<u32>> {
    let numbers = &numbers[rows.start as usize..rows.end as usize];
    // A slice that begins later is taken for the rest of one that had too many pairs. But a single
    // row may be a chosen neighbour, which no farther rows may join.
    let is_first = rows.start == 0 && !is_divided && numbers.len() > 1;
    Some(if is_first { 0 } else { *numbers.first()? }..numbers.last()? + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_that_was_chosen_from_an_excerpt_is_one_row_on_any_node() {
        let nearest = [40, 41, 70];
        let each = [0..1, 1..2, 2..3].map(|row| in_segment(&row, &nearest, false));
        assert_eq!(each, [40..41, 41..42, 70..71].map(Some));
        assert_eq!(in_segment(&(0..3), &nearest, false), Some(0..71));
    }
}
