//! Finding etcd, and the arguments that it runs with.

use std::env;
use std::io::ErrorKind;
use std::path::{Path, PathBuf, absolute};
use std::process::{Command, Stdio};

use skyweave_error::{Error, Result, invalid};

use super::disk::Disk;
use super::front::{CLIENT_SOCKET, PEER_SOCKET};
use super::{LedgerMember, Member, url};

/// We read and write etcd's own files, whose formats it does not promise to keep. Before changing
/// this, run the members' tests and the audit on the new version. `scripts/install-etcd.sh` reads it.
const TESTED_VERSION: &str = "3.4.23";

const SETTINGS: &[&str] = &[
    // A lost leader costs 400 to 800 ms. Pre-vote keeps a starved follower from unseating a good one.
    "--heartbeat-interval=50",
    "--election-timeout=400",
    "--pre-vote=true",
    "--initial-election-tick-advance=false",
    // The log never reads an old revision, and a deleted checkpoint takes room until it is compacted.
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=15s",
    // There is no quota. To pass one raises an alarm, which stops the ledger until a person disarms
    // it. The only limit is the disk, and `guard.rs` pauses a member just while that is full.
    "--quota-backend-bytes=-1",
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
///
/// It is refused unless it is the version that Skyweave has been tested with.
pub fn find_etcd(given: Option<&Path>) -> Result<PathBuf> {
    let remedy = format!(
        "install etcd {TESTED_VERSION}, with scripts/install-etcd.sh or from etcd's own releases, \
         and set SKYWEAVE_ETCD to its path"
    );
    let path = locate(given, &remedy)?;
    let output = plain_command(&path).arg("--version").stdin(Stdio::null()).output();
    let output = output.map_err(|cause| {
        let problem = format!("cannot run {} ({cause})", path.display());
        match cause.kind() {
            ErrorKind::NotFound | ErrorKind::PermissionDenied => invalid!("{problem}; {remedy}"),
            _ => Error::Unavailable(format!("{problem}; try again, or else {remedy}")),
        }
    })?;
    let said = String::from_utf8_lossy(&output.stdout);
    match said.lines().find_map(|line| line.strip_prefix("etcd Version: ")) {
        Some(TESTED_VERSION) => Ok(path),
        // It may have been short of memory, and a mistake in the options would not be retried.
        None if !output.status.success() => Err(Error::Unavailable(format!(
            "{} --version failed ({}); try again, or else {remedy}",
            path.display(),
            output.status
        ))),
        Some(version) => Err(invalid!(
            "{} is etcd {version}, but Skyweave writes etcd's own files and has been tested only \
             with {TESTED_VERSION}; {remedy}",
            path.display()
        )),
        None => {
            Err(invalid!("{} does not say which version of etcd it is; {remedy}", path.display()))
        }
    }
}

fn locate(given: Option<&Path>, remedy: &str) -> Result<PathBuf> {
    if let Some(path) = given.map(PathBuf::from).or(env::var_os("SKYWEAVE_ETCD").map(PathBuf::from))
    {
        return path
            .canonicalize()
            .map_err(|_| invalid!("there is no etcd at {}; {remedy}", path.display()));
    }
    let beside = crate::program::path().ok().map(|program| program.with_file_name("etcd"));
    let search_path = env::var_os("PATH").unwrap_or_default();
    let on_path = env::split_paths(&search_path).map(|folder| folder.join("etcd"));
    let found = beside.into_iter().chain(on_path).find(|path| path.is_file());
    found.ok_or_else(|| invalid!("cannot find etcd; {remedy}"))
}

/// A command that runs `program` in the environment that etcd needs.
fn plain_command(program: &Path) -> Command {
    let mut etcd = Command::new(program);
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
    etcd
}

/// The command for this member. Unless it is to [`found`] a ledger, its disk must hold one.
pub(super) fn command(member: &LedgerMember, me: &Member, disk: &Disk) -> Result<Command> {
    // etcd runs in the folder of its sockets.
    let whole = |path: &Path| absolute(path).map_err(Error::internal);
    let mut etcd = plain_command(&whole(&find_etcd(member.etcd.as_deref())?)?);
    etcd.args(SETTINGS).args(["--name", &me.name]).arg("--data-dir").arg(whole(&disk.data())?);
    etcd.args(["--listen-client-urls", &format!("unixs://{CLIENT_SOCKET}")]);
    etcd.args(["--advertise-client-urls", &url(&me.client_address)]);
    etcd.args(["--listen-peer-urls", &format!("unixs://{PEER_SOCKET}")]);
    etcd.args(["--initial-advertise-peer-urls", &url(&me.peer_address)]);
    let peer = |other: &Member| format!("{}={}", other.name, url(&other.peer_address));
    let peers: Vec<_> = member.members.iter().map(peer).collect();
    etcd.args(["--initial-cluster", &peers.join(","), "--initial-cluster-state=existing"]);
    for port in ["", "peer-"] {
        etcd.arg(format!("--{port}trusted-ca-file")).arg(whole(&member.tls.authority)?);
        etcd.arg(format!("--{port}cert-file")).arg(whole(&member.tls.certificate)?);
        etcd.arg(format!("--{port}key-file")).arg(whole(&member.tls.key)?);
    }
    Ok(etcd)
}

/// Has etcd begin a new ledger, whose id it derives from the `token`.
pub(super) fn found(etcd: &mut Command, token: &str) {
    etcd.args(["--initial-cluster-state=new", "--initial-cluster-token", token]);
}
