//! Letting calls take turns that change objects near each other, or rows with the same ids.
//!
//! Of two that race, the ledger takes only the first. Within a gateway, the second therefore waits.
//! Gateways just race, which costs nothing while they seldom meet. But a slow group would lose to
//! quick ones for ever. So one that has been kept back for long joins
//! [a queue](skyweave_ledger::Turns) in the ledger, and later groups [wait](super::waiting) for it. It
//! renews its turn for as long as its call is alive. A withdrawal or an upsert is a group of one.
//!
//! At first they wait only as long as a sound gateway could need. A group that is too slow for that is
//! refused, so that its senders try another gateway. A batch that comes back has found no better one,
//! and gets a long turn. See journal/0610-a-long-turn-for-a-batch-that-comes-back.md.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Entry, Fingerprint, Ids, Queueing, Spots, Turn};
use skyweave_protocol::{MOST_ROWS_OF_A_VISIT, Priority};
use skyweave_sky::Radius;
use skyweave_store::fresh_id;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Writer;
use super::waiting::RENEW_EVERY;
use crate::view::roster::Roster;

/// A group with objects joins the queue once it has lost or waited this often, and for this long. A queue moves
/// at the pace of its slowest gateway, so one that formed sooner would not dissolve under load.
const SETBACKS_BEFORE_QUEUING: u32 = 2;
const TIME_BEFORE_QUEUING: Duration = Duration::from_secs(1);

/// Others wait this long for a group, and a few times as long as its last attempt took. Rivals that
/// had begun before it joined the queue may cost it some more attempts.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
const ATTEMPTS_IN_A_TURN: u32 = 4;

/// A change of rows gets this much instead of the least, and as long as its first look-up took.
const LEAST_PATIENCE_FOR_ROWS: Duration = Duration::from_secs(2);

/// But they wait no longer than this, and so much for each of its rows.
const MOST_PATIENCE: Duration = Duration::from_secs(4);
const MOST_PATIENCE_PER_ROW: Duration = Duration::from_micros(15);

/// Or this long, for a batch that has come back or a change of rows.
const LONG_TURN: Duration = Duration::from_secs(30);

const MOST_BATCHES_REMEMBERED: usize = 4096;

/// A group is refused once it has lost so many attempts that it could not have made in a turn, or whole turns.
const MOST_OVERRUNS: u32 = 2;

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

    /// Waits for all the earlier rivals of `turn`. It lasts until the guard is dropped.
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
            if other.is_rival_of(turn) {
                metrics::counter!("skyweave_association_waits_total").increment(1);
                ended.cancelled().await;
            }
        }
        guard
    }
}

/// When a contender joins the queue, and for how long others then wait for it.
struct Manners {
    setbacks_before_queuing: u32,
    time_before_queuing: Duration,
    least_patience: Duration,
    longest_turn: Duration,
}

