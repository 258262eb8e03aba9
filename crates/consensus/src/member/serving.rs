//! What needs a leader: proposals, reads and admissions. Any member takes them, and a follower
//! passes on to the leader no more than it must.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::running::{Leader, Running};
use super::waiting::{LONG_PATIENCE, PATIENCE};
use super::{Core, Member};
use crate::log::Log;
use crate::protocol::{Ask, Failure, News, Outcome, Proposal, Said, Seen, Value, Wanted, refused};
use crate::record::{Content, Identity, Mark, Record};
use crate::run::Run;
use crate::tenancy::Occupant;

/// A request waits this long for an election, so that it goes on the moment that there is a leader.
pub(crate) const HOLD: Duration = Duration::from_millis(500);
/// A leader that has this much uncommitted refuses more.
const MOST_BACKLOG_BYTES: usize = 64 << 20;
/// This keeps a slot's record about as small as a piece. It allows a value of 16 GiB.
const MOST_PIECES: usize = 1 << 16;

const NOT_RUNNING: &str = "it is waiting to join the others";

impl Member {
    /// The leader, as soon as there is one that can serve.
    async fn leader_by(&self, deadline: Instant) -> Result<Leader, Failure> {
        let found = self.until(|core| match core.running() {
            None => Some(refused(NOT_RUNNING)),
            Some(running) if running.is_leader() && !running.is_in_office() => None,
            // A member whose own place another process leads is about to learn that it is replaced.
            Some(running) => running
                .leader()
                .filter(|of| running.is_leader() || of.place != self.settings.place)
                .map(Ok),
        });
        timeout_at(deadline, found).await.unwrap_or(refused("it knows of no leader"))
    }

    /// Waits until `look` finds something, unless the leader changes first.
    async fn under<T>(
        &self,
        leader: Leader,
        mut look: impl FnMut(&mut Running) -> Option<T>,
    ) -> Result<T, Failure> {
        let found = self.until(|core| {
            let Some(running) = core.running_mut() else { return Some(None) };
            look(running).map(Some).or((running.leader() != Some(leader)).then_some(None))
        });
        let found = timeout(LONG_PATIENCE, found).await;
        let found = found.map_err(|_| Failure::Lost("the members are too slow".into()))?;
        found.ok_or(Failure::Lost("the leader has changed".into()))
    }

    async fn ask_leader(
        &self,
        leader: Leader,
        ask: Ask,
        patience: Duration,
    ) -> Result<Said, Failure> {
        tokio::select! {
            biased;
            said = self.ask(leader.place, ask, patience) => said,
            lost = self.under(leader, |_| None) => lost,
        }
    }

    /// Has the proposal committed. It may be sent to any number of leaders, for each looks for its
    /// name in the log before appending it.
    pub(super) async fn propose(
        &self,
        proposal: Proposal,
        is_forwarded: bool,
    ) -> Result<Said, Failure> {
        check_size(&proposal, self.settings.tuning.piece_bytes)?;
        let (deadline, mut doubt) = (Instant::now() + HOLD, None);
        loop {
            let outcome = match self.leader_by(deadline).await {
                Ok(leader) if leader.place == self.settings.place => {
                    self.propose_here(leader, &proposal, is_forwarded).await
                }
                Ok(_) if is_forwarded => return doubt.map_or(refused("it does not lead"), Err),
                Ok(leader) => {
                    self.ask_leader(leader, Ask::Forwarded(proposal.clone()), LONG_PATIENCE).await
                }
                Err(failure) => return Err(doubt.unwrap_or(failure)),
            };
            match outcome {
                Ok(Said::Proposed { outcome: Outcome::Overtaken | Outcome::OtherRun, .. })
                | Err(Failure::Hopeless(_)) => {
                    return doubt.map_or(outcome, Err);
                }
                Ok(said) => return Ok(said),
                Err(failure) if Instant::now() >= deadline => return Err(doubt.unwrap_or(failure)),
                Err(Failure::Lost(_)) if planted!(TakesDoubtForRefusal) => {}
                Err(lost @ Failure::Lost(_)) => doubt = Some(lost),
                Err(Failure::Refused(_)) => {}
            }
            sleep(self.settings.tuning.tick / 2).await;
        }
    }

