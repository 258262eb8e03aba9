//! Changes that bring no rows: retracting, dropping, expiring and sharing, and a cluster's nodes.

use skyweave_error::{Result, invalid};
use skyweave_ledger::{Change, Grant, Retention, Space, TokenId, Version};
use skyweave_protocol::Upgrade;

use crate::{Call, Doubt, Sky};

impl Sky {
    /// Takes a batch out of a catalog, atomically, and gives the first version without it.
    ///
    /// Older versions keep it, and its key stays used. An unfinished bulk load is given up.
    pub fn retract(&self, catalog: &str, key: &str, call: Call) -> Result<Version> {
        self.change(&Change::Retract { catalog: catalog.into(), key: key.into() }, call)
    }

    /// Has each batch of a catalog retracted within a minute of its being so many `days` old, or no longer.
    pub fn retain(&self, catalog: &str, days: Option<f64>, call: Call) -> Result<Version> {
        let span = days.map(Retention::span_of).transpose()?;
        self.change(&Change::Retain(catalog.into(), span), call)
    }

    /// Drops a catalog, atomically, and gives the first version without it. Older versions keep it.
    pub fn drop(&self, catalog: &str, call: Call) -> Result<Version> {
        self.change(&Change::Drop(catalog.into()), call)
    }

    /// Forgets the versions before `oldest` for good, and gives the oldest that is now kept.
    pub fn expire(&self, oldest: Version, call: Call) -> Result<Version> {
        self.change(&Change::Expire(oldest), call)
    }

    /// Gives `user`, who may be [`EVERYONE`](crate::EVERYONE), a `grant` on a table, or takes theirs away.
    pub fn share(
        &self,
        table: &str,
        user: &str,
        grant: Option<Grant>,
        call: Call,
    ) -> Result<Version> {
        self.change(&Change::Share { catalog: table.into(), user: user.into(), grant }, call)
    }

    /// Makes `user` the owner of a catalog that is in no private space.
    pub fn transfer(&self, catalog: &str, user: &str, call: Call) -> Result<Version> {
        self.change(&Change::Transfer(catalog.into(), user.into()), call)
    }

    /// Gives a saved result a `new` name, atomically, and gives the first version that has that.
    pub fn rename(&self, name: &str, new: &str, call: Call) -> Result<Version> {
        self.change(&Change::Rename(name.into(), new.into()), call)
    }

    /// Sets how much the private space of `user` may hold, or that of [`EVERYONE`](crate::EVERYONE) else.
    pub fn set_quota(&self, user: &str, bytes: u64, call: Call) -> Result<Version> {
        self.change(&Change::Quota(user.into(), bytes), call)
    }

    /// Has every gateway refuse the token with this `id`, for good.
    pub fn revoke(&self, id: TokenId, call: Call) -> Result<Version> {
        self.change(&Change::Revoke(id), call)
    }

    /// The same for a whole `token`. One that was pasted wrongly has another id, so it is refused.
    pub fn revoke_whole(&self, (id, token): (TokenId, &str), mut call: Call) -> Result<Version> {
        if self.ask(&mut call, |gateway| gateway.far.clone().is_foreign(token.into()))? {
            return Err(invalid!(
                "nothing was revoked, for that is no token of this cluster: it is damaged, or of other secrets; paste it again, or give its id"
            ));
        }
        self.revoke(id, call)
    }

    /// How full the private space of `user` is, or else the caller's own.
    pub fn space(&self, user: Option<&str>, mut call: Call) -> Result<Space> {
        self.ask(&mut call, |gateway| gateway.far.clone().space(user.map(String::from)))
    }

    /// Begins to empty a node. [`Sky::health`] shows when it has left.
    pub fn drain(&self, node: &str, call: Call) -> Result<()> {
        self.change(&Change::Drain(node.into()), call).map(drop)
    }

    /// Puts the running node at `address` in service, and gives its name.
    pub fn join(&self, address: &str, mut call: Call) -> Result<String> {
        let joining = self.0.session.join(address, call.time_left());
        self.0.runtime.wait(&mut call, joining)
    }

    /// The ledger's level, and which build each server runs.
    pub fn upgrade_status(&self, mut call: Call) -> Result<Upgrade> {
        self.ask(&mut call, |gateway| gateway.far.clone().upgrade(false))
    }

    /// Gives the ledger the level of the newest server, after which no older build can serve.
    /// It is a `Conflict` while any server is too old for that, or does not answer.
    pub fn finish_upgrade(&self, mut call: Call) -> Result<Upgrade> {
        self.ask(&mut call, |gateway| gateway.far.clone().upgrade(true))
    }

    fn change(&self, change: &Change, mut call: Call) -> Result<Version> {
        let doubt = Doubt::default();
        let changing = self.0.session.change(change, &doubt, call.time_left());
        let changed = self.0.runtime.wait(&mut call, changing);
        changed.map_err(|error| doubt.conclude_change(error))
    }
}
