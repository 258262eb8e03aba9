//! All the catalogs and their versions: how they are found, and what retractions and drops do.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer, Serialize};
use skyweave_error::{Error, Result, Subject, invalid};
use skyweave_sky::Radius;
use skyweave_store::ClusterId;

use crate::name_hints::Sought;
use crate::{
    Batch, Catalog, Contents, Endings, Fingerprint, Layout, Leaps, Level, Named, Origin, OwnerId,
    Ownership, Part, Principal, Segment, SegmentIndex, SegmentKey, Shape, Shapes, Timeline,
    TokenId, Version, companion_name, governing_name,
};

/// The catalogs of every version that has not expired, and the loads that are on their way.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalogs {
    /// The latest version.
    pub version: Version,
    #[serde(deserialize_with = "read_catalogs")]
    pub(crate) by_creation: OrdMap<OwnerId, Catalog>,
    pub(crate) loads: OrdMap<(String, String), Load>,
    pub(crate) last_dropped: Endings<String>,
    /// When an unfinished load of each catalog and key was last retracted.
    pub(crate) last_given_up: Endings<(String, String)>,
    /// The quotas of private spaces in bytes, by user, and the last version that set one.
    pub(crate) quotas: OrdMap<String, u64>,
    pub(crate) quotas_changed: Version,
    /// The numbers that restores have left out.
    pub leaps: Leaps,
    /// Set only in a copy that answers one user's query.
    #[serde(skip)]
    pub(crate) viewer: Option<Arc<Principal>>,
    /// The tokens that no gateway takes.
    #[serde(default)]
    pub(crate) revoked_tokens: OrdSet<TokenId>,
    /// When the versions were made.
    #[serde(default)]
    pub timeline: Timeline,
}

/// A bulk load of which only some parts are in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Load {
    /// The version of the part that came first.
    pub created: Version,
    /// The columns that hold all its parts so far.
    pub layout: Arc<Layout>,
    /// The columns that each part was cut with. They get the catalog's numbers once it is whole.
    pub shapes: Shapes,
    /// The keys of the batches that it is to replace, in order.
    pub replaces: Arc<[String]>,
    pub(crate) ownership: Arc<Ownership>,
    pub(crate) count: u32,
    pub(crate) parts: OrdMap<u32, (Version, Fingerprint, Shape)>,
    pub(crate) segments: SegmentIndex,
    /// See [`Fit::highest_object`](crate::Fit::highest_object).
    #[serde(default)]
    pub(crate) highest_object: Option<i64>,
}

impl Load {
    pub(crate) fn new(created: Version, layout: Arc<Layout>, count: u32) -> Self {
        let (shapes, replaces, parts, segments, ownership) = Default::default();
        Self {
            created,
            layout,
            shapes,
            replaces,
            ownership,
            count,
            parts,
            segments,
            highest_object: None,
        }
    }

    fn id(&self) -> OwnerId {
        OwnerId::created_at(self.created)
    }

    pub(crate) fn as_owner<'a>(&'a self, name: &'a str) -> Owner<'a> {
        let Self { layout, shapes, segments, .. } = self;
        Owner { name: Some(name), id: self.id(), layout, shapes, segments, catalog: None }
    }

    /// About how much memory the fingerprints of the parts that are in take. The nodes of their map
    /// are about half full.
    pub fn bytes_of_parts(&self) -> usize {
        2 * self.parts.len() * size_of::<(u32, Version, Fingerprint, Shape)>()
    }

    /// Whether it has rows whose highest object was not noted: their column of objects did not have
    /// 64 bits, or they were stored by release 0.5.
    pub fn has_unnoted_objects(&self) -> bool {
        let column = self.layout.schema.fields().find(crate::OBJECT_ID);
        column.is_some_and(|(at, field)| at != self.layout.id && !field.data_type().is_null())
            && self.highest_object.is_none()
            && self.parts.values().any(|(_, part, _)| part.rows > 0)
    }

    /// That of all the parts that are in.
    pub fn fingerprint(&self) -> Fingerprint {
        self.parts.values().map(|(_, part, _)| *part).sum()
    }

    /// Their rows, which no version shows yet.
    pub fn rows(&self) -> crate::Snapshot {
        let (segments, shapes) = (self.segments.clone(), self.shapes.clone());
        crate::Snapshot { segments, shapes, ..Default::default() }
    }

