//! Tombstones: the one way in which a later version hides a row.
//!
//! A tombstone has an id and a position. From its own version on, it hides the older rows that have
//! that id and that position's key. A catalog's tombstones are the rows of a second catalog, which
//! no user can name. So they are stored, flushed, merged, repaired and backed up as any rows are,
//! and lie in the same cells and margins as the rows that they hide.
//!
//! A rewrite of a cell *sifts* its segments: it puts the hidden rows apart, in a segment that later
//! versions pass over and that goes when the earlier ones expire. A tombstone goes once no segment
//! can have its row. journal/0910-hiding-rows-with-tombstones.md has the other designs.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use serde::{Deserialize, Serialize};
use skyweave_sky::{Cell, Radius};

use crate::verdicts::Progress;
use crate::{
    Catalog, Catalogs, Layout, OwnerId, PackedMap, Segment, SegmentIndex, State, Version, Versions,
    is_companion,
};

/// No name that a user gives a catalog can end with this.
pub(crate) const TOMBSTONES_SUFFIX: &str = "@tombstones";

/// What a rewrite found out about the hidden rows of a segment that it made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "packed")]
pub struct Sifted {
    /// None of its rows is hidden at this version.
    pub through: Version,
    /// If this is set, all its rows are hidden from this version on.
    pub gone_by: Option<Version>,
}

/// What the ledger knows of the rows that a catalog has hidden.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Hiding {
    /// The catalog of its tombstones, once it has hidden a row.
    pub(crate) tombstones: Option<OwnerId>,
    /// The last version that hid any, and the last in which a user withdrew any.
    pub(crate) last: Version,
    pub(crate) last_withdrawal: Version,
    /// How many rows of each batch have been withdrawn. Its retraction takes away only the rest.
    pub(crate) rows_by_batch: PackedMap<Version, u64>,
    /// How many rows each withdrawal has taken.
    pub(crate) rows_by_withdrawal: PackedMap<Version, u64>,
    /// What `rows_by_batch` had of the batches that a retention has taken. Followers are still told of those.
    #[serde(default)]
    rows_by_lapsed_batch: PackedMap<Version, u64>,
    /// The last batch that a retention took before those were kept. Until it is set, none is kept.
    #[serde(default)]
    forgotten_through: Option<Version>,
}

impl Hiding {
    /// Keeps the counts of the batches `after` one version and `through` another, which a retention takes.
    pub(crate) fn note_lapsed(&mut self, after: Version, through: Version) {
        self.forgotten_through.get_or_insert(after);
        self.rows_by_lapsed_batch.insert_all(self.rows_by_batch.range(..=through));
    }

    /// Forgets the batches up to the `last`. It gives how many rows those have hidden, and how many of theirs are.
    pub(crate) fn forget_through(&mut self, last: Version) -> [u64; 2] {
        [&mut self.rows_by_withdrawal, &mut self.rows_by_batch].map(|counts| {
            let rows = counts.range(..=last).map(|(_, rows)| rows).sum();
            counts.remove_first(|batch, _| batch <= last);
            rows
        })
    }
}

/// The tombstones that count at one version. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Tombstones {
    /// Their segments.
    pub segments: SegmentIndex,
    /// The version. Later tombstones hide nothing yet.
    pub through: Version,
    margin: Radius,
}

impl Tombstones {
    /// Those of their segments that may hide rows of `segment`. If only its rows in one cell are
    /// read, that is the `part`.
    pub fn over(&self, segment: &Segment, part: Option<Cell>) -> Vec<&Segment> {
        let mut found = BTreeMap::new();
        self.any_over(segment, part, |tombstones| {
            found.insert(tombstones.id, tombstones);
            false
        });
        found.into_values().collect()
    }

    /// Whether they may hide any row of `segment`, at home or in its margin.
    pub fn may_hide_some_of(&self, segment: &Segment) -> bool {
        self.any_over(segment, None, |_| true)
    }

    /// Whether any of the segments [over](Self::over) one `passes`. Some may be offered twice.
    fn any_over<'a>(
        &'a self,
        segment: &Segment,
        part: Option<Cell>,
        mut passes: impl FnMut(&'a Segment) -> bool,
    ) -> bool {
        let Some(hiding) = segment.hiding_versions(self.through) else { return false };
        let mut counts = |tombstones: &'a Segment| {
            tombstones.versions.shared_with(hiding).is_some() && passes(tombstones)
        };
        if segment.log.is_none() && part.is_none() {
            // The tombstones of the rows in a margin are in a margin too, unless they are in the tail.
            return self.segments.cut_overlapping(segment.cell).any(&mut counts)
                || self.segments.tail_near(segment.cell, self.margin.angle()).any(counts);
        }
        let mut homes = segment.homes().iter().filter_map(|&home| shared(home, part));
        homes.any(|home| self.segments.overlapping(home).any(|of| of.home_rows > 0 && counts(of)))
    }

    /// Those that a rewrite of the segments of `cell` applies, which are the ones before any in the tail.
    #[must_use]
    pub fn flushed_in(&self, cell: Cell) -> Self {
        let logs = self.segments.tail_near(cell, self.margin.angle());
        let before_logs = logs.map(|log| Version(log.versions.oldest.0.saturating_sub(1)));
        let through = before_logs.fold(self.through, Version::min);
        Self { segments: self.segments.without_tail(), through, ..*self }
    }
}

