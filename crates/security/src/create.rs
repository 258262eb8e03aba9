//! Makes a cluster's secrets folder.

use std::fs::{self, DirBuilder, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256, date_time_ymd,
};
use ring::rand::{SecureRandom, SystemRandom};
use rustls_pki_types::ServerName;
use skyweave_error::{Error, Result, invalid};

use crate::layout::{
    CLIENTS_AUTHORITY, GATEWAY_NAME, GATEWAY_SEAL_KEY, GATEWAY_TO_CLIENTS, GATEWAY_TO_LEDGER,
    GATEWAY_TO_NODES, KEY_BYTES, LEDGER, LEDGER_NAME, NODE, NODE_NAME, NODE_SEAL_KEY, TOKEN_KEY,
};

/// Fills `dir`, which must be new or empty, with the secrets of a new cluster.
///
/// `hosts` are the names and addresses by which clients reach the gateways. `node/`,
/// `gateway/` and `ledger/` each hold all that a machine of that role needs and nothing more.
/// Clients trust `authority.pem`, and the authorities' private keys stay in `authority/`.
pub fn create_secrets(dir: &Path, hosts: &[String]) -> Result<()> {
    for host in hosts {
        ServerName::try_from(host.as_str()).map_err(|_| {
            invalid!("{host:?} is not a host; give a name or an IP address, with no scheme or port")
        })?;
    }
    if fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_some()) {
        let dir = dir.display();
        return Err(invalid!(
            "{dir} is not empty, and secrets are never overwritten; choose a new folder"
        ));
    }
    let mut files = certificate_files(dir, hosts).map_err(Error::internal)?;
    for copies in [&[TOKEN_KEY][..], &[GATEWAY_SEAL_KEY, NODE_SEAL_KEY]] {
        let mut key = vec![0; KEY_BYTES];
        SystemRandom::new().fill(&mut key).map_err(Error::internal)?;
        files.extend(copies.iter().map(|name| (dir.join(name), key.clone())));
    }

    fs::create_dir_all(dir)
        .and_then(|()| fs::set_permissions(dir, Permissions::from_mode(0o700)))
        .map_err(|cause| Error::writing(dir, &cause))?;
    files.iter().try_for_each(|(path, bytes)| {
        write_private(path, bytes).map_err(|cause| Error::writing(path, &cause))
    })
}

fn certificate_files(
    dir: &Path,
    hosts: &[String],
) -> Result<Vec<(PathBuf, Vec<u8>)>, rcgen::Error> {
    // With an authority for each kind of connection, no choice of `hosts` can make a certificate
    // good for another kind.
    let mut files = Vec::new();
    let mut authority = |name: &str| {
        let mut terms = terms(&format!("Skyweave authority for {name}"), &[])?;
        terms.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        terms.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let issuer = CertifiedIssuer::self_signed(terms, new_key()?)?;
        files.push((dir.join(format!("authority/{name}.pem")), issuer.pem()));
        files.push((dir.join(format!("authority/{name}.key")), issuer.key().serialize_pem()));
        Ok::<_, rcgen::Error>(issuer)
    };
    let (clients, nodes, ledger) =
        (authority("clients")?, authority("nodes")?, authority("ledger")?);
    files.push((dir.join(CLIENTS_AUTHORITY), clients.pem()));

    let hosts: Vec<_> =
        hosts.iter().map(String::as_str).chain(["localhost", "127.0.0.1", "::1"]).collect();
    let members = [&hosts[..], &[LEDGER_NAME]].concat();
    for (holder, issuer, subject, names, uses) in [
        (NODE, &nodes, NODE_NAME, vec![NODE_NAME], vec![ServerAuth, ClientAuth]),
        (LEDGER, &ledger, LEDGER_NAME, members, vec![ServerAuth, ClientAuth]),
        (GATEWAY_TO_CLIENTS, &clients, GATEWAY_NAME, hosts, vec![ServerAuth]),
        (GATEWAY_TO_NODES, &nodes, GATEWAY_NAME, vec![GATEWAY_NAME], vec![ClientAuth]),
        (GATEWAY_TO_LEDGER, &ledger, GATEWAY_NAME, vec![GATEWAY_NAME], vec![ClientAuth]),
    ] {
        let mut terms = terms(subject, &names)?;
        terms.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        terms.extended_key_usages = uses;
        terms.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        files.push((holder.authority(dir), issuer.pem()));
        files.push((holder.certificate(dir), terms.signed_by(&key, issuer)?.pem()));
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

fn write_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    if let Some(folder) = path.parent() {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    }
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}
