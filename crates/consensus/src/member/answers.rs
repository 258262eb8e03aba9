//! Answering requests. Those of other members are here, and those of clients in `serving.rs`.

use std::cmp::Reverse;

use protobuf::Message as _;
use raft::eraftpb::{Message, MessageType};

use super::Member;
use super::allowance::appended_by;
use super::waiting::PATIENCE;
use crate::log::page;
use crate::protocol::{Answer, Ask, Copy, Failure, Reply, Request, Said, Wanted, refused};
use crate::record::{Identity, Mark};

/// How many pieces' worth of slots are copied in one answer.
const PIECES_IN_A_COPY: usize = 4;
/// A follower takes no more entries while its disk is this many pieces' worth behind its memory.
const MOST_UNSAVED_PIECES: usize = 128;

impl Member {
    /// Answers a request. Whoever carries it must have checked that its sender may ask this.
    pub async fn answer(&self, request: Request) -> Reply {
        let rationed = appended_by(&request.0);
        let mut said = match request.0 {
            Ask::Propose(proposal) => self.propose(proposal, false).await,
            Ask::Forwarded(proposal) => self.propose(proposal, true).await,
            // A client that begins needs the newest checkpoint, of which only the leader is sure.
            Ask::Read { seen: Some(seen), wanted: wanted @ Wanted::Between(1.., through) }
                if through <= seen.head =>
            {
                self.read_committed(seen, wanted).await
            }
            Ask::Read { seen, wanted } => self.read(seen, wanted).await,
            Ask::Follow { seen, after, wanted } => self.follow(seen, after, wanted).await,
            Ask::Piece(mark) => self.piece(mark).await,
            Ask::Confirm { ledger } => self.confirm_for_a_follower(ledger).await,
            Ask::Copy { ledger, marks, pledged } => self.give_copy(ledger, marks, pledged),
            Ask::Vouch { place, identity } => self.vouch(place, identity).await,
            Ask::Admit { place, old, new, occupant } => self.admit(place, old, new, occupant).await,
            other => self.answer_about_itself(other).await,
        }?;
        rationed.into_iter().for_each(|rationed| self.ration(rationed, &mut said));
        Ok(Answer(said))
    }

    /// Takes a request that has no reply, as [`Link::send`](crate::Link::send) sends it.
    pub fn receive(&self, request: Request) {
        let Ask::Raft { ledger, epoch, from, message, commit_time } = request.0 else { return };
        let Ok(message) = Message::parse_from_carllerche_bytes(&message) else { return };
        let core = &mut *self.core.lock();
        let most_bytes = MOST_UNSAVED_PIECES * self.settings.tuning.piece_bytes;
        let has_room = core.disk.is_writable() && core.disk.unsaved_bytes(core.log()) < most_bytes;
        if message.msg_type == MessageType::MsgAppend && !has_room {
            // The entries would only pile up in memory. The leader sends them again.
            return;
        }
        if let Some(running) = core.running_mut()
            && (running.log().ledger, running.roster.epoch) == (Some(ledger), epoch)
            && from < self.links.len()
        {
            running.receive(from, message, commit_time);
            self.stirred.notify_one();
        }
    }

    pub(super) async fn answer_about_itself(&self, ask: Ask) -> Result<Said, Failure> {
        match ask {
            Ask::Status => {}
            Ask::Pledge { identity, pledge, is_outdated } => {
                self.pledge(identity, pledge, is_outdated).await?;
            }
            _ => return refused("that request has no answer"),
        }
        self.status().map_or(refused("it is starting"), |status| Ok(Said::Status(status.into())))
    }

    fn give_copy(
        &self,
        ledger: u64,
        mut marks: Vec<Mark>,
        pledged: Option<u32>,
    ) -> Result<Said, Failure> {
        let core = self.core.lock();
        let Some(running) = core.running().filter(|_| core.log().ledger == Some(ledger)) else {
            return refused("it is not running");
        };
        let log = running.log();
        let committed = log.view.applied;
        // Those who begin an epoch need the founder's log before any of it is known to be committed.
        let may_copy = running.is_serving() || pledged == Some(running.roster.epoch);
        marks.sort_unstable_by_key(|mark| Reverse(mark.index));
        marks.retain(|mark| mark.index <= running.applied);
        if !may_copy || running.applied < log.base.needs || marks.is_empty() {
            return refused("it has yet to catch up");
        }
        let shared = marks.into_iter().find(|mark| log.has(*mark));
        let after = shared.unwrap_or(log.base.mark);
        let later = log.slots_after(after.index).take_while(|of| of.mark.index <= running.applied);
        let most_bytes = PIECES_IN_A_COPY * self.settings.tuning.piece_bytes;
        let slots = Vec::from_iter(page(later, most_bytes).cloned());
        let is_all = after.index + slots.len() as u64 == running.applied;
        let (base, roster) = (shared.is_none().then(|| log.base.clone()), running.roster.clone());
        Ok(Said::Copy(
            Copy { base, after, slots, committed, roster: is_all.then_some(roster) }.into(),
        ))
    }

    async fn vouch(&self, place: usize, identity: Identity) -> Result<Said, Failure> {
        let Some(link) = self.links.get(place) else { return refused("there is no such member") };
        let is_there = async || {
            let status = self.status_of(place, Ask::Status, PATIENCE).await;
            status.is_some_and(|status| status.identity == identity)
        };
        if is_there().await {
            return Ok(Said::Vouched(true));
        }
        link.reconnect();
        Ok(Said::Vouched(is_there().await))
    }
}
