//! Driving the Raft library: its ticks, its messages, and what it asks to have stored.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use protobuf::Message as _;
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, Entry, EntryType,
    HardState, Message, MessageType,
};
use raft::{Config, RaftState, RawNode, SnapshotStatus, StateRole};
use tokio::time::{Instant, sleep_until};

use super::office::{NEVER, Office};
use super::pace::Pace;
use super::rounds::Rounds;
use super::{Core, Member, Seat};
use crate::log::Log;
use crate::protocol::{Ask, Request, RunningStatus};
use crate::record::{Identity, Name, Record, Roster};
use crate::tenancy::Occupant;

const HEARTBEAT_TICKS: usize = 2;
/// A leader that has not heard from a quorum in this many ticks steps down.
const QUORUM_TICKS: usize = 8;
/// The member at the first place stands for election after this many ticks of silence, and each
/// later one after two more. So votes are seldom split, and the library draws no random number.
const ELECTION_TICKS: usize = 10;
/// Bounds what waits for a stuck disk, or for a member that is paused. Raft sends again.
const MOST_MESSAGES: usize = 4096;

pub(super) struct Running {
    node: RawNode<Log>,
    /// The roster after the slot `applied`, through which Raft has the log as committed.
    pub(super) roster: Roster,
    pub(super) applied: u64,
    /// The places of those who have written, which may be newer than the roster.
    places: BTreeMap<Identity, usize>,
    inbox: Vec<Message>,
    /// Proposals that wait to go into the log together.
    queue: Vec<Entry>,
    pub(super) queued: BTreeSet<Name>,
    pub(super) rounds: Rounds,
    /// The bytes that are queued, or that had been put in the log when it was last all committed.
    queued_bytes: usize,
    committed_bytes: VecDeque<(u64, usize)>,
    /// What may be sent once a generation is saved, with the number of Raft's last `Ready` for it.
    held: VecDeque<(u64, u64, Vec<Message>)>,
    /// The context and the result of the last read index.
    pub(super) confirmed: (u64, u64),
    /// The index and term of a slot that the leader has said is committed.
    told_committed: (u64, u64),
    pub(super) pace: Pace,
    pub(super) office: Office,
    /// How many handovers it has begun in a row.
    handovers: usize,
}

/// The leader, as one member knows it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Leader {
    pub(super) place: usize,
    term: u64,
}

impl Running {
    pub(super) fn log(&self) -> &Log {
        self.node.store()
    }

    pub(super) fn log_mut(&mut self) -> &mut Log {
        self.node.mut_store()
    }

    fn place_of(&self, identity: Identity) -> Option<usize> {
        self.roster.place_of(identity).or_else(|| self.places.get(&identity).copied())
    }

    pub(super) fn leader(&self) -> Option<Leader> {
        Some(Leader { place: self.place_of(self.node.raft.leader_id)?, term: self.node.raft.term })
    }

    pub(super) fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// Whether it leads, knows all that earlier leaders committed, and is not handing over.
    pub(super) fn is_in_office(&self) -> bool {
        let raft = &self.node.raft;
        self.is_leader() && raft.apply_to_current_term() && raft.lead_transferee.is_none()
    }

    /// Whether its view is of use to a client: this epoch has committed, and no checkpoint is missing.
    pub(super) fn is_serving(&self) -> bool {
        let log = self.log();
        log.view.applied > self.roster.began && log.view.applied >= log.base.needs
    }

    pub(super) fn status(&self, place: usize) -> RunningStatus {
        let is_settled = self.roster.outgoing.is_none_or(|(changing, _)| changing != place);
        RunningStatus {
            roster: self.roster.clone(),
            applied: self.applied,
            is_voting: is_settled && self.is_serving() && self.leader().is_some(),
            is_leader: self.is_leader(),
        }
    }

    pub(super) fn receive(&mut self, from: usize, message: Message, commit_time: Duration) {
        if message.to == self.node.raft.id && self.inbox.len() < MOST_MESSAGES {
            if self.places.insert(message.from, from).is_none() {
                // Only the latest stranger at each place is remembered.
                self.places.retain(|identity, place| *place != from || *identity == message.from);
            }
            match message.msg_type {
                MessageType::MsgHeartbeat => self.office.hear_leader(commit_time),
                MessageType::MsgHeartbeatResponse => {
                    self.office.hear_follower(message.from, commit_time);
                    if commit_time >= NEVER {
                        self.offer_the_base(message.from);
                    }
                }
                _ => {}
            }
            self.inbox.push(message);
        }
    }

