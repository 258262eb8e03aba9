//! Finding etcd, and the arguments that it runs with.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use skyweave_error::{Result, invalid};

use super::disk::Disk;
use super::{LedgerMember, Member, url};

const SETTINGS: &[&str] = &[
    // A lost leader costs 400 to 800 ms. Pre-vote keeps a starved follower from unseating a good one.
    "--heartbeat-interval=50",
    "--election-timeout=400",
    "--pre-vote=true",
    "--initial-election-tick-advance=false",
    // The log never reads an old revision, and a deleted checkpoint takes room until it is compacted.
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=15s",
    // A full database stops the ledger, so this is far above any use. It costs no memory.
    "--quota-backend-bytes=8589934592",
    // This many entries stay in memory, and 5,000 more that no setting can change.
    "--snapshot-count=1000",
    "--max-snapshots=3",
    "--max-wals=2",
    "--client-cert-auth=true",
    "--peer-client-cert-auth=true",
    // The authority vouches for a peer. Its source address may be one that no certificate names.
    "--experimental-peer-skip-client-san-verification=true",
    "--enable-grpc-gateway=false",
    "--enable-v2=false",
    "--logger=zap",
    "--log-outputs=stderr",
    "--log-level=warn",
];

/// The etcd `given`, else the one in `SKYWEAVE_ETCD`, else beside this program, else on `PATH`.
pub fn find_etcd(given: Option<&Path>) -> Result<PathBuf> {
    let remedy = "run scripts/install-etcd.sh, and set SKYWEAVE_ETCD to what it installs";
    if let Some(path) = given.map(PathBuf::from).or(env::var_os("SKYWEAVE_ETCD").map(PathBuf::from))
    {
        return path
            .canonicalize()
            .map_err(|_| invalid!("there is no etcd at {}; {remedy}", path.display()));
    }
    let beside = env::current_exe().ok().map(|program| program.with_file_name("etcd"));
    let search_path = env::var_os("PATH").unwrap_or_default();
    let on_path = env::split_paths(&search_path).map(|folder| folder.join("etcd"));
    let found = beside.into_iter().chain(on_path).find(|path| path.is_file());
    found.ok_or_else(|| invalid!("cannot find etcd; {remedy}"))
}

/// The command for this member. Unless it is to [`found`] a ledger, its disk must hold one.
pub(super) fn command(member: &LedgerMember, me: &Member, disk: &Disk) -> Result<Command> {
    let mut etcd = Command::new(find_etcd(member.etcd.as_deref())?);
    // etcd takes settings from these, and one of them opens a port to everybody.
    for (name, _) in
        env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"ETCD_"))
    {
        etcd.env_remove(name);
    }
    // Those entries can be most of etcd's heap, which Go would otherwise let grow to twice its use.
    etcd.env("GOGC", "40");
    if cfg!(target_arch = "aarch64") {
        etcd.env("ETCD_UNSUPPORTED_ARCH", "arm64");
    }
    etcd.args(SETTINGS).args(["--name", &me.name]).arg("--data-dir").arg(disk.data());
    etcd.args(["--listen-client-urls", &url(member.listen)]);
    etcd.args(["--advertise-client-urls", &url(&me.client_address)]);
    etcd.args(["--listen-peer-urls", &url(member.peer_listen)]);
    etcd.args(["--initial-advertise-peer-urls", &url(&me.peer_address)]);
    let peer = |other: &Member| format!("{}={}", other.name, url(&other.peer_address));
    let peers: Vec<_> = member.members.iter().map(peer).collect();
    etcd.args(["--initial-cluster", &peers.join(","), "--initial-cluster-state=existing"]);
    for port in ["", "peer-"] {
        etcd.arg(format!("--{port}trusted-ca-file")).arg(&member.tls.authority);
        etcd.arg(format!("--{port}cert-file")).arg(&member.tls.certificate);
        etcd.arg(format!("--{port}key-file")).arg(&member.tls.key);
    }
    Ok(etcd)
}

/// Has etcd begin a new ledger, whose id it derives from the `token`.
pub(super) fn found(etcd: &mut Command, token: &str) {
    etcd.args(["--initial-cluster-state=new", "--initial-cluster-token", token]);
}
