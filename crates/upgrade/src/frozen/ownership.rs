//! Whose each catalog is, and the rules of who may see it and change it.
//!
//! A name says whether a table is private, so most reads are judged without the ledger. A write is
//! judged twice by the same rule: by its gateway, and again as its commit is applied. So a gateway
//! may let a batch in by a state that is a moment old, and need never ask the ledger first.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Result, Void};
use serde::{Deserialize, Serialize};

use super::old_rules::Rules;
use super::principal::{governing_name, space_of};
use super::{Author, Catalog, Catalogs, Change, Version, require};

/// Stands for all users in a grant. No token can have this name, for it has a space.
pub(crate) const EVERYONE: &str = "all users";

/// Every gateway keeps each catalog's grants.
const MOST_GRANTS: usize = 1000;

/// What an owner lets another user do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Grant {
    /// See the table, and query it.
    Read,
    /// Also append to it, change its columns, and replace or retract its batches.
    Write,
}

/// A catalog's owner, and what they have granted. It ends with the catalog, and not with its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ownership {
    /// If there is none, whoever may ingest may write, and only an operator may do more.
    pub(crate) owner: Option<String>,
    /// What other users, or `EVERYONE`, may do.
    pub(crate) grants: BTreeMap<String, Grant>,
    /// The last version that set any of this, after the catalog's first.
    changed: Version,
}

impl Ownership {
    fn allows(&self, user: &str, wanted: Grant) -> bool {
        let has = |grantee| self.grants.get(grantee).is_some_and(|grant| *grant >= wanted);
        self.owner.as_deref().is_none_or(|owner| owner == user) || has(user) || has(EVERYONE)
    }
}

impl Catalogs {
    /// Succeeds if the `author` of a change still has the grant or the ownership that it takes.
    pub(crate) fn check_may_ask(&self, author: &Author, change: &Change) -> Result<()> {
        match change {
            Change::Retract { catalog, .. } => self.check_author(Some(author), catalog),
            Change::Drop(catalog)
            | Change::Transfer(catalog, _)
            | Change::Rename(catalog, _)
            | Change::Share { catalog, .. } => self.check_manager(author, catalog),
            Change::Expire(_) | Change::Drain(_) | Change::Serve(_) | Change::Quota(..) => Ok(()),
        }
    }

    fn check_manager(&self, author: &Author, name: &str) -> Result<()> {
        match self.ownership(name).as_ref().map(|of| of.owner.as_deref()) {
            Some(owner) if !author.is_operator && owner != Some(&author.user) => Err(Void),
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
        require(ownership.allows(user, Grant::Write))
    }

    /// That of the catalog called `name` or, while there is none, of an unfinished load of it.
    /// A load has an owner but no grants, for those end with the catalog that it began beside.
    pub(crate) fn ownership(&self, name: &str) -> Option<Arc<Ownership>> {
        let name = governing_name(name);
        let of_load = || {
            let copied = &self.loads_of(name).next()?.1.ownership;
            Some(match self.rules {
                Rules::Current => {
                    Ownership { owner: copied.owner.clone(), ..Default::default() }.into()
                }
                Rules::OfFormat11 => copied.clone(),
            })
        };
        self.get(name).map(|catalog| catalog.ownership.clone()).or_else(of_load)
    }

    /// That of a load or a catalog which `author` is about to begin.
    pub(crate) fn ownership_for(&self, name: &str, author: Option<&Author>) -> Arc<Ownership> {
        self.ownership(name).unwrap_or_else(|| first_ownership(name, author))
    }

    /// The catalog that was called `name` at `version`, whoever may see it.
    pub(crate) fn called(&self, name: &str, version: Version) -> Option<&Catalog> {
        self.kept().find(|catalog| catalog.is_in(version) && catalog.name_at(version) == name)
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
                return Err(Void);
            }
            match grant {
                Some(grant) => ownership.grants.insert(user, grant),
                None => ownership.grants.remove(&user),
            };
            if ownership.grants.len() > MOST_GRANTS {
                return Err(Void);
            }
            Ok(())
        })
    }

    /// Makes `user` the owner of what was called `name` at `as_of`.
    pub(crate) fn transfer(&mut self, name: &str, user: String, as_of: Version) -> Result<Version> {
        check_user_name(&user)?;
        if space_of(name).is_some() {
            return Err(Void);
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
            return Err(Void);
        }
        let catalog = self.at(name, as_of)?;
        let (id, mut ownership) = (catalog.id(), Ownership::clone(&catalog.ownership));
        change(&mut ownership)?;
        if ownership.changed > as_of && ownership == *catalog.ownership {
            return Ok(ownership.changed);
        }
        if ownership.changed > as_of || catalog.dropped.is_some() || catalog.name != name {
            return Err(Void);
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
pub(crate) fn check_user_name(user: &str) -> Result<()> {
    const LONGEST_BYTES: usize = 128;
    if user.bytes().all(|of| of.is_ascii_graphic()) && (1..=LONGEST_BYTES).contains(&user.len()) {
        return Ok(());
    }
    Err(Void)
}