    /// A follower that cannot write rejects no entry, so the library never learns that it is behind
    /// the base. Yet only the base lets it give up the old files that may be filling its disk.
    fn offer_the_base(&mut self, follower: Identity) {
        let base = &self.log().base;
        let index = if base.roster.voters.is_empty() { 0 } else { base.mark.index };
        if self.is_leader()
            && let Some(progress) = self.node.raft.mut_prs().get_mut(follower)
            && progress.matched < index
        {
            progress.become_probe();
        }
    }

    /// How many bytes have been proposed and are not yet committed.
    pub(super) fn backlog_bytes(&self) -> usize {
        let oldest = self.committed_bytes.front().map_or(self.log().bytes_put, |(_, bytes)| *bytes);
        self.queued_bytes + self.log().bytes_put - oldest
    }

    #[cfg(test)]
    pub(super) fn last_unsaved_ready(&self) -> Option<u64> {
        self.held.back().map(|(_, number, _)| *number)
    }

    pub(super) fn enqueue(&mut self, name: Name, record: &Record, data: Bytes) {
        self.queued_bytes += data.len();
        self.queued.insert(name);
        self.rounds.note_client(name.0);
        self.queue.push(Entry { context: record.encode(), data, ..Entry::default() });
    }

    pub(super) fn read_index(&mut self, context: u64) {
        self.rounds.begin_read_index();
        self.node.read_index(context.to_le_bytes().into());
    }

    /// Takes note of a committed slot, as the library would if the leader had told it. Says whether that is news.
    pub(super) fn hear_of_commit(&mut self, index: u64, term: u64) -> bool {
        let known = self.told_committed;
        self.told_committed = known.max((index, term));
        self.told_committed != known
    }

    /// The term of the slot at `index`, or 0 if that has been cut away.
    pub(super) fn term_at(&self, index: u64) -> u64 {
        self.node.raft.raft_log.term(index).unwrap_or(0)
    }

    pub(super) fn is_changing(&self) -> bool {
        self.node.raft.has_pending_conf() || self.roster.outgoing.is_some()
    }

    /// Begins one joint change. [`Self::feed`] ends it, under this leader or the next.
    pub(super) fn swap(&mut self, place: usize, identity: Identity, occupant: Occupant) {
        let single =
            |change_type, node_id| ConfChangeSingle { change_type, node_id, ..Default::default() };
        let changes = vec![
            single(ConfChangeType::RemoveNode, self.roster.voters[place]),
            single(ConfChangeType::AddNode, identity),
        ];
        let transition = ConfChangeTransition::Explicit;
        let change = ConfChangeV2 { transition, changes: changes.into(), ..Default::default() };
        let record = Record::Swap { place, identity, occupant };
        let _ = self.node.propose_conf_change(record.encode().into(), change);
    }

    /// Hands the library all that has come since it was last asked for its orders. If proposals
    /// are left to wait for the next round, this says until when.
    fn feed(&mut self) -> Option<Instant> {
        // What it refuses is from an identity that it does not know, or is for a leader that it is not.
        for message in self.inbox.drain(..) {
            let _ = self.node.step(message);
        }
        if let (index, term @ 1..) = self.told_committed {
            // This does nothing until the log has that very slot.
            self.node.raft.raft_log.maybe_commit(index, term);
        }
        let next_round = self.rounds.next();
        if next_round.is_some() && !self.queue.is_empty() && self.is_in_office() {
            return next_round;
        } else if !self.queue.is_empty() && self.is_leader() {
            self.rounds.begin();
            let (msg_type, from) = (MessageType::MsgPropose, self.node.raft.id);
            let entries = std::mem::take(&mut self.queue).into();
            let _ = self.node.step(Message { msg_type, from, entries, ..Message::default() });
        }
        self.queue.clear();
        self.queued.clear();
        self.queued_bytes = 0;
        None
    }

    fn tick(&mut self, ticks: u32) {
        let log = &self.node.raft.raft_log;
        // The library would look for changes of voters among slots that have been cut away.
        let is_restoring = log.applied < self.log().base.mark.index;
        if ticks.is_multiple_of(self.pace.ticks()) && !is_restoring {
            self.node.tick();
        }
        if self.pace.ticks() > 1 && ticks.is_multiple_of(HEARTBEAT_TICKS as u32) {
            self.node.ping();
        }
    }

