//! One member of the ledger: deciding how it may safely join the others, and then becoming etcd.
//!
//! Raft trusts a member to remember what it acknowledged. A disk that was wiped or rolled back
//! breaks that trust, and an old disk looks just like a good one. So a member that finds a quorum
//! running never uses its disk: it takes a copy of theirs (`catch_up.rs`). Only when there is no
//! quorum do disks count, and then all the members compare theirs first (`plan.rs`).

mod absence;
mod alias;
mod catch_up;
mod census;
mod consent;
mod disk;
mod etcd;
mod front;
mod guard;
mod hang_up;
mod introduction;
mod leader;
mod plan;
mod proxy;
mod recognition;
mod starts;
mod tls;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_security::LedgerSecrets;

use self::absence::Absence;
use self::catch_up::Others;
use self::census::Census;
pub use self::census::voters;
use self::consent::Consent;
use self::disk::Disk;
pub use self::etcd::find_etcd;
pub use self::front::front;
pub use self::guard::guard;
use self::introduction::{Introductions, new_password};
pub use self::leader::leader;
use self::plan::{Plan, Seen, Situation};
use self::starts::Starts;
use self::tls::Credentials;

const POLL: Duration = Duration::from_millis(50);
/// How often a copy is tried on one barrier. The quorum may be gone, and not give another.
const COPY_TRIES: usize = 3;

/// How to run one member of the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerMember {
    /// Which of `members` this is.
    pub name: String,
    /// Its folder. Only `etcd`, `etcd.*` and `member-starts*` within it are ever deleted or replaced.
    pub dir: PathBuf,
    /// Where it listens for clients.
    pub listen: SocketAddr,
    /// Where it listens for the other members.
    pub peer_listen: SocketAddr,
    /// All the members, this one included. Every member must be given the same ones.
    pub members: Vec<Member>,
    /// Its credentials. Both ports serve only callers with a certificate from the same authority.
    pub tls: TlsFiles,
    /// The etcd to run, if not the one that [`find_etcd`] would choose.
    pub etcd: Option<PathBuf>,
    /// Whether it may help to found a new, empty ledger. Set it for the first start only.
    pub found: bool,
    /// Members that a cold start is not to wait for. Their disks then count as lost, and if more
    /// than a minority are lost or old, acknowledged writes may be too. If they are a majority, the
    /// ledger goes on from what the others have, but only once a person has confirmed that.
    pub presumed_lost: Vec<String>,
    /// If it is set, a member that alone has been absent for this long is presumed lost too. A cold
    /// start then needs no person, but is safe only if at most one other disk is old, damaged or empty.
    pub presume_lost_after: Option<Duration>,
}

/// A member, as others reach it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    /// Letters, digits, `-`, `_` and `.`.
    pub name: String,
    /// `host:port` for clients.
    pub client_address: String,
    /// `host:port` for the other members.
    pub peer_address: String,
}

/// The PEM files of one certificate, which serves as server, peer and client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TlsFiles {
    /// The authority that signed every certificate.
    pub authority: PathBuf,
    /// The certificate, which names the hosts of all the members.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

impl From<LedgerSecrets> for TlsFiles {
    fn from(LedgerSecrets { authority, certificate, key }: LedgerSecrets) -> Self {
        Self { authority, certificate, key }
    }
}

impl LedgerMember {
    /// Waits until the member may start, and then replaces this process with etcd.
    ///
    /// The `front` is a command that hands one more argument to [`front()`].
    /// It blocks, and must not be called from async code.
    pub fn run(self, front: Command) -> Result<Infallible> {
        hang_up::ignore();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(Error::internal)?;
        let (me, disk) = (self.me()?, Disk::at(&self.dir)?);
        let mut etcd = etcd::command(&self, me, &disk)?;
        let (password, starts) = (new_password(), Arc::new(Starts::waiting(&self)));
        let found = runtime.block_on(self.prepare(me, &password, &starts, &disk, &mut etcd))?;
        // This frees the peer port. A name look-up that hangs is not worth waiting for.
        runtime.shutdown_background();
        // No write of ours may be under way when the front takes over, which tries again if this fails.
        let _ = starts.store();
        front::start(&Self { found, ..self }, password, starts.report(), front, &mut etcd)?;
        let cause = etcd.exec();
        Err(invalid!("cannot run {} ({cause}); check the path", etcd.get_program().display()))
    }

