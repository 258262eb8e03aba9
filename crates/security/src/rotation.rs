//! Replacing all of a folder's secrets in two steps, while its cluster runs.
//!
//! Machines get their files one at a time, so the secrets between the steps must work with those
//! before and with those after. Each step writes the key of tokens last, which shows that it has
//! ended. One that was broken off is simply run again.

use std::fs;
use std::net::IpAddr;
use std::path::Path;

use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use skyweave_error::{Error, Result, invalid};
use x509_parser::extensions::GeneralName;

use crate::certificates::certificate_files;
use crate::create::{key_files, with_loopback, write_all};
use crate::credentials::holds;
use crate::layout::{
    AUTHORITIES, CLIENTS, CLIENTS_AUTHORITY, GATEWAY_TO_CLIENTS, KEY_BYTES, TOKEN_KEY,
};
use crate::rereading::read;
use crate::secrets::token_keys;

const END_OF_A_CERTIFICATE: &str = "-----END CERTIFICATE-----\n";

/// Gives `dir` new keys and certificates, which are trusted beside the old.
/// The gateways keep their hosts, and get any `more_hosts`.
pub fn rotate_secrets(dir: &Path, more_hosts: &[String]) -> Result<()> {
    let old_token_key = token_keys(dir)?;
    if old_token_key.len() > KEY_BYTES {
        let dir = dir.display();
        return Err(invalid!(
            "{dir} has been rotated already; copy it to all machines, and then run `skyweave secrets retire`"
        ));
    }
    let hosts = with_loopback(&[hosts_in(dir)?, more_hosts.to_vec()].concat())?;
    let mut files = Vec::new();
    for authority in AUTHORITIES {
        let [certificate, key] = authority.files(dir).map(|path| text_of(&path));
        let made = certificate_files(dir, authority, &hosts, Some(&(certificate?, key?)));
        files.extend(
            made.map_err(|cause| invalid!("cannot use authority/ ({cause}); copy it again"))?,
        );
    }
    files.extend(key_files(dir, &old_token_key)?);
    write_all(&files)
}

/// Takes from `dir` all that it had before it was rotated.
pub fn retire_secrets(dir: &Path) -> Result<()> {
    let token_keys = token_keys(dir)?;
    if token_keys.len() == KEY_BYTES {
        let dir = dir.display();
        return Err(invalid!("{dir} has no old secrets; run `skyweave secrets rotate` first"));
    }
    for authority in AUTHORITIES {
        let [certificate, key] = authority.files(dir);
        for (next, path) in authority.next_files(dir).iter().zip([&certificate, &key]) {
            if next.exists() {
                fs::rename(next, path).map_err(|cause| Error::writing(path, &cause))?;
            }
        }
        let trusted = text_of(&certificate)?.into_bytes();
        let for_clients = (dir.join(CLIENTS_AUTHORITY), trusted.clone());
        let mut files = Vec::from_iter((authority == CLIENTS).then_some(for_clients));
        for holder in authority.holders {
            let chain = text_of(&holder.certificate(dir))?;
            // The rest of an operator's own chain is no voucher of the old authority, and is still needed.
            if issuer_of(chain.as_bytes())? == issuer_of(&trusted)? {
                let own = chain.split_inclusive(END_OF_A_CERTIFICATE).next().unwrap_or_default();
                files.push((holder.certificate(dir), own.into()));
            }
            files.push((holder.authority(dir), trusted.clone()));
        }
        write_all(&files)?;
    }
    write_all(&[(dir.join(TOKEN_KEY), token_keys[KEY_BYTES..].to_vec())])
}

/// The name of whoever signed the first certificate in `pem`.
fn issuer_of(pem: &[u8]) -> Result<Vec<u8>> {
    let first = CertificateDer::from_pem_slice(pem).map_err(Error::internal)?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&first).map_err(Error::internal)?;
    Ok(certificate.issuer().as_raw().to_vec())
}

fn text_of(path: &Path) -> Result<String> {
    let is_pem = |bytes: &[u8]| String::from_utf8_lossy(bytes).contains("-----BEGIN");
    read(path, is_pem).map(|bytes| String::from_utf8_lossy(&bytes).into_owned())
}

/// The names and addresses in the gateways' certificate.
fn hosts_in(dir: &Path) -> Result<Vec<String>> {
    let pem = read(&GATEWAY_TO_CLIENTS.certificate(dir), holds::<CertificateDer>)?;
    let own = CertificateDer::from_pem_slice(&pem).map_err(Error::internal)?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&own).map_err(Error::internal)?;
    let names = certificate.subject_alternative_name().map_err(Error::internal)?;
    let host = |name: &GeneralName<'_>| match *name {
        // An operator's own certificate may have a wildcard, which is no host.
        GeneralName::DNSName(name) if !name.contains('*') => Some(name.to_owned()),
        GeneralName::IPAddress(&[a, b, c, d]) => Some(IpAddr::from([a, b, c, d]).to_string()),
        GeneralName::IPAddress(bytes) => {
            Some(IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_string())
        }
        _ => None,
    };
    Ok(names.iter().flat_map(|all| &all.value.general_names).filter_map(host).collect())
}
