//! Whose a place is. A copy of a store's folder has the store's name, and only another history.

use std::collections::HashMap;
use std::sync::Arc;

use futures::stream::{self, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, Contents, Fingerprint, Leaps, Version, governing_name};
use skyweave_protocol::{Cursor, Poll, Service, Start};
use skyweave_store::fresh_id;

use crate::manifest::Manifest;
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

/// The store or cluster that is being backed up.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a> {
    pub(crate) gateway: &'a Arc<dyn Service>,
    /// Whether it can say if its log has had an entry.
    pub(crate) has_marks: bool,
    /// The numbers that it has left out, if it is a copy that has gone on.
    pub(crate) leaps: &'a Leaps,
}

impl Source<'_> {
    async fn contents_now(self) -> Result<Contents> {
        Ok(self.gateway.clone().back_up(stream::empty().boxed()).await?.contents)
    }
}

/// As [`check`], where `ours` may be older than the place's newest back-up.
///
/// That happens if a later back-up has overtaken ours, or if ours is of an older copy of the store.
/// Their histories may not tell which. But only in the first case has the store itself come so far.
pub(crate) async fn check_source(place: &Place, ours: &Contents, source: Source<'_>) -> Result<()> {
    check(place, ours, source).await?;
    let newest = manifest::list(place).await?.last().map(|listed| listed.origin.version);
    let Some(newest) = newest.filter(|newest| *newest > ours.origin.version) else { return Ok(()) };
    let now = source.contents_now().await?;
    if now.origin.version < newest {
        return Err(Error::conflict(format!(
            "{place} has a back-up of version {newest}, and this store or cluster is only at version {}, so a restore would not give this one; back up an older copy to another place",
            now.origin.version
        )));
    }
    check(place, &now, source).await
}

