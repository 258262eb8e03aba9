//! What the secrets folder holds, and how its making and loading fail.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256};
use skyweave_error::Result;
use skyweave_security::{GatewaySecrets, LedgerSecrets, NodeSecrets, create_secrets};
use tempfile::TempDir;

fn secrets() -> TempDir {
    let dir = TempDir::new().unwrap();
    create_secrets(dir.path(), &[]).unwrap();
    dir
}

fn tree(path: &Path) -> Vec<PathBuf> {
    let children = fs::read_dir(path).into_iter().flatten();
    children.flat_map(|child| tree(&child.unwrap().path())).chain([path.into()]).collect()
}

fn load(role: &str, dir: &Path) -> Result<()> {
    match role {
        "node" => NodeSecrets::load(dir).map(drop),
        "gateway" => GatewaySecrets::load(dir).map(drop),
        _ => LedgerSecrets::load(dir).map(drop),
    }
}

#[test]
fn only_the_owner_can_read_secrets() {
    for path in tree(secrets().path()) {
        let mode = fs::metadata(&path).unwrap().permissions().mode() & 0o777;
        assert_eq!(mode, if path.is_dir() { 0o700 } else { 0o600 }, "{path:?}");
    }
}

#[test]
fn keys_are_on_a_curve_whose_handshakes_are_cheap() {
    let dir = secrets();
    let key = fs::read_to_string(LedgerSecrets::load(dir.path()).unwrap().key).unwrap();
    assert_eq!(KeyPair::from_pem(&key).unwrap().algorithm(), &PKCS_ECDSA_P256_SHA256);
}

#[test]
fn secrets_are_never_overwritten() {
    let dir = secrets();
    let contents = || tree(dir.path()).iter().flat_map(fs::read).collect::<Vec<_>>();
    let before = contents();
    assert!(create_secrets(dir.path(), &[]).unwrap_err().to_string().contains("not empty"));
    assert_eq!(contents(), before);
}

#[test]
fn a_bad_host_is_named_and_nothing_is_written() {
    let dir = TempDir::new().unwrap();
    for host in ["sky.example.org:7400", "https://sky", "two words"] {
        assert!(create_secrets(dir.path(), &[host.into()]).unwrap_err().to_string().contains(host));
        assert_eq!(tree(dir.path()), [dir.path()]);
    }
}

#[test]
fn a_role_needs_only_its_subfolder_and_names_any_file_that_is_damaged_or_missing() {
    let all = secrets();
    for role in ["node", "gateway", "ledger"] {
        let machine = TempDir::new().unwrap();
        fs::rename(all.path().join(role), machine.path().join(role)).unwrap();
        for file in tree(machine.path()).into_iter().filter(|path| path.is_file()) {
            load(role, machine.path()).unwrap();
            let refusal = || load(role, machine.path()).unwrap_err().to_string();
            let whole = fs::read(&file).unwrap();
            fs::write(&file, &whole[..whole.len() / 2]).unwrap();
            assert!(refusal().contains(file.to_str().unwrap()));
            fs::remove_file(&file).unwrap();
            assert!(refusal().contains(file.to_str().unwrap()));
            fs::write(&file, whole).unwrap();
        }
    }
}

#[test]
fn debug_output_shows_no_key() {
    let dir = secrets();
    let shown = || {
        let gateway = GatewaySecrets::load(dir.path()).unwrap();
        format!("{gateway:?} {:?}", NodeSecrets::load(dir.path()).unwrap())
    };
    // Output that is the same for other keys at the same path reveals none, in any encoding.
    let before = shown();
    fs::remove_dir_all(dir.path()).unwrap();
    create_secrets(dir.path(), &[]).unwrap();
    assert_eq!(shown(), before);
}
