//! What is private stays so until its owner shares it, and an unshare that succeeds has taken something away.
//!
//! A gateway asks these questions before it proposes a change. They are no part of judging an entry.

use std::collections::BTreeSet;

use skyweave_error::{Error, Result, invalid};

use crate::principal::space_of;
use crate::{Catalogs, EVERYONE, Grant, Principal, Right, Version};

/// A message names no more users than this.
const MOST_NAMED: usize = 10;

/// The tables that an answer is made from, each by its name and a version at which it had that.
pub type Sources = BTreeSet<(String, Version)>;

/// Succeeds unless storing an answer as `name` would let everyone read the rows of its `private_source`.
pub fn check_stays_private(private_source: Option<&str>, name: &str) -> Result<()> {
    match private_source.filter(|_| space_of(name).is_none()) {
        Some(source) => Err(Error::Denied(format!(
            "this result is made from the private table '{source}', and everyone could read '{name}'; \
             put it in your own space, as 'YOUR_USER~{name}', and share that if you mean to"
        ))),
        None => Ok(()),
    }
}

impl Catalogs {
    fn is_private(&self, name: &str, version: Version) -> bool {
        self.is_hidden_from(&Principal::new(EVERYONE, &[Right::Read]), name, version)
    }

    /// A name in another's space is hidden whether or not a table had it, so this tells nothing of that space.
    fn is_hidden_from(&self, who: &Principal, name: &str, version: Version) -> bool {
        self.called(name, version)
            .map_or(who.needs_grant(name), |table| !self.shows(Some(who), table))
    }

    /// Succeeds if `who` may go on with an answer that is made from these `sources`.
    pub fn check_still_shown(&self, who: &Principal, sources: &Sources) -> Result<()> {
        self.check_token(who)?;
        match sources.iter().find(|(name, version)| self.is_hidden_from(who, name, *version)) {
            Some((name, _)) => Err(Error::NotFound(format!(
                "there is no catalog '{name}' for you any more; ask its owner to share it"
            ))),
            None => Ok(()),
        }
    }

    /// The first of these `sources` that not everyone may read now.
    pub fn first_private_of(&self, sources: &Sources) -> Option<String> {
        let private = sources.iter().find(|(name, version)| self.is_private(name, *version));
        private.map(|(name, _)| name.clone())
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
