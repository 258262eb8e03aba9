//! What a commit does to the catalogs: it adds a batch or a part, and may change the columns and
//! retract other batches in the same version.

use std::borrow::Cow;
use std::sync::Arc;

use skyweave_error::{Error, Result, Stale, invalid};
use skyweave_sky::Extremes;

use crate::catalog::footprint;
use crate::catalogs::taken;
use crate::log_room::InLog;
use crate::principal::space_of;
use crate::quota::{bytes_without_margins, charge};
use crate::table_weight::least_bytes_of_table;
use crate::{
    Batch, Catalog, Catalogs, Commit, Fit, Layout, Load, Owner, Part, Publish, Record, Segment,
    Shape, Target, Version, Versions,
};

impl Catalogs {
    /// Whose columns a batch or a part with `key` must fit, unless it is the first for the name:
    /// those of its own load, or else of the catalog. If it is a load's, this gives its key too.
    ///
    /// A load's parts cannot be cut again. So while there is no catalog, whatever may create one
    /// takes the columns of a load that is under way, and that load can still join it.
    pub fn columns_to_fit(&self, name: &str, key: &str) -> Option<(Owner<'_>, Option<&str>)> {
        if let Some(catalog) = self.get(name).filter(|_| self.load(name, key).is_none()) {
            return Some((catalog.as_owner(), None));
        }
        let chosen = self.loads_of(name).min_by_key(|((_, of), load)| (of != key, load.created));
        chosen.map(|((name, key), load)| (load.as_owner(name), Some(key.as_str())))
    }

    /// Those columns. If their catalog has declared its epochs since a load began, so have its further parts.
    pub fn layout_to_fit(&self, name: &str, key: &str) -> Option<Arc<Layout>> {
        let mut layout = self.columns_to_fit(name, key)?.0.layout.clone();
        let is_declared = self.get(name).is_some_and(|catalog| catalog.layout.motion.is_declared);
        if is_declared
            && !layout.motion.is_declared
            && layout.motion.has(skyweave_sky::Quantity::Epoch)
        {
            Arc::make_mut(&mut layout).motion.is_declared = true;
        }
        Some(layout)
    }

    /// Whether the columns of what is called `name` may differ from what they were at `version`.
    pub fn have_columns_changed(&self, name: &str, key: &str, version: Version) -> bool {
        let loads = self.loads_of(name).map(|(_, load)| [&load.created, &load.shapes.amended]);
        let catalog = self.get(name).map(|catalog| [&catalog.created, &catalog.shapes.amended]);
        loads.chain(catalog).flatten().any(|at| *at > version)
            || self.last_dropped.after(name, version).is_some()
            || self.was_given_up(name, key, version)
            || self.check_remembers(version).is_err()
    }

    /// The columns of rows that were cut for this `target`, and for the catalog called `name`.
    pub fn layout_of<'a>(&'a self, name: &str, target: &'a Target) -> Result<&'a Arc<Layout>> {
        match (target, self.get(name)) {
            (Target::Like(layout), _) => Ok(layout),
            (Target::Existing(created, at), Some(catalog)) if catalog.created == *created => {
                Ok(catalog.layout_at(*at))
            }
            (Target::Existing(..), _) => Err(Error::unavailable(format!(
                "the batch was cut for a catalog '{name}' that has been dropped; send it again"
            ))),
        }
    }

    /// The columns that what is [stored](Self::earlier) under a key was cut and fingerprinted with.
    pub fn earlier_layout(
        &self,
        name: &str,
        key: &str,
        part: Option<Part>,
    ) -> Option<&Arc<Layout>> {
        let index = part.map_or(0, |part| part.index);
        if let Some(load) = self.load(name, key) {
            return Some(load.shapes.get(load.parts.get(&index)?.2, &load.layout));
        }
        let catalog = self.get(name)?;
        let shape = catalog.batch(key).ok()??.shapes.get(index as usize);
        Some(catalog.layout_of(shape.copied().unwrap_or_default()))
    }