/// Succeeds if `place` is ours, after making it so if nobody has begun a back-up there.
///
/// It is another's if its newest back-ups, or those of our own version, are not of our past.
pub(crate) async fn check(place: &Place, ours: &Contents, source: Source<'_>) -> Result<()> {
    let refusal = || {
        Err(Error::conflict(format!(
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
            Ok(theirs) if have_diverged(ours, &theirs, source).await? => return refusal(),
            // To back up again is the remedy for a damaged manifest.
            Ok(_) | Err(Error::InvalidInput(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Unless the two have the same state, the store's log decides, for only damage makes it forget who wrote an entry.
async fn have_diverged(ours: &Contents, theirs: &Manifest, source: Source<'_>) -> Result<bool> {
    let is_leapt_over = source.leaps.check_not_lost(theirs.contents.origin.version).is_err();
    if is_leapt_over
        || lacks_a_change(ours, &theirs.contents)
        || lacks_a_change(&theirs.contents, ours)
    {
        return Ok(true);
    }
    // If theirs is the newer, `check_source` goes on to compare it with what the source has now.
    let is_newer = theirs.contents.origin.version > ours.origin.version;
    if is_newer
        || (ours.origin == theirs.contents.origin && essence(ours)? == essence(&theirs.contents)?)
    {
        return Ok(false);
    }
    if let Some(mark) = theirs.mark.filter(|_| source.has_marks) {
        match source.gateway.clone().has_had(mark).await {
            Err(Error::NotFound(_)) => {}
            answer => return answer.map(|has_had| !has_had),
        }
    }
    Ok(has_other_digest(&theirs.contents, source).await?
        || lacks_a_last_batch(ours, &theirs.contents, source).await?)
}

/// All of `contents` but for what changes without a version, by merging, by expiring or as time passes.
/// A field that a later release adds is thus compared without being named here.
fn essence(contents: &Contents) -> Result<Vec<u8>> {
    let mut contents = contents.clone();
    contents.catalogs.iter_mut().for_each(|catalog| catalog.segments = Default::default());
    let latest = contents.timeline.latest();
    (contents.horizon, contents.timeline) = Default::default();
    serde_json::to_vec(&(contents, latest)).map_err(Error::internal)
}

/// Whether the source had other rows than `theirs` at that version. It cannot tell once that has expired.
async fn has_other_digest(theirs: &Contents, source: Source<'_>) -> Result<bool> {
    // A digest covers all the catalogs. Following one that does not exist is upset by no drop or rename.
    let nobody = format!("absent_{}", fresh_id().simple());
    let follows = async |digest| {
        let version = theirs.origin.version;
        let start = Start::After(Cursor {
            version,
            created: None,
            origin: None,
            digest,
            lapsed: Version(0),
        });
        let poll = Poll { most_events: 1, ..Poll::new(&nobody, start) };
        match source.gateway.clone().history(poll).await {
            Err(Error::NotFound(_)) => Ok(false),
            page => page.map(|_| true),
        }
    };
    // The second question shows that the digest was the cause, and not an expiry.
    Ok(!follows(Some(theirs.digest()?)).await? && follows(None).await?)
}

/// Whether the source lacks the last batch of one of `theirs`' catalogs. Key files outlast versions.
async fn lacks_a_last_batch(
    ours: &Contents,
    theirs: &Contents,
    source: Source<'_>,
) -> Result<bool> {
    let mut later: Option<Contents> = None;
    for catalog in &theirs.catalogs {
        let own = ours.catalogs.iter().find(|own| (own.id(), own.dropped) == (catalog.id(), None));
        let last = catalog.unfiled.iter().max_by_key(|(_, batch)| batch.version);
        let Some((own, (key, batch))) = own.zip(last) else { continue };
        let is_same = |now: &Catalog| {
            (now.id(), now.named_since(), now.dropped) == (own.id(), own.named_since(), None)
        };
        if later.as_ref().is_some_and(|later| !later.catalogs.iter().any(is_same)) {
            continue;
        }
        let found = source.gateway.clone().receipt(own.name.clone(), key.to_string()).await;
        let expected = (batch.version, batch.fingerprint.rows);
        let has_it = found.map(|found| found.is_some_and(|of| (of.version, of.rows) == expected));
        if has_it == Ok(true) {
            continue;
        }
        // That answer is about whichever catalog has the name by now. It counts against the source
        // only if this one still has it afterwards, and has not been dropped or renamed.
        if later.insert(source.contents_now().await?).catalogs.iter().any(is_same) {
            return has_it.map(|_| true);
        }
    }
    Ok(false)
}

/// Whether `other` surely lacks a change that `one` knows of, though it has come so far. It may have
/// forgotten one, but only if it has filed that batch or dropped its catalog since.
fn lacks_a_change(other: &Contents, one: &Contents) -> bool {
    // A batch that replaces others makes several changes in one version.
    let mut known: HashMap<_, Vec<_>> = HashMap::new();
    history(other).for_each(|(version, change)| known.entry(version).or_default().push(change));
    let is_lacking = |(version, change): (Version, Change)| {
        // The objects of a catalog are dropped with it, under its name.
        let (drops, before) = (&other.last_dropped, Version(version.0.saturating_sub(1)));
        let was_dropped = drops.after(governing_name(change.catalog()), before).is_some()
            || drops.forgotten_through() >= version;
        let has_filed = |of: &Catalog| {
            of.name == change.catalog() && (of.created..=of.filed.through()).contains(&version)
        };
        let may_be_filed =
            || matches!(change, Change::Batch { .. }) && other.catalogs.iter().any(has_filed);
        match known.get(&version) {
            _ if may_be_filed() => false,
            Some(known) => !known.contains(&change),
            None => !was_dropped,
        }
    };
    history(one).filter(|(version, _)| *version <= other.origin.version).any(is_lacking)
}

fn history(contents: &Contents) -> impl Iterator<Item = (Version, Change<'_>)> {
    let drops = contents.last_dropped.iter().map(|(catalog, at)| (at, Change::Drop { catalog }));
    contents.catalogs.iter().flat_map(changes).chain(drops)
}

fn changes(of: &Catalog) -> impl Iterator<Item = (Version, Change<'_>)> {
    let (Catalog { unfiled, retracted, .. }, catalog) = (of, of.name_at(of.created));
    let batches = unfiled.iter();
    let batches =
        batches.map(|(key, of)| (of.version, Change::Batch { catalog, key, rows: of.fingerprint }));
    batches.chain(retracted.iter().map(|(batch, at)| (at, Change::Retraction { catalog, batch })))
}
