//! A catalog: its batches, its segments, and which of their rows a version shows.

use std::sync::Arc;

use super::Result;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_sky::Cell;

use super::history::{History, Withdrawn};
use super::keys::Recalled;
use super::old_rules::Rules;
use super::sizes::Sizes;
use super::{
    Amendment, Fingerprint, Layout, MatchList, Owner, Segment, SegmentIndex, Shape, Shapes, Version,
};
use super::{Filed, KeyFile, Ownership, PackedMap, Record, SegmentKey};

/// A field that lies on a corner of large cells needs four, and so this leaves it a close fit.
pub(crate) const MOST_CELLS_OF_A_FOOTPRINT: usize = 12;

/// A named set of rows that grows by batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// Its name, which another may take once it is dropped.
    pub(crate) name: String,
    /// The names that it had before, each with the first version that had another.
    #[serde(default)]
    pub(crate) former_names: Vec<(String, Version)>,
    /// Whose it is. `Catalogs::ownership` also knows that of its objects.
    #[serde(default)]
    pub(crate) ownership: Arc<Ownership>,
    /// The version of its first batch.
    pub(crate) created: Version,
    /// The first version that no longer has it.
    pub(crate) dropped: Option<Version>,
    /// Its columns at the latest version.
    pub(crate) layout: Arc<Layout>,
    /// Those of its older versions, and of its segments.
    pub(crate) shapes: Shapes,
    /// Its latest batches by key, retracted ones too. Use `Catalog::batch` to find one.
    #[serde(with = "super::unfiled")]
    pub(crate) unfiled: OrdMap<Arc<str>, Arc<Batch>>,
    /// The files that have the records of all its other batches.
    pub(crate) filed: Filed,
    /// The version of each retracted batch, and the first version that no longer has it.
    pub(crate) retracted: PackedMap<Version, Version>,
    /// The same batches, with what is needed to count without them.
    pub(crate) withdrawn: PackedMap<Version, Withdrawn>,
    /// Its segments by cell.
    pub(crate) segments: SegmentIndex,
    /// Its batches and retractions by version. Whoever reads a catalog must make this again.
    #[serde(skip)]
    pub(crate) history: History,
    #[serde(skip)]
    pub(crate) recalled: Recalled,
    /// Only a private catalog has these. Checkpoints and back-ups keep them apart.
    #[serde(skip_deserializing)]
    pub(crate) sizes: Option<Sizes>,
}

/// What is remembered of a batch. Its rows are in whichever segments have its version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// The first version that has it.
    pub(crate) version: Version,
    /// Tells it from another batch that is sent with its key.
    pub(crate) fingerprint: Fingerprint,
    /// The same for each of its parts, if it came in parts.
    pub(crate) parts: Vec<Fingerprint>,
    /// The columns that it, or each part, was fingerprinted with. It is empty if all are the first.
    pub(crate) shapes: Vec<Shape>,
    /// The tables of its receipt.
    pub(crate) matches: MatchList,
    /// A few cells that hold all its rows. Earlier releases forgot them when its version expired.
    pub(crate) footprint: Vec<Cell>,
}

impl Catalog {
    pub(crate) fn new(name: &str, created: Version, layout: Arc<Layout>) -> Self {
        let (dropped, shapes, unfiled, filed, retracted, withdrawn) = Default::default();
        let (segments, history, recalled, former_names, ownership) = Default::default();
        let new = Self {
            name: name.to_owned(),
            former_names,
            ownership,
            created,
            dropped,
            layout,
            shapes,
            unfiled,
            filed,
            retracted,
            withdrawn,
            segments,
            history,
            recalled,
            sizes: None,
        };
        new.with_history()
    }

    pub(crate) fn with_history(mut self) -> Self {
        self.history = History::of(&self);
        // Earlier releases did not store these.
        if self.withdrawn.len() < self.retracted.len() {
            let found = |(batch, _)| Some((batch, self.unfiled_record(batch)?.withdrawn()));
            let unfiled = self.retracted.iter().filter_map(found);
            self.withdrawn = self.withdrawn.iter().chain(unfiled).collect();
        }
        self.history.set_retractions(&self.retracted, &self.withdrawn);
        self
    }

    pub(crate) fn add(&mut self, key: &str, mut batch: Batch) {
        // A pipeline's batches then share one list.
        let last = self.unfiled_records().next_back().map(|last| &last.batch.matches);
        batch.matches = last.filter(|of| **of == batch.matches).cloned().unwrap_or(batch.matches);
        let (key, batch) = (Arc::<str>::from(key), Arc::new(batch));
        self.history.add_batch(key.clone(), batch.clone());
        self.unfiled.insert(key, batch);
    }

