//! Loads one role's part of a secrets folder, and turns it into TLS settings.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs};

use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, PrivateKeyDer};
use skyweave_error::{Error, Result, invalid};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tonic::transport::{Certificate, ClientTlsConfig};

use crate::layout::{
    GATEWAY_SEAL_KEY, GATEWAY_TO_CLIENTS, GATEWAY_TO_LEDGER, GATEWAY_TO_NODES, Holder, KEY_BYTES,
    LEDGER, NODE, NODE_NAME, NODE_SEAL_KEY, REVOKED, TOKEN_KEY,
};
use crate::{Passes, Tokens};

/// One end of a mutual TLS connection.
#[derive(Clone)]
pub struct Credentials {
    /// The authority of both ends.
    pub authority_pem: Vec<u8>,
    /// This end's certificate.
    pub certificate_pem: Vec<u8>,
    /// This end's private key.
    pub key_pem: Vec<u8>,
}

/// The same, as rustls takes it.
struct Parsed {
    provider: Arc<CryptoProvider>,
    roots: RootCertStore,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
}

impl Credentials {
    fn load(dir: &Path, holder: Holder) -> Result<Self> {
        Self::read(&holder.authority(dir), &holder.certificate(dir), &holder.key(dir))
    }

    fn read(authority: &Path, certificate: &Path, key: &Path) -> Result<Self> {
        Ok(Self {
            authority_pem: read(authority, holds::<CertificateDer>)?,
            certificate_pem: read(certificate, holds::<CertificateDer>)?,
            key_pem: read(key, holds::<PrivateKeyDer>)?,
        })
    }

    /// For a listener, which verifies the certificates of those callers that have one, if it `asks`.
    fn server(&self, asks: bool) -> Result<ServerConfig> {
        self.configure(|Parsed { provider, roots, chain, key }| {
            let callers = if asks {
                WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone())
                    .allow_unauthenticated()
                    .build()?
            } else {
                WebPkiClientVerifier::no_client_auth()
            };
            Ok(ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(callers)
                .with_single_cert(chain, key)?)
        })
    }

    /// For a listener that serves only callers with a certificate from this authority.
    pub fn mutual_server(&self) -> Result<ServerConfig> {
        self.configure(|Parsed { provider, roots, chain, key }| {
            let callers =
                WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
            Ok(ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(callers.build()?)
                .with_single_cert(chain, key)?)
        })
    }

    /// For calling such a listener.
    pub fn mutual_client(&self) -> Result<ClientConfig> {
        self.configure(|Parsed { provider, roots, chain, key }| {
            Ok(ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots)
                .with_client_auth_cert(chain, key)?)
        })
    }

    fn configure<T>(
        &self,
        build: impl FnOnce(Parsed) -> Result<T, Box<dyn std::error::Error>>,
    ) -> Result<T> {
        let parse_and_build = || {
            let provider = Arc::new(provider());
            let mut roots = RootCertStore::empty();
            for root in CertificateDer::pem_slice_iter(&self.authority_pem) {
                roots.add(root?)?;
            }
            let chain = CertificateDer::pem_slice_iter(&self.certificate_pem);
            let key = PrivateKeyDer::from_pem_slice(&self.key_pem)?;
            build(Parsed { provider, roots, chain: chain.collect::<Result<_, _>>()?, key })
        };
        parse_and_build().map_err(|cause| {
            invalid!("cannot use this server's certificate and key ({cause}); make them again")
        })
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}

/// A symmetric key.
#[derive(Clone)]
struct Key(Vec<u8>);

impl Key {
    fn load(dir: &Path, name: &str) -> Result<Self> {
        read(&dir.join(name), |key| key.len() == KEY_BYTES).map(Self)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Key").finish_non_exhaustive()
    }
}

/// What a node holds.
#[derive(Clone, Debug)]
pub struct NodeSecrets {
    credentials: Credentials,
    seal_key: Key,
}

impl NodeSecrets {
    /// Reads `node/` in the secrets folder `dir`.
    pub fn load(dir: &Path) -> Result<Self> {
        Ok(Self {
            credentials: Credentials::load(dir, NODE)?,
            seal_key: Key::load(dir, NODE_SEAL_KEY)?,
        })
    }

    /// For a listener that knows this cluster's nodes and gateways by their certificates. Senders
    /// have none, so whoever serves it must ask for a [`Role`](crate::Role) or for their pass.
    pub fn server_tls(&self) -> Result<ServerConfig> {
        self.credentials.server(true)
    }

