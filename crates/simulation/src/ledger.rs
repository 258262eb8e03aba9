//! The ledger's five members, which are the production code on simulated disks and links.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::BoxFuture;
use skyweave_consensus::{
    Client, Failure, Link, Member, MemoryDisk, Reply, Request, Settings, Tuning,
};
use skyweave_ledger::{Position, ReplicatedLog};

use crate::checkers;
use crate::setup::{Host, LEDGER_MEMBERS};
use crate::world::World;

/// Five times the real one, for heartbeats would otherwise be most of a run's work.
pub(crate) const TICK_MS: u64 = 100;

const TUNING: Tuning = Tuning {
    tick: Duration::from_millis(TICK_MS),
    file_bytes: 32 << 10,
    piece_bytes: 8 << 10,
    scrub_every: Duration::from_secs(5),
};

/// One member's machine.
#[derive(Default)]
pub(crate) struct Machine {
    pub(crate) disk: MemoryDisk,
    pub(crate) member: Option<Arc<Member>>,
    /// Whether its disk is old or empty, and it has not voted since.
    pub(crate) is_spoiled: bool,
    /// Its disk as it once was.
    pub(crate) copy: MemoryDisk,
}

/// Makes a member on its machine's disk, and gives its work, which must never end.
pub(crate) fn start(world: &Arc<World>, place: usize) -> BoxFuture<'static, ()> {
    let settings = Settings {
        names: (0..LEDGER_MEMBERS).map(|place| Host::Member(place).to_string()).collect(),
        place,
        machine: 0,
        may_found: world.history.lock().state.position == Position(0),
        presumed_lost: Vec::new(),
        presume_lost_after: None,
        seed: world.dice.id(),
        heritage: None,
        tuning: if world.setup.is_punctual {
            Tuning { tick: Tuning::default().tick, ..TUNING }
        } else {
            TUNING
        },
    };
    let machine = &mut world.ledger.lock()[place];
    let disk = Arc::new(machine.disk.clone());
    let member = Member::new(settings, links(world, Host::Member(place)), disk);
    machine.member = Some(member.clone());
    async move { member.run().await }.map(|cause| tracing::error!("{cause}")).boxed()
}

/// The production log, over the members as `from` reaches them.
pub(crate) fn log(world: &Arc<World>, from: Host) -> ReplicatedLog {
    Client::new(links(world, from), world.dice.id(), TUNING).into()
}

fn links(world: &Arc<World>, from: Host) -> Vec<Arc<dyn Link>> {
    let link =
        |place| Wire { world: world.clone(), from, place, name: Host::Member(place).to_string() };
    (0..LEDGER_MEMBERS).map(|place| Arc::new(link(place)) as _).collect()
}

struct Wire {
    world: Arc<World>,
    from: Host,
    place: usize,
    name: String,
}

impl Wire {
    /// Finds the member when a message arrives, by which time it may have been started again.
    fn finder(&self) -> impl FnOnce() -> Option<Arc<Member>> + use<> {
        let (world, place) = (self.world.clone(), self.place);
        move || world.ledger.lock()[place].member.clone()
    }
}

#[async_trait]
impl Link for Wire {
    fn name(&self) -> &str {
        &self.name
    }

    async fn call(&self, request: &Request) -> Reply {
        let (to, find, request) = (Host::Member(self.place), self.finder(), request.clone());
        if self.world.network.lock().silent.contains(&to) && self.world.dice.one_in(2) {
            return Err(Failure::Refused("connection refused".into()));
        }
        let caller = Arc::new(());
        let (world, waiting) = (self.world.clone(), Arc::downgrade(&caller));
        let serve = async move {
            let (member, is_proposal) = (find()?, request.is_proposal());
            let late_copies = member.late_copies();
            let reply = member.answer(request).await;
            if is_proposal && member.late_copies() > late_copies {
                world.trace.count("late copies of proposals", 1);
            } else if is_proposal && reply.is_ok() && waiting.strong_count() == 0 {
                world.trace.count("proposals that outlasted their calls", 1);
            }
            Some(reply)
        };
        let reply = self.world.call(self.from, to, serve).await;
        reply.unwrap_or_else(|| Err(Failure::Lost("connection reset".into())))
    }

    fn send(&self, request: Request) {
        let find = self.finder();
        let deliver = move || find().into_iter().zip([request]).for_each(|(of, it)| of.receive(it));
        self.world.send(self.from, Host::Member(self.place), deliver);
    }
}

/// Shows the checkers what a member has just learned to be committed, before its word can arrive anywhere.
pub(crate) fn follow(world: &World, place: usize) {
    let Some(member) = world.ledger.lock()[place].member.clone() else { return };
    let after = {
        let mut history = world.history.lock();
        // The old disks begin a new epoch just after all that they had.
        if let Some(last_kept) = &mut history.last_kept
            && let Some(began) = member.status().and_then(|status| status.epoch_began())
        {
            *last_kept = Position(began).min(*last_kept);
        }
        history.last_kept.unwrap_or(history.state.position)
    };
    for (position, bytes) in member.committed_after(after.0) {
        if !checkers::rollback::on_append(world) {
            world.record(Position(position), &skyweave_ledger::expanded(bytes));
        }
    }
    let machine = &mut world.ledger.lock()[place];
    machine.is_spoiled = machine.is_spoiled && !member.status().is_some_and(|of| of.is_voting());
}
