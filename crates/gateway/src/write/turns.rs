//! Letting [associations](super::association) take turns where their rows are near each other.
//!
//! Of two that race, the ledger takes only the first. Within a gateway, the second therefore waits.
//! Gateways just race, which costs nothing while they seldom meet. But a slow group would lose to
//! quick ones for ever. So one that has been kept back for long joins
//! [a queue](skyweave_ledger::Turns) in the ledger, and later groups wait for it.
//!
//! At first they wait only as long as a sound gateway could need. A group that is too slow for that is
//! refused, so that its senders try another gateway. A batch that comes back has found no better one,
//! and gets a long turn. See journal/0610-a-long-turn-for-a-batch-that-comes-back.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Entry, Fingerprint, Queueing, Spots, Turn};
use skyweave_protocol::{MOST_ROWS_OF_A_VISIT, Priority};
use skyweave_store::fresh_id;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Writer;
use crate::view::roster::Roster;

/// A group joins the queue once it has lost or waited this often, and for this long. A queue moves
/// at the pace of its slowest gateway, so one that formed sooner would not dissolve under load.
const SETBACKS_BEFORE_QUEUING: u32 = 2;
const TIME_BEFORE_QUEUING: Duration = Duration::from_secs(1);

/// Others wait this long for a group, and a few times as long as its last attempt took. Rivals that
/// had begun before it joined the queue may cost it some more attempts.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
const ATTEMPTS_IN_A_TURN: u32 = 4;

/// But they wait no longer than this, and so much for each of its rows.
const MOST_PATIENCE: Duration = Duration::from_secs(4);
const MOST_PATIENCE_PER_ROW: Duration = Duration::from_micros(15);

/// Or this long, for a batch that has come back.
const LONG_TURN: Duration = Duration::from_secs(30);

/// A gateway says this often that it still needs its turn. Others end one of which they hear nothing.
const RENEW_EVERY: Duration = Duration::from_secs(1);
const MOST_SILENCE: Duration = Duration::from_secs(4);

const MOST_BATCHES_REMEMBERED: usize = 4096;

/// A group is refused once it has lost so many attempts that it could not have made in a turn, or whole turns.
const MOST_OVERRUNS: u32 = 2;

const LEAST_TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(2);

/// What one gateway knows of its own groups.
#[derive(Default)]
pub(super) struct LocalTurns {
    /// Those that are under way or waiting, oldest first, each with the sign of its end.
    groups: Mutex<Vec<(Turn, CancellationToken)>>,
    /// The latest batches that it has sent away, and for which a long turn would do.
    sent_away: Mutex<VecDeque<Fingerprint>>,
}

impl LocalTurns {
    fn note_sent_away(&self, batches: Vec<Fingerprint>) {
        let mut all = self.sent_away.lock();
        batches.into_iter().for_each(|batch| all.push_front(batch));
        all.truncate(MOST_BATCHES_REMEMBERED);
    }

    /// Whether any of these had been sent away. That is then forgotten.
    fn take_back(&self, batches: &[Fingerprint]) -> bool {
        let mut all = self.sent_away.lock();
        let before = all.len();
        all.retain(|sent| !batches.contains(sent));
        all.len() < before
    }

    /// Waits for all the earlier ones that are near `turn`. It lasts until the guard is dropped.
    async fn take(&self, turn: &Turn) -> DropGuard {
        let ended = CancellationToken::new();
        let guard = ended.clone().drop_guard();
        let earlier = {
            let mut all = self.groups.lock();
            all.retain(|(_, ended)| !ended.is_cancelled());
            let earlier = all.clone();
            all.push((turn.clone(), ended));
            earlier
        };
        for (other, ended) in earlier {
            if other.catalog == turn.catalog && other.spots.are_near(&turn.spots) {
                metrics::counter!("skyweave_association_waits_total").increment(1);
                ended.cancelled().await;
            }
        }
        guard
    }
}

/// A group that has no rival in its own gateway, from its first attempt until its last.
pub(super) struct Contender<'a> {
    pub(super) turn: Turn,
    roster: &'a Arc<Roster>,
    local_turns: &'a LocalTurns,
    has_come_back: bool,
    /// Whether an attempt takes so long that it first lets the rivals finish that are under way.
    is_slow: bool,
    setbacks: u32,
    overruns: u32,
    longest_turn: Duration,
    entered: Instant,
    attempt_began: Instant,
    /// Once it has joined the queue, this takes it out again when it is dropped.
    leaving: Option<DropGuard>,
    _local_turn: DropGuard,
}

