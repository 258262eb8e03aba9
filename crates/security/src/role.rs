//! Tells a node who is calling it.

use rustls_pki_types::{CertificateDer, ServerName};
use webpki::EndEntityCert;

use crate::layout::{GATEWAY_NAME, LEDGER_NAME, NODE_NAME};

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
        [(NODE_NAME, Self::Node), (GATEWAY_NAME, Self::Gateway)]
            .into_iter()
            .find_map(|(name, role)| is_named(chain, name).then_some(role))
    }
}

/// Whether a chain that a TLS handshake has verified is that of a member of the ledger.
pub fn is_ledger_member(chain: &[CertificateDer<'_>]) -> bool {
    is_named(chain, LEDGER_NAME)
}

fn is_named(chain: &[CertificateDer<'_>], name: &str) -> bool {
    // Only the first certificate is the peer's own: it can append anyone's to its chain.
    let certificate = chain.first().and_then(|own| EndEntityCert::try_from(own).ok());
    let both = certificate.zip(ServerName::try_from(name).ok());
    both.is_some_and(|(own, name)| own.verify_is_valid_for_subject_name(&name).is_ok())
}