/// The smaller of `home` and `part`, unless they are apart.
fn shared(home: Cell, part: Option<Cell>) -> Option<Cell> {
    match part {
        Some(part) if home.contains(part) => Some(part),
        _ => part.is_none_or(|part| part.contains(home)).then_some(home),
    }
}

impl Segment {
    /// Whether `version` shows none of its rows, because all are hidden.
    pub fn is_gone_at(&self, version: Version) -> bool {
        self.sifted.gone_by.is_some_and(|gone| gone <= version)
    }

    /// The versions, up to `through`, whose tombstones may hide any of its rows.
    pub fn hiding_versions(&self, through: Version) -> Option<Versions> {
        let oldest = Version(self.sifted.through.max(self.versions.oldest).0.saturating_add(1));
        let newest = self.sifted.gone_by.map_or(through, |gone| gone.min(through));
        (oldest <= newest).then_some(Versions { oldest, newest })
    }

    /// Whether any of these `tombstones` may hide a row of it, wherever those are.
    pub fn may_be_hidden_by(&self, tombstones: &Segment) -> bool {
        let hiding = self.hiding_versions(tombstones.versions.newest);
        hiding.is_some_and(|hiding| hiding.newest >= tombstones.versions.oldest)
    }
}

impl Layout {
    /// The columns of a segment of tombstones that has the id, the key, and the version if there are several.
    pub const TOMBSTONE_COLUMNS: [usize; 3] = [0, 3, 5];

    /// The columns of the tombstones of a catalog that has these.
    pub fn of_tombstones(&self) -> Self {
        let id = Field::new("id", self.schema.field(self.id).data_type().clone(), true);
        let [ra, dec] = ["ra", "dec"].map(|name| Field::new(name, DataType::Float64, true));
        let schema = Arc::new(Schema::new(vec![id, ra, dec]));
        Self { schema, id: 0, ra: 1, dec: 2, margin: self.margin, motion: Default::default() }
    }
}

impl Catalog {
    /// Whether its rows are the tombstones of another catalog.
    pub fn is_tombstones(&self) -> bool {
        self.name.ends_with(TOMBSTONES_SUFFIX)
    }

    /// Whether it has ever hidden a row.
    pub fn has_tombstones(&self) -> bool {
        self.hiding.tombstones.is_some()
    }

    /// False only if it has hidden and retracted nothing `after` one version and `through` another.
    pub(crate) fn has_lost_rows(&self, after: Version, through: Version) -> bool {
        self.hiding.last > after || self.has_retracted_between(after, through)
    }

    /// Whether a withdrawal or an upsert has taken any of its rows after `version`.
    pub fn has_withdrawn_after(&self, version: Version) -> bool {
        self.hiding.last_withdrawal > version
    }

    /// How many rows of `batch` have been withdrawn, if that is known. It is not for a batch of
    /// objects, nor for one that a retention took before the ledger had level 2.
    pub(crate) fn rows_withdrawn_from(&self, batch: Version) -> Option<u64> {
        let Hiding { rows_by_batch, rows_by_lapsed_batch, forgotten_through, .. } = &self.hiding;
        let forgotten = forgotten_through.unwrap_or(self.retention.lapsed().through);
        let rows = rows_by_batch.get(&batch).or_else(|| rows_by_lapsed_batch.get(&batch));
        (batch > forgotten && !is_companion(&self.name)).then(|| rows.unwrap_or_default())
    }

    /// The cells whose tombstones some of its `segments` may need.
    pub(crate) fn cells_around(&self, segments: &[Segment]) -> Vec<Cell> {
        let mut cells = BTreeSet::new();
        for segment in segments {
            let margin = self.layout.margin.angle();
            match &segment.log {
                Some(log) => {
                    cells.extend(log.footprint.iter().flat_map(|of| of.surroundings(margin)))
                }
                None => cells.extend([segment.cell]),
            }
        }
        cells.into_iter().collect()
    }

    /// Whether any of its segments may have a row that this segment of `tombstones` hides.
    fn needs(&self, tombstones: &Segment) -> bool {
        // The rows of a log segment are yet to be copied into the margins around them.
        let logs = self.segments.tail_near(tombstones.cell, self.layout.margin.angle());
        // Its flush looks only at the cells around it, so it must hold back no other tombstones.
        let overlaps = |cell: Cell| shared(cell, Some(tombstones.cell)).is_some();
        let logs =
            logs.filter(|&log| self.cells_around(slice::from_ref(log)).into_iter().any(overlaps));
        let mut near = self.segments.cut_overlapping(tombstones.cell).chain(logs);
        near.any(|segment| segment.may_be_hidden_by(tombstones))
    }
}

impl Catalogs {
    /// The catalogs of the latest version that users know of, which are all but those of tombstones.
    pub fn listed(&self) -> impl Iterator<Item = &Catalog> {
        self.iter().filter(|catalog| !catalog.is_tombstones())
    }

