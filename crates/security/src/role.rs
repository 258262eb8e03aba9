//! Tells a node who is calling it.

use rustls_pki_types::{CertificateDer, ServerName};
use webpki::EndEntityCert;

use crate::layout::{GATEWAY_NAME, NODE_NAME};

/// What a process proved itself to be when it connected to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Another node, which may fetch segments and pass deliveries on.
    Node,
    /// A gateway, which may also send plans and batches.
    Gateway,
}

impl Role {
    /// The role in a chain of certificates that a TLS handshake has verified.
    pub fn of(chain: &[CertificateDer<'_>]) -> Option<Self> {
        // Only the first certificate is the peer's own: it can append anyone's to its chain.
        let certificate = EndEntityCert::try_from(chain.first()?).ok()?;
        let is_named = |name| {
            ServerName::try_from(name)
                .is_ok_and(|name| certificate.verify_is_valid_for_subject_name(&name).is_ok())
        };
        [(NODE_NAME, Self::Node), (GATEWAY_NAME, Self::Gateway)]
            .into_iter()
            .find_map(|(name, role)| is_named(name).then_some(role))
    }
}
