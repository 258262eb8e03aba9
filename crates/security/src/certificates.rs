//! Making a cluster's authorities, and the certificates that they sign.

use std::path::{Path, PathBuf};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};

use crate::layout::{
    Authority, CLIENTS, CLIENTS_AUTHORITY, GATEWAY_NAME, GATEWAY_TO_CLIENTS, GATEWAY_TO_LEDGER,
    GATEWAY_TO_NODES, LEDGER, LEDGER_NAME, NODE, NODE_NAME,
};

/// A file of a secrets folder, and what it is to hold.
pub(crate) type File = (PathBuf, Vec<u8>);

/// The authority that a new one follows: its certificate and its key, in PEM.
pub(crate) type Predecessor = (String, String);

/// The files of a new `authority`, and of all who hold its certificates.
///
/// If it has a `predecessor`, both are trusted, and that one vouches for it at the end of every chain.
/// So a machine with these files can talk to one that trusts only the old, or only the new.
pub(crate) fn certificate_files(
    dir: &Path,
    authority: Authority,
    hosts: &[String],
    predecessor: Option<&Predecessor>,
) -> Result<Vec<File>, rcgen::Error> {
    let mut own_terms = terms(&format!("Skyweave authority for {}", authority.name), &[])?;
    own_terms.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
    own_terms.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    own_terms.use_authority_key_identifier_extension = true;
    let issuer = CertifiedIssuer::self_signed(own_terms.clone(), new_key()?)?;
    let (mut trusted, mut voucher) = (issuer.pem(), String::new());
    if let Some((certificate, key)) = predecessor {
        let old = Issuer::from_params(&own_terms, KeyPair::from_pem(key)?);
        voucher = own_terms.signed_by(issuer.key(), &old)?.pem();
        trusted.insert_str(0, certificate);
    }
    let [certificate, key] =
        if predecessor.is_some() { authority.next_files(dir) } else { authority.files(dir) };
    let mut files = vec![(certificate, issuer.pem()), (key, issuer.key().serialize_pem())];
    if authority == CLIENTS {
        files.push((dir.join(CLIENTS_AUTHORITY), trusted.clone()));
    }

    let hosts = Vec::from_iter(hosts.iter().map(String::as_str));
    let members = [&hosts[..], &[LEDGER_NAME]].concat();
    let all = [
        (NODE, NODE_NAME, vec![NODE_NAME], vec![ServerAuth, ClientAuth]),
        (LEDGER, LEDGER_NAME, members, vec![ServerAuth, ClientAuth]),
        (GATEWAY_TO_CLIENTS, GATEWAY_NAME, hosts, vec![ServerAuth]),
        (GATEWAY_TO_NODES, GATEWAY_NAME, vec![GATEWAY_NAME], vec![ClientAuth]),
        (GATEWAY_TO_LEDGER, GATEWAY_NAME, vec![GATEWAY_NAME], vec![ClientAuth]),
    ];
    for (holder, subject, names, uses) in all {
        if !authority.holders.contains(&holder) {
            continue;
        }
        let mut terms = terms(subject, &names)?;
        terms.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        terms.extended_key_usages = uses;
        terms.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        files.push((holder.authority(dir), trusted.clone()));
        files.push((holder.certificate(dir), terms.signed_by(&key, &issuer)?.pem() + &voucher));
        files.push((holder.key(dir), key.serialize_pem()));
    }
    Ok(files.into_iter().map(|(path, pem)| (path, pem.into_bytes())).collect())
}

/// The library's default is P-384, whose handshakes cost so much that members of the ledger which are
/// short of processor time can spend it all on calling one another.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn terms(subject: &str, names: &[&str]) -> Result<CertificateParams, rcgen::Error> {
    let mut terms =
        CertificateParams::new(names.iter().map(|&name| name.into()).collect::<Vec<_>>())?;
    terms.distinguished_name.push(DnType::CommonName, subject);
    // A machine whose clock is wrong, even one that was reset to zero, must stay in its cluster.
    terms.not_before = date_time_ymd(1970, 1, 1);
    terms.not_after = date_time_ymd(9999, 1, 1);
    Ok(terms)
}
