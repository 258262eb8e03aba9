//! A catalog: its batches, its segments, and which of their rows a version shows.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_error::Result;
use skyweave_sky::{Cell, TilingPolicy};

use crate::digest::Sums;
use crate::history::{History, Withdrawn};
use crate::keys::Recalled;
use crate::object_notes::ObjectNotes;
use crate::sizes::Sizes;
use crate::tombstones::Hiding;
use crate::{
    Amendment, Fingerprint, Ids, Layout, MatchList, Owner, Segment, SegmentIndex, Shape, Shapes,
    Version, Versions,
};
use crate::{Catalogs, Hidden, Level, Tombstones};
use crate::{
    FileKind, Filed, KeyFile, Ownership, PackedMap, Record, Retention, SegmentKey, Stretches, Time,
};

/// A field that lies on a corner of large cells needs four, and so this leaves it a close fit.
pub(crate) const MOST_CELLS_OF_A_FOOTPRINT: usize = 12;

/// A named set of rows that grows by batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Catalog {
    /// Its name, which another may take once it is dropped.
    pub name: String,
    /// The names that it had before, each with the first version that had another.
    pub(crate) former_names: Vec<(String, Version)>,
    /// Whose it is. [`Catalogs::ownership`](crate::Catalogs::ownership) also knows that of its objects.
    pub(crate) ownership: Arc<Ownership>,
    /// The version of its first batch.
    pub created: Version,
    /// The first version that no longer has it.
    pub dropped: Option<Version>,
    /// Its columns at the latest version.
    pub layout: Arc<Layout>,
    /// Those of its older versions, and of its segments.
    pub shapes: Shapes,
    /// Its latest batches by key, retracted ones too. Use [`Catalog::batch`] to find one.
    #[serde(with = "crate::unfiled")]
    pub unfiled: OrdMap<Arc<str>, Arc<Batch>>,
    /// The files that have the records of all its other batches.
    pub filed: Filed,
    /// The version of each batch that was retracted or replaced by name, and the first version that no
    /// longer has it. Ask [`Catalog::retraction_of`], which also knows of the `retention`.
    pub retracted: PackedMap<Version, Version>,
    /// The same batches, with what is needed to count without them.
    pub(crate) withdrawn: PackedMap<Version, Withdrawn>,
    /// Its segments by cell.
    pub segments: SegmentIndex,
    /// What its columns add to the digest of each version. Whoever reads a catalog must make these again.
    #[serde(skip)]
    pub(crate) sums: Sums,
    /// Its batches and retractions by version. This is made again together with the sums.
    #[serde(skip)]
    pub(crate) history: History,
    #[serde(skip)]
    pub(crate) recalled: Recalled,
    /// Only a private catalog has these.
    pub(crate) sizes: Option<Sizes>,
    /// For how long it keeps its batches.
    #[serde(default)]
    pub retention: Arc<Retention>,
    #[serde(default)]
    pub(crate) hiding: Hiding,
    #[serde(default)]
    pub(crate) objects: ObjectNotes,
}

/// What is remembered of a batch. Its rows are in whichever segments have its version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// The first version that has it.
    pub version: Version,
    /// Tells it from another batch that is sent with its key.
    pub fingerprint: Fingerprint,
    /// The same for each of its parts, if it came in parts.
    pub parts: Vec<Fingerprint>,
    /// The columns that it, or each part, was fingerprinted with. It is empty if all are the first.
    pub shapes: Vec<Shape>,
    /// The tables of its receipt.
    pub matches: MatchList,
    /// A few cells that hold all its rows. Earlier releases forgot them when its version expired.
    pub footprint: Vec<Cell>,
    /// When it was stored, unless that was before times were kept.
    #[serde(default)]
    pub time: Option<Time>,
    /// The earlier rows that it hides.
    #[serde(default)]
    pub hidden: Hidden,
    /// Those of its rows, if its sender wanted only new ones.
    #[serde(default)]
    pub identities: crate::Identities,
}

