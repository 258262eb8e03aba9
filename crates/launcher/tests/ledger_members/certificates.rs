//! An authority and one certificate, for members and clients alike.

use std::fs;
use std::path::Path;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use skyweave_launcher::ledger_member::TlsFiles;

pub(crate) fn make(folder: &Path, host: &str) -> TlsFiles {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, "authority");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let names = CertificateParams::new([host, "localhost", "127.0.0.1"].map(String::from)).unwrap();
    let write = |name: &str, pem: String| {
        fs::write(folder.join(name), pem).unwrap();
        folder.join(name)
    };
    TlsFiles {
        authority: write("authority.pem", authority.pem()),
        certificate: write("certificate.pem", names.signed_by(&key, &authority).unwrap().pem()),
        key: write("key.pem", key.serialize_pem()),
    }
}
