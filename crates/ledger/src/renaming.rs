//! Giving a saved result another name. Older versions go on knowing it by the name that it had then.

use std::sync::Arc;

use skyweave_error::{Error, Result, invalid};

use crate::principal::space_of;
use crate::{Catalog, Catalogs, Version};

/// A stretch of versions in which a catalog had some name.
#[derive(Clone, Copy)]
pub struct Named<'a> {
    /// The catalog, which may be called otherwise by now.
    pub catalog: &'a Catalog,
    /// The version that created it or renamed it so.
    pub from: Version,
    /// The version that dropped it or gave it another name, if any has.
    pub until: Option<Version>,
}

impl Catalog {
    fn times_named<'a>(&'a self, name: &str) -> impl Iterator<Item = Named<'a>> {
        let former = self.former_names.iter().map(|(name, until)| (name, Some(*until)));
        let starts = [self.created].into_iter().chain(self.former_names.iter().map(|(_, at)| *at));
        let all = former.chain([(&self.name, self.dropped)]).zip(starts);
        all.filter(move |((then, _), _)| *then == name).map(|((_, until), from)| Named {
            catalog: self,
            from,
            until,
        })
    }

    /// The name that it had at `version`. Before it was created, this is its first.
    pub fn name_at(&self, version: Version) -> &String {
        let then = self.former_names.iter().find(|(_, until)| version < *until);
        then.map_or(&self.name, |(name, _)| name)
    }

    /// The first version that has it under its present name.
    pub fn named_since(&self) -> Version {
        self.former_names.last().map_or(self.created, |(_, until)| *until)
    }

    /// Refuses a change that was meant for what had a name at `as_of`, if that has another by now.
    pub(crate) fn check_not_renamed(&self, as_of: Version) -> Result<()> {
        if self.named_since() <= as_of {
            return Ok(());
        }
        let name = self.name_at(as_of);
        Err(Error::NotFound(format!("'{name}' was renamed meanwhile; use its new name")))
    }
}

impl Catalogs {
    /// The catalog that had `name` at `version`, or else the first to take it afterwards.
    pub fn named_from(&self, name: &str, version: Version) -> Option<Named<'_>> {
        let all = self.kept().flat_map(|catalog| catalog.times_named(name));
        all.filter(|named| named.until.is_none_or(|until| until > version))
            .min_by_key(|named| named.from)
    }

    /// Renames what was called `name` at `as_of`, and gives the first version that has the `new` name.
    pub(crate) fn rename(&mut self, name: &str, new: String, as_of: Version) -> Result<Version> {
        /// Every gateway keeps them.
        const MOST_FORMER_NAMES: usize = 100;

        let catalog = self.at(name, as_of)?;
        let next = catalog.former_names.iter().map(|(_, until)| *until).find(|at| *at > as_of);
        if let Some(earlier) = next.filter(|at| *catalog.name_at(*at) == new) {
            return Ok(earlier);
        }
        catalog.check_not_renamed(as_of)?;
        if catalog.dropped.is_some() {
            return Err(Error::NotFound(format!("'{name}' was dropped meanwhile; save it again")));
        }
        if !catalog.layout.is_saved() {
            return Err(invalid!(
                "'{name}' is a catalog, whose senders and receipts depend on its name; ingest its rows under the new name, and drop it"
            ));
        }
        if catalog.former_names.len() >= MOST_FORMER_NAMES {
            return Err(invalid!("a result can be renamed {MOST_FORMER_NAMES} times; save a copy"));
        }
        self.check_name(&new, true)?;
        // Another attempt may have been told that the name is taken.
        self.check_not_dropped(&new, as_of).map_err(Error::outdated)?;
        let new_owner = space_of(&new).filter(|user| Some(*user) != space_of(name));
        if let Some(user) = new_owner {
            self.space(user).check_room(catalog.as_owner().counted_bytes().0)?;
        }

        let (id, version) = (catalog.id(), self.next_version());
        let catalog = &mut self.by_creation[&id];
        if let Some(user) = new_owner {
            Arc::make_mut(&mut catalog.ownership).owner = Some(user.into());
        }
        catalog.former_names.push((std::mem::replace(&mut catalog.name, new), version));
        self.last_dropped.note(name.to_owned(), version);
        Ok(version)
    }
}