impl Batch {
    pub(crate) fn ids(&self) -> (Versions, Ids) {
        (Versions::only(self.version), self.fingerprint.ids)
    }
}

/// Some segments, and which of their rows count. Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    /// The segments, some of which may have no row that counts.
    pub segments: SegmentIndex,
    /// Only rows of these versions count,
    pub versions: Versions,
    /// and none of these.
    pub retracted: Stretches,
    /// No more rows than this count, if that is known. It is exact for a whole catalog, at any
    /// version whose totals are at hand.
    pub most_rows: Option<u64>,
    /// Where each segment has the columns.
    pub shapes: Shapes,
    /// What hides further rows, if its catalog has ever hidden any.
    pub tombstones: Option<Tombstones>,
    /// The merges of objects that its rows are to show.
    pub merges: Option<crate::Merges>,
}

impl Snapshot {
    /// Those of its `retracted` that have any of `versions`.
    pub fn retracted_among(&self, versions: Versions) -> Vec<Versions> {
        self.retracted.among(versions)
    }

    /// Whether any of the versions of `segment` counts.
    pub fn may_show(&self, segment: &Segment) -> bool {
        self.versions_of(segment).is_some()
    }

    /// Those that do, though some of them may be retracted. None if all its rows are hidden.
    pub fn versions_of(&self, segment: &Segment) -> Option<Versions> {
        let is_gone = self.tombstones.as_ref().is_some_and(|of| segment.is_gone_at(of.through));
        self.versions.shared_with(segment.versions).filter(|_| !is_gone)
    }

    /// About how many rows of `segment` count, if each of its versions brought as many.
    pub fn estimate_rows(&self, segment: &Segment) -> u64 {
        let count = |versions: Versions| versions.newest.0 - versions.oldest.0 + 1;
        let shown = self.versions_of(segment).map_or(0, count);
        // So many versions span a restore's leap, and tell nothing of which side the rows are on.
        if shown > 0 && count(segment.versions) > u64::from(u32::MAX) {
            return segment.rows().into();
        }
        u64::from(segment.rows()).saturating_mul(shown).div_ceil(count(segment.versions))
    }
}

