//! Five launched members on loopback, and a record of what they acknowledged.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use skyweave_consensus::Status;
use skyweave_launcher::ledger_member::{self, LedgerMember, Member, TlsFiles, statuses};
use skyweave_ledger::{Log, Position, ReplicatedLog};
use skyweave_security::{Credentials, GatewaySecrets, LedgerSecrets, create_secrets};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

pub(crate) const ALL: [usize; 5] = [0, 1, 2, 3, 4];
pub(crate) const RUNNING: &str = "running in epoch";
/// How a member asks a person to confirm that most disks are lost.
pub(crate) const CREATE_THE_FILE: &str = "create the file ";

pub(crate) struct Members {
    pub(crate) settings: Vec<LedgerMember>,
    pub(crate) log: ReplicatedLog,
    /// A gateway's.
    pub(crate) tls: Credentials,
    processes: [Option<Child>; 5],
    /// How often each had said that it was running before it was last started.
    runs_before: [usize; 5],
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
            found: false,
            presumed_lost: Vec::new(),
            presume_lost_after: None,
        });
        let tls = GatewaySecrets::load(&secrets).unwrap().ledger();
        let log = connect(&members, &tls);
        Self {
            settings: settings.into(),
            log,
            tls,
            processes: Default::default(),
            runs_before: [0; 5],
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

    pub(crate) fn start(&mut self, members: &[usize], found: bool) {
        for &member in members {
            let output = File::options().create(true).append(true).open(self.output(member));
            let output = output.unwrap();
            self.runs_before[member] = self.times_said(member, RUNNING);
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

    pub(crate) fn output(&self, member: usize) -> PathBuf {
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

    /// The member's files with this ending, `.log` or `label`, oldest first. Spare ones are left out.
    pub(crate) fn files(&self, member: usize, ending: &str) -> Vec<PathBuf> {
        let files = fs::read_dir(&self.settings[member].dir).into_iter().flatten();
        let mut paths = Vec::from_iter(files.map(|file| file.unwrap().path()));
        let is_used = |bytes: Vec<u8>| bytes.iter().take(64).any(|byte| *byte != 0);
        paths
            .retain(|of| of.to_str().unwrap().ends_with(ending) && fs::read(of).is_ok_and(is_used));
        paths.sort();
        paths
    }

    /// All that those files hold.
    pub(crate) fn stored(&self, member: usize) -> Vec<u8> {
        let files = [self.files(member, "label"), self.files(member, ".log")].concat();
        Vec::from_iter(files.iter().flat_map(fs::read)).concat()
    }

    pub(crate) fn has_stored(&self, member: usize, text: &str) -> bool {
        String::from_utf8_lossy(&self.stored(member)).contains(text)
    }

    pub(crate) fn pid(&self, member: usize) -> u32 {
        self.processes[member].as_ref().unwrap().id()
    }

    /// What the member says that it is doing, asked at the port where it really listens.
    pub(crate) async fn status(&self, member: usize) -> Option<Status> {
        status(&self.settings[member]).await
    }

    /// Waits until one of them says that it leads.
    pub(crate) async fn leader(&self) -> usize {
        let mut candidates = ALL.into_iter().cycle();
        let mut leader = 0;
        until("a leader", async || {
            leader = candidates.next().unwrap();
            self.status(leader).await.is_some_and(|status| status.is_leader())
        })
        .await;
        leader
    }

    /// Whether the member's process has ever run in Raft.
    pub(crate) fn has_run(&self, member: usize) -> bool {
        self.times_said(member, RUNNING) > self.runs_before[member]
    }

    pub(crate) fn wipe(&self, member: usize) {
        // It goes in one step, for a member that is running would make new files meanwhile.
        let (folder, aside) = (&self.settings[member].dir, self.folder.path().join("wiped"));
        fs::rename(folder, &aside).unwrap();
        fs::remove_dir_all(aside).unwrap();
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

    /// The member's id, if it is running with a vote and a leader.
    async fn voting_id(&self, member: usize) -> Option<u64> {
        self.status(member).await.filter(Status::is_voting)?.running_identity()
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
        let log = connect(&self.settings[0].members[member..=member], &self.tls);
        log.read(Position(0), self.log.pin().await.unwrap()).await.unwrap().entries
    }
}

pub(crate) fn connect(members: &[Member], tls: &Credentials) -> ReplicatedLog {
    let addresses = Vec::from_iter(members.iter().map(|member| member.client_address.clone()));
    ledger_member::connect(&addresses, tls).unwrap()
}

pub(crate) async fn status(settings: &LedgerMember) -> Option<Status> {
    let peer_address = settings.peer_listen.to_string();
    let member = Member { peer_address, ..settings.members[0].clone() };
    statuses(&[member], &settings.tls).await.unwrap().remove(0)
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
            eprintln!("{}", fs::read_to_string(self.output(member)).unwrap_or_default());
        }
        self.kill(&ALL);
    }
}
