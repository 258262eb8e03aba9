//! Five launched members on loopback, and a record of what they acknowledged.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use etcd_client::{Certificate, Client, ConnectOptions, Identity, TlsOptions};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use skyweave_launcher::ledger_member::{LedgerMember, Member, TlsFiles, find_etcd};
use skyweave_ledger::{EtcdAccess, EtcdLog, EtcdTls, Log, Position};
use skyweave_security::{Credentials, GatewaySecrets, LedgerSecrets, create_secrets};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

pub(crate) const ALL: [usize; 5] = [0, 1, 2, 3, 4];
pub(crate) const TESTED_VERSION: &str = "3.4.23";
/// How a member asks a person to confirm that most disks are lost.
pub(crate) const CREATE_THE_FILE: &str = "create the file ";

pub(crate) struct Members {
    pub(crate) settings: Vec<LedgerMember>,
    pub(crate) log: EtcdLog,
    pub(crate) tls: EtcdTls,
    processes: [Option<Child>; 5],
    pub(crate) acknowledged: Vec<(Position, Vec<u8>)>,
    folder: TempDir,
}

impl Members {
    /// Five voters, and a log with something in it.
    pub(crate) async fn founded() -> Self {
        let mut members = Self::unstarted().await;
        members.start(&ALL, true);
        members.until_voting(&ALL).await;
        members.append().await;
        members
    }

    pub(crate) async fn unstarted() -> Self {
        // A loopback host of their own, so that nobody takes a port while its member is down.
        static CLUSTERS: AtomicU8 = AtomicU8::new(2);
        let [.., high, low] = std::process::id().to_be_bytes();
        let host = format!("127.{high}.{low}.{}", CLUSTERS.fetch_add(1, Ordering::Relaxed));
        Self::unstarted_at(host).await
    }

    pub(crate) async fn unstarted_at(host: String) -> Self {
        let held = [(); 10].map(|()| TcpListener::bind((&*host, 0)).unwrap());
        let addresses = held.map(|listener| listener.local_addr().unwrap());

        let folder = TempDir::new().unwrap();
        let secrets = folder.path().join("secrets");
        create_secrets(&secrets, &[Self::spare_host(&host), host]).unwrap();
        let LedgerSecrets { authority, certificate, key } = LedgerSecrets::load(&secrets).unwrap();
        let files = TlsFiles { authority, certificate, key };
        let members = ALL.map(|member| Member {
            name: format!("m{member}"),
            client_address: addresses[member].to_string(),
            peer_address: addresses[5 + member].to_string(),
        });
        let settings = ALL.map(|member| LedgerMember {
            name: members[member].name.clone(),
            dir: folder.path().join(&members[member].name),
            listen: addresses[member],
            peer_listen: addresses[5 + member],
            members: members.to_vec(),
            tls: files.clone(),
            etcd: Some(find_etcd(None).unwrap()),
            found: false,
            presumed_lost: Vec::new(),
            presume_lost_after: None,
        });
        let Credentials { authority_pem, certificate_pem, key_pem } =
            GatewaySecrets::load(&secrets).unwrap().ledger();
        let tls = EtcdTls {
            authority_pem,
            certificate_pem,
            key_pem,
            server_name: Some("localhost".into()),
        };
        let log = connect(&members, &tls).await;
        Self {
            settings: settings.into(),
            log,
            tls,
            processes: Default::default(),
            acknowledged: Vec::new(),
            folder,
        }
    }

    /// Another loopback host that is theirs alone, and that their certificate names too.
    pub(crate) fn spare_host(host: &str) -> String {
        let (network, last) = host.rsplit_once('.').unwrap();
        format!("{network}.{}", last.parse::<u8>().unwrap() ^ 128)
    }

    pub(crate) fn command(&self, member: usize, found: bool) -> Command {
        let settings = LedgerMember { found, ..self.settings[member].clone() };
        let mut command = Command::new(env!("CARGO_BIN_EXE_ledger-member"));
        command.arg(serde_json::to_string(&settings).unwrap());
        command
    }