    /// A checker of senders' passes, which takes none until it has heard from a gateway.
    pub fn passes(&self) -> Passes {
        Passes::new(&self.seal_key.0)
    }

    /// For calling other nodes.
    pub fn to_nodes(&self) -> Credentials {
        self.credentials.clone()
    }

    /// The key that seals what senders carry between gateways and nodes.
    pub fn seal_key(&self) -> &[u8] {
        &self.seal_key.0
    }
}

/// What a gateway holds.
#[derive(Clone, Debug)]
pub struct GatewaySecrets {
    to_clients: Credentials,
    to_nodes: Credentials,
    to_ledger: Credentials,
    tokens: Tokens,
    seal_key: Key,
}

impl GatewaySecrets {
    /// Reads `gateway/` in the secrets folder `dir`.
    pub fn load(dir: &Path) -> Result<Self> {
        let token_key = Key::load(dir, TOKEN_KEY)?;
        let seal_key = Key::load(dir, GATEWAY_SEAL_KEY)?;
        Ok(Self {
            to_clients: Credentials::load(dir, GATEWAY_TO_CLIENTS)?,
            to_nodes: Credentials::load(dir, GATEWAY_TO_NODES)?,
            to_ledger: Credentials::load(dir, GATEWAY_TO_LEDGER)?,
            tokens: Tokens::new(&token_key.0, &seal_key.0, dir.join(REVOKED)),
            seal_key,
        })
    }

    /// For the listeners that clients call. They show tokens, not certificates.
    pub fn server_tls(&self) -> Result<ServerConfig> {
        self.to_clients.server(false)
    }

    /// For calling nodes.
    pub fn to_nodes(&self) -> Credentials {
        self.to_nodes.clone()
    }

    /// The authority by which a sender knows the nodes.
    pub fn nodes_authority_pem(&self) -> Vec<u8> {
        self.to_nodes.authority_pem.clone()
    }

    /// The key that seals what senders carry between gateways and nodes.
    pub fn seal_key(&self) -> &[u8] {
        &self.seal_key.0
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
        Credentials::load(dir, LEDGER)?;
        Ok(Self {
            authority: LEDGER.authority(dir),
            certificate: LEDGER.certificate(dir),
            key: LEDGER.key(dir),
        })
    }

    /// What those files hold.
    pub fn credentials(&self) -> Result<Credentials> {
        Credentials::read(&self.authority, &self.certificate, &self.key)
    }
}

/// A server of this library chooses P-384 whenever both ends have it, in whatever order they list it.
/// That costs several times as much, and a cluster that starts makes thousands of handshakes at once.
fn provider() -> CryptoProvider {
    #[allow(deprecated, reason = "this provider needs no C++ tools")]
    let usual = ring::default_provider();
    CryptoProvider { kx_groups: vec![ring::kx_group::X25519, ring::kx_group::SECP256R1], ..usual }
}

/// tonic takes its provider from the process's default. That keeps P-384 as its last choice, for it
/// also serves to reach other people's servers.
fn new_client() -> ClientTlsConfig {
    let mut usual = provider();
    usual.kx_groups.push(ring::kx_group::SECP384R1);
    let _ = usual.install_default();
    ClientTlsConfig::new()
}

/// For a client of a gateway: trusts `authority` alone, or else the system's roots.
pub fn client_tls(authority: Option<&Path>) -> Result<ClientTlsConfig> {
    let Some(path) = authority else {
        return Ok(new_client().with_native_roots());
    };
    let pem = read(path, holds::<CertificateDer>)?;
    Ok(new_client().ca_certificate(Certificate::from_pem(pem)))
}

/// For a sender that calls nodes, which `authority_pem` vouches for.
pub fn sender_tls(authority_pem: &[u8]) -> ClientTlsConfig {
    new_client().ca_certificate(Certificate::from_pem(authority_pem)).domain_name(NODE_NAME)
}

fn holds<T: PemObject>(pem: &[u8]) -> bool {
    T::from_pem_slice(pem).is_ok()
}

fn read(path: &Path, is_sound: fn(&[u8]) -> bool) -> Result<Vec<u8>> {
    let refusal = |cause: &dyn fmt::Display| -> Error {
        let path = path.display();
        invalid!(
            "cannot use {path} ({cause}); copy it from the folder that `skyweave secrets` made, \
             and let this user read it"
        )
    };
    let bytes = fs::read(path).map_err(|cause| refusal(&cause))?;
    if is_sound(&bytes) { Ok(bytes) } else { Err(refusal(&"it is damaged")) }
}