    /// Succeeds if a new batch or part, whose sender knew of version `as_of`, can replace `keys`.
    ///
    /// A batch is replaced only once. Of two that race to replace it, both would otherwise stay.
    pub fn check_replaceable(
        &self,
        (name, key): (&str, &str),
        keys: &[String],
        as_of: Version,
    ) -> Result<()> {
        let named = self.load(name, key).map_or(&[][..], |load| &load.replaces);
        if !(keys.is_empty() || named.is_empty() || keys == named) {
            return Err(Error::conflict(format!(
                "an earlier part of load '{key}' replaces other batches; name the same ones with every part"
            )));
        }
        for old in if keys.is_empty() { named } else { keys } {
            let catalog = self.at(name, self.version)?;
            let batch = catalog.batch(old)?.ok_or_else(|| {
                Error::NotFound(format!(
                    "catalog '{name}' has no batch '{old}' to replace; check the key"
                ))
            })?;
            // An attempt may linger after another was told that there is no such batch.
            if batch.version > as_of && !keys.is_empty() {
                return Err(Error::outdated(format!(
                    "batch '{old}' is newer than the one that is to replace it; send that again"
                )));
            }
            if let Some(at) = catalog.retraction_of(batch.version) {
                let successor = catalog.records_at_hand().find(|of| of.batch.version == at);
                return Err(Error::conflict(match successor {
                    _ if !named.is_empty() => format!(
                        "batch '{old}' was already retracted or replaced, at version {at}, so load '{key}' cannot finish; retract the load, and send all its parts again without replacing that batch"
                    ),
                    Some(Record { key: successor, .. }) => format!(
                        "batch '{old}' was already replaced by '{successor}', at version {at}; replace that one instead"
                    ),
                    None => format!(
                        "batch '{old}' was already retracted, at version {at}; leave it out of those to replace"
                    ),
                }));
            }
        }
        Ok(())
    }

    /// Succeeds if what is stored under `key` did replace `keys`, or is a load that is going to.
    pub fn check_has_replaced(&self, (name, key): (&str, &str), keys: &[String]) -> Result<()> {
        let has_replaced = |old: &String| -> Result<bool> {
            Ok(match (self.load(name, key), self.get(name)) {
                (Some(load), _) => load.replaces.binary_search(old).is_ok(),
                (None, Some(catalog)) => {
                    let retracted =
                        catalog.batch(old)?.map(|of| catalog.retracted.get(&of.version));
                    retracted.flatten() == catalog.batch(key)?.map(|batch| batch.version)
                }
                (None, None) => false,
            })
        };
        let spared = |old| has_replaced(old).map(|has| (!has).then_some(old)).transpose();
        match keys.iter().find_map(spared).transpose()? {
            None => Ok(()),
            Some(old) => Err(Error::conflict(format!(
                "key '{key}' of catalog '{name}' was used without replacing '{old}'; retract that batch, or choose a new key"
            ))),
        }
    }