    /// Hands over if another should lead. Says whether this was the first try.
    fn give_way_if_outdone(&mut self) -> bool {
        let raft = &self.node.raft;
        let is_behind = raft.raft_log.committed > raft.raft_log.persisted;
        let mut successors = self.office.successors(is_behind);
        if successors.is_empty() || !self.is_leader() {
            self.handovers = 0;
            return false;
        } else if raft.lead_transferee.is_some() {
            return false;
        }
        // The follower that has the most may have just died, so each gets its turn.
        successors.sort_by_key(|other| Reverse(raft.prs().get(*other).map(|it| it.matched)));
        self.node.transfer_leader(successors[self.handovers % successors.len()]);
        self.handovers += 1;
        self.handovers == 1
    }

    fn apply(&mut self, entry: &Entry) {
        self.applied = entry.index;
        if entry.entry_type == EntryType::EntryConfChangeV2 {
            let change = ConfChangeV2::parse_from_bytes(&entry.data).ok();
            let change = change.and_then(|change| self.node.apply_conf_change(&change).ok());
            #[allow(clippy::expect_used, reason = "to go on could count the wrong votes")]
            let record =
                change.and(Record::decode(&entry.context)).expect("a committed change fits");
            self.roster.apply(entry.index, &record);
        }
    }
}

