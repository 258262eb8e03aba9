//! A certificate with its key and its authorities, and the TLS settings that are made of them.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, PrivateKeyDer};
use skyweave_error::{Result, invalid};
use skyweave_protocol::Live;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tonic::transport::{Certificate, ClientTlsConfig};

use crate::accepting::{ServerTls, Terms};
use crate::layout::NODE_NAME;
use crate::rereading::{read, reread};

/// One end of a mutual TLS connection, as its files have it now.
#[derive(Clone, Debug)]
pub struct Credentials(pub(crate) Live<Pems>);

/// What those files hold.
#[derive(Clone, PartialEq, Eq)]
pub struct Pems {
    /// The authorities of both ends. There are two while the secrets are being rotated.
    pub authority_pem: Vec<u8>,
    /// This end's certificate.
    pub certificate_pem: Vec<u8>,
    /// This end's private key.
    pub key_pem: Vec<u8>,
}

/// The same, as rustls takes it.
struct Parsed {
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    own: Arc<SingleCertAndKey>,
}

/// Which of a listener's callers show a certificate.
#[derive(Clone, Copy)]
pub(crate) enum Certified {
    None,
    Some,
    All,
}

impl Credentials {
    /// Follows these three files.
    pub(crate) fn read([authority, certificate, key]: [PathBuf; 3]) -> Result<Self> {
        let load = move || {
            let pems = Pems {
                authority_pem: read(&authority, holds::<CertificateDer>)?,
                certificate_pem: read(&certificate, holds::<CertificateDer>)?,
                key_pem: read(&key, holds::<PrivateKeyDer>)?,
            };
            note_expiry(&certificate, &pems.certificate_pem);
            Ok(pems)
        };
        reread(load).map(Self)
    }

    /// What the files hold now.
    pub fn pems(&self) -> Pems {
        Pems::clone(&self.0.get())
    }

    pub(crate) fn server(&self, certified: Certified) -> Result<ServerTls> {
        let terms = self.configure(move |Parsed { provider, roots, own }| {
            let callers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
            let callers = match certified {
                Certified::None => WebPkiClientVerifier::no_client_auth(),
                Certified::Some => callers.allow_unauthenticated().build()?,
                Certified::All => callers.build()?,
            };
            let config = ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(callers.clone())
                .with_cert_resolver(own);
            Ok(Terms { config: Arc::new(config), callers })
        });
        terms.map(ServerTls)
    }

    /// For a listener that serves only callers with a certificate from this authority.
    pub fn mutual_server(&self) -> Result<ServerTls> {
        self.server(Certified::All)
    }

    /// For calling such a listener.
    pub fn mutual_client(&self) -> Result<Live<TlsConnector>> {
        self.configure(|Parsed { provider, roots, own }| {
            let config = ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots)
                .with_client_cert_resolver(own);
            Ok(TlsConnector::from(Arc::new(config)))
        })
    }

    fn configure<T: Send + Sync + 'static>(
        &self,
        build: impl Fn(Parsed) -> Result<T, Box<dyn std::error::Error>> + Send + Sync + 'static,
    ) -> Result<Live<T>> {
        self.0.try_map(move |pems| {
            pems.parse().and_then(&build).map_err(|cause| {
                tracing::warn!(%cause, "cannot use a certificate and its key");
                invalid!("cannot use this server's certificate and key ({cause}); make them again")
            })
        })
    }
}

impl From<Pems> for Credentials {
    fn from(pems: Pems) -> Self {
        Self(pems.into())
    }
}

impl Pems {
    /// This fails unless the key is the certificate's, so a half-copied pair is never used.
    fn parse(&self) -> Result<Parsed, Box<dyn std::error::Error>> {
        let (provider, mut roots) = (Arc::new(provider()), RootCertStore::empty());
        for root in CertificateDer::pem_slice_iter(&self.authority_pem) {
            roots.add(root?)?;
        }
        let chain = CertificateDer::pem_slice_iter(&self.certificate_pem);
        let key = PrivateKeyDer::from_pem_slice(&self.key_pem)?;
        let own = CertifiedKey::from_der(chain.collect::<Result<_, _>>()?, key, &provider)?;
        Ok(Parsed { provider, roots: Arc::new(roots), own: Arc::new(own.into()) })
    }
}

impl fmt::Debug for Pems {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Pems").finish_non_exhaustive()
    }
}

/// Those that `skyweave secrets` makes do not expire, but an operator may bring another.
fn note_expiry(path: &Path, pem: &[u8]) {
    let Ok(own) = CertificateDer::from_pem_slice(pem) else { return };
    if let Ok((_, certificate)) = x509_parser::parse_x509_certificate(&own) {
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        metrics::gauge!("skyweave_certificate_expiry_timestamp_seconds", "certificate" => name)
            .set(certificate.validity().not_after.timestamp() as f64);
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

pub(crate) fn holds<T: PemObject>(pem: &[u8]) -> bool {
    T::from_pem_slice(pem).is_ok()
}
