//! One role's part of a secrets folder. Each secret in it is [read again](crate::rereading) as it is used.

use std::path::{Path, PathBuf};

use skyweave_error::Result;
use skyweave_protocol::{Live, Seal};

use crate::credentials::Certified;
use crate::layout::{
    GATEWAY_SEAL_KEY, GATEWAY_TO_CLIENTS, GATEWAY_TO_LEDGER, GATEWAY_TO_NODES, KEY_BYTES, LEDGER,
    NODE, NODE_SEAL_KEY, REVOKED, TOKEN_KEY,
};
use crate::rereading::{read, reread};
use crate::{Credentials, Passes, ServerTls, Tokens};

fn seal_key(path: PathBuf) -> Result<Live<Vec<u8>>> {
    reread(move || read(&path, |key| key.len() == KEY_BYTES))
}

/// The key that signs tokens. While the secrets are being rotated the old one comes before it, so a
/// file that has been half copied is just the old file.
pub(crate) fn token_keys(dir: &Path) -> Result<Vec<u8>> {
    read(&dir.join(TOKEN_KEY), |keys| [KEY_BYTES, 2 * KEY_BYTES].contains(&keys.len()))
}

/// What a node holds.
#[derive(Clone, Debug)]
pub struct NodeSecrets {
    credentials: Credentials,
    seal_key: Live<Vec<u8>>,
}

impl NodeSecrets {
    /// Reads `node/` in the secrets folder `dir`.
    pub fn load(dir: &Path) -> Result<Self> {
        Ok(Self {
            credentials: Credentials::read(NODE.files(dir))?,
            seal_key: seal_key(dir.join(NODE_SEAL_KEY))?,
        })
    }

    /// For a listener that knows this cluster's nodes and gateways by their certificates. Senders
    /// have none, so whoever serves it must ask for a [`Role`](crate::Role) or for their pass.
    pub fn server_tls(&self) -> Result<ServerTls> {
        self.credentials.server(Certified::Some)
    }

    /// A checker of senders' passes, which takes none until it has heard from a gateway.
    pub fn passes(&self) -> Passes {
        Passes::new(&self.seal_key)
    }

    /// For calling other nodes.
    pub fn to_nodes(&self) -> Credentials {
        self.credentials.clone()
    }

    /// What seals the messages that senders carry between gateways and nodes.
    pub fn seal(&self) -> Seal {
        Seal::following(&self.seal_key)
    }
}

/// What a gateway holds.
#[derive(Clone, Debug)]
pub struct GatewaySecrets {
    to_clients: Credentials,
    to_nodes: Credentials,
    to_ledger: Credentials,
    tokens: Tokens,
    seal_key: Live<Vec<u8>>,
}

impl GatewaySecrets {
    /// Reads `gateway/` in the secrets folder `dir`.
    pub fn load(dir: &Path) -> Result<Self> {
        let folder = dir.to_owned();
        let token_keys = reread(move || token_keys(&folder))?;
        let seal_key = seal_key(dir.join(GATEWAY_SEAL_KEY))?;
        Ok(Self {
            to_clients: Credentials::read(GATEWAY_TO_CLIENTS.files(dir))?,
            to_nodes: Credentials::read(GATEWAY_TO_NODES.files(dir))?,
            to_ledger: Credentials::read(GATEWAY_TO_LEDGER.files(dir))?,
            tokens: Tokens::new(&token_keys, &seal_key, dir.join(REVOKED)),
            seal_key,
        })
    }

    /// For the listeners that clients call. They show tokens, not certificates.
    pub fn server_tls(&self) -> Result<ServerTls> {
        self.to_clients.server(Certified::None)
    }

    /// For calling nodes.
    pub fn to_nodes(&self) -> Credentials {
        self.to_nodes.clone()
    }

    /// The authority by which a sender knows the nodes.
    pub fn nodes_authority_pem(&self) -> Live<Vec<u8>> {
        self.to_nodes.0.map(|pems| pems.authority_pem.clone())
    }

    /// What seals the messages that senders carry between gateways and nodes.
    pub fn seal(&self) -> Seal {
        Seal::following(&self.seal_key)
    }

    /// For calling the ledger.
    pub fn ledger(&self) -> Credentials {
        self.to_ledger.clone()
    }

    /// Issues and checks this cluster's tokens.
    pub fn tokens(&self) -> Tokens {
        self.tokens.clone()
    }
}

/// What a member of the ledger holds, as the paths of its files.
#[derive(Clone, Debug)]
pub struct LedgerSecrets {
    /// The authority of the members and of the gateways that call them.
    pub authority: PathBuf,
    /// One certificate that is good as server, peer and client.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

impl LedgerSecrets {
    /// Checks `ledger/` in the secrets folder `dir`.
    pub fn load(dir: &Path) -> Result<Self> {
        Credentials::read(LEDGER.files(dir))?;
        Ok(Self {
            authority: LEDGER.authority(dir),
            certificate: LEDGER.certificate(dir),
            key: LEDGER.key(dir),
        })
    }

    /// What those files hold.
    pub fn credentials(&self) -> Result<Credentials> {
        Credentials::read([&self.authority, &self.certificate, &self.key].map(PathBuf::clone))
    }
}