    async fn propose_here(
        &self,
        leader: Leader,
        proposal: &Proposal,
        was_forwarded: bool,
    ) -> Result<Said, Failure> {
        let Proposal { name, seen, run, ref content, ref data, wanted } = *proposal;
        let said = |log: &Log, outcome| Said::Proposed {
            outcome,
            news: self.news(log, wanted),
            was_forwarded,
        };
        if self.core.lock().log().view.applied < seen.mark.index {
            // Either this is no longer the leader, or the log has gone back.
            self.catch_up().await?;
        }
        {
            let core = &mut *self.core.lock();
            recognise(core.log(), seen)?;
            let is_fit = |of: &&mut Running| of.is_in_office() && of.leader() == Some(leader);
            let Some(running) = core.running_mut().filter(is_fit) else {
                return refused("it does not lead");
            };
            let log = running.log();
            let is_known = log.index_of(name).is_some() || running.queued.contains(&name);
            if is_known && !planted!(AppendsEveryCopy) {
                // An earlier copy has been appended, and this one only waits for it.
                core.late_copies += 1;
            } else if run.is_some_and(|run| !run.is(Run::of(log))) {
                return Ok(said(log, Outcome::OtherRun));
            } else if seen.head < log.base.trimmed && !planted!(ForgetsWhatWasTrimmed) {
                core.late_copies += 1;
                return Ok(said(core.log(), Outcome::Overtaken));
            } else if !has_own_pieces(log, proposal) {
                // A leader that has been deposed may not have them, and another does.
                return refused("it lacks the pieces of this value");
            } else if matches!(content, Content::Checkpoint { position, .. } if *position > log.view.head())
            {
                return refused("the checkpoint is beyond the newest entry");
            } else if running.backlog_bytes() > MOST_BACKLOG_BYTES {
                return refused("it has too much to commit");
            } else {
                running.enqueue(
                    name,
                    &Record::Proposed { name, content: content.clone() },
                    data.clone(),
                );
                self.stirred.notify_one();
            }
        }
        let has_pieces = matches!(content, Content::Entry { pieces } if !pieces.is_empty());
        let committed = self.under(leader, |running| {
            let log = running.log();
            let index = match log.index_of(name) {
                None if running.queued.contains(&name) => return None,
                None => return Some(None),
                Some(index) if index > log.view.applied && !planted!(ServesUncommitted) => {
                    return None;
                }
                Some(index) => index,
            };
            Some(match has_pieces && !log.view.has_entry(index) {
                false => Some(said(log, Outcome::Placed(index))),
                true => (index > log.base.trimmed).then(|| said(log, Outcome::Void)),
            })
        });
        committed.await?.ok_or(Failure::Lost("the leader has lost sight of it".into()))
    }

    pub(super) fn news(&self, log: &Log, wanted: Wanted) -> News {
        let most_bytes = self.settings.tuning.piece_bytes;
        let page = match wanted {
            Wanted::After(after) if after >= log.base.trimmed => {
                Some(log.entries_between(after, u64::MAX, most_bytes))
            }
            Wanted::Between(after, through) => Some(log.read(after, through, 4 * most_bytes)),
            Wanted::After(_) | Wanted::Nothing => None,
        };
        let seen =
            Seen { ledger: log.ledger.unwrap_or(0), mark: log.head_mark(), head: log.view.head() };
        News { seen, run: Run::of(log), checkpoint_position: log.view.checkpoint_position(), page }
    }

