//! Changes that bring no rows: retracting, dropping and expiring, and a cluster's nodes.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use skyweave_error::{Error, Result};
use skyweave_ledger::{Change, Version};

use crate::gateways::GatewayPeer;
use crate::{Call, Sky};

impl Sky {
    /// Takes a batch out of a catalog, atomically, and gives the first version without it.
    ///
    /// Older versions keep it, and its key stays used. An unfinished bulk load is given up.
    pub fn retract(&self, catalog: &str, key: &str, call: Call) -> Result<Version> {
        self.change(&Change::Retract { catalog: catalog.into(), key: key.into() }, call)
    }

    /// Drops a catalog, atomically, and gives the first version without it. Older versions keep it.
    pub fn drop(&self, catalog: &str, call: Call) -> Result<Version> {
        self.change(&Change::Drop(catalog.into()), call)
    }

    /// Forgets the versions before `oldest` for good, and gives the oldest that is now kept.
    pub fn expire(&self, oldest: Version, call: Call) -> Result<Version> {
        self.change(&Change::Expire(oldest), call)
    }

    /// Begins to empty a node. [`Sky::health`] shows when it has left.
    pub fn drain(&self, node: &str, call: Call) -> Result<()> {
        self.change(&Change::Drain(node.into()), call).map(drop)
    }

    /// Puts the running node at `address` in service, and gives its name.
    pub fn join(&self, address: &str, mut call: Call) -> Result<String> {
        self.ask(&mut call, |gateway| gateway.far.clone().join(address.to_owned()))
    }

    fn change(&self, change: &Change, mut call: Call) -> Result<Version> {
        // An attempt that lands late must not touch a catalog that has taken the name since.
        let as_of = self.ask(&mut call, |gateway| gateway.far.clone().version())?;
        let in_doubt = &AtomicUsize::new(0);
        let attempt = |gateway: GatewayPeer| async move {
            in_doubt.fetch_add(1, Relaxed);
            let result = gateway.far.clone().change(change.clone(), as_of).await;
            if !matches!(result, Err(Error::OutcomeUnknown(_))) {
                in_doubt.fetch_sub(1, Relaxed);
            }
            result
        };
        let changed = self.ask(&mut call, attempt).inspect(|&version| self.hear_of(version));
        changed.map_err(|error| match in_doubt.load(Relaxed) {
            0 => error,
            _ => Error::OutcomeUnknown(format!("it may have been done ({error}); ask again")),
        })
    }
}