    /// Returns once it is safe to run `etcd` on the disk, and says whether that is to found a ledger.
    async fn prepare(
        &self,
        me: &Member,
        password: &str,
        starts: &Arc<Starts>,
        disk: &Disk,
        etcd: &mut Command,
    ) -> Result<bool> {
        let credentials = Credentials::read(&self.tls)?;
        let others = Others::connect(self, me, &credentials).await?;
        let introductions =
            Arc::new(Introductions::new(self, password, &credentials, starts.clone())?);
        let census = Census::open(self, me, &credentials, disk, introductions.clone()).await?;
        let mut last_reason = String::new();
        let mut absence = Absence::new(self.presume_lost_after);
        let mut consent = Consent::in_folder(&self.dir);
        let mut is_recognised = false;
        loop {
            let was_just_recognised = std::mem::take(&mut is_recognised);
            census.retry_disk(me, disk)?;
            let members = &census.take().await?;
            starts.recall(census.has_a_ledger());
            let Self { name, found, presumed_lost, .. } = self;
            let overdue = absence.overdue(members, Instant::now());
            let overdue = overdue.as_deref();
            let (may_found, consent_file) = (*found, consent.awaited_file());
            let situation =
                Situation { name, may_found, presumed_lost, consent_file, overdue, members };
            let awaited = match situation.plan() {
                Plan::Found(_) | Plan::Resume | Plan::LendVote if !was_just_recognised => {
                    match introductions.be_recognised_by_all(members).await {
                        // The plan is made again, now that no earlier process can change the facts.
                        Ok(()) => {
                            is_recognised = true;
                            continue;
                        }
                        Err(obstacle) => format!("the others to know of this start ({obstacle})"),
                    }
                }
                Plan::Found(token) => {
                    self.say("founding a new ledger");
                    etcd::found(etcd, &token);
                    return disk.wipe().map(|()| true);
                }
                Plan::CatchUp => {
                    match self.catch_up(&census, &introductions, &others, disk).await {
                        Ok(()) => return disk.adopt().map(|()| false),
                        Err(obstacle) => format!("a copy of the ledger ({obstacle})"),
                    }
                }
                Plan::Resume | Plan::LendVote
                    if others.may_send_as_leader(census.end_of_log()).await =>
                {
                    "the leader to step down".into()
                }
                Plan::LendVote => match census.identity(me).await {
                    Some(identity) => {
                        self.warn("most disks are presumed lost; the ledger goes on from the rest");
                        disk.prepare_empty(identity)?;
                        return disk.adopt().map(|()| false);
                    }
                    None => "the running members to agree on who this one is".into(),
                },
                Plan::Resume => {
                    if let Some(lost) = overdue {
                        self.warn(&format!("presuming {lost} lost, by --presume-lost-after"));
                    }
                    self.say("no quorum is running; starting from this disk, one of the newest");
                    return Ok(false);
                }
                Plan::Disown => {
                    self.warn("this database differs from the others', and will be replaced");
                    census.publish(Seen::Damaged);
                    continue;
                }
                Plan::Wait(awaited) => awaited,
            };
            let states = members.iter().map(|(name, seen)| format!("{name} is {seen}"));
            let reason =
                format!("waiting for {awaited} ({})", states.collect::<Vec<_>>().join(", "));
            if reason != last_reason {
                self.say(&reason);
            }
            last_reason = reason;
            tokio::time::sleep(POLL).await;
        }
    }

    async fn catch_up(
        &self,
        census: &Census<'_>,
        introductions: &Introductions,
        others: &Others,
        disk: &Disk,
    ) -> Result<()> {
        // Every try has the others write, and read their whole databases, so none is made in vain.
        disk.probe().map_err(|cause| Error::writing(&self.dir, &cause))?;
        // The barrier must be made without the help of a machine that this one replaces.
        introductions.be_recognised_by_a_quorum(census.is_blank()).await?;
        // A cold start must count this member as running from before its barrier, or it could
        // start one member more than a bare quorum.
        let before = census.publish(Seen::CatchingUp);
        let catch_up = async {
            let barrier = others.commit_barrier().await?;
            self.say("a quorum is running; taking a copy of the ledger");
            for _ in 1..COPY_TRIES {
                if others.copy(barrier, disk).await.is_ok() {
                    return Ok(());
                }
                tokio::time::sleep(POLL).await;
            }
            others.copy(barrier, disk).await
        };
        catch_up.await.inspect_err(|_| drop(census.publish(before)))
    }

    fn me(&self) -> Result<&Member> {
        for (place, Member { name, .. }) in self.members.iter().enumerate() {
            let plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
            let repeated = self.members[..place].iter().any(|earlier| earlier.name == *name);
            if name.is_empty() || !name.chars().all(plain) || repeated {
                return Err(invalid!(
                    "{name:?} cannot name a ledger member; give each its own name, of letters, digits, '-', '_' and '.'"
                ));
            }
        }
        let named = |name: &String| {
            let member = self.members.iter().find(|member| member.name == *name);
            member
                .ok_or_else(|| invalid!("{name} is not among the ledger's members; list them all"))
        };
        self.presumed_lost.iter().try_for_each(|name| named(name).map(drop))?;
        named(&self.name)
    }

    fn say(&self, news: &str) {
        tracing::info!(member = self.name, "{news}");
    }

    fn warn(&self, news: &str) {
        tracing::warn!(member = self.name, "{news}");
    }
}

fn url(address: impl std::fmt::Display) -> String {
    format!("https://{address}")
}