    pub(super) async fn read(&self, seen: Option<Seen>, wanted: Wanted) -> Result<Said, Failure> {
        self.catch_up().await?;
        let core = self.core.lock();
        if !core.running().is_some_and(Running::is_serving) {
            return refused("it is catching up");
        }
        seen.map_or(Ok(()), |seen| recognise(core.log(), seen))?;
        Ok(Said::Read(self.news(core.log(), wanted)))
    }

    /// A piece is asked for by its checksum, so any member that has it gives the right bytes.
    pub(super) async fn piece(&self, mark: Mark) -> Result<Said, Failure> {
        let look = |core: &mut Core| {
            let (log, is_running) = (core.log(), core.running().is_some());
            let slot = log.slot(mark.index).filter(|slot| slot.mark == mark);
            let value =
                slot.map(|of| Value { position: 0, pieces: Vec::new(), data: of.data.clone() });
            match value.is_some() || mark.index <= log.base.mark.index {
                true => Some(Ok(Said::Piece(value))),
                false => (!is_running).then(|| refused(NOT_RUNNING)),
            }
        };
        timeout(HOLD, self.until(look)).await.unwrap_or(refused("it is catching up"))
    }

    /// Waits until this member has applied all that was committed before the call.
    async fn catch_up(&self) -> Result<(), Failure> {
        let (began, index) = (Instant::now(), self.confirm().await?);
        let reached = self.until(|core| match core.running() {
            None => Some(refused(NOT_RUNNING)),
            Some(of) => (of.is_serving() && of.log().view.applied >= index).then(|| {
                core.caught_up_at = core.caught_up_at.max(Some(began));
                Ok(())
            }),
        });
        timeout(PATIENCE, reached).await.unwrap_or(refused("it is catching up"))
    }

    pub(super) async fn confirm_for_a_follower(&self, ledger: u64) -> Result<Said, Failure> {
        let leads = |core: &Core| {
            core.log().ledger == Some(ledger) && core.running().is_some_and(Running::is_leader)
        };
        if !leads(&self.core.lock()) {
            return refused("it does not lead");
        }
        let index = self.confirm().await?;
        let core = self.core.lock();
        // This process may have left Raft meanwhile, and be copying another log.
        let running = core.running().filter(|running| running.applied >= index);
        Ok(Said::Confirmed(index, running.map_or(0, |running| running.term_at(index))))
    }

    /// A read index that began after this call did. Callers that wait together share one.
    async fn confirm(&self) -> Result<u64, Failure> {
        let (begun_before, deadline) = (self.core.lock().confirmations, Instant::now() + HOLD);
        loop {
            self.leader_by(deadline).await?;
            let last = timeout_at(deadline + PATIENCE, self.last_confirmed.lock()).await;
            let mut last = last.or(refused("the leader is too slow"))?;
            if last.0 > begun_before {
                return Ok(last.1);
            }
            match self.confirm_once().await {
                Ok(confirmed) => {
                    *last = confirmed;
                    return Ok(last.1);
                }
                Err(_) if Instant::now() >= deadline => return refused("it cannot reach a quorum"),
                Err(_) => drop(last),
            }
            sleep(self.settings.tuning.tick / 2).await;
        }
    }

    /// Gives the number of a new read index, and its result. The number is Raft's context too, so
    /// a late answer to an earlier one cannot be taken for an answer to this.
    async fn confirm_once(&self) -> Result<(u64, u64), Failure> {
        let due = self.core.lock().running().and_then(|running| running.rounds.next_read_index());
        if let Some(due) = due {
            sleep_until(due).await;
        }
        let leader = self.leader_by(Instant::now()).await?;
        let (number, ledger) = {
            let core = &mut *self.core.lock();
            core.confirmations += 1;
            (core.confirmations, core.log().ledger.unwrap_or(0))
        };
        if planted!(ReadsWithoutAQuorum) && leader.place == self.settings.place {
            return Ok((number, self.core.lock().log().view.applied));
        } else if leader.place != self.settings.place {
            return match self.ask_leader(leader, Ask::Confirm { ledger }, PATIENCE).await? {
                Said::Confirmed(index, term) => {
                    let core = &mut *self.core.lock();
                    let is_same = core.log().ledger == Some(ledger);
                    if let Some(running) = core.running_mut().filter(|_| is_same) {
                        running.hear_of_commit(index, term);
                    }
                    self.stirred.notify_one();
                    Ok((number, index))
                }
                _ => refused("the leader gave no index"),
            };
        }
        let context = if planted!(ReusesAContext) { 1 } else { number };
        if let Some(running) = self.core.lock().running_mut().filter(|of| of.is_leader()) {
            running.confirmed.0 = 0;
            running.read_index(context);
        }
        self.stirred.notify_one();
        let confirmed =
            |of: &mut Running| (of.confirmed.0 == context).then_some((number, of.confirmed.1));
        self.under(leader, confirmed).await
    }

