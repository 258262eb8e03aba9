//! Which of the segments that a catalog has for one cell can be merged together.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use skyweave_batch::Growth;
use skyweave_ledger::{Catalog, Catalogs, Layout, Owner, Segment, Shape};

use super::sifting::is_of_the_past;
use crate::view::debt::{FEWEST_MERGED, SMALL_BYTES};

/// A cell that is still getting rows is left alone until it has this many to merge.
pub(super) const MOST_UNMERGED: usize = 24;

/// How much one node rewrites in an errand, all of which is in memory at once.
pub(super) const BYTES_PER_NODE: u64 = 32 << 20;
/// What the columns of those segments may take besides their values. See `Layout::overhead_bytes`.
pub(super) const OVERHEAD_PER_NODE: usize = 128 << 20;
/// A segment that newer columns could swell to over this size, and to so many times its own, is merged
/// only with others that have its own columns. It would leave no room in a merge for the rest.
const SWOLLEN_BYTES: u64 = BYTES_PER_NODE / MOST_UNMERGED as u64;
const SWOLLEN_TIMES: u64 = 4;
const MOST_MERGED: usize = 512;

/// Segments that a catalog or a load has for one cell and may merge together, the smallest first.
pub(super) struct OfCell<'a> {
    /// What each takes in memory besides its values.
    pub(super) overhead_bytes: usize,
    pub(super) segments: Vec<&'a Segment>,
    /// The most that each can grow to, if it is merged with any that have other columns.
    pub(super) grown_bytes: Vec<u64>,
}

/// Sorts out the cells of one catalog or load.
pub(super) struct Sorter<'a> {
    pub(super) owner: Owner<'a>,
    /// If these are tombstones, the catalog whose rows they hide.
    hidden: Option<&'a Catalog>,
    overhead_bytes: usize,
    growths: BTreeMap<Shape, Growth>,
}

impl<'a> Sorter<'a> {
    pub(super) fn new(owner: Owner<'a>, all: &'a Catalogs) -> Self {
        let hidden = owner.catalog.and_then(|catalog| all.hidden_by(catalog));
        Self {
            owner,
            hidden,
            overhead_bytes: owner.layout.overhead_bytes(),
            growths: BTreeMap::new(),
        }
    }

    pub(super) fn most_merged(&self) -> usize {
        most_merged(self.overhead_bytes)
    }

    /// The `segments` of one cell, in as many kinds as must be merged apart. That is nearly always one.
    pub(super) fn kinds(&mut self, segments: impl Iterator<Item = &'a Segment>) -> Vec<OfCell<'a>> {
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        for segment in segments {
            let &Segment { shape, bytes, .. } = segment;
            let growth = self.growths.entry(shape).or_insert_with(|| growth(self.owner, shape));
            let grown_bytes = bytes.saturating_add(growth.most_bytes(segment.rows(), bytes));
            let is_swollen = grown_bytes > SWOLLEN_BYTES.max(SWOLLEN_TIMES * bytes);
            kinds
                .entry((is_of_the_past(segment, self.hidden), is_swollen.then_some(shape)))
                .or_default()
                .push((segment, grown_bytes));
        }
        let sorted = |mut kind: Vec<(&'a Segment, u64)>| {
            kind.sort_by_key(|(segment, _)| segment.bytes);
            let (segments, grown_bytes) = kind.into_iter().unzip();
            OfCell { overhead_bytes: self.overhead_bytes, segments, grown_bytes }
        };
        kinds.into_values().map(sorted).collect()
    }
}

/// How the rows of each `shape` grow when they are given their catalog's latest columns.
fn growth(owner: Owner<'_>, shape: Shape) -> Growth {
    let as_struct = |layout: &Layout| DataType::Struct(layout.schema.fields().clone());
    Growth::between(&as_struct(owner.shapes.get(shape, owner.layout)), &as_struct(owner.layout))
}

impl<'a> OfCell<'a> {
    /// The most that can be merged so that each row's segment at least doubles, unless it is small.
    /// A row is then rewritten a number of times that grows only as the logarithm of the nights.
    pub(super) fn mergeable(&self) -> &[&'a Segment] {
        &self.segments[..self.fitting(|largest, others| largest <= others.max(SMALL_BYTES))]
    }

    /// The most of the first segments that fit in one, and are `alike` in their bytes.
    pub(super) fn fitting(&self, alike: impl Fn(u64, u64) -> bool) -> usize {
        let (mut count, mut bytes, mut grown_bytes, mut are_alike) = (0, 0, 0_u64, true);
        for (index, segment) in self.segments.iter().take(self.most_merged()).enumerate() {
            are_alike &= segment.shape == self.segments[0].shape;
            grown_bytes = grown_bytes.saturating_add(self.grown_bytes[index]);
            if (if are_alike { bytes + segment.bytes } else { grown_bytes }) > BYTES_PER_NODE {
                break;
            }
            if alike(segment.bytes, bytes) {
                count = index + 1;
            }
            bytes += segment.bytes;
        }
        count
    }

    pub(super) fn most_merged(&self) -> usize {
        most_merged(self.overhead_bytes)
    }
}

/// How many segments with so many columns a node can have in memory at once.
fn most_merged(overhead_bytes: usize) -> usize {
    (OVERHEAD_PER_NODE / overhead_bytes).clamp(FEWEST_MERGED, MOST_MERGED)
}