impl Catalog {
    pub(crate) fn new(name: &str, created: Version, layout: Arc<Layout>) -> Self {
        let (dropped, shapes, unfiled, filed, retracted, withdrawn) = Default::default();
        let (segments, sums, history, recalled, former_names, ownership) = Default::default();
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
            sums,
            history,
            recalled,
            sizes: None,
            retention: Arc::default(),
            hiding: Hiding::default(),
            objects: ObjectNotes::default(),
        };
        new.with_sums()
    }

    pub(crate) fn with_sums(mut self) -> Self {
        (self.sums, self.history) = (Sums::of(&self), History::of(&self));
        self.sizes.iter_mut().for_each(Sizes::recount);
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

    pub(crate) fn retract<'a>(
        &mut self,
        records: impl IntoIterator<Item = &'a Record>,
        at: Version,
    ) {
        let withdrawn = |Record { batch, before, .. }: &Record| {
            let hidden = self.hiding.rows_by_batch.get(&batch.version).unwrap_or_default();
            let rows = batch.fingerprint.rows.saturating_sub(hidden);
            (batch.version, Withdrawn { previous: before.last, rows })
        };
        let mut new = Vec::from_iter(records.into_iter().map(withdrawn));
        new.sort_unstable_by_key(|(batch, _)| *batch);
        if let Some(sizes) = &mut self.sizes {
            new.iter().for_each(|&(batch, withdrawn)| sizes.retract(batch, withdrawn.rows));
        }
        self.retracted.insert_all(new.iter().map(|&(batch, _)| (batch, at)));
        self.withdrawn.insert_all(new.iter().copied());
        self.history.add_retractions(&new, at, &self.withdrawn);
    }

    /// All that it has on the nodes: the segments of its rows, and then its key files.
    pub fn stored(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().chain(self.filed.files().map(|file| &file.segment))
    }

    /// The columns that one of [those](Self::stored) was written with.
    pub fn layout_stored(&self, segment: &Segment) -> &Arc<Layout> {
        let file = self.filed.get(segment.key());
        file.map_or_else(|| self.layout_of(segment.shape), |file| file.kind.layout())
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
        self.shapes.amend(&mut self.layout, amendment, version)?;
        if self.shapes.changes().any(|changed| changed == version) {
            self.sums.add_columns(&self.name, &self.layout, version);
        }
        Ok(())
    }

    /// The catalog as something that has segments.
    pub fn as_owner(&self) -> Owner<'_> {
        let Self { name, layout, shapes, segments, .. } = self;
        let name = self.dropped.is_none().then_some(name.as_str());
        Owner { name, id: self.id(), layout, shapes, segments, catalog: Some(self) }
    }

    /// Its columns at `version`. Before it was created, these are its first.
    pub fn layout_at(&self, version: Version) -> &Arc<Layout> {
        self.layout_of(self.shapes.at(version))
    }

    /// The columns that its segments of `shape` were written with.
    pub fn layout_of(&self, shape: Shape) -> &Arc<Layout> {
        self.shapes.get(shape, &self.layout)
    }

    /// Whether `version` has this catalog.
    pub fn is_in(&self, version: Version) -> bool {
        self.created <= version && self.dropped.is_none_or(|dropped| version < dropped)
    }

    /// Whether it has the columns of `earlier`, and just the same batches up to `version`, and has
    /// retracted or dropped just what that had.
    pub(crate) fn began_as(&self, earlier: &Self, version: Version) -> Result<bool> {
        Ok((self.name_at(version), self.dropped, self.layout_at(version))
            == (&earlier.name, earlier.dropped, &earlier.layout)
            && self.totals_at(version)? == earlier.clone().with_sums().totals()
            && self.retention.lapsed_by(version) == earlier.retention.lapsed()
            && self.retracted.range(..=version).eq(earlier.retracted.iter()))
    }

    /// Succeeds unless this is a saved result, which cannot be matched or searched by region.
    pub fn check_has_positions(&self) -> Result<()> {
        self.layout.check_has_positions(&self.name)
    }

    /// The segments that were cut by the tiling, as log segments and those of a saved result were not.
    pub fn cut_segments(&self) -> impl Iterator<Item = &Segment> {
        (!self.layout.is_saved()).then(|| self.segments.cut()).into_iter().flatten()
    }

    /// About how many of its rows are at home in `cell`. Those of its tail count once they are flushed.
    pub fn estimate_rows(&self, cell: Cell) -> u64 {
        self.shares_in(cell).map(|(_, rows)| rows).sum()
    }

    /// How many of those count when a load decides whether to split `cell`. Within a field, rows that
    /// many batches have piled up count for little, or one load would make the splits that they did not.
    pub fn weight_for_a_load(&self, cell: Cell) -> u64 {
        let is_in_a_field = cell.order() >= TilingPolicy::ORDER_OF_A_FIELD;
        let weight = |(segment, rows): (&Segment, u64)| {
            rows / if is_in_a_field && segment.versions.is_mixed() { TilingPolicy::THIN } else { 1 }
        };
        self.shares_in(cell).map(weight).sum()
    }

    fn shares_in(&self, cell: Cell) -> impl Iterator<Item = (&Segment, u64)> {
        let counts = !self.layout.is_saved() && !self.is_tombstones();
        let cut = self.segments.cut_overlapping(cell);
        let cut = cut.filter(move |segment| counts && segment.sifted.gone_by.is_none());
        cut.map(move |segment| (segment, segment.share_of(segment.home_rows.into(), cell)))
    }

    /// The batches `among` some versions that had been retracted by `version`, in order.
    pub fn retracted_by(&self, version: Version, among: Versions) -> Vec<Version> {
        let retracted = self.retracted.range(among.oldest..=among.newest);
        retracted.filter(|(_, at)| *at <= version).map(|(batch, _)| batch).collect()
    }

    /// Gives up the segments that only versions before `horizon` need.
    pub(crate) fn expire(&mut self, horizon: Version, level: Level) -> Vec<Segment> {
        if level >= Level::SECOND {
            self.expire_merges(horizon);
        }
        if self.retracted.is_empty()
            && self.retention.lapsed().batches == 0
            && !self.has_tombstones()
        {
            return Vec::new();
        }
        self.retention.expire(horizon, level);
        let gone = self.stretches_retracted_by(horizon);
        let is_dead = |segment @ Segment { versions, log, .. }: &&Segment| {
            if segment.is_gone_at(horizon) {
                return true;
            }
            if !versions.is_mixed() {
                return self.retraction_of(versions.oldest).is_some_and(|at| at <= horizon);
            }
            // To rewrite it instead would take room on the disk, which may be full.
            log.is_none()
                && gone.around(versions.oldest).is_some_and(|all| all.contains(versions.newest))
        };
        let dead: Vec<_> = self.segments.iter().filter(is_dead).map(Segment::key).collect();
        dead.into_iter().filter_map(|key| self.segments.remove(key)).collect()
    }
}