    /// Gives the member a shell `script` in etcd's place, which claims to be of this `version`.
    pub(crate) fn replace_etcd(&mut self, member: usize, version: &str, script: &str) -> PathBuf {
        let path = self.settings[member].dir.with_extension("sh");
        let claim = format!("[ \"$1\" = --version ] && echo 'etcd Version: {version}' && exit");
        // Another process writes it. A fork in another test could inherit a descriptor of ours, and
        // a file that is open for writing cannot be run.
        let mut write = Command::new("sh");
        write.args(["-c", r#"printf '#!/bin/sh\n%s\n%s\n' "$1" "$2" >"$0""#]).arg(&path);
        assert!(write.args([&claim, script]).status().unwrap().success());
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
        self.settings[member].etcd = Some(path.clone());
        path
    }

    pub(crate) fn start(&mut self, members: &[usize], found: bool) {
        for &member in members {
            let output = File::options().create(true).append(true).open(self.output(member));
            let output = output.unwrap();
            self.processes[member] =
                Some(self.command(member, found).stderr(output).spawn().unwrap());
        }
    }

    pub(crate) fn kill(&mut self, members: &[usize]) {
        let mut dying: Vec<_> =
            members.iter().filter_map(|member| self.processes[*member].take()).collect();
        dying.iter_mut().for_each(|process| process.kill().unwrap());
        dying.iter_mut().for_each(|process| drop(process.wait()));
    }

    /// Hands over the member's process, which runs on.
    pub(crate) fn disown(&mut self, member: usize) -> Child {
        self.processes[member].take().unwrap()
    }

    pub(crate) fn signal(&self, members: &[usize], signal: Signal) {
        for process in members.iter().filter_map(|member| self.processes[*member].as_ref()) {
            kill_process(Pid::from_child(process), signal).unwrap();
        }
    }

    /// Returns once all their threads have stopped, which on a full machine is not at once.
    pub(crate) fn pause(&self, members: &[usize]) {
        self.signal(members, Signal::STOP);
        let halted = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        for process in members.iter().filter_map(|member| self.processes[*member].as_ref()) {
            waitid(WaitId::Pid(Pid::from_child(process)), halted).unwrap();
        }
    }

    fn output(&self, member: usize) -> PathBuf {
        self.folder.path().join(format!("{member}.log"))
    }

    pub(crate) fn times_said(&self, member: usize, words: &str) -> usize {
        fs::read_to_string(self.output(member)).unwrap().matches(words).count()
    }

    pub(crate) async fn until_said(&self, member: usize, words: &str) {
        until(words, async || self.times_said(member, words) > 0).await;
    }

    /// Waits until all vote, and meanwhile creates every file that a member asks a person for.
    pub(crate) async fn consent_until_all_vote(&self) {
        let consent = async {
            loop {
                let said = ALL.map(|member| fs::read_to_string(self.output(member)).unwrap());
                let requests = said.iter().flat_map(|said| said.split(CREATE_THE_FILE).skip(1));
                for (path, _) in requests.filter_map(|rest| rest.split_once(" (")) {
                    // An old request may name a folder that has been wiped, and is yet to be made again.
                    if let Err(cause) = File::create(path) {
                        assert_eq!(cause.kind(), std::io::ErrorKind::NotFound, "{path}");
                    }
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! { _ = self.until_voting(&ALL) => {}, () = consent => {} }
    }

    /// The member's newest file with this ending: `.wal`, `.snap` or `db`.
    pub(crate) fn file(&self, member: usize, ending: &str) -> Option<PathBuf> {
        let folder = self.settings[member].dir.join("etcd/member");
        let files = ["wal", "snap"].into_iter().flat_map(|part| fs::read_dir(folder.join(part)));
        let paths = files.flatten().map(|file| file.unwrap().path());
        paths.filter(|path| path.to_str().unwrap().ends_with(ending)).max()
    }

    pub(crate) fn pid(&self, member: usize) -> u32 {
        self.processes[member].as_ref().unwrap().id()
    }

    pub(crate) fn is_etcd(&self, member: usize) -> bool {
        let process = self.processes[member].as_ref().unwrap().id();
        fs::read_link(format!("/proc/{process}/exe")).ok() == find_etcd(None).ok()
    }

    pub(crate) fn wipe(&self, member: usize) {
        fs::remove_dir_all(&self.settings[member].dir).unwrap();
    }

    /// Copies the member's disk as it is now. Calling the result puts the copy back.
    pub(crate) fn back_up(&self, member: usize) -> impl FnOnce() + use<> {
        let disk = self.settings[member].dir.clone();
        let copy = disk.with_extension("copy");
        self.pause(&[member]);
        assert!(Command::new("cp").arg("-r").args([&disk, &copy]).status().unwrap().success());
        self.signal(&[member], Signal::CONT);
        move || {
            fs::remove_dir_all(&disk).unwrap();
            fs::rename(copy, disk).unwrap();
        }
    }

    pub(crate) async fn client(&self, member: usize) -> Client {
        let tls = TlsOptions::new()
            .ca_certificate(Certificate::from_pem(&self.tls.authority_pem))
            .identity(Identity::from_pem(&self.tls.certificate_pem, &self.tls.key_pem));
        let options = ConnectOptions::new().with_tls(tls);
        let address = self.settings[member].listen.to_string();
        Client::connect([address], Some(options)).await.unwrap()
    }

    /// The member's id, if it is running with a vote and a leader.
    async fn voting_id(&self, member: usize) -> Option<u64> {
        let mut client = self.client(member).await;
        let status = timeout(Duration::from_secs(1), client.status()).await.ok()?.ok()?;
        (!status.is_learner() && status.leader() != 0).then_some(status.header()?.member_id())
    }

    /// Waits until these members vote, and returns their ids.
    pub(crate) async fn until_voting(&self, members: &[usize]) -> Vec<u64> {
        let mut ids = Vec::new();
        let wait = async {
            while let Some(&member) = members.get(ids.len()) {
                match self.voting_id(member).await {
                    Some(id) => ids.push(id),
                    None => sleep(Duration::from_millis(20)).await,
                }
            }
        };
        let waited = timeout(Duration::from_secs(90), wait).await;
        assert!(waited.is_ok(), "m{} never got its vote", members[ids.len()]);
        ids
    }

    pub(crate) async fn append(&mut self) {
        for _ in 0..20 {
            let entry = format!("entry {};", self.acknowledged.len()).into_bytes();
            self.acknowledged.push((self.log.append(entry.clone()).await.unwrap(), entry));
        }
    }

    /// Checks that the log takes more entries, and holds exactly those acknowledged.
    pub(crate) async fn check(&mut self) {
        self.append().await;
        let read = self.log.read(Position(0), self.log.pin().await.unwrap()).await;
        assert_eq!(read.unwrap().entries, self.acknowledged);
    }

    /// The whole log, as this member alone tells it.
    pub(crate) async fn read_from(&self, member: usize) -> Vec<(Position, Vec<u8>)> {
        let log = connect(&self.settings[0].members[member..=member], &self.tls).await;
        log.read(Position(0), self.log.pin().await.unwrap()).await.unwrap().entries
    }
}

pub(crate) async fn connect(members: &[Member], tls: &EtcdTls) -> EtcdLog {
    let endpoints = members.iter().map(|member| member.client_address.clone()).collect();
    let access = EtcdAccess { endpoints, prefix: "sky".into(), tls: Some(tls.clone()) };
    EtcdLog::connect(access).await.unwrap()
}

pub(crate) async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.expect(what);
}

impl Drop for Members {
    fn drop(&mut self) {
        for member in ALL.into_iter().filter(|_| std::thread::panicking()) {
            let state = match self.processes[member].as_mut().map(Child::try_wait) {
                Some(Ok(Some(status))) => format!("ended by itself ({status})"),
                Some(_) => "is alive".into(),
                None => "the test has killed or not started".into(),
            };
            eprintln!("m{member}, which {state}, said:");
            // etcd repeats its warnings, so only the last are of use.
            let output = fs::read_to_string(self.output(member)).unwrap_or_default();
            let recent = output.lines().count().saturating_sub(20);
            let lines = output.lines().enumerate();
            let wanted =
                lines.filter(|(place, line)| *place >= recent || !line.contains("\"warn\""));
            wanted.for_each(|(_, line)| eprintln!("{line}"));
        }
        self.kill(&ALL);
    }
}