    /// Adds a batch or a part whose key is unused.
    pub(crate) fn commit(
        &mut self,
        entry: &Publish,
        commit: &Commit,
        logged_in: Option<InLog>,
        identities: Option<&crate::Identities>,
    ) -> Result<Version> {
        let (name, segments) = (&entry.catalog, entry.own_segments());
        let &Commit { ref key, part, fingerprint, ref matches, ref withdrawal, .. } = commit;
        let cut = self.layout_of(name, &entry.target)?.clone();
        self.check_columns(name, commit, &cut)?;
        self.check_author(commit.author.as_ref(), name)?;
        let is_new = matches!(entry.target, Target::Like(_)) && self.ownership(name).is_none();
        let is_further_load = part.is_some_and(|part| part.count > 1)
            && self.load(name, key).is_none()
            && self.loads_of(name).next().is_some();
        let least = if is_new || is_further_load { least_bytes_of_table(&cut) } else { 0 };
        if let Some(InLog { space: Some(space), bytes, object_bytes, .. }) = &logged_in {
            space.check_room(least.max(*bytes) + object_bytes)?;
        } else if withdrawal.is_some() && fingerprint.rows == 0 && !is_new {
            // A space that is full must still let its owner make room.
        } else if logged_in.is_none() || is_new {
            let bytes = charge(bytes_without_margins(segments));
            self.check_room(commit.author.as_ref(), name, bytes.max(least))?;
        }
        for matched in matches.iter().map(|of| &of.catalog).filter(|&matched| matched != name) {
            self.check_matchable(matched, commit.as_of)?;
            let named = self.at(matched, self.version)?.named_since();
            if commit.fit.as_ref().is_some_and(|fit| fit.judged_at < named) {
                return Err(columns_changed(name));
            }
        }
        self.check_replaceable((name, key), &commit.replaces, commit.as_of)?;

        // A whole batch is treated as a load of one part. Nothing changes until nothing can fail.
        let version = self.leaps.after(self.version);
        let Part { index, count } = part.unwrap_or(Part { index: 0, count: 1 });
        let Fit { load: of_load, catalog: of_catalog, extremes, highest_object, .. } =
            commit.fit.clone().unwrap_or_default();
        let mut load = self.load(name, key).cloned().unwrap_or_else(|| {
            let first = of_load.as_ref().and_then(|amendment| amendment.layout.as_ref());
            Load::new(version, first.unwrap_or(&cut).clone(), count)
        });
        if let Some(amendment) = of_load {
            load.shapes.amend(&mut load.layout, amendment, version)?;
        }
        Extremes::add_to(&mut load.shapes.extremes, extremes.as_ref());
        load.highest_object = load.highest_object.max(highest_object);
        let shape = load.shapes.add(&cut, &load.layout)?;
        load.parts.insert(index, (version, fingerprint, shape));
        if !commit.replaces.is_empty() {
            load.replaces = commit.replaces[..].into();
        }
        let segments = segments.iter().map(|segment| Segment { shape, ..segment.clone() });
        if load.parts_awaited() > 0 {
            segments.for_each(|segment| load.segments.insert(segment));
            load.ownership = self.ownership_for(name, commit.author.as_ref());
            self.loads.insert((name.clone(), key.clone()), load);
            return Ok(self.next_version());
        }

        let mut catalog = self.get(name).map(Cow::Borrowed).unwrap_or_else(|| {
            let mut new = Catalog::new(name, version, load.layout.clone());
            new.ownership = self.ownership_for(name, commit.author.as_ref());
            new.shapes.seen = load.shapes.seen.clone();
            Cow::Owned(new)
        });
        if let Some(amendment) = of_catalog {
            let withdraws = withdrawal.is_some();
            amendment.layout.iter().try_for_each(|new| catalog.check_keeps_ids(new, withdraws))?;
            catalog.to_mut().amend(amendment, version)?;
        }
        let mut new_shapes = catalog.shapes.clone();
        Extremes::add_to(&mut new_shapes.extremes, load.shapes.extremes.as_ref());
        let renumber = |layout| new_shapes.add(layout, &catalog.layout);
        let shapes = load.shapes.layouts(&load.layout).map(renumber).collect::<Result<Vec<_>>>()?;
        let renumbered = |shape: Shape| shapes[usize::from(shape.0)];

        let segments = Vec::from_iter(load.segments.iter().cloned().chain(segments));
        let charged = logged_in.as_ref().map(|log| log.bytes);
        let bytes = charged.unwrap_or_else(|| charge(bytes_without_margins(&segments)));
        let mut batch = Batch {
            version,
            fingerprint,
            parts: Vec::new(),
            shapes: load.parts.values().map(|&(.., shape)| renumbered(shape)).collect(),
            matches: matches.clone(),
            footprint: logged_in.map_or_else(|| footprint(&segments), |_| commit.footprint.clone()),
            time: self.timeline.next(),
            hidden: withdrawal.as_ref().map(|of| of.hidden()).unwrap_or_default(),
            identities: identities.cloned().unwrap_or_default(),
        };
        if batch.shapes.iter().all(|shape| *shape == Shape::default()) {
            batch.shapes = Vec::new();
        }
        if part.is_some() {
            batch.parts = load.parts.values().map(|(_, part, _)| *part).collect();
            batch.fingerprint = batch.parts.iter().copied().sum();
        }
        let replaced = load.replaces.iter().map(|old| Ok(catalog.record(old)?.cloned()));
        let replaced = replaced.collect::<Result<Vec<_>>>()?;

        let id = catalog.id();
        if let Cow::Owned(catalog) = catalog {
            self.by_creation.insert(id, catalog);
        }
        self.by_creation[&id].shapes = new_shapes;
        withdrawal.iter().for_each(|withdrawal| self.withdraw(id, withdrawal, version));
        let catalog = &mut self.by_creation[&id];
        catalog.retract(replaced.iter().flatten(), version);
        // Objects are charged by their segments, for most come with the batches of another catalog.
        if space_of(name).is_some() && !crate::is_companion(name) {
            catalog.sizes_mut().add(version, bytes, batch.fingerprint.rows);
        }
        catalog.note_brought((batch.fingerprint.rows, batch.fingerprint.ids), load.highest_object);
        catalog.add(key, batch);
        for segment in segments {
            let (versions, shape) = (Versions::only(version), renumbered(segment.shape));
            catalog.segments.insert(Segment { versions, shape, ..segment });
        }
        if part.is_some() {
            self.loads.remove(&(name.clone(), key.clone()));
        }
        Ok(self.next_version_of_batch())
    }