impl<'a> Contender<'a> {
    /// Waits for the gateway's earlier groups that are near the `spots` of these `batches`.
    pub(super) async fn enter(
        writer: &'a Writer,
        catalog: &str,
        batches: Vec<Fingerprint>,
        spots: Spots,
    ) -> Self {
        let (id, catalog) = (fresh_id().as_u128(), catalog.to_owned());
        let local_turns = &writer.turns;
        let has_come_back = local_turns.take_back(&batches);
        let rows = batches.iter().map(|batch| batch.rows).sum::<u64>().min(MOST_ROWS_OF_A_VISIT);
        // An embedded store has no other gateway to send them to.
        let longest_turn = match has_come_back || writer.view.is_embedded() {
            true => LONG_TURN,
            false => MOST_PATIENCE + MOST_PATIENCE_PER_ROW * rows as u32,
        };
        let patience = if has_come_back { LONG_TURN } else { LEAST_PATIENCE };
        let turn = Turn { id, catalog, spots, patience };
        let _local_turn = local_turns.take(&turn).await;
        let entered = Instant::now();
        Self {
            turn,
            roster: &writer.view.roster,
            local_turns,
            has_come_back,
            is_slow: has_come_back,
            setbacks: 0,
            overruns: 0,
            longest_turn,
            entered,
            attempt_began: entered,
            leaving: None,
            _local_turn,
        }
    }

    /// Notes that a rival has changed objects nearby since its last attempt began, and fails if it should give up.
    pub(super) fn note_defeat(&mut self, batches: Vec<Fingerprint>) -> Result<()> {
        let took = self.attempt_began.elapsed();
        self.setbacks += 1;
        self.is_slow |= took > LEAST_PATIENCE;
        let has_lost_a_turn = self.leaving.is_some()
            && self.turn.patience == self.longest_turn
            && !self.roster.ledger.known().turns.has(&self.turn);
        self.overruns += u32::from(took > self.longest_turn || has_lost_a_turn);
        self.turn.patience = self.longest_turn.min(LEAST_PATIENCE + ATTEMPTS_IN_A_TURN * took);
        if self.overruns < MOST_OVERRUNS {
            return Ok(());
        } else if took < LONG_TURN {
            self.local_turns.note_sent_away(batches);
        }
        Err(Error::unavailable(format!(
            "the gateway needs {took:.0?} to find the batch's objects, and other senders keep adding \
             objects there meanwhile; try another gateway, or send smaller batches"
        )))
    }

    /// Ends when it may make an attempt. That is at once, unless it has met rivals.
    pub(super) async fn await_turn(&mut self) -> Result<()> {
        loop {
            let turns = self.roster.ledger.known().turns;
            let is_starving = self.setbacks >= SETBACKS_BEFORE_QUEUING
                && self.entered.elapsed() >= TIME_BEFORE_QUEUING;
            if (is_starving || self.has_come_back) && !turns.has(&self.turn) {
                self.join_queue().await?;
                if self.is_slow {
                    // A rival that is under way already would cost it a whole attempt.
                    sleep(LEAST_PATIENCE).await;
                    self.roster.latest().await?;
                }
            } else if let Some(ahead) = turns.ahead_of(&self.turn) {
                self.outwait(ahead).await?;
                self.setbacks += 1;
            } else {
                self.attempt_began = Instant::now();
                return Ok(());
            }
        }
    }

    async fn join_queue(&mut self) -> Result<()> {
        metrics::counter!("skyweave_association_turns_total").increment(1);
        self.leaving.get_or_insert_with(|| {
            let (roster, turn) = (self.roster.clone(), self.turn.clone());
            let ended = CancellationToken::new();
            let guard = ended.clone().drop_guard();
            Priority::current().runtime().spawn(async move {
                keep_renewing(&roster, turn.clone(), &ended).await;
                // A commit ends its own turn. If this fails, those who wait will end it.
                if roster.ledger.known().turns.has(&turn) {
                    let _ = roster.record(&Entry::Turn(Queueing::End(turn.id))).await;
                }
            });
            guard
        });
        self.roster.record(&Entry::Turn(Queueing::Ask(self.turn.clone()))).await.map(drop)
    }

    /// Waits until the turn `ahead` has ended. It ends that itself if it takes too long, or is not renewed.
    async fn outwait(&self, ahead: &Turn) -> Result<()> {
        let deadline = Instant::now() + ahead.patience;
        let patience = || Some(self.roster.ledger.known().turns.get(ahead.id)?.patience);
        while let last @ Some(_) = patience() {
            let news = async {
                while patience() == last {
                    self.roster.next().await?;
                    sleep(LEAST_TIME_BETWEEN_LOOKS).await;
                }
                Ok::<_, Error>(())
            };
            match timeout_at(deadline.min(Instant::now() + MOST_SILENCE), news).await {
                Ok(heard) => heard?,
                Err(_) => {
                    return self
                        .roster
                        .record(&Entry::Turn(Queueing::End(ahead.id)))
                        .await
                        .map(drop);
                }
            }
        }
        Ok(())
    }
}

/// Shows that the gateway of `turn` is alive, for as long as that is in the queue and has not `ended`.
async fn keep_renewing(roster: &Roster, mut turn: Turn, ended: &CancellationToken) {
    while timeout(RENEW_EVERY, ended.cancelled()).await.is_err() {
        if let Some(queued) = roster.ledger.known().turns.get(turn.id).map(|of| of.patience) {
            // Any change will do.
            turn.patience = queued.saturating_sub(Duration::from_micros(1));
            let _ = roster.record(&Entry::Turn(Queueing::Ask(turn.clone()))).await;
        }
    }
}
