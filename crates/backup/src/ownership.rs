//! Whose a place is. A copy of a store's folder has the store's name, and only another history.

use std::collections::HashMap;
use std::sync::Arc;

use futures::stream::{self, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, Contents, Fingerprint, Version};
use skyweave_protocol::Service;

use crate::{Place, manifest};

const OWNER_FILE: &str = "owner";

/// What made a version, in the catalog of this name. Merging and repair alter none of it.
#[derive(PartialEq)]
enum Change<'a> {
    Batch { catalog: &'a str, key: &'a str, rows: Fingerprint },
    Retraction { catalog: &'a str, batch: Version },
    Drop { catalog: &'a str },
}

impl Change<'_> {
    fn catalog(&self) -> &str {
        match self {
            Self::Batch { catalog, .. }
            | Self::Retraction { catalog, .. }
            | Self::Drop { catalog } => catalog,
        }
    }
}

/// As [`check`], where `ours` came from `gateway` and may be older than the place's newest back-up.
///
/// That happens if a later back-up has overtaken ours, or if ours is of an older copy of the store.
/// Their histories may not tell which. But only in the first case has the store itself come so far.
pub(crate) async fn check_source(
    place: &Place,
    ours: &Contents,
    gateway: &Arc<dyn Service>,
) -> Result<()> {
    check(place, ours).await?;
    let newest = manifest::list(place).await?.last().map(|listed| listed.origin.version);
    let Some(newest) = newest.filter(|newest| *newest > ours.origin.version) else { return Ok(()) };
    let now = gateway.clone().back_up(stream::empty().boxed()).await?.contents;
    if now.origin.version < newest {
        return Err(Error::Conflict(format!(
            "{place} has a back-up of version {newest}, and this store or cluster is only at version {}, so a restore would not give this one; back up an older copy to another place",
            now.origin.version
        )));
    }
    check(place, &now).await
}

/// Succeeds if `place` is ours, after making it so if nobody has begun a back-up there.
///
/// It is another's if its newest back-ups, or those of our own version, are not of our past.
pub(crate) async fn check(place: &Place, ours: &Contents) -> Result<()> {
    let refusal = || {
        Err(Error::Conflict(format!(
            "{place} has the back-ups of another store or cluster; choose another place"
        )))
    };
    let manifests = manifest::list(place).await?;
    let Some(newest) = manifests.last().map(|listed| listed.origin) else {
        // The first back-up may take hours, and its manifest comes last.
        place.sync("").await?;
        let claim = format!("{}\n", ours.origin.cluster);
        return if place.write_once(OWNER_FILE, claim.as_bytes()).await? {
            Ok(())
        } else {
            refusal()
        };
    };
    if newest.cluster != ours.origin.cluster {
        return refusal();
    }
    for listed in manifests.iter().filter(|listed| [newest, ours.origin].contains(&listed.origin)) {
        match listed.read(place).await {
            Ok(theirs) if have_diverged(ours, &theirs.contents) => return refusal(),
            // To back up again is the remedy for a damaged manifest.
            Ok(_) | Err(Error::InvalidInput(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn have_diverged(ours: &Contents, theirs: &Contents) -> bool {
    !fits_in_the_past_of(ours, theirs) || !fits_in_the_past_of(theirs, ours)
}

/// Whether `other` has made each change that `one` knows of, as far as it has come. It may have
/// forgotten one, but only if it has dropped that catalog since.
fn fits_in_the_past_of(one: &Contents, other: &Contents) -> bool {
    let known: HashMap<_, _> = history(other).collect();
    let fits = |(version, change): (Version, Change)| match known.get(&version) {
        Some(known) => *known == change,
        None => other.last_dropped.get(change.catalog()).is_some_and(|last| *last >= version),
    };
    history(one).filter(|(version, _)| *version <= other.origin.version).all(fits)
}

fn history(contents: &Contents) -> impl Iterator<Item = (Version, Change<'_>)> {
    let drops = contents.last_dropped.iter().map(|(catalog, at)| (*at, Change::Drop { catalog }));
    contents.catalogs.iter().flat_map(changes).chain(drops)
}

fn changes(of: &Catalog) -> impl Iterator<Item = (Version, Change<'_>)> {
    let Catalog { name: catalog, batches, retracted, .. } = of;
    let batches = batches.iter();
    let batches =
        batches.map(|(key, of)| (of.version, Change::Batch { catalog, key, rows: of.fingerprint }));
    batches.chain(retracted.iter().map(|(&batch, &at)| (at, Change::Retraction { catalog, batch })))
}
