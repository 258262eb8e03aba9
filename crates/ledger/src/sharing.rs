//! What is private stays so until its owner shares it, and an unshare that succeeds has taken something away.
//!
//! A gateway asks these questions before it proposes a change. They are no part of judging an entry.

use skyweave_error::{Error, Result, invalid};

use crate::principal::space_of;
use crate::{Catalogs, EVERYONE, Grant, Principal, Right, Version};

/// A message names no more users than this.
const MOST_NAMED: usize = 10;

impl Catalogs {
    /// The first of these `names` whose table at `version` not everyone may read now. Without a
    /// [viewer](crate::State::seen_by) there is none, for an embedded store has no users.
    pub fn first_private<'a>(
        &self,
        names: impl IntoIterator<Item = &'a str>,
        version: Version,
    ) -> Option<String> {
        self.viewer.as_ref()?;
        names.into_iter().find(|name| self.is_private(name, version)).map(String::from)
    }

    fn is_private(&self, name: &str, version: Version) -> bool {
        let anyone = Principal::new(EVERYONE, &[Right::Read]);
        self.called(name, version).is_some_and(|table| !self.shows(Some(&anyone), table))
    }

    /// Succeeds unless giving `name` the `new` one would open a private table to everyone.
    pub fn check_rename_opens_nothing(&self, name: &str, new: &str) -> Result<()> {
        if space_of(new).is_some() || !self.is_private(name, self.version) {
            return Ok(());
        }
        Err(Error::Denied(format!(
            "'{name}' is private, and everyone could read '{new}'; keep it in its space or, to publish it, share it with everyone first"
        )))
    }

    /// Whether `user` has a grant of their own on `name`.
    pub fn is_shared_with(&self, name: &str, user: &str) -> bool {
        self.ownership(name).is_some_and(|ownership| ownership.grants.contains_key(user))
    }

    /// Succeeds if unsharing `name` does what its caller must mean: it hides a private table from
    /// `user`, or keeps them from writing to a public one. One that is shared with nobody is hidden already.
    pub fn check_unshare_has_effect(&self, name: &str, user: &str) -> Result<()> {
        let Some(ownership) = self.ownership(name) else { return Ok(()) };
        let (own, everyones) = (ownership.grants.get(user), ownership.grants.get(EVERYONE));
        let (is_public, others) =
            (space_of(name).is_none(), everyones.filter(|_| user != EVERYONE));
        if ownership.owner.as_deref() == Some(user) {
            return Err(invalid!(
                "'{name}' belongs to {user}, who would keep it; name another user"
            ));
        }
        if others.is_some_and(|grant| !is_public || *grant == Grant::Write) {
            return Err(invalid!(
                "'{name}' is shared with everyone, and so still would be with {user}; unshare it from everyone first"
            ));
        }
        if is_public && own != Some(&Grant::Write) {
            return Err(invalid!(
                "'{name}' is in no private space, so everyone can still read it, and it is not shared for writing with {user}; \
                 to hide its rows, keep them in your own space, and drop it"
            ));
        }
        if own.is_none() && !ownership.grants.is_empty() {
            let named = Vec::from_iter(ownership.grants.keys().take(MOST_NAMED).cloned());
            return Err(Error::NotFound(format!(
                "'{name}' is not shared with {user}, and still is with {}; name one of those",
                named.join(", ")
            )));
        }
        Ok(())
    }
}
