//! Makes a cluster's secrets folder.

use std::fs::{self, DirBuilder, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

use ring::rand::{SecureRandom, SystemRandom};
use rustls_pki_types::ServerName;
use skyweave_error::{Error, Result, invalid};

use crate::certificates::{File, certificate_files};
use crate::layout::{AUTHORITIES, GATEWAY_SEAL_KEY, KEY_BYTES, NODE_SEAL_KEY, TOKEN_KEY};

/// Fills `dir`, which must be new or empty, with the secrets of a new cluster.
///
/// `hosts` are the names and addresses by which clients reach the gateways. `node/`,
/// `gateway/` and `ledger/` each hold all that a machine of that role needs and nothing more.
/// Clients trust `authority.pem`, and the authorities' private keys stay in `authority/`.
pub fn create_secrets(dir: &Path, hosts: &[String]) -> Result<()> {
    let hosts = with_loopback(hosts)?;
    if fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_some()) {
        let dir = dir.display();
        return Err(invalid!(
            "{dir} is not empty, and secrets are never overwritten; choose a new folder"
        ));
    }
    let mut files = Vec::new();
    for authority in AUTHORITIES {
        files.extend(certificate_files(dir, authority, &hosts, None).map_err(Error::internal)?);
    }
    files.extend(key_files(dir, &[])?);
    fs::create_dir_all(dir)
        .and_then(|()| fs::set_permissions(dir, Permissions::from_mode(0o700)))
        .map_err(|cause| Error::writing(dir, &cause))?;
    write_all(&files)
}

/// These names and addresses, and those of loopback, once each.
pub(crate) fn with_loopback(hosts: &[String]) -> Result<Vec<String>> {
    let mut all = Vec::new();
    for host in hosts.iter().map(String::as_str).chain(["localhost", "127.0.0.1", "::1"]) {
        ServerName::try_from(host).map_err(|_| {
            invalid!("{host:?} is not a host; give a name or an IP address, with no scheme or port")
        })?;
        if !all.iter().any(|known| known == host) {
            all.push(host.to_owned());
        }
    }
    Ok(all)
}

/// A new key for the seal, and then one for tokens, which follows any `old_token_key`.
pub(crate) fn key_files(dir: &Path, old_token_key: &[u8]) -> Result<[File; 3]> {
    let seal = random_bytes(KEY_BYTES)?;
    let tokens = [old_token_key, &random_bytes(KEY_BYTES)?].concat();
    let files = [(GATEWAY_SEAL_KEY, seal.clone()), (NODE_SEAL_KEY, seal), (TOKEN_KEY, tokens)];
    Ok(files.map(|(name, bytes)| (dir.join(name), bytes)))
}

pub(crate) fn random_bytes(count: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; count];
    SystemRandom::new().fill(&mut bytes).map(|()| bytes).map_err(Error::internal)
}

/// Writes the files in order. A server may be reading them, so each is whole before it has its name.
pub(crate) fn write_all(files: &[File]) -> Result<()> {
    files.iter().try_for_each(|(path, bytes)| {
        write_private(path, bytes).map_err(|cause| Error::writing(path, &cause))
    })
}

fn write_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (folder, draft) = (path.parent().unwrap_or(path), path.with_extension("draft"));
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    // Root must not write through a link that the folder's owner has left under that name.
    let _ = fs::remove_file(&draft);
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
    // Whoever could read the old file must be able to read the new, or a server would keep its old secrets.
    let replaced = fs::metadata(path).ok();
    let model = replaced.clone().map_or_else(|| folder.metadata(), Ok)?;
    // Only root can give a file away, and others can choose only among their own groups.
    let (owner, group) = (Some(model.uid()), Some(model.gid()));
    let has_group = fchown(&file, owner, group).or_else(|_| fchown(&file, None, group)).is_ok();
    if let Some(old) = replaced.filter(|_| has_group) {
        file.set_permissions(old.permissions())?;
    }
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    fs::File::open(folder)?.sync_all()
}