    pub(crate) fn retract(&mut self, record: &Record, at: Version) {
        let batch = record.batch.version;
        self.sizes.iter_mut().for_each(|sizes| sizes.retract(batch, record.batch.fingerprint.rows));
        self.retracted.insert(batch, at);
        self.withdrawn.insert(batch, record.withdrawn());
        self.history.add_retraction(batch, at, &self.withdrawn);
    }

    /// All that it has on the nodes: the segments of its rows, and then its key files.
    pub(crate) fn stored(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().chain(self.filed.files().map(|file| &file.segment))
    }

    pub(crate) fn find_stored(&self, key: SegmentKey) -> Option<&Segment> {
        self.segments.get(key).or_else(|| Some(&self.filed.get(key)?.segment))
    }

    /// Notes the new holders of a segment or a key file.
    pub(crate) fn update_stored(&mut self, segment: Segment) {
        match self.filed.get(segment.key()) {
            Some(file) => self.filed.insert(KeyFile { segment, ..file.clone() }),
            None => self.segments.insert(segment),
        }
    }

    pub(crate) fn amend(&mut self, amendment: Amendment, version: Version) -> Result<()> {
        self.shapes.amend(&mut self.layout, amendment, version)
    }

    /// The catalog as something that has segments.
    pub(crate) fn as_owner(&self) -> Owner<'_> {
        let Self { name, layout, segments, .. } = self;
        let name = self.dropped.is_none().then_some(name.as_str());
        Owner { name, id: self.id(), layout, segments, catalog: Some(self) }
    }

    /// Its columns at `version`. Before it was created, these are its first.
    pub(crate) fn layout_at(&self, version: Version) -> &Arc<Layout> {
        self.layout_of(self.shapes.at(version))
    }

    /// The columns that its segments of `shape` were written with.
    pub(crate) fn layout_of(&self, shape: Shape) -> &Arc<Layout> {
        self.shapes.get(shape, &self.layout)
    }

    /// Whether `version` has this catalog.
    pub(crate) fn is_in(&self, version: Version) -> bool {
        self.created <= version && self.dropped.is_none_or(|dropped| version < dropped)
    }

    /// Succeeds unless this is a saved result, which cannot be matched or searched by region.
    pub(crate) fn check_has_positions(&self) -> Result<()> {
        self.layout.check_has_positions()
    }

    /// The segments that were cut by the tiling, as log segments and those of a saved result were not.
    pub(crate) fn cut_segments(&self) -> impl Iterator<Item = &Segment> {
        (!self.layout.is_saved()).then(|| self.segments.cut()).into_iter().flatten()
    }

    /// Gives up the segments that only versions before `horizon` need.
    pub(crate) fn expire(&mut self, horizon: Version, rules: Rules) -> Vec<Segment> {
        if self.retracted.is_empty() {
            return Vec::new();
        }
        let gone = self.stretches_retracted_by(horizon);
        let is_dead = |Segment { versions, log, .. }: &&Segment| {
            if !versions.is_mixed() {
                return self.retracted.get(&versions.oldest).is_some_and(|at| at <= horizon);
            }
            // To rewrite it instead would take room on the disk, which may be full.
            rules == Rules::Current
                && log.is_none()
                && gone.around(versions.oldest).is_some_and(|all| all.contains(versions.newest))
        };
        let dead: Vec<_> = self.segments.iter().filter(is_dead).map(Segment::key).collect();
        dead.into_iter().filter_map(|key| self.segments.remove(key)).collect()
    }
}

/// A few cells that hold all the home rows of `segments`.
pub(crate) fn footprint(segments: &[Segment]) -> Vec<Cell> {
    let homes = segments.iter().filter(|segment| segment.home_rows > 0);
    let mut cells: Vec<Cell> = homes.map(|segment| segment.cell).collect();
    cells.sort_unstable();
    coarsened(cells, MOST_CELLS_OF_A_FOOTPRINT)
}

/// No more than `most` cells that hold all of `cells`, which are in order.
pub(crate) fn coarsened(mut cells: Vec<Cell>, most: usize) -> Vec<Cell> {
    let mut order = cells.iter().map(|cell| cell.order()).max().unwrap_or(0);
    loop {
        cells.dedup_by(|later, earlier| earlier.contains(*later));
        if cells.len() <= most {
            cells.shrink_to_fit();
            return cells;
        }
        order -= 1;
        for cell in &mut cells {
            *cell = Cell::containing(cell.keys().start, order.min(cell.order()));
        }
    }
}
