//! One member of the ledger: deciding how it may safely join the others, and then becoming etcd.
//!
//! Raft trusts a member to remember what it acknowledged. A disk that was wiped or rolled back
//! breaks that trust, and an old disk looks just like a good one. So a member that finds a quorum
//! running never uses its disk: it rejoins as a new learner. Only when there is no quorum do disks
//! count, and then the members compare theirs first. `plan.rs` holds the rules.

mod census;
mod disk;
mod etcd;
mod leader;
mod plan;
mod rejoin;
mod tls;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_security::LedgerSecrets;

use self::census::Census;
pub use self::census::voters;
use self::disk::Disk;
pub use self::etcd::find_etcd;
pub use self::leader::leader;
use self::plan::{Plan, Seen, Situation};
use self::rejoin::Others;
use self::tls::Credentials;

const POLL: Duration = Duration::from_millis(50);

/// How to run one member of the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerMember {
    /// Which of `members` this is.
    pub name: String,
    /// Its folder. Only `etcd` and `learner` within it are ever deleted.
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
    /// The certificate, which names this member's hosts.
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
    /// It blocks, and must not be called from async code. To promote a learner it runs this program
    /// again with the same arguments, which must lead to this same call; that process soon exits.
    pub fn run(self) -> Result<Infallible> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(Error::internal)?;
        let me = self.me()?;
        let credentials = Credentials::read(&self.tls)?;
        let others = runtime.block_on(Others::connect(&self, me, &credentials))?;
        let disk = Disk::at(&self.dir)?;
        if let Some(order) = rejoin::promotion_order() {
            runtime.block_on(others.promote(order, &disk))?;
            std::process::exit(0);
        }

        let mut etcd = etcd::command(&self, me, &disk)?;
        let learner =
            runtime.block_on(self.wait_to_start(&credentials, &others, &disk, &mut etcd))?;
        // This frees the peer port. A name look-up that hangs is not worth waiting for.
        runtime.shutdown_background();
        if let Some(learner) = learner {
            rejoin::order_promotion(learner)?;
        }
        let cause = etcd.exec();
        Err(invalid!("cannot run {} ({cause}); check the path", etcd.get_program().display()))
    }

    /// Completes etcd's arguments, and returns the member's id if it is to start as a learner.
    async fn wait_to_start(
        &self,
        credentials: &Credentials,
        others: &Others,
        disk: &Disk,
        etcd: &mut Command,
    ) -> Result<Option<u64>> {
        let mut census = Census::open(self, credentials, disk).await?;
        let configured =
            self.members.iter().map(|member| (member.name.clone(), url(&member.peer_address)));
        let mut last_reason = String::new();
        loop {
            let seen = census.take().await;
            let situation = Situation {
                name: &self.name,
                may_found: self.found && census.all_were_blank(),
                settled: census.is_settled(),
                members: &seen,
            };
            let (mut plan, mut obstacle) = (situation.plan(), String::new());
            if seen.iter().any(|(_, seen)| *seen == Seen::Voter) {
                let rejoin = async {
                    let client = others.leave().await?;
                    plan = Plan::Wait("the others to admit it");
                    census.forget_position();
                    disk.wipe()?;
                    others.add_learner(client).await
                };
                match rejoin.await {
                    Ok(learner) => {
                        self.say("rejoining as a learner, with a fresh disk");
                        etcd::join(etcd, "existing", learner.members);
                        return Ok(Some(learner.id));
                    }
                    Err(error) => obstacle = format!(" ({error})"),
                }
            }
            match plan {
                Plan::Found => {
                    self.say("founding a new ledger");
                    disk.wipe()?;
                    disk.mark_voter()?;
                    etcd::join(etcd, "new", configured);
                    return Ok(None);
                }
                Plan::Resume => {
                    self.say("no quorum is running; starting from this disk, one of the newest");
                    etcd::join(etcd, "existing", configured);
                    return Ok(None);
                }
                Plan::Wait(what) => {
                    let reason = format!("waiting for {what}{obstacle}; members: {seen:?}");
                    if reason != last_reason {
                        self.say(&reason);
                    }
                    last_reason = reason;
                }
            }
            tokio::time::sleep(POLL).await;
        }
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
        self.members.iter().find(|member| member.name == self.name).ok_or_else(|| {
            invalid!("{} is not among the ledger's members; list it with the others", self.name)
        })
    }

    fn say(&self, news: &str) {
        tracing::info!(member = self.name, "{news}");
    }
}

fn url(address: impl std::fmt::Display) -> String {
    format!("https://{address}")
}