impl Catalogs {
    /// The rows of `catalog` at `version`.
    pub fn rows_at(&self, catalog: &Catalog, version: Version) -> Snapshot {
        // Without tombstones, the latest totals are the greatest.
        let greatest = || (!catalog.has_tombstones()).then(|| catalog.totals());
        let totals = catalog.totals_at(version).ok().or_else(greatest);
        Snapshot {
            segments: catalog.segments.clone(),
            versions: Versions::through(version),
            retracted: catalog.stretches_retracted_by(version),
            most_rows: totals.map(|totals| catalog.rows_shown(totals, version)),
            shapes: catalog.shapes.clone(),
            tombstones: self.tombstones_at(catalog, version),
            merges: catalog.merges_by(version),
        }
    }

    /// The same, without the batches before the first that may have any of `ids`, or after the
    /// last. Ids mostly rise with time, so a night's are found without reading the others.
    pub fn rows_having(&self, catalog: &Catalog, ids: Ids, version: Version) -> Snapshot {
        if ids == Ids::ANY {
            return self.rows_at(catalog, version);
        }
        let filed = catalog.filed.of_kind(FileKind::Records).flat_map(|of| of.ids.iter().copied());
        let each = (filed.chain(catalog.unfiled.values().map(|batch| batch.ids())))
            .filter(|(_, theirs)| !theirs.shared_with(ids).is_empty())
            .filter_map(|(versions, _)| versions.shared_with(Versions::through(version)));
        let narrowed = |versions| Snapshot { versions, ..self.rows_at(catalog, version) };
        each.reduce(Versions::spanning).map(narrowed).unwrap_or_default()
    }

    /// The rows of one `batch` of `catalog` that are not hidden at `version`.
    pub fn rows_of_batch(&self, catalog: &Catalog, batch: &Batch, version: Version) -> Snapshot {
        let near = batch.footprint.iter().flat_map(|&cell| catalog.segments.overlapping(cell));
        // A batch that has lost its footprint may lie anywhere.
        let has_expired = batch.footprint.is_empty() && batch.fingerprint.rows > 0;
        let anywhere = has_expired.then(|| catalog.segments.iter()).into_iter().flatten();
        let segments = near.chain(anywhere).filter(|of| of.versions.contains(batch.version));
        Snapshot {
            segments: segments.cloned().collect(),
            versions: Versions::only(batch.version),
            retracted: Stretches::default(),
            most_rows: Some(batch.fingerprint.rows),
            shapes: catalog.shapes.clone(),
            tombstones: self.tombstones_at(catalog, version),
            merges: catalog.merges_by(version),
        }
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