    fn check_columns(&self, name: &str, commit: &Commit, cut: &Layout) -> Result<()> {
        let Commit { key, fit, as_of, .. } = commit;
        self.check_name(name, cut.is_saved())?;
        let mut given_up = self.last_given_up.iter().filter(|((loaded, _), _)| loaded == name);
        if cut.is_saved() && given_up.any(|(_, at)| at > *as_of) {
            return Err(taken(name));
        }
        let mut theirs = Vec::new();
        match fit {
            Some(fit) if self.have_columns_changed(name, key, fit.judged_at) => {}
            Some(_) => return Ok(()),
            None => {
                theirs.extend(self.columns_to_fit(name, key).map(|(owner, _)| owner.layout));
                theirs.extend(self.get(name).map(|catalog| &catalog.layout));
                if theirs.iter().all(|layout| ***layout == *cut) {
                    return Ok(());
                }
            }
        }
        Err(match theirs.iter().find(|layout| !cut.has_names_and_types_of(layout)) {
            Some(other) => invalid!(
                "catalog '{name}' was begun meanwhile with other columns ({}); send the batch again with those",
                other.column_names()
            ),
            None => columns_changed(name),
        })
    }

    /// Whether a new batch with `key`, or this `part` of one, would be visible at once.
    pub fn ends_load(&self, name: &str, key: &str, part: Option<Part>) -> bool {
        part.is_none_or(|part| self.load(name, key).map_or(part.count, Load::parts_awaited) == 1)
    }

    pub(crate) fn loads_of(
        &self,
        name: &str,
    ) -> impl Iterator<Item = (&(String, String), &Load)> + use<'_> {
        let name = name.to_owned();
        let from = self.loads.range((name.clone(), String::new())..);
        from.take_while(move |((loaded, _), _)| *loaded == name)
    }
}

/// The verdict on a commit that was fitted to columns which have changed since.
pub fn columns_changed(catalog: &str) -> Error {
    Error::stale(
        Stale::Columns,
        format!("the columns of catalog '{catalog}' have changed meanwhile; send the batch again"),
    )
}

/// The verdict on a commit whose key another has just used, with columns that hash differently.
pub fn key_taken_meanwhile(catalog: &str, key: &str) -> Error {
    Error::stale(
        Stale::Fingerprint,
        format!(
            "key '{key}' was taken meanwhile, when catalog '{catalog}' had other columns; send the batch again to compare them"
        ),
    )
}
