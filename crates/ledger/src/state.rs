//! The state that the log builds: the catalogs, their batches and the tiling.

use std::sync::Arc;

use imbl::OrdMap;
use skyweave_error::{Error, Result};
use skyweave_sky::{Cell, Tiling};

use crate::{Commit, Entry, Layout, SegmentIndex, Target, Version};

/// Everything in the log up to a version. Cloning is cheap, and any older snapshot is a filter.
#[derive(Clone, Debug, Default)]
pub struct State {
    /// No entry up to this version is missing, and none after it is here.
    pub version: Version,
    /// The coarsest tiling in which no cell is larger than a segment that overlaps it.
    pub tiling: Tiling,
    /// The catalogs by name.
    pub catalogs: OrdMap<String, Catalog>,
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

    /// About how many rows of all catalogs are at home in `cell`.
    pub fn estimate_rows(&self, cell: Cell) -> u64 {
        self.catalogs.values().map(|catalog| catalog.segments.estimate_rows(cell)).sum()
    }

    pub(crate) fn apply(&mut self, version: Version, entry: Entry) -> Result<()> {
        match entry {
            Entry::Commit(commit) => self.commit(version, commit),
        }
    }

    fn commit(&mut self, version: Version, commit: Arc<Commit>) -> Result<()> {
        if let Target::New(layout) = &commit.target {
            let (batches, segments) = Default::default();
            let catalog = Catalog { created: version, layout: layout.clone(), batches, segments };
            self.catalogs.insert(commit.catalog.clone(), catalog);
        }
        let catalog = self.catalogs.get_mut(&commit.catalog);
        let catalog =
            catalog.ok_or_else(|| Error::internal(format!("version {version} has no catalog")))?;
        for segment in &commit.segments {
            self.tiling.refine_to(segment.cell);
            catalog.segments.insert(version, segment.clone());
        }
        catalog.batches.insert(commit.key.clone(), (version, commit));
        Ok(())
    }
}
