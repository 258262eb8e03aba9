//! A model of five members of etcd, with the faults that real ones have shown.
//!
//! Consensus is taken for granted: there is one true copy of the keys, which a member can change
//! while it is in touch with a majority. Each member also has its own copy, which may be old.

mod keys;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use skyweave_ledger::etcd_protocol::{Answer, EtcdMember, Failure, Operation, Range, Transaction};
use skyweave_ledger::{EtcdLog, Log, Position};
use tokio::time::sleep;

pub(crate) use self::keys::Keys;
use crate::checkers;
use crate::setup::{ETCD_MEMBERS, Host};
use crate::world::World;

const PREFIX: &str = "sky";

#[derive(Default)]
pub(crate) struct Etcd {
    pub(crate) keys: Keys,
    pub(crate) copies: [Keys; ETCD_MEMBERS],
    pub(crate) lags_until_ms: [u64; ETCD_MEMBERS],
    pub(crate) leaderless_until_ms: u64,
}

impl Etcd {
    /// Compaction forgets the last revisions if they hold nothing but deletions (etcd#17780).
    pub(crate) fn crash_in_compaction(&mut self) {
        let written = self.keys.values.values().map(|(_, revision)| *revision);
        self.keys.revision = written.max().unwrap_or(0);
    }
}

/// The production log, over the members as `from` reaches them.
pub(crate) fn log(world: &Arc<World>, from: Host) -> EtcdLog {
    let member = |number| {
        let name = Host::Etcd(number).to_string();
        Arc::new(Member { world: world.clone(), from, number, name }) as _
    };
    EtcdLog::over((0..ETCD_MEMBERS).map(member).collect(), PREFIX).with_identity(world.dice.id())
}

#[derive(Clone)]
struct Member {
    world: Arc<World>,
    from: Host,
    number: usize,
    name: String,
}

impl Member {
    fn has_leader(&self) -> bool {
        let (network, now_ms) = (self.world.network.lock(), self.world.trace.now_ms());
        let here = Host::Etcd(self.number);
        let is_in_touch = |&other: &Host| {
            !(network.silent.contains(&other)
                || network.is_cut(here, other, now_ms)
                || network.is_cut(other, here, now_ms))
        };
        (0..ETCD_MEMBERS).map(Host::Etcd).filter(is_in_touch).count() > ETCD_MEMBERS / 2
            && self.world.etcd.lock().leaderless_until_ms <= now_ms
    }

    fn own_copy(&self) -> Keys {
        let has_leader = self.has_leader();
        let etcd = &mut *self.world.etcd.lock();
        if has_leader && etcd.lags_until_ms[self.number] <= self.world.trace.now_ms() {
            etcd.copies[self.number] = etcd.keys.clone();
        } else if etcd.copies[self.number].revision < etcd.keys.revision {
            self.world.trace.count("stale reads of etcd", 1);
        }
        etcd.copies[self.number].clone()
    }

    async fn serve(self, transaction: Transaction) -> Result<Answer, Failure> {
        let mut operations = transaction.then.iter().chain(&transaction.otherwise);
        if operations.all(|operation| matches!(operation, Operation::Get(_))) {
            // A read that calls itself linearizable may be stale all the same (etcd#20418).
            return Ok(self.own_copy().apply(&transaction));
        }
        let world = self.world.clone();
        let has_leader = self.has_leader();
        if !has_leader && !world.dice.one_in(8) {
            return Err(Failure::Refused("etcdserver: no leader".into()));
        }
        if has_leader && !world.is_unlucky("transactions timed out") {
            return Ok(self.apply(&transaction));
        }
        tokio::spawn(async move {
            let late_ms = world.dice.of_any_scale(1..3 * world.setup.lease_ms());
            sleep(Duration::from_millis(late_ms)).await;
            if self.has_leader() && self.apply(&transaction).passed {
                world.trace.count("transactions applied late", 1);
            }
        });
        Err(Failure::Lost("etcdserver: request timed out".into()))
    }

    fn apply(&self, transaction: &Transaction) -> Answer {
        let answer = self.world.etcd.lock().keys.apply(transaction);
        let writes = |name: &str| {
            let is_put = |operation: &Operation| match operation {
                Operation::Put { key, .. } => key.contains(name),
                _ => false,
            };
            answer.passed && transaction.then.iter().any(is_put)
        };
        self.world.trace.count("folds", writes("/manifest").into());
        if writes("/entries/") {
            follow(&self.world, Position(answer.revision));
        }
        answer
    }

    async fn call(
        &self,
        serve: impl Future<Output = Result<Answer, Failure>> + Send + 'static,
    ) -> Result<Answer, Failure> {
        let to = Host::Etcd(self.number);
        if self.world.network.lock().silent.contains(&to) && self.world.dice.one_in(2) {
            return Err(Failure::Refused("connection refused".into()));
        }
        let answer = self.world.call(self.from, to, serve.map(Some)).await;
        answer.unwrap_or_else(|| Err(Failure::Lost("connection reset".into())))
    }
}

#[async_trait]
impl EtcdMember for Member {
    fn name(&self) -> &str {
        &self.name
    }

    async fn transact(&self, transaction: &Transaction) -> Result<Answer, Failure> {
        self.call(self.clone().serve(transaction.clone())).await
    }

    async fn read(&self, ranges: &[Range]) -> Result<Answer, Failure> {
        let is_checkpoint = |range: &Range| !range.keys_only && range.start.contains("/chunks/");
        self.world.trace.count("checkpoints loaded", ranges.iter().any(is_checkpoint).into());
        let (member, ranges) = (self.clone(), ranges.to_vec());
        self.call(async move { Ok(member.own_copy().pages(&ranges)) }).await
    }
}

/// The true keys, which are read at once and never changed.
#[async_trait]
impl EtcdMember for Keys {
    fn name(&self) -> &str {
        "the truth"
    }

    async fn transact(&self, transaction: &Transaction) -> Result<Answer, Failure> {
        Ok(self.clone().apply(transaction))
    }

    async fn read(&self, ranges: &[Range]) -> Result<Answer, Failure> {
        Ok(self.pages(ranges))
    }
}

/// Shows the checkers an entry at the moment that it lands, before any process can know of it.
fn follow(world: &World, position: Position) {
    if checkers::rollback::on_append(world) {
        return;
    }
    let truth = EtcdLog::over(vec![Arc::new(world.etcd.lock().keys.clone())], PREFIX);
    let after = world.history.lock().state.position;
    let read = tokio::task::unconstrained(truth.read(after, position)).now_or_never();
    let stretch = read.expect("the truth never waits").expect("the truth can be read");
    stretch.entries.iter().for_each(|(position, bytes)| world.record(*position, bytes));
}
