//! Whose each catalog is, and the rules of who may see it and change it.
//!
//! A name says whether a table is private, so most reads are judged without the ledger. A write is
//! judged twice by the same rule: by its gateway, and again as its commit is applied. So a gateway
//! may let a batch in by a state that is a moment old, and need never ask the ledger first.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use crate::name_hints::Sought;
use crate::principal::{governing_name, space_of};
use crate::{Author, Catalog, Catalogs, Change, Principal, Right, State, TokenId, Version};

/// Stands for all users in a grant. No token can have this name, for it has a space.
pub const EVERYONE: &str = "all users";

/// Every gateway keeps each catalog's grants.
const MOST_GRANTS: usize = 1000;

const SUGGESTION: &str = "; ingest it, or use one of: ";

/// What an owner lets another user do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grant {
    /// See the table, and query it.
    Read,
    /// Also append to it, change its columns, and replace or retract its batches.
    Write,
}

impl Grant {
    /// What listings call it.
    pub fn name(self) -> &'static str {
        if self == Self::Read { "read" } else { "write" }
    }
}

/// A catalog's owner, and what they have granted. It ends with the catalog, and not with its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// If there is none, whoever may ingest may write, and only an operator may do more.
    pub owner: Option<String>,
    /// What other users, or [`EVERYONE`], may do.
    pub grants: BTreeMap<String, Grant>,
    /// The last version that set any of this, after the catalog's first.
    changed: Version,
}

/// What a call is about to do with a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// Read what had it at this version, or else what has it now.
    Read(Option<Version>),
    /// Create a catalog, or append, evolve, replace or retract.
    Write,
    /// Give it to a saved result.
    Save,
    /// Share, rename, drop or give away what has it.
    Manage,
}

impl Ownership {
    fn allows(&self, user: &str, wanted: Grant) -> bool {
        let has = |grantee| self.grants.get(grantee).is_some_and(|grant| *grant >= wanted);
        self.owner.as_deref().is_none_or(|owner| owner == user) || has(user) || has(EVERYONE)
    }
}

impl State {
    /// The same state, in which the catalogs that `viewer` may not see cannot be found by name.
    #[must_use]
    pub fn seen_by(mut self, viewer: Option<&Arc<Principal>>) -> Self {
        self.catalogs.viewer = viewer.cloned();
        self
    }
}

impl Catalogs {
    /// Succeeds if `who` may make this use of `name`. A table that they may not see is `NotFound`,
    /// in the same words whether or not it is there.
    pub fn check_use(&self, who: &Principal, name: &str, wanted: Use) -> Result<()> {
        let is_own = space_of(name) == Some(&who.user);
        match wanted {
            _ if who.has(Right::Admin) => return Ok(()),
            Use::Read(at) => {
                who.require(Right::Read)?;
                if who.always_sees(name) {
                    return Ok(());
                }
                return self.find(Some(who), name, at.unwrap_or(self.version)).map(drop);
            }
            Use::Save | Use::Manage if is_own => {}
            Use::Save if !who.has(Right::Ingest) || who.needs_grant(name) => {
                return Err(Error::Denied(format!(
                    "the token of {} lacks the ingest right for '{name}'; save it in your own space, as '{}'",
                    who.user,
                    who.own_name_for(name)
                )));
            }
            Use::Manage if who.needs_grant(name) => {}
            _ => who.require(Right::Ingest)?,
        }
        if !who.covers(name) {
            return Err(Error::Denied(format!("{}; use another for '{name}'", who.limit())));
        }
        // Until a catalog's first batch, its seeded objects have its grants.
        let is_seeded = || self.find(Some(who), &crate::companion_name(name), self.version).is_ok();
        if who.needs_grant(name) && !is_seeded() {
            self.find(Some(who), name, self.version)?;
        }
        match wanted {
            Use::Manage => self.check_manager(&who.author(), name),
            // A name that is taken is a conflict, whoever has it.
            Use::Save => Ok(()),
            _ => self.check_author(Some(&who.author()), name),
        }
    }

    /// Succeeds unless the token of `who` has been revoked.
    pub fn check_token(&self, who: &Principal) -> Result<()> {
        match who.token.filter(|token| self.revoked_tokens.contains(token)) {
            None => Ok(()),
            Some(token) => Err(Error::Denied(format!(
                "the token {token} of {} is revoked; ask the cluster's operator for another",
                who.user
            ))),
        }
    }

    /// Revokes `token` in a new version, so that the next back-up has that too.
    pub(crate) fn revoke(&mut self, token: TokenId) -> Version {
        if self.revoked_tokens.insert(token).is_none() { self.next_version() } else { self.version }
    }