    /// Has `new` take the place of `old`, and returns once this member knows that it has.
    pub(super) async fn admit(
        &self,
        place: usize,
        old: Identity,
        new: Identity,
        occupant: Occupant,
    ) -> Result<Said, Failure> {
        let leader = self.leader_by(Instant::now() + HOLD).await?;
        if leader.place == self.settings.place {
            let begin = |running: &mut Running| match running.roster.voters.get(place) {
                Some(now) if *now == new => Some(Ok(())),
                Some(now) if *now == old => (running.is_in_office() && !running.is_changing())
                    .then(|| {
                        running.swap(place, new, occupant);
                        self.stirred.notify_one();
                        Ok(())
                    }),
                _ => Some(refused("the member's identity has changed meanwhile")),
            };
            self.under(leader, begin).await??;
        } else {
            self.ask_leader(leader, Ask::Admit { place, old, new, occupant }, LONG_PATIENCE)
                .await?;
        }
        self.under(leader, |running| running.roster.has(new).then_some(Said::Done)).await
    }
}

/// Succeeds if a log that is up to date has all that a client has seen.
pub(super) fn recognise(log: &Log, seen: Seen) -> Result<(), Failure> {
    let is_kept = seen.mark.index < log.base.mark.index || log.has(seen.mark);
    if log.ledger != Some(seen.ledger) {
        Err(Failure::Hopeless(format!(
            "this is not the ledger that the gateway followed to position {}; \
             if it has been founded anew, restart the gateway, or else restore its newest copy",
            seen.head
        )))
    } else if is_kept || seen.head == 0 {
        Ok(())
    } else {
        Err(Failure::Hopeless(format!(
            "the ledger has gone back from position {}; restore its newest copy",
            seen.head
        )))
    }
}

/// Succeeds if a proposal's slot will fit in a message, and its value is no larger than its pieces.
fn check_size(proposal: &Proposal, piece_bytes: usize) -> Result<(), Failure> {
    let pieces = match &proposal.content {
        Content::Piece => &[][..],
        Content::Entry { pieces } | Content::Checkpoint { pieces, .. } => pieces,
    };
    let fault = if proposal.data.len() > piece_bytes {
        format!("a proposal may have at most {piece_bytes} bytes")
    } else if pieces.len() > MOST_PIECES {
        format!("a value may have at most {MOST_PIECES} pieces")
    } else if BTreeSet::from_iter(pieces).len() < pieces.len() {
        "a value may not name a piece twice".into()
    } else {
        return Ok(());
    };
    Err(Failure::Hopeless(fault))
}

/// Whether the slots that a proposal names as its pieces are its own client's, or have been cut away.
fn has_own_pieces(log: &Log, proposal: &Proposal) -> bool {
    let (Content::Entry { pieces } | Content::Checkpoint { pieces, .. }) = &proposal.content else {
        return true;
    };
    pieces.iter().filter(|index| **index > log.base.mark.index).all(|index| {
        let record = log.slot(*index).and_then(|slot| slot.record());
        matches!(record, Some(Record::Proposed { name, content: Content::Piece }) if name.0 == proposal.name.0)
    })
}
