//! The names in a secrets folder and in its certificates, shared by its maker and its readers.

use std::path::{Path, PathBuf};

/// A name in the ledger's certificate, so that members can be verified at any address.
pub const LEDGER_NAME: &str = "ledger.skyweave.internal";
/// The name in the certificate that all nodes share.
pub const NODE_NAME: &str = "node.skyweave.internal";
pub(crate) const GATEWAY_NAME: &str = "gateway.skyweave.internal";

pub(crate) const CLIENTS_AUTHORITY: &str = "authority.pem";
pub(crate) const TOKEN_KEY: &str = "gateway/tokens.key";
pub(crate) const GATEWAY_SEAL_KEY: &str = "gateway/seal.key";
pub(crate) const NODE_SEAL_KEY: &str = "node/seal.key";
pub(crate) const KEY_BYTES: usize = 32;
pub(crate) const REVOKED: &str = "gateway/revoked";

pub(crate) const NODE: Holder = Holder("node/node");
pub(crate) const LEDGER: Holder = Holder("ledger/ledger");
pub(crate) const GATEWAY_TO_CLIENTS: Holder = Holder("gateway/to-clients");
pub(crate) const GATEWAY_TO_NODES: Holder = Holder("gateway/to-nodes");
pub(crate) const GATEWAY_TO_LEDGER: Holder = Holder("gateway/to-ledger");

/// With an authority for each kind of connection, no choice of hosts can make a certificate good
/// for another kind.
pub(crate) const AUTHORITIES: [Authority; 3] = [
    CLIENTS,
    Authority { name: "nodes", holders: &[NODE, GATEWAY_TO_NODES] },
    Authority { name: "ledger", holders: &[LEDGER, GATEWAY_TO_LEDGER] },
];
pub(crate) const CLIENTS: Authority = Authority { name: "clients", holders: &[GATEWAY_TO_CLIENTS] };

/// One who signs certificates, and those who hold them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Authority {
    pub(crate) name: &'static str,
    pub(crate) holders: &'static [Holder],
}

impl Authority {
    /// Its certificate and its key.
    pub(crate) fn files(self, dir: &Path) -> [PathBuf; 2] {
        ["pem", "key"].map(|kind| dir.join(format!("authority/{}.{kind}", self.name)))
    }

    /// Those of the one that takes its place when it is retired.
    pub(crate) fn next_files(self, dir: &Path) -> [PathBuf; 2] {
        ["pem", "key"].map(|kind| dir.join(format!("authority/next-{}.{kind}", self.name)))
    }
}

/// The stem of three files: a certificate, its key, and the authority that signed it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Holder(&'static str);

impl Holder {
    pub(crate) fn files(self, dir: &Path) -> [PathBuf; 3] {
        [self.authority(dir), self.certificate(dir), self.key(dir)]
    }

    pub(crate) fn authority(self, dir: &Path) -> PathBuf {
        dir.join(format!("{}-authority.pem", self.0))
    }

    pub(crate) fn certificate(self, dir: &Path) -> PathBuf {
        dir.join(format!("{}.pem", self.0))
    }

    pub(crate) fn key(self, dir: &Path) -> PathBuf {
        dir.join(format!("{}.key", self.0))
    }
}
