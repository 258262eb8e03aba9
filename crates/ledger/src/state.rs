//! The state that the log builds: catalogs, batches, the tiling, nodes and placement.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use skyweave_error::{Error, Result};
use skyweave_sky::{Cell, Tiling};
use skyweave_store::StagingId;

use crate::{Commit, Entry, Layout, Members, Part, Placement, SegmentIndex, Target, Version};

/// Everything in the log up to a version. Cloning is cheap, and any older snapshot is a filter.
#[derive(Clone, Debug, Default)]
pub struct State {
    /// No entry up to this version is missing, and none after it is here.
    pub version: Version,
    /// No cell of it is larger than a segment's or a placed cell that it overlaps.
    pub tiling: Tiling,
    /// The catalogs by name.
    pub catalogs: OrdMap<String, Catalog>,
    /// The bulk loads, by catalog and key. One is visible once it is also a batch of its catalog.
    pub loads: OrdMap<(String, String), Load>,
    /// The nodes.
    pub members: Arc<Members>,
    /// Which nodes each cell's rows go to.
    pub placement: Placement,
}

/// A bulk load of which some parts are staged.
#[derive(Clone, Debug)]
pub struct Load {
    /// The version of the part that came first.
    pub created: Version,
    /// The columns of every part.
    pub layout: Arc<Layout>,
    /// How many parts it is to have.
    pub count: u32,
    /// The parts so far, by index.
    pub parts: OrdMap<u32, (Version, Arc<Commit>)>,
}

/// A named set of rows that grows by batches.
#[derive(Clone, Debug)]
pub struct Catalog {
    /// The version of its first batch.
    pub created: Version,
    /// Its columns.
    pub layout: Arc<Layout>,
    /// Its batches by key.
    pub batches: OrdMap<String, (Version, Arc<Commit>)>,
    /// Its segments by cell.
    pub segments: SegmentIndex,
}

impl Load {
    /// How many parts are still to come.
    pub fn parts_awaited(&self) -> u32 {
        self.count - self.parts.len() as u32
    }
}

impl State {
    /// The catalog called `name`, which must have existed at version `at`.
    pub fn catalog(&self, name: &str, at: Version) -> Result<&Catalog> {
        match self.catalogs.get(name) {
            Some(catalog) if catalog.created <= at => Ok(catalog),
            Some(Catalog { created, .. }) => Err(Error::NotFound(format!(
                "there was no catalog '{name}' at version {at}; ask for version {created} or later"
            ))),
            None if self.catalogs.is_empty() => Err(Error::NotFound(format!(
                "there is no catalog '{name}', or any other; ingest it first"
            ))),
            None => {
                let names: Vec<_> = self.catalogs.keys().take(20).map(String::as_str).collect();
                let names = names.join(", ");
                Err(Error::NotFound(format!(
                    "there is no catalog '{name}'; ingest it, or use one of: {names}"
                )))
            }
        }
    }

    /// The batch that was committed to `catalog` under `key`.
    pub fn batch(&self, catalog: &str, key: &str) -> Option<&(Version, Arc<Commit>)> {
        self.catalogs.get(catalog)?.batches.get(key)
    }

    /// The bulk load of `catalog` that has `key`.
    pub fn load(&self, catalog: &str, key: &str) -> Option<&Load> {
        self.loads.get(&(catalog.to_owned(), key.to_owned()))
    }

    /// About how many rows of all catalogs are at home in `cell`.
    pub fn estimate_rows(&self, cell: Cell) -> u64 {
        self.catalogs.values().map(|catalog| catalog.segments.estimate_rows(cell)).sum()
    }

    /// The stagings that hold rows of a catalog or of a load. No other can ever be read.
    pub fn live_stagings(&self) -> BTreeSet<StagingId> {
        let batches = self.catalogs.values().flat_map(|catalog| catalog.batches.values());
        let parts = self.loads.values().flat_map(|load| load.parts.values());
        batches
            .chain(parts)
            .flat_map(|(_, commit)| &commit.segments)
            .map(|segment| segment.id.staging)
            .collect()
    }

    pub(crate) fn apply(&mut self, version: Version, entry: Entry) -> Result<()> {
        match entry {
            Entry::Commit(commit) => self.commit(version, commit)?,
            Entry::Stage(part, commit) => self.stage(version, part, commit)?,
            Entry::Publish { catalog, key, target } => {
                let load = self.load(&catalog, &key).ok_or_else(|| orphan(version))?;
                let parts = || load.parts.values().map(|(_, part)| part);
                let fingerprint = parts().map(|part| part.fingerprint).sum();
                let segments = parts().flat_map(|part| part.segments.clone()).collect();
                let whole =
                    Commit { catalog, target, key, fingerprint, segments, matches: Vec::new() };
                self.commit(version, Arc::new(whole))?;
            }
            Entry::Join(members) => Arc::make_mut(&mut self.members).join(members),
            Entry::Place(cells) => self.placement.place(cells, &mut self.tiling, &self.members),
        }
        Ok(())
    }

    fn stage(&mut self, version: Version, part: Part, commit: Arc<Commit>) -> Result<()> {
        let name = (commit.catalog.clone(), commit.key.clone());
        if let Target::New(layout) = &commit.target {
            let load = Load {
                created: version,
                layout: layout.clone(),
                count: part.count,
                parts: OrdMap::new(),
            };
            self.loads.insert(name.clone(), load);
        }
        self.loads
            .get_mut(&name)
            .ok_or_else(|| orphan(version))?
            .parts
            .insert(part.index, (version, commit));
        Ok(())
    }

    fn commit(&mut self, version: Version, commit: Arc<Commit>) -> Result<()> {
        if let Target::New(layout) = &commit.target {
            let (batches, segments) = Default::default();
            let catalog = Catalog { created: version, layout: layout.clone(), batches, segments };
            self.catalogs.insert(commit.catalog.clone(), catalog);
        }
        let catalog = self.catalogs.get_mut(&commit.catalog).ok_or_else(|| orphan(version))?;
        for segment in &commit.segments {
            self.tiling.refine_to(segment.cell);
            catalog.segments.insert(version, segment.clone());
        }
        catalog.batches.insert(commit.key.clone(), (version, commit));
        Ok(())
    }
}

fn orphan(version: Version) -> Error {
    Error::internal(format!("version {version} adds to something that was never created"))
}
