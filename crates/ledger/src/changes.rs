//! Changes that bring no rows, and what each does.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_error::Result;

use crate::{Author, Grant, Level, Lookup, Position, State, TokenId, Version};

/// A change that brings no rows. Making one twice is the same as making it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Takes a batch out of all later versions, or gives up a bulk load that is not whole yet.
    Retract {
        /// The catalog's name.
        catalog: String,
        /// The batch's key, which stays used.
        key: String,
    },
    /// Takes the catalog with this name out of all later versions, which frees the name.
    Drop(String),
    /// Forgets the versions before this one, without waiting for them to grow old.
    Expire(Version),
    /// Has the node with this name emptied, so that it can be taken away.
    Drain(String),
    /// Puts the node with this name back in service, if it is draining or has left.
    Serve(String),
    /// Lets another user read or write a table, or no longer.
    Share {
        /// The table's name.
        catalog: String,
        /// The user, or [`EVERYONE`](crate::EVERYONE).
        user: String,
        /// What they may do from now on.
        grant: Option<Grant>,
    },
    /// Gives the catalog with the first name to the user with the second.
    Transfer(String, String),
    /// Gives the saved result with the first name the second instead.
    Rename(String, String),
    /// Sets the bytes that this user's private space may hold, or that of [`EVERYONE`](crate::EVERYONE) else.
    Quota(String, u64),
    /// Has every gateway refuse the token with this id, for good.
    Revoke(TokenId),
    /// Has the batches of the catalog with this name retracted at this age, or no longer.
    Retain(String, Option<Duration>),
}

/// A change that a user or an operator asks for, with all that its verdict depends on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeRequest {
    /// What is asked for.
    pub change: Change,
    /// It is meant for what there was at this version.
    pub as_of: Version,
    /// To drain a node or put it in service changes nothing if that node has had another order after this position.
    pub since: Position,
    /// The random number of the call that asks for it, which all the attempts of that call share.
    pub call: Option<u64>,
    /// Who asks, unless that is the store itself or its only user.
    pub author: Option<Author>,
    /// What the key files have of the batch that it names, if its catalog has any files.
    pub lookup: Option<Lookup>,
    /// A drain is void unless at least this many racks would still serve.
    pub racks_needed: usize,
}

impl ChangeRequest {
    /// A request that belongs to no call and no user.
    pub fn new(change: Change, as_of: Version) -> Self {
        let (since, call, author, lookup, racks_needed) = Default::default();
        Self { change, as_of, since, call, author, lookup, racks_needed }
    }
}

impl State {
    /// The state as `change` would leave it now, so that a mistaken one need not enter the log.
    pub fn after(mut self, change: &Change, as_of: Version) -> Result<Self> {
        let request = ChangeRequest::new(change.clone(), as_of);
        self.change(ChangeRequest { since: self.position, ..request }).map(|_| self)
    }

    pub(crate) fn change(&mut self, mut request: ChangeRequest) -> Result<Version> {
        if let Some(lookup) = request.lookup.take() {
            return self.knowing(lookup, |state| state.change(request));
        }
        let (call, before) = (request.call, self.version());
        self.closed_calls.check_open(call, request.as_of)?;
        request
            .author
            .iter()
            .try_for_each(|of| self.catalogs.check_may_ask(of, &request.change))?;
        let version = self.make_change(request)?;
        if self.version() > before {
            self.calls.note(call, None, version, 0);
        }
        Ok(version)
    }

    fn make_change(&mut self, request: ChangeRequest) -> Result<Version> {
        let ChangeRequest { change, as_of, since, racks_needed, .. } = request;
        match &change {
            Change::Retract { catalog, key } => {
                self.catalogs.check_objects_last(catalog, Some(key), as_of)?
            }
            Change::Drop(catalog) => self.catalogs.check_objects_last(catalog, None, as_of)?,
            _ => {}
        }
        if let Change::Retract { .. } | Change::Drop(_) | Change::Rename(..) = &change {
            self.catalogs.check_remembers(as_of)?;
        }
        let (version, freed) = match change {
            Change::Retract { catalog, key } => {
                self.catalogs.retract(&catalog, &key, as_of, self.calendar.horizon)?
            }
            Change::Drop(catalog) => {
                self.catalogs.check_drop_frees(&catalog, as_of)?;
                self.catalogs.drop(&catalog, as_of)?
            }
            Change::Expire(horizon) => {
                self.check_version(horizon.max(self.calendar.horizon))?;
                self.expire(horizon);
                return Ok(self.calendar.horizon);
            }
            Change::Drain(node) => {
                let now = self.calendar.now;
                self.order_node((&node, false), since, |all| all.drain(&node, racks_needed, now))?;
                return Ok(self.version());
            }
            Change::Serve(node) => {
                self.order_node((&node, true), since, |all| all.serve(&node))?;
                return Ok(self.version());
            }
            Change::Share { catalog, user, grant } => {
                return self.catalogs.share((&catalog, as_of), user, grant);
            }
            Change::Transfer(catalog, user) => {
                return self.catalogs.transfer(&catalog, user, as_of);
            }
            Change::Rename(name, new) => return self.catalogs.rename(&name, new, as_of),
            Change::Quota(user, bytes) => return self.catalogs.set_quota(user, bytes, as_of),
            Change::Retain(catalog, span) => return self.catalogs.retain(&catalog, span, as_of),
            // A store that is still to get a back-up must stay without a version.
            Change::Revoke(token)
                if self.version() == Version(0) && self.level >= Level::SECOND =>
            {
                self.catalogs.revoked_tokens.insert(token);
                return Ok(self.version());
            }
            Change::Revoke(token) => return Ok(self.catalogs.revoke(token)),
        };
        self.retire(freed);
        Ok(version)
    }
}