    /// Succeeds if the `author` of a change still has the grant or the ownership that it takes.
    pub(crate) fn check_may_ask(&self, author: &Author, change: &Change) -> Result<()> {
        match change {
            Change::Retract { catalog, .. } => self.check_author(Some(author), catalog),
            Change::Drop(catalog)
            | Change::Transfer(catalog, _)
            | Change::Rename(catalog, _)
            | Change::Retain(catalog, _)
            | Change::Share { catalog, .. } => self.check_manager(author, catalog),
            Change::Expire(_)
            | Change::Drain(_)
            | Change::Serve(_)
            | Change::Quota(..)
            | Change::Revoke(_) => Ok(()),
        }
    }

    fn check_manager(&self, author: &Author, name: &str) -> Result<()> {
        match self.ownership(name).as_ref().map(|of| of.owner.as_deref()) {
            Some(owner) if !author.is_operator && owner != Some(&author.user) => {
                let whom = owner.unwrap_or("the operator");
                Err(Error::Denied(format!(
                    "that takes the admin right, or the owner of '{name}', and the token of {} is neither; ask {whom}",
                    author.user
                )))
            }
            _ => self.check_author(Some(author), name),
        }
    }

    /// Succeeds if the `author` of a batch may write to `name`, as it is now.
    pub(crate) fn check_author(&self, author: Option<&Author>, name: &str) -> Result<()> {
        let is_free = |of: &Author| of.is_operator || (of.is_curator && space_of(name).is_none());
        let Some(Author { user, .. }) = author.filter(|author| !is_free(author)) else {
            return Ok(());
        };
        let ownership = self.ownership(name).unwrap_or_else(|| first_ownership(name, None));
        match &ownership.owner {
            Some(owner) if !ownership.allows(user, Grant::Write) => Err(Error::Denied(format!(
                "'{name}' belongs to {owner}, and the token of {user} may not change it; ask {owner} to share it for writing"
            ))),
            _ => Ok(()),
        }
    }

    /// That of the catalog called `name` or, while there is none, of its seeded objects, or else of an
    /// unfinished load of either. A load has an owner but no grants, for those end with the catalog that it began beside.
    pub fn ownership(&self, name: &str) -> Option<Arc<Ownership>> {
        let name = governing_name(name);
        let of_catalog = |name: &str| Some(self.get(name)?.ownership.clone());
        let of_load = |name: &str| {
            let copied = &self.loads_of(name).next()?.1.ownership;
            Some(Ownership { owner: copied.owner.clone(), ..Default::default() }.into())
        };
        of_catalog(name).or_else(|| {
            let objects = crate::companion_name(name);
            of_catalog(&objects).or_else(|| of_load(name)).or_else(|| of_load(&objects))
        })
    }

    /// That of a load or a catalog which `author` is about to begin.
    pub(crate) fn ownership_for(&self, name: &str, author: Option<&Author>) -> Arc<Ownership> {
        self.ownership(name).unwrap_or_else(|| first_ownership(name, author))
    }

    /// Whether `who` may see what was called `name` at `version`.
    pub fn is_visible(&self, who: &Principal, name: &str, version: Version) -> bool {
        who.always_sees(name)
            || self.called(name, version).is_some_and(|of| self.shows(Some(who), of))
    }

    /// The catalog that was called `name` at `version`, whoever may see it.
    pub fn called(&self, name: &str, version: Version) -> Option<&Catalog> {
        self.find_named((Sought::Catalog, name), |catalog| {
            catalog.is_in(version) && catalog.name_at(version) == name
        })
    }

    /// The catalogs of `version` that this state's [viewer](State::seen_by) may see.
    pub fn visible_at(&self, version: Version) -> impl Iterator<Item = &Catalog> {
        self.kept().filter(move |of| of.is_in(version) && self.shows(self.viewer.as_deref(), of))
    }

    /// Today's grants count for old versions too. They end with a drop, after which nobody could
    /// take them back.
    pub(crate) fn shows(&self, viewer: Option<&Principal>, catalog: &Catalog) -> bool {
        if catalog.is_tombstones() {
            return false;
        }
        let (Some(who), name) = (viewer, &catalog.name) else { return true };
        let is_granted = || match governing_name(name) == name {
            true => catalog.ownership.allows(&who.user, Grant::Read),
            false => self.ownership(name).is_some_and(|of| of.allows(&who.user, Grant::Read)),
        };
        who.always_sees(name) || (who.covers(name) && catalog.dropped.is_none() && is_granted())
    }