    /// How many parts are still to come.
    pub fn parts_awaited(&self) -> u32 {
        self.count - self.parts.len() as u32
    }
}

/// A catalog or an unfinished load, as something that has segments.
#[derive(Clone, Copy)]
pub struct Owner<'a> {
    /// The name that batches are sent to, unless it has been dropped.
    pub name: Option<&'a str>,
    /// What the steward's decisions call it.
    pub id: OwnerId,
    /// Its latest columns.
    pub layout: &'a Arc<Layout>,
    /// The columns that its segments were written with.
    pub shapes: &'a Shapes,
    /// Its segments.
    pub segments: &'a SegmentIndex,
    /// The catalog, unless this is a load.
    pub catalog: Option<&'a Catalog>,
}

impl Catalogs {
    /// The catalogs that the latest version has, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Catalog> {
        self.by_creation.values().filter(|catalog| catalog.dropped.is_none())
    }

    /// Those, and the dropped ones that an older version still has.
    pub fn kept(&self) -> impl Iterator<Item = &Catalog> {
        self.by_creation.values()
    }

    /// The last version, up to `version`, that retracted a batch, dropped a catalog or may have
    /// withdrawn rows from one, or else 0.
    pub fn last_removal_by(&self, version: Version) -> Version {
        let retractions = self.kept().flat_map(|catalog| catalog.retracted.iter());
        let drops = self.last_dropped.iter().map(|(_, at)| at);
        let lapses = self.kept().map(|catalog| catalog.retention.lapsed_by(version).at);
        // Only a catalog's last withdrawal is remembered. Any version since its first tombstone may be another.
        let withdrawals = self.kept().filter_map(|catalog| {
            let has_begun = self.tombstones_of(catalog)?.created <= version;
            has_begun.then(|| catalog.hiding.last_withdrawal.min(version))
        });
        let removals = retractions.map(|(_, at)| at).chain(lapses).chain(drops).chain(withdrawals);
        let removals = removals.chain([self.last_dropped.forgotten_through()]);
        removals.filter(|&at| at <= version).max().unwrap_or_default()
    }

    /// The catalog called `name`, if the latest version has one.
    pub fn get(&self, name: &str) -> Option<&Catalog> {
        self.find_named((Sought::Catalog, name), |it| it.dropped.is_none() && it.name == name)
    }

    /// The catalog that was called `name` at `version`.
    pub fn at(&self, name: &str, version: Version) -> Result<&Catalog> {
        self.find(self.viewer.as_deref(), name, version)
    }

    /// The unfinished bulk load of `catalog` that has `key`.
    pub fn load(&self, catalog: &str, key: &str) -> Option<&Load> {
        // There is usually none, and every follower asks several times for each batch.
        self.loads.get_min()?;
        self.loads.get(&(catalog.to_owned(), key.to_owned()))
    }

    /// The catalog and the key of every unfinished bulk load.
    pub fn loads(&self) -> impl Iterator<Item = &(String, String)> {
        self.loads.keys()
    }

    /// Every catalog that is kept, and then every unfinished load.
    pub fn owners(&self) -> impl Iterator<Item = Owner<'_>> {
        let loads = self.loads.iter().map(|((name, _), load)| load.as_owner(name));
        self.by_creation.values().map(Catalog::as_owner).chain(loads)
    }

    /// The margins of the catalogs and the loads whose segments a split would divide.
    pub fn margins(&self) -> impl Iterator<Item = Radius> {
        self.owners().filter(|owner| owner.name.is_some()).map(|owner| owner.layout.margin)
    }

    /// Every segment and key file that must be kept, with its catalog or its load.
    pub fn segments(&self) -> impl Iterator<Item = (OwnerId, &Segment)> {
        self.owners().flat_map(|owner| {
            let files = owner.catalog.into_iter().flat_map(|catalog| catalog.filed.files());
            let stored = owner.segments.iter().chain(files.map(|file| &file.segment));
            stored.map(move |segment| (owner.id, segment))
        })
    }

    /// Succeeds if every drop and every retraction of a load after `as_of` is still remembered.
    pub(crate) fn check_remembers(&self, as_of: Version) -> Result<()> {
        if as_of
            >= self.last_dropped.forgotten_through().max(self.last_given_up.forgotten_through())
        {
            return Ok(());
        }
        Err(Error::overtaken(format!(
            "this was sent as of version {as_of}, and thousands of tables or loads have been dropped since; send it again"
        )))
    }

    /// Succeeds unless a catalog called `name` was dropped after `as_of`.
    ///
    /// An attempt at a batch may linger after another has committed it. Without this, it could
    /// bring the batch back after the drop, in a new catalog of the same name.
    pub(crate) fn check_not_dropped(&self, name: &str, as_of: Version) -> Result<()> {
        match self.last_dropped.after(name, as_of) {
            None => Ok(()),
            Some(dropped) => Err(Error::unavailable(format!(
                "catalog '{name}' was dropped at version {dropped}; ask again to create it anew"
            ))),
        }
    }

    /// Succeeds unless an unfinished load of `name` that had `key` was retracted after `as_of`.
    ///
    /// That frees the key. Parts that linger could otherwise make the load whole after all, or
    /// take their places in the next one that has the key.
    pub(crate) fn check_not_given_up(&self, name: &str, key: &str, as_of: Version) -> Result<()> {
        match self.last_given_up.after(&(name.to_owned(), key.to_owned()), as_of) {
            None => Ok(()),
            Some(at) => Err(Error::overtaken(format!(
                "load '{key}' of catalog '{name}' was given up at version {at}; send it again to begin it anew"
            ))),
        }
    }

    /// Whether an unfinished load of `name` that had `key` was retracted after `version`.
    pub fn was_given_up(&self, name: &str, key: &str, version: Version) -> bool {
        self.check_not_given_up(name, key, version).is_err()
    }

    /// The catalog that has what was sent to `name` and stored at `version`. A part is older than
    /// the catalog that its load goes on to create, unless a drop has ended that load first.
    pub fn destination_of(&self, name: &str, version: Version) -> Option<&Catalog> {
        let later = || self.get(name).filter(|_| self.check_not_dropped(name, version).is_ok());
        self.called(name, version).or_else(later)
    }

    /// Whether an attempt that knew of `as_of` may have put `key` in a catalog that is still remembered.
    /// None gets in after a drop, so of those called `name`, only the first since then can have it.
    pub(crate) fn has_taken(&self, name: &str, key: &str, as_of: Version) -> bool {
        self.named_from(name, as_of).is_some_and(|Named { catalog, .. }| match catalog.batch(key) {
            Ok(batch) => batch.is_some_and(|batch| batch.version > as_of),
            Err(_) => catalog.filed.through() > as_of,
        })
    }

    /// Succeeds if a new batch, whose sender knew of version `as_of`, can be matched with `name`.
    ///
    /// An attempt may linger after another was told that there is no such catalog. That refusal
    /// would be no verdict, if a catalog that was created later could let the first one commit.
    pub fn check_matchable(&self, name: &str, as_of: Version) -> Result<()> {
        let catalog = self.at(name, self.version)?;
        catalog.check_has_positions()?;
        if catalog.created > as_of {
            return Err(Error::outdated(format!(
                "catalog '{name}' is newer than the batch that is to be matched with it; send the batch again"
            )));
        }
        Ok(())
    }

    /// Succeeds if `name` can be given to a result that `is_saved`, or else can take a batch.
    pub fn check_name(&self, name: &str, is_saved: bool) -> Result<()> {
        let catalog = self.get(name);
        // Whatever frees the name voids every attempt from before. So this is final.
        let is_ours = |other: &str| governing_name(other) == name;
        if is_saved && self.owners().filter_map(|owner| owner.name).any(is_ours) {
            return Err(taken(name));
        }
        if catalog.is_some_and(|catalog| catalog.layout.is_saved()) {
            return Err(invalid!(
                "'{name}' is a saved result, which takes no batches; choose another name"
            ));
        }
        Ok(())
    }

    /// The [batch](Catalog::batch) with `key` in the catalog called `name`, if there is one.
    pub(crate) fn batch(&self, name: &str, key: &str) -> Result<Option<&Batch>> {
        self.get(name).map_or(Ok(None), |catalog| catalog.batch(key))
    }

    /// The version and the fingerprint of what is stored under a key, or under one part of it.
    pub fn earlier(
        &self,
        catalog: &str,
        key: &str,
        part: Option<Part>,
    ) -> Result<Option<(Version, Fingerprint)>> {
        let batch = self.batch(catalog, key)?;
        match (batch, self.load(catalog, key), part) {
            (None, None, _) => Ok(None),
            (Some(batch), _, None) if batch.parts.is_empty() => {
                Ok(Some((batch.version, batch.fingerprint)))
            }
            (Some(batch), _, Some(part)) if batch.parts.len() == part.count as usize => {
                Ok(batch.parts.get(part.index as usize).map(|&stored| (batch.version, stored)))
            }
            (_, Some(load), Some(part)) if load.count == part.count => {
                Ok(load.parts.get(&part.index).map(|&(version, stored, _)| (version, stored)))
            }
            _ => Err(conflict(catalog, key)),
        }
    }

    /// The segments that have any rows of the batch or the unfinished load with `key`, and their owner.
    pub fn segments_under<'a>(
        &'a self,
        name: &'a str,
        key: &str,
    ) -> Option<(Owner<'a>, Vec<Segment>)> {
        if let Some(load) = self.load(name, key) {
            return Some((load.as_owner(name), load.segments.iter().cloned().collect()));
        }
        let catalog = self.get(name)?;
        let version = catalog.batch(key).ok()??.version;
        let segments = catalog.segments.iter().filter(|of| of.versions.contains(version));
        Some((catalog.as_owner(), segments.cloned().collect()))
    }

    /// What a back-up keeps of these. Every field is named, so that a new one cannot be left out unawares.
    pub(crate) fn contents(&self, cluster: ClusterId, horizon: Version) -> Contents {
        let Self {
            version,
            by_creation,
            last_dropped,
            quotas,
            revoked_tokens,
            timeline,
            // These travel beside the contents.
            leaps: _,
            // These are about calls that are under way, and none of those outlives a restore.
            loads: _,
            last_given_up: _,
            quotas_changed: _,
            viewer: _,
        } = self.clone();
        let catalogs = by_creation.into_iter().map(|(_, catalog)| catalog).collect();
        let origin = Origin { cluster, version };
        Contents { origin, horizon, catalogs, last_dropped, quotas, revoked_tokens, timeline }
    }

    /// What takes the place of these, which have nothing but revoked tokens.
    pub(crate) fn restored(
        &self,
        Contents { origin, catalogs, last_dropped, quotas, revoked_tokens, timeline, horizon: _ }: Contents,
        leaps: Leaps,
        level: Level,
    ) -> Self {
        let by_creation = by_creation(catalogs);
        Self {
            version: origin.version,
            by_creation,
            last_dropped,
            quotas,
            revoked_tokens: revoked_tokens.union(self.revoked_tokens.clone()),
            leaps,
            timeline: timeline.restored(origin.version, &self.timeline, level),
            ..Self::default()
        }
    }

    pub(crate) fn with_id(&self, id: OwnerId) -> Option<&Catalog> {
        self.by_creation.get(&id)
    }

    /// A segment of the catalog or the load `owner`, if it is still in use.
    /// Once a load is whole, its segments are those of a catalog that was created at another version.
    pub(crate) fn find_segment(&self, owner: OwnerId, key: SegmentKey) -> Option<&Segment> {
        match self.with_id(owner) {
            Some(catalog) => catalog.find_stored(key),
            None => self.owners().find_map(|other| other.segments.get(key)),
        }
    }

    /// A segment or a key file of just the catalog or the load `owner`.
    pub fn stored_by(&self, owner: OwnerId, key: SegmentKey) -> Option<&Segment> {
        match self.with_id(owner) {
            Some(catalog) => catalog.find_stored(key),
            None => self.loads.values().find(|load| load.id() == owner)?.segments.get(key),
        }
    }

    /// Notes the new holders of one of those.
    pub(crate) fn update_stored(&mut self, owner: OwnerId, segment: Segment) {
        if let Some(catalog) = self.by_creation.get_mut(&owner) {
            catalog.update_stored(segment);
        } else if let Some(index) = self.segments_mut(owner) {
            index.insert(segment);
        }
    }

    pub(crate) fn segments_mut(&mut self, owner: OwnerId) -> Option<&mut SegmentIndex> {
        if let Some(catalog) = self.by_creation.get_mut(&owner) {
            return Some(&mut catalog.segments);
        }
        let name = self.loads.iter().find(|(_, load)| load.id() == owner)?.0.clone();
        Some(&mut self.loads.get_mut(&name)?.segments)
    }

    /// Retracts what had `key` at `as_of`. Gives the first version without it, and freed segments.
    ///
    /// `NotFound` holds for every attempt that knows of `as_of`. Versions before `horizon` are forgotten.
    pub(crate) fn retract(
        &mut self,
        name: &str,
        key: &str,
        as_of: Version,
        horizon: Version,
    ) -> Result<(Version, Vec<Segment>)> {
        if self.load(name, key).is_some_and(|load| load.created <= as_of) {
            let freed = self.give_up_loads(name, |other, _| other == key);
            let version = self.next_version();
            self.last_given_up.note((name.to_owned(), key.to_owned()), version);
            return Ok((version, freed));
        }
        let catalog = self.at(name, as_of);
        catalog.iter().try_for_each(|catalog| catalog.check_not_renamed(as_of))?;
        let record = catalog.as_ref().map_or(Ok(None), |catalog| catalog.record(key))?;
        let Some(record) = record.filter(|record| record.batch.version <= as_of).cloned() else {
            if let Some(earlier) =
                self.last_given_up.after(&(name.to_owned(), key.to_owned()), as_of)
            {
                return Ok((earlier, Vec::new()));
            }
            return Err(match (self.last_dropped.after(name, as_of), catalog) {
                (Some(dropped), Err(_)) if as_of < horizon => Error::overtaken(format!(
                    "catalog '{name}' was dropped at version {dropped}, and has been forgotten since"
                )),
                (Some(dropped), _) => dropped_first(name, key, dropped),
                (None, _) if self.has_whole_load(name, key)? => Error::outdated(format!(
                    "load '{key}' of catalog '{name}' has just become whole; retract it again"
                )),
                (None, Err(absent)) => absent,
                (None, Ok(_)) => {
                    Error::NotFound(format!("catalog '{name}' has no batch '{key}'; check the key"))
                }
            });
        };
        let catalog = catalog?;
        if let Some(earlier) = catalog.retraction_of(record.batch.version) {
            return Ok((earlier, Vec::new()));
        }
        if let Some(dropped) = catalog.dropped {
            return Err(dropped_first(name, key, dropped));
        }
        let (id, version) = (catalog.id(), self.next_version());
        self.by_creation[&id].retract([&record], version);
        Ok((version, Vec::new()))
    }

    fn has_whole_load(&self, name: &str, key: &str) -> Result<bool> {
        Ok(self.batch(name, key)?.is_some_and(|batch| !batch.parts.is_empty()))
    }

    /// Refuses a drop of an unfinished load whose name a catalog has taken since `as_of`. The drop
    /// may not touch that catalog, so it could give no version that is without the name.
    ///
    /// A repeat of a drop that has been made passes, for it changes nothing.
    pub(crate) fn check_drop_frees(&self, name: &str, as_of: Version) -> Result<()> {
        let has_loads = self.loads_of(name).any(|(_, load)| load.created <= as_of);
        let Some(newer) = self.get(name).filter(|catalog| catalog.created > as_of) else {
            return Ok(());
        };
        if !has_loads && self.last_dropped.after(name, as_of).is_some() {
            return Ok(());
        }
        Err(Error::conflict(format!(
            "nothing was dropped, for catalog '{name}' was created meanwhile, at version {}; ask again to drop that",
            newer.created
        )))
    }

    /// Drops what was called `name` at `as_of`. Gives the first version without it, and freed segments.
    pub(crate) fn drop(&mut self, name: &str, as_of: Version) -> Result<(Version, Vec<Segment>)> {
        self.at(name, as_of).iter().try_for_each(|catalog| catalog.check_not_renamed(as_of))?;
        let loads = self.loads.len();
        // A load that has begun since is spared, unless it may rest on the grants that end here.
        let ends_grants = self.get(name).is_some_and(|catalog| catalog.created <= as_of);
        let mut freed = self.give_up_loads(name, |_, load| {
            load.created <= as_of || (ends_grants && !load.ownership.grants.is_empty())
        });
        let (of_objects, others) = (companion_name(name), self.loads.len());
        freed.extend(
            self.give_up_loads(&of_objects, |_, load| ends_grants || load.created <= as_of),
        );
        let had_objects = self.loads.len() < others || self.get(&of_objects).is_some();
        // Objects that have been seeded go by the name of their catalog, even before that has a batch.
        let seeded = || self.at(&of_objects, as_of).ok().filter(|_| self.get(name).is_none());
        let version = match self.at(name, as_of).or_else(|absent| seeded().ok_or(absent)) {
            Ok(Catalog { dropped: Some(_), .. }) | Err(_) if self.loads.len() < loads => {
                self.next_version()
            }
            Ok(Catalog { dropped: Some(earlier), .. }) => *earlier,
            Ok(catalog) => {
                let objects = self.companion(name, self.version).map(Catalog::id);
                let (id, version) = (catalog.id(), self.next_version());
                for id in [id].into_iter().chain(objects) {
                    for id in [id].into_iter().chain(self.by_creation[&id].hiding.tombstones) {
                        self.by_creation[&id].dropped = Some(version);
                    }
                }
                version
            }
            // An earlier attempt may have dropped what has been forgotten since.
            Err(absent) => self.last_dropped.after(name, as_of).ok_or(absent)?,
        };
        self.last_dropped.note(name.to_owned(), version);
        if had_objects && self.get(&of_objects).is_none() {
            self.last_dropped.note(of_objects, version);
        }
        Ok((version, freed))
    }

    fn give_up_loads(
        &mut self,
        name: &str,
        is_meant: impl Fn(&str, &Load) -> bool,
    ) -> Vec<Segment> {
        let mut freed = Vec::new();
        for (whose, load) in &self.loads.clone() {
            if whose.0 == name && is_meant(&whose.1, load) {
                freed.extend(load.segments.iter().cloned());
                self.loads.remove(whose);
            }
        }
        freed
    }

    /// Forgets the versions before `horizon`, and gives the segments that only they needed.
    pub(crate) fn expire(&mut self, horizon: Version, level: Level) -> Vec<Segment> {
        self.timeline.expire(horizon);
        let (mut freed, mut thinned) = (Vec::new(), Vec::new());
        for (created, mut catalog) in std::mem::take(&mut self.by_creation) {
            if catalog.dropped.is_some_and(|dropped| dropped <= horizon) {
                freed.extend(catalog.stored().cloned());
            } else {
                let dead = catalog.expire(horizon, level);
                if catalog.has_tombstones() {
                    thinned.push((created, catalog.cells_around(&dead)));
                }
                freed.extend(dead);
                self.by_creation.insert(created, catalog);
            }
        }
        for (owner, cells) in thinned {
            freed.extend(self.give_up_tombstones(owner, &cells));
        }
        freed
    }

    pub(crate) fn next_version(&mut self) -> Version {
        self.version = self.leaps.after(self.version);
        self.timeline.advance(Some(self.version));
        self.version
    }

    /// The same for the version of a batch, whose record has its time.
    pub(crate) fn next_version_of_batch(&mut self) -> Version {
        self.version = self.leaps.after(self.version);
        self.timeline.advance(None);
        self.version
    }
}

fn read_catalogs<'de, D: Deserializer<'de>>(from: D) -> Result<OrdMap<OwnerId, Catalog>, D::Error> {
    let read = OrdMap::<OwnerId, Catalog>::deserialize(from)?;
    Ok(by_creation(read.into_iter().map(|(_, catalog)| catalog)))
}

/// Catalogs that were read from a checkpoint or a back-up, ready for use.
pub(crate) fn by_creation(read: impl IntoIterator<Item = Catalog>) -> OrdMap<OwnerId, Catalog> {
    read.into_iter().map(|catalog| (catalog.id(), catalog.with_sums())).collect()
}

fn dropped_first(name: &str, key: &str, dropped: Version) -> Error {
    Error::NotFound(format!(
        "batch '{key}' was not retracted, for catalog '{name}' was dropped first, at version {dropped}"
    ))
}

pub(crate) fn taken(name: &str) -> Error {
    Error::conflict(format!("the name '{name}' is taken; choose another, or drop what has it"))
}

/// The error for a key that is sent with other data than it was first.
pub fn conflict(catalog: &str, key: &str) -> Error {
    Error::conflict(format!(
        "key '{key}' of catalog '{catalog}' was used with other data; choose a new key"
    ))
    .about(Subject::Key)
}
