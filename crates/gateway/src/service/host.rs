//! What an embedded store adds to its gateway. A cluster's gateway has no host.

use std::sync::Arc;

use async_trait::async_trait;
use skyweave_error::Result;
use skyweave_ledger::split_name;
use skyweave_protocol::{Health, Ingest};
use skyweave_store::Epoch;

use crate::{Gateway, Keeper, Opening, Surroundings};

/// The store that a gateway is embedded in.
#[async_trait]
pub trait Host: Send + Sync {
    /// Does the upkeep that is due, for nothing runs in the background.
    async fn before_batch(&self, ingest: &Ingest);

    /// Closes the store to the machine's other users, unless that has been done before.
    async fn close_to_others(&self) -> Result<()>;

    /// How the store is. The `gateway` can [say](Gateway::assess) only what its node has checked.
    async fn health(&self, gateway: &Gateway) -> Result<Health>;
}

impl Gateway {
    /// Makes this the gateway of an embedded store, which has been open since `opening`.
    /// `show_lease` tells the store's other users whether this one holds an epoch.
    pub fn embed(
        &self,
        opening: Opening,
        surroundings: Arc<dyn Surroundings>,
        show_lease: impl Fn(Epoch, bool) + Send + 'static,
    ) {
        self.view.belong_to(opening);
        self.view.roster.embed_in(surroundings);
        self.view.roster.leases.show_by(show_lease);
    }

    /// Gives the gateway its `host`, once the store is ready for calls.
    pub fn be_hosted_by(&self, host: impl Host + 'static) {
        self.host.get_or_init(|| Box::new(host));
    }

    /// Closes an embedded store before private rows go into it, unless its owner has opened it again.
    pub(super) async fn make_fit_for(&self, name: &str) -> Result<()> {
        match self.host.get().filter(|_| split_name(name).0.is_some()) {
            Some(host) => host.close_to_others().await,
            None => Ok(()),
        }
    }

    /// The part that flushes and merges.
    pub fn keeper(&self) -> &Arc<Keeper> {
        &self.keeper
    }
}
