//! Giving a saved result another name. Older versions go on knowing it by the name that it had then.

use std::sync::Arc;

use super::{Result, Void};

use super::principal::space_of;
use super::{Catalog, Catalogs, Version};

impl Catalog {
    /// The name that it had at `version`. Before it was created, this is its first.
    pub(crate) fn name_at(&self, version: Version) -> &String {
        let then = self.former_names.iter().find(|(_, until)| version < *until);
        then.map_or(&self.name, |(name, _)| name)
    }

    /// The first version that has it under its present name.
    pub(crate) fn named_since(&self) -> Version {
        self.former_names.last().map_or(self.created, |(_, until)| *until)
    }

    /// Refuses a change that was meant for what had a name at `as_of`, if that has another by now.
    pub(crate) fn check_not_renamed(&self, as_of: Version) -> Result<()> {
        if self.named_since() <= as_of {
            return Ok(());
        }
        Err(Void)
    }
}

impl Catalogs {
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
            return Err(Void);
        }
        if !catalog.layout.is_saved() {
            return Err(Void);
        }
        if catalog.former_names.len() >= MOST_FORMER_NAMES {
            return Err(Void);
        }
        self.check_name(&new, true)?;
        // Another attempt may have been told that the name is taken.
        self.check_not_dropped(&new, as_of)?;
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
        self.last_dropped.note(name.to_owned(), version, self.rules);
        Ok(version)
    }
}