impl Member {
    /// Starts the library on the log, which it is to take as committed through `applied`.
    pub(super) fn start_raft(
        &self,
        core: &mut Core,
        roster: Roster,
        applied: u64,
    ) -> raft::Result<()> {
        let election_ticks = ELECTION_TICKS + 2 * self.settings.place;
        let config = Config {
            id: core.identity,
            applied,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: QUORUM_TICKS,
            min_election_tick: election_ticks,
            max_election_tick: election_ticks + 1,
            max_size_per_msg: self.settings.tuning.piece_bytes as u64,
            max_inflight_msgs: 64,
            check_quorum: true,
            pre_vote: true,
            // A follower hears of a commit with the next message, or when it confirms a read.
            skip_bcast_commit: true,
            ..Config::default()
        };
        let mut log = std::mem::take(core.log_mut());
        let hard_state = HardState { term: log.end().term, commit: applied, ..Default::default() };
        log.start = RaftState::new(hard_state, roster.to_conf_state());
        let node = RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))?;
        core.seat = Seat::Running(Box::new(Running {
            node,
            roster,
            applied,
            places: BTreeMap::new(),
            inbox: Vec::new(),
            queue: Vec::new(),
            queued: BTreeSet::new(),
            rounds: Rounds::default(),
            queued_bytes: 0,
            committed_bytes: VecDeque::new(),
            held: VecDeque::new(),
            confirmed: (0, 0),
            told_committed: (0, 0),
            pace: Pace::default(),
            office: Office::default(),
            handovers: 0,
        }));
        self.changed.notify_waiters();
        Ok(())
    }

    /// Returns once this member has left Raft.
    pub(super) async fn drive(&self) {
        let (tick, mut ticks) = (self.settings.tuning.tick, 0_u32);
        let mut next_tick = std::pin::pin!(sleep_until(Instant::now() + tick));
        let mut next_round = None;
        loop {
            tokio::select! {
                biased;
                () = &mut next_tick => {}
                () = sleep_until(next_round.unwrap_or_else(Instant::now)), if next_round.is_some() => {}
                () = self.stirred.notified() => {}
            }
            let core = &mut *self.core.lock();
            let save_time = core.disk.save_time();
            let Some(running) = core.running_mut() else { return };
            running.office.save_time = save_time;
            // If this process is short of time, those that it waits for may well be too.
            let late_ticks = next_tick.deadline().elapsed().div_duration_f32(tick) as u32;
            running.pace.remember(late_ticks);
            next_round = running.feed();
            self.obey(core);
            if next_tick.is_elapsed() {
                // After a pause there is one tick, and not all that were missed.
                next_tick.as_mut().reset(Instant::now() + tick);
                ticks = ticks.wrapping_add(1);
                if let Some(running) = core.running_mut() {
                    running.tick(ticks);
                    if running.give_way_if_outdone() {
                        self.warn("another member would commit much sooner; handing over to it");
                    }
                }
                self.obey(core);
            }
            if core.running().is_some_and(|running| !running.roster.has(core.identity)) {
                self.warn("another process has taken this member's place");
                self.renew(core);
            }
            self.changed.notify_waiters();
        }
    }

    /// Does all that the library asks for.
    fn obey(&self, core: &mut Core) {
        let Core { seat: Seat::Running(running), disk, .. } = core else { return };
        loop {
            let saved =
                if planted!(AcknowledgesUnsaved) { u64::MAX } else { disk.saved.generation };
            while let Some((_, number, messages)) = running.held.pop_front_if(|of| of.0 <= saved) {
                running.node.on_persist_ready(number);
                self.send(running, messages);
            }
            let log = &running.node.raft.raft_log;
            if log.applied < running.applied && running.applied <= log.persisted {
                running.node.advance_apply_to(running.applied);
            }
            let raft = &running.node.raft;
            if running.roster.outgoing.is_some()
                && running.is_in_office()
                && !raft.has_pending_conf()
            {
                let settle = Record::Settle.encode().into();
                let _ = running.node.propose_conf_change(settle, ConfChangeV2::default());
            }
            if !disk.is_writable() {
                // The library keeps a note of every `Ready` until the disk has caught up. So
                // heartbeats bypass it, and what would have to wait for the disk is dropped.
                let mut messages = std::mem::take(&mut running.node.raft.msgs);
                messages.retain(|message| running.is_leader() || needs_no_disk(message));
                self.send(running, messages);
            }
            if !running.node.has_ready() {
                return;
            }

            let mut ready = running.node.ready();
            let base_before = running.log().base.needs;
            let is_changed = !ready.snapshot().is_empty() || !ready.entries().is_empty();
            self.send(running, ready.take_messages());
            if !ready.snapshot().is_empty() {
                #[allow(clippy::expect_used, reason = "the library has already dropped its log")]
                let base =
                    postcard::from_bytes(&ready.snapshot().data).expect("a leader sends a base");
                running.log_mut().restore(base);
                running.roster = running.log().base.roster.clone();
                running.applied = running.log().base.mark.index;
            }
            let bytes_before = running.log().bytes_put;
            ready.take_entries().into_iter().for_each(|entry| running.log_mut().put_entry(entry));
            if is_changed {
                // What a later leader has overwritten will never be committed, and is no backlog.
                let last = running.log().last().index;
                while running.committed_bytes.pop_back_if(|(index, _)| *index >= last).is_some() {}
                running.committed_bytes.push_back((last, bytes_before));
            }
            ready.take_committed_entries().iter().for_each(|entry| running.apply(entry));
            for state in ready.take_read_states() {
                let context = state.request_ctx.try_into().map_or(0, u64::from_le_bytes);
                running.confirmed = (context, state.index);
            }
            let (at_once, later) =
                ready.take_persisted_messages().into_iter().partition(needs_no_disk);
            self.send(running, at_once);
            let number = ready.number();
            running.node.advance_append_async(ready);

            let applied = running.applied;
            while running.committed_bytes.pop_front_if(|(index, _)| *index <= applied).is_some() {}
            // What the founder had is not known to be on a quorum until this epoch has committed.
            if applied > running.roster.began {
                running.log_mut().apply_through(applied);
            }
            if is_changed || running.log().base.needs != base_before {
                disk.generation += 1;
                self.unsaved.notify_one();
            }
            let earlier = running.held.pop_back_if(|held| held.0 == disk.generation);
            let mut messages = earlier.map_or(Vec::new(), |held| held.2);
            messages.extend::<Vec<_>>(later);
            messages.truncate(MOST_MESSAGES);
            running.held.push_back((disk.generation, number, messages));
        }
    }

    fn send(&self, running: &mut Running, messages: Vec<Message>) {
        let (ledger, epoch) = (running.log().ledger.unwrap_or(0), running.roster.epoch);
        let from = self.settings.place;
        let commit_time = running.office.commit_time(running.is_leader());
        for message in messages {
            if message.msg_type == MessageType::MsgSnapshot {
                // It is as small as any other message, and is sent again if it is lost.
                running.node.report_snapshot(message.to, SnapshotStatus::Finish);
            }
            let place = running.place_of(message.to).filter(|place| *place != from);
            if let Some((place, bytes)) = place.zip(message.write_to_bytes().ok()) {
                self.links[place].send(Request(Ask::Raft {
                    ledger,
                    epoch,
                    from,
                    message: bytes.into(),
                    commit_time,
                }));
            }
        }
    }
}

/// No vote is ever stored, so only what speaks of the log has to wait for the disk.
fn needs_no_disk(message: &Message) -> bool {
    use MessageType::{MsgHeartbeatResponse, MsgRequestPreVoteResponse, MsgRequestVoteResponse};
    matches!(
        message.msg_type,
        MsgHeartbeatResponse | MsgRequestVoteResponse | MsgRequestPreVoteResponse
    )
}