/// A group that has no rival in its own gateway, from its first attempt until its last.
pub(super) struct Contender<'a> {
    pub(super) turn: Turn,
    writer: &'a Writer,
    manners: Manners,
    /// Whether an attempt takes so long that it first lets the rivals finish that are under way.
    is_slow: bool,
    setbacks: u32,
    overruns: u32,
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
        let has_come_back = writer.turns.take_back(&batches);
        let rows = batches.iter().map(|batch| batch.rows).sum::<u64>().min(MOST_ROWS_OF_A_VISIT);
        // An embedded store has no other gateway to send them to.
        let longest_turn = match has_come_back || writer.view.is_embedded() {
            true => LONG_TURN,
            false => MOST_PATIENCE + MOST_PATIENCE_PER_ROW * rows as u32,
        };
        let (setbacks_before_queuing, time_before_queuing, patience) = match has_come_back {
            true => (0, Duration::ZERO, LONG_TURN),
            false => (SETBACKS_BEFORE_QUEUING, TIME_BEFORE_QUEUING, LEAST_PATIENCE),
        };
        let least_patience = LEAST_PATIENCE;
        let manners =
            Manners { setbacks_before_queuing, time_before_queuing, least_patience, longest_turn };
        let (id, catalog) = (fresh_id().as_u128(), catalog.to_owned());
        let turn = Turn { id, catalog, spots, patience, ids: None };
        Self { is_slow: has_come_back, ..Self::enter_with(writer, turn, manners).await }
    }

    /// Waits for the gateway's earlier changes of any of these `ids`, whose first look-up `took` so long.
    ///
    /// Any batch with such an id defeats it, so it joins the queue at its first setback.
    pub(super) async fn enter_for_rows(
        writer: &'a Writer,
        catalog: &str,
        ids: Ids,
        took: Duration,
    ) -> Self {
        let patience = LONG_TURN.min(LEAST_PATIENCE_FOR_ROWS + took);
        let manners = Manners {
            setbacks_before_queuing: 1,
            time_before_queuing: Duration::ZERO,
            least_patience: patience,
            longest_turn: LONG_TURN,
        };
        let (id, catalog) = (fresh_id().as_u128(), catalog.to_owned());
        let spots = Spots::of(&[], Radius::ZERO);
        let turn = Turn { id, catalog, spots, patience, ids: Some(ids) };
        Self::enter_with(writer, turn, manners).await
    }

    async fn enter_with(writer: &'a Writer, turn: Turn, manners: Manners) -> Self {
        let _local_turn = writer.turns.take(&turn).await;
        let entered = Instant::now();
        Self {
            turn,
            writer,
            manners,
            is_slow: false,
            setbacks: 0,
            overruns: 0,
            entered,
            attempt_began: entered,
            leaving: None,
            _local_turn,
        }
    }

    /// Notes that a rival has spoilt its last attempt, and fails if it should give up.
    /// Its `batches` then get a long turn if they come back.
    pub(super) fn note_defeat(&mut self, batches: Vec<Fingerprint>) -> Result<()> {
        let Manners { least_patience, longest_turn, .. } = self.manners;
        let took = self.attempt_began.elapsed();
        self.setbacks += 1;
        self.is_slow |= took > LEAST_PATIENCE;
        let has_lost_a_turn = self.leaving.is_some()
            && self.turn.patience == longest_turn
            && !self.writer.view.roster.ledger.known().turns.has(&self.turn);
        self.overruns += u32::from(took > longest_turn || has_lost_a_turn);
        self.turn.patience = longest_turn.min(least_patience + ATTEMPTS_IN_A_TURN * took);
        if self.overruns < MOST_OVERRUNS {
            return Ok(());
        } else if took < LONG_TURN {
            self.writer.turns.note_sent_away(batches);
        }
        let sought = self.turn.ids.map_or("objects", |_| "earlier rows");
        Err(Error::unavailable(format!(
            "the gateway needs {took:.0?} to find the batch's {sought}, and other senders keep \
             changing those meanwhile; try another gateway, or send smaller batches"
        )))
    }

    /// Ends when it may make an attempt. That is at once, unless it has met rivals.
    pub(super) async fn await_turn(&mut self) -> Result<()> {
        let roster = &self.writer.view.roster;
        loop {
            let turns = roster.ledger.look_at(|state| state.turns.clone());
            let is_starving = self.setbacks >= self.manners.setbacks_before_queuing
                && self.entered.elapsed() >= self.manners.time_before_queuing;
            if is_starving && !turns.has(&self.turn) {
                self.join_queue().await?;
                if self.is_slow {
                    // A rival that is under way already would cost it a whole attempt.
                    sleep(LEAST_PATIENCE).await;
                    roster.latest().await?;
                }
            } else if let Some(ahead) = turns.ahead_of(&self.turn) {
                self.writer.outwait(ahead).await?;
                self.setbacks += 1;
            } else {
                self.attempt_began = Instant::now();
                return Ok(());
            }
        }
    }

    async fn join_queue(&mut self) -> Result<()> {
        metrics::counter!("skyweave_association_turns_total").increment(1);
        let roster = &self.writer.view.roster;
        self.leaving.get_or_insert_with(|| {
            let (roster, turn) = (roster.clone(), self.turn.clone());
            let ended = CancellationToken::new();
            let guard = ended.clone().drop_guard();
            // A low thread may get no core for longer than others take for a sign of death.
            Priority::High.runtime().spawn(async move {
                keep_renewing(&roster, turn.clone(), &ended).await;
                // A commit ends its own turn. If this fails, those who wait will end it.
                if roster.ledger.known().turns.has(&turn) {
                    let _ = roster.record(&Entry::Turn(Queueing::End(turn.id))).await;
                }
            });
            guard
        });
        roster.record(&Entry::Turn(Queueing::Ask(self.turn.clone()))).await.map(drop)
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
