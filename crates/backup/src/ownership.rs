//! Whose a place is. A copy of a store's folder has the store's name, and only another history.

use std::collections::HashMap;

use skyweave_error::Result;
use skyweave_ledger::{Catalog, Contents, Fingerprint, Version};

use crate::Place;
use crate::manifest::{self, Manifest};

/// What made a version, in the catalog of this name. Merging and repair alter none of it.
#[derive(PartialEq)]
enum Change<'a> {
    Batch { catalog: &'a str, key: &'a str, rows: Fingerprint },
    Retraction { catalog: &'a str, batch: Version },
    Drop { catalog: &'a str },
}

/// Whether the newest back-up at `place`, or the one that `ours` would replace, is not of our past.
pub(crate) async fn is_anothers(place: &Place, ours: &Contents) -> Result<bool> {
    let origins = manifest::list(place).await?;
    let Some(&newest) = origins.last() else { return Ok(false) };
    if newest.cluster != ours.origin.cluster {
        return Ok(true);
    }
    for origin in origins.into_iter().filter(|origin| [newest, ours.origin].contains(origin)) {
        let bytes = place.read(&manifest::name(origin)).await?.unwrap_or_default();
        // To back up again is the remedy for a damaged manifest.
        if Manifest::decode(&bytes).is_ok_and(|theirs| have_diverged(ours, &theirs.contents)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Either may have forgotten a dropped catalog, but at one version both have the same live ones.
fn have_diverged(ours: &Contents, theirs: &Contents) -> bool {
    let known: HashMap<_, _> = history(ours).collect();
    history(theirs).any(|(version, change)| known.get(&version).is_some_and(|of| *of != change))
        || (ours.origin == theirs.origin && live_history(ours) != live_history(theirs))
}

fn history(contents: &Contents) -> impl Iterator<Item = (Version, Change<'_>)> {
    let drops = contents.last_dropped.iter().map(|(catalog, at)| (*at, Change::Drop { catalog }));
    contents.catalogs.iter().flat_map(changes).chain(drops)
}

fn live_history(contents: &Contents) -> HashMap<Version, Change<'_>> {
    contents.catalogs.iter().filter(|of| of.dropped.is_none()).flat_map(changes).collect()
}

fn changes(of: &Catalog) -> impl Iterator<Item = (Version, Change<'_>)> {
    let Catalog { name: catalog, batches, retracted, .. } = of;
    let batches = batches.iter();
    let batches =
        batches.map(|(key, of)| (of.version, Change::Batch { catalog, key, rows: of.fingerprint }));
    batches.chain(retracted.iter().map(|(&batch, &at)| (at, Change::Retraction { catalog, batch })))
}
