//! A member's certificate, in the forms that its clients and its one small server need.

use std::io;
use std::path::Path;
use std::sync::Arc;

use etcd_client::{Certificate, Identity, TlsOptions};
use skyweave_error::{Result, invalid};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::ring::{self, kx_group};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::TlsFiles;

#[derive(Clone)]
pub(super) struct Credentials {
    pub(super) acceptor: TlsAcceptor,
    pub(super) connector: TlsConnector,
    pub(super) for_etcd: TlsOptions,
}

impl Credentials {
    pub(super) fn read(files: &TlsFiles) -> Result<Self> {
        let read = |path: &Path| {
            std::fs::read(path).map_err(|cause| {
                invalid!("cannot read {} ({cause}); check the path", path.display())
            })
        };
        Self::parse(&read(&files.authority)?, &read(&files.certificate)?, &read(&files.key)?)
            .map_err(|cause| {
                let certificate = files.certificate.display();
                invalid!(
                    "cannot use {certificate} with its key and authority ({cause}); make them again"
                )
            })
    }

    /// Shakes hands on `link` with whoever answers at `address`, who must be certified for its host.
    pub(super) async fn greet(
        &self,
        address: &str,
        link: TcpStream,
    ) -> io::Result<TlsStream<TcpStream>> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let host = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        self.connector.connect(host.map_err(io::Error::other)?, link).await
    }

    fn parse(
        authority: &[u8],
        certificate: &[u8],
        key: &[u8],
    ) -> Result<Self, Box<dyn std::error::Error>> {
        #[allow(deprecated, reason = "it lacks post-quantum key exchange, and so does etcd 3.4")]
        let mut provider = ring::default_provider();
        // The cheapest comes first, for a member that waits calls the others many times a second.
        provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
        let provider = Arc::new(provider);
        let mut roots = RootCertStore::empty();
        for root in CertificateDer::pem_slice_iter(authority) {
            roots.add(root?)?;
        }
        let roots = Arc::new(roots);
        let chain = CertificateDer::pem_slice_iter(certificate).collect::<Result<Vec<_>, _>>()?;
        let callers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(callers.build()?)
            .with_single_cert(chain.clone(), PrivateKeyDer::from_pem_slice(key)?)?;
        let client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, PrivateKeyDer::from_pem_slice(key)?)?;
        Ok(Self {
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
            for_etcd: TlsOptions::new()
                .ca_certificate(Certificate::from_pem(authority))
                .identity(Identity::from_pem(certificate, key)),
        })
    }
}
