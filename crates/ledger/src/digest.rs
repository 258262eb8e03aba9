//! Digests of what the catalogs held at each version, which tell a store from a copy of its folder
//! that has gone its own way.
//!
//! A digest is a sum of hashes, of the name, the columns with their roles and units, the batches and
//! the retractions of each catalog that the version has. The ledger never changes any of those while it keeps the version. Nothing about
//! segments goes in, for merging and repair do change them. The batches' hashes are added up in their
//! [totals](crate::Totals). The other sums are made again when a checkpoint or a back-up is read.

use std::collections::BTreeMap;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Batch, Catalog, Contents, Layout, State, Version};

/// Stands for all that the catalogs held at one version.
///
/// Clients keep this across an upgrade, so a change in how it is computed refuses their results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub u64);

/// The sum of the hashes of a catalog's columns, as of each version that changed them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sums(OrdMap<Version, u64>);

impl Sums {
    pub(crate) fn of(catalog: &Catalog) -> Self {
        let name = catalog.name_at(Version(0));
        let heading = |version| (version, hash_heading(name, catalog.layout_at(version)));
        let mut steps = Vec::from_iter(catalog.shapes.changes().chain([Version(0)]).map(heading));
        steps.sort_unstable();
        let mut sums = Self::default();
        steps.into_iter().for_each(|(version, hash)| sums.add(version, hash));
        sums
    }

    pub(crate) fn add_columns(&mut self, name: &String, layout: &Layout, at: Version) {
        self.add(at, hash_heading(name, layout));
    }

    fn add(&mut self, version: Version, hash: u64) {
        self.0.insert(version, self.at(version).wrapping_add(hash));
    }

    fn at(&self, version: Version) -> u64 {
        self.0.get_prev(&version).map_or(0, |(_, sum)| *sum)
    }
}

fn digest_of<'a>(catalogs: impl Iterator<Item = &'a Catalog>, version: Version) -> Result<Digest> {
    let mut digest = 0_u64;
    for catalog in catalogs.filter(|catalog| catalog.is_in(version)) {
        let mut sum = catalog.sums.at(version).wrapping_add(catalog.totals_at(version)?.sum);
        sum = sum.wrapping_add(catalog.sum_of_retractions(version));
        // The sums have only its first name.
        let name = catalog.name_at(version);
        if name != catalog.name_at(Version(0)) {
            sum = xxh3_64_with_seed(name.as_bytes(), sum);
        }
        digest = digest.wrapping_add(xxh3_64(&sum.to_le_bytes()));
    }
    Ok(Digest(digest))
}

impl Contents {
    /// The digest of the version that these were taken at.
    pub fn digest(&self) -> Result<Digest> {
        let catalogs = Vec::from_iter(self.catalogs.iter().cloned().map(Catalog::with_sums));
        digest_of(catalogs.iter(), self.origin.version)
    }
}

impl State {
    /// The digest of `version`, which must not have expired. It needs every catalog's
    /// [totals](Catalog::totals_at) at that version.
    pub fn digest_at(&self, version: Version) -> Result<Digest> {
        digest_of(self.catalogs.kept(), version)
    }

    /// Succeeds if `version` is kept, and is the one that had `digest`.
    pub fn check_digest(&self, version: Version, digest: Digest) -> Result<()> {
        self.check_version(version)?;
        if self.digest_at(version)? == digest {
            return Ok(());
        }
        Err(Error::NotFound(format!(
            "this result is of version {version} of another copy of this store, which had other rows; make the query again"
        )))
    }
}

fn hash_heading(name: &String, layout: &Layout) -> u64 {
    let motion = layout.motion.columns.iter().flat_map(|(&quantity, &at)| [quantity as usize, at]);
    let declared = layout.motion.is_declared.then_some(1);
    let roles = [layout.id, layout.ra, layout.dec].into_iter().chain(motion).chain(declared);
    let roles = Vec::from_iter(roles.map(|number| (number as u64).to_le_bytes()));
    let names = layout.schema.fields().iter().map(|field| field.name()).chain([name]);
    // The same bits mean other values in another type. A nested type is spelled out by its leaves.
    let kinds = layout.schema.flattened_fields().into_iter().map(|field| field.data_type());
    let kinds = Vec::from_iter(kinds.filter(|kind| !kind.is_nested()).map(ToString::to_string));
    let add = |hash, word: &String| xxh3_64_with_seed(word.as_bytes(), hash);
    let hash = names.chain(&kinds).fold(xxh3_64(roles.as_flattened()), add);
    // And so they do in another unit, which is among a column's notes.
    let notes = layout.schema.fields().iter().flat_map(|field| {
        let notes = BTreeMap::from_iter(field.metadata());
        notes.into_iter().flat_map(|(key, value)| [field.name(), key, value])
    });
    notes.fold(hash, add)
}

pub(crate) fn hash_batch(key: &str, Batch { version, fingerprint, hidden, .. }: &Batch) -> u64 {
    let numbers =
        [version.0, fingerprint.rows, fingerprint.hash ^ hidden.rows].map(u64::to_le_bytes);
    xxh3_64_with_seed(numbers.as_flattened(), xxh3_64(key.as_bytes()))
}

pub(crate) fn hash_retraction(batch: Version, at: Version) -> u64 {
    xxh3_64([batch.0, at.0].map(u64::to_le_bytes).as_flattened())
}