    /// The catalog of the tombstones of `catalog`, if it has ever hidden a row.
    pub fn tombstones_of(&self, catalog: &Catalog) -> Option<&Catalog> {
        self.with_id(catalog.hiding.tombstones?)
    }

    /// The catalog whose rows these `tombstones` hide.
    pub fn hidden_by(&self, tombstones: &Catalog) -> Option<&Catalog> {
        let id = Some(tombstones).filter(|it| it.is_tombstones())?.id();
        self.kept().find(|catalog| catalog.hiding.tombstones == Some(id))
    }

    /// The tombstones of `catalog` that count at `version`.
    pub fn tombstones_at(&self, catalog: &Catalog, version: Version) -> Option<Tombstones> {
        let segments = self.tombstones_of(catalog)?.segments.clone();
        Some(Tombstones { segments, through: version, margin: catalog.layout.margin })
    }

    /// Notes that the catalog `owner` hides rows in some `versions`, and gives the catalog for their tombstones.
    pub(crate) fn hide_in(&mut self, owner: OwnerId, versions: Versions) -> &mut Catalog {
        let catalog = &mut self.by_creation[&owner];
        catalog.hiding.last = versions.newest;
        let id = catalog.hiding.tombstones.unwrap_or_else(|| {
            let catalog = &self.by_creation[&owner];
            let (name, layout) = (catalog.name.clone(), catalog.layout.of_tombstones());
            let new = Catalog::new(&(name + TOMBSTONES_SUFFIX), versions.oldest, layout.into());
            self.by_creation.entry(new.id()).or_insert(new).id()
        });
        self.by_creation[&owner].hiding.tombstones = Some(id);
        &mut self.by_creation[&id]
    }

    /// Gives up the segments of tombstones in some `cells` that no row of the catalog `owner` needs.
    /// That may also name the tombstones themselves.
    pub(crate) fn give_up_tombstones(&mut self, owner: OwnerId, cells: &[Cell]) -> Vec<Segment> {
        let named = self.with_id(owner);
        let catalog = named.and_then(|named| self.hidden_by(named)).or(named);
        let Some((catalog, tombstones)) =
            catalog.and_then(|of| Some((of, self.tombstones_of(of)?)))
        else {
            return Vec::new();
        };
        let near = cells.iter().flat_map(|&cell| tombstones.segments.cut_overlapping(cell));
        let unneeded = Vec::from_iter(near.filter(|of| !catalog.needs(of)).map(Segment::key));
        let id = tombstones.id();
        unneeded.into_iter().filter_map(|key| self.by_creation[&id].segments.remove(key)).collect()
    }
}

impl State {
    /// Retires the tombstones that nothing needs, now that the `old` segments of `owner` have been replaced.
    pub(crate) fn retire_tombstones(&mut self, owner: OwnerId, old: &[Segment]) {
        let catalog = self.catalogs.with_id(owner);
        if let Some(catalog) = catalog.filter(|of| of.has_tombstones() || of.is_tombstones()) {
            let freed = self.catalogs.give_up_tombstones(owner, &catalog.cells_around(old));
            self.retire(freed);
        }
    }

    /// Adds a `log` segment of tombstones to the catalog called `name`. They have the versions
    /// that `progress` has noted, and the record of each of those says how many rows it hides.
    pub(crate) fn add_tombstone_log(&mut self, name: &str, log: &Segment, progress: &Progress) {
        let catalog = self.catalogs.get(name).map(Catalog::id);
        if let Some((owner, log)) = catalog.zip(progress.numbered(log)) {
            self.catalogs.hide_in(owner, log.versions).segments.insert(log);
        }
    }
}

#[cfg(test)]
mod tests {
    use skyweave_store::StagingId;

    use super::*;
    use crate::Logged;

    #[test]
    fn a_log_segment_holds_back_just_the_tombstones_that_its_flush_will_look_at() {
        let layout = Arc::new(Layout::of_objects(Radius::USUAL_MARGIN, true));
        let none = arrow::array::RecordBatch::new_empty(layout.schema.clone());
        let segment = |cell, version| Segment {
            versions: Versions { oldest: Version(version), newest: Version(version) },
            ..Segment::saved(StagingId::fresh().segment(0), cell, &none)
        };
        let tombstones = segment(Cell::new(2, 82).unwrap(), 2);
        let mut held_back = 0;
        for home in (0..12 << 10).map(|index| Cell::new(7, index << 4).unwrap()) {
            let logged = Logged { footprint: vec![home], ..Logged::default() };
            let log = Segment { log: Some(logged.into()), ..segment(home, 1) };
            let mut catalog = Catalog::new("objects", Version(1), layout.clone());
            catalog.segments.insert(log.clone());
            let around = catalog.cells_around(&[log]);
            let is_looked_at = around.iter().any(|&cell| tombstones.cell.contains(cell));
            let is_needed = catalog.needs(&tombstones);
            assert!(is_looked_at || !is_needed, "{home:?}");
            assert!(is_needed || !tombstones.cell.contains(home), "{home:?}");
            held_back += usize::from(is_needed);
        }
        assert!(held_back >= 64);
    }
}