    /// The catalog that was called `name` at `version`, if `viewer` may see it.
    pub(crate) fn find(
        &self,
        viewer: Option<&Principal>,
        name: &str,
        version: Version,
    ) -> Result<&Catalog> {
        let shows = |catalog: &&Catalog| self.shows(viewer, catalog);
        self.called(name, version).filter(shows).ok_or_else(|| {
            // Without a viewer, there is no telling who will read this.
            let others = self.iter().filter(shows).map(|other| other.name.as_str());
            let others = others.filter(|other| viewer.is_some() || space_of(other).is_none());
            let names = Vec::from_iter(others.take(20));
            Error::NotFound(match (self.get(name).filter(shows), viewer) {
                (Some(catalog), _) => format!(
                    "there was no catalog '{name}' at version {version}; ask for version {} or later",
                    catalog.named_since()
                ),
                (None, Some(who)) if !who.covers(name) => {
                    format!("there is no catalog '{name}' for you: {}; use another", who.limit())
                }
                (None, Some(who)) if who.needs_grant(name) => {
                    format!("there is no catalog '{name}' for you; ask its owner to share it")
                }
                _ if names.is_empty() => {
                    format!("there is no catalog '{name}', or any other; ingest it first")
                }
                _ => format!("there is no catalog '{name}'{SUGGESTION}{}", names.join(", ")),
            })
        })
    }

    /// Gives `user` a `grant` on what was called `name` at `as_of`, or takes theirs away.
    pub(crate) fn share(
        &mut self,
        (name, as_of): (&str, Version),
        user: String,
        grant: Option<Grant>,
    ) -> Result<Version> {
        if user != EVERYONE {
            check_user_name(&user)?;
        }
        self.change_ownership(name, as_of, |ownership| {
            if ownership.owner.is_none() {
                return Err(invalid!(
                    "'{name}' has no owner, so everyone shares it; give it one with `skyweave transfer`"
                ));
            }
            match grant {
                Some(grant) => ownership.grants.insert(user, grant),
                None => ownership.grants.remove(&user),
            };
            if ownership.grants.len() > MOST_GRANTS {
                return Err(invalid!(
                    "a table can be shared with {MOST_GRANTS} users by name; share it with everyone"
                ));
            }
            Ok(())
        })
    }

    /// Makes `user` the owner of what was called `name` at `as_of`.
    pub(crate) fn transfer(&mut self, name: &str, user: String, as_of: Version) -> Result<Version> {
        check_user_name(&user)?;
        if space_of(name).is_some() {
            return Err(invalid!("'{name}' is in a private space, and stays its user's; share it"));
        }
        self.change_ownership(name, as_of, |ownership| {
            ownership.owner = Some(user);
            Ok(())
        })
    }

    /// An attempt that lingers must not undo a later change, as a share would an unshare. So even one
    /// that changes nothing takes a version, and voids those from before it.
    fn change_ownership(
        &mut self,
        name: &str,
        as_of: Version,
        change: impl FnOnce(&mut Ownership) -> Result<()>,
    ) -> Result<Version> {
        if governing_name(name) != name {
            let whole = governing_name(name);
            return Err(invalid!("'{name}' is shared together with '{whole}'; name that instead"));
        }
        // Until the first batch, that of any seeded objects counts, and the catalog then inherits it.
        let seeded = || self.at(&crate::companion_name(name), as_of).ok();
        let catalog = self.at(name, as_of).or_else(|absent| seeded().ok_or(absent))?;
        let is_superseded = catalog.name != name
            && (governing_name(&catalog.name) != name || self.get(name).is_some());
        let (id, mut ownership) = (catalog.id(), Ownership::clone(&catalog.ownership));
        change(&mut ownership)?;
        if ownership.changed > as_of && ownership == *catalog.ownership {
            return Ok(ownership.changed);
        }
        if ownership.changed > as_of || catalog.dropped.is_some() || is_superseded {
            return Err(Error::outdated(format!("'{name}' has changed meanwhile; ask again")));
        }
        ownership.changed = self.next_version();
        self.by_creation[&id].ownership = Arc::new(ownership);
        Ok(self.version)
    }
}

fn first_ownership(name: &str, author: Option<&Author>) -> Arc<Ownership> {
    let author = author.filter(|author| author.takes_ownership).map(|author| &*author.user);
    Arc::new(Ownership { owner: space_of(name).or(author).map(String::from), ..Default::default() })
}

/// Names go into logs and into the list of the revoked, where they must be unmistakable.
pub fn check_user_name(user: &str) -> Result<()> {
    const LONGEST_BYTES: usize = 128;
    if user.bytes().all(|of| of.is_ascii_graphic()) && (1..=LONGEST_BYTES).contains(&user.len()) {
        return Ok(());
    }
    Err(invalid!(
        "{:?} is not a user name; use 1 to {LONGEST_BYTES} printable ASCII characters and no spaces",
        format!("{user:.200}")
    ))
}

/// `error` without the names of the other catalogs, for a caller who may not see them all.
pub fn without_suggestions(error: Error) -> Error {
    match &error {
        Error::NotFound(message) if let Some((problem, _)) = message.split_once(SUGGESTION) => {
            Error::NotFound(format!("{problem}; check its name"))
        }
        _ => error,
    }
}
