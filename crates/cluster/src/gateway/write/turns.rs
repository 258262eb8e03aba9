//! Letting [associations](super::association) take turns where their rows are near each other.
//!
//! Of two that race, the ledger takes only the first. Within a gateway, the second therefore waits.
//! Gateways just race, which costs nothing while they seldom meet. But a slow group would lose to
//! quick ones for ever. So one that has been kept back for long joins
//! [a queue](skyweave_ledger::Turns) in the ledger, and later groups wait for it.
//!
//! They wait only as long as a sound gateway could need. A group that is too slow for that is
//! refused, so that its senders try another gateway.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Entry, Spots, Turn};
use skyweave_protocol::Priority;
use skyweave_store::fresh_id;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::gateway::Gateway;
use crate::roster::Roster;

/// A group joins the queue once it has lost or waited this often, and for this long. A queue moves
/// at the pace of its slowest gateway, so one that formed sooner would not dissolve under load.
const SETBACKS_BEFORE_QUEUING: u32 = 2;
const TIME_BEFORE_QUEUING: Duration = Duration::from_secs(1);

/// Others wait this long for a group, and a few times as long as its last attempt took. Rivals that
/// had begun before it joined the queue may cost it some more attempts.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
const ATTEMPTS_IN_A_TURN: u32 = 4;

/// But they never wait longer than this, and so much for each of its rows.
const MOST_PATIENCE: Duration = Duration::from_secs(4);
const MOST_PATIENCE_PER_ROW: Duration = Duration::from_micros(15);

/// A group is refused once it has lost so many attempts that it could not have made in a turn.
const MOST_OVERRUNS: u32 = 2;

const LEAST_TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(2);

/// This gateway's groups that are under way or waiting, oldest first, each with the sign of its end.
#[derive(Default)]
pub(super) struct LocalTurns(Mutex<Vec<(Turn, CancellationToken)>>);

impl LocalTurns {
    /// Waits for all the earlier ones that are near `turn`. It lasts until the guard is dropped.
    async fn take(&self, turn: &Turn) -> DropGuard {
        let ended = CancellationToken::new();
        let guard = ended.clone().drop_guard();
        let earlier = {
            let mut all = self.0.lock();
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
pub(super) struct Contender {
    pub(super) turn: Turn,
    roster: Arc<Roster>,
    setbacks: u32,
    overruns: u32,
    longest_turn: Duration,
    entered: Instant,
    attempt_began: Instant,
    /// Once it has joined the queue, this takes it out again when it is dropped.
    leaving: Option<DropGuard>,
    _local_turn: DropGuard,
}

impl Contender {
    /// Waits for the gateway's earlier groups of `catalog` that are near these `spots`, which have so many `rows`.
    pub(super) async fn enter(gateway: &Gateway, catalog: &str, spots: Spots, rows: usize) -> Self {
        let (id, catalog) = (fresh_id().as_u128(), catalog.to_owned());
        let turn = Turn { id, catalog, spots, patience: LEAST_PATIENCE };
        let _local_turn = gateway.writing.turns.take(&turn).await;
        let (roster, entered) = (gateway.roster.clone(), Instant::now());
        Self {
            turn,
            roster,
            setbacks: 0,
            overruns: 0,
            longest_turn: MOST_PATIENCE + MOST_PATIENCE_PER_ROW * rows as u32,
            entered,
            attempt_began: entered,
            leaving: None,
            _local_turn,
        }
    }

    /// Notes that a rival has founded objects nearby since its last attempt began, and fails if it should give up.
    pub(super) fn note_defeat(&mut self) -> Result<()> {
        let took = self.attempt_began.elapsed();
        self.setbacks += 1;
        self.overruns += u32::from(self.leaving.is_some() && took > self.longest_turn);
        self.turn.patience = self.longest_turn.min(LEAST_PATIENCE + ATTEMPTS_IN_A_TURN * took);
        if self.overruns < MOST_OVERRUNS {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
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
            if is_starving && !turns.has(&self.turn) {
                self.join_queue().await?;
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
                ended.cancelled().await;
                // A commit ends its own turn. If this fails, those who wait will end it.
                if roster.ledger.known().turns.has(&turn) {
                    let _ = roster.record(&Entry::EndTurn(turn.id)).await;
                }
            });
            guard
        });
        self.roster.record(&Entry::AskTurn(self.turn.clone())).await.map(drop)
    }

    /// Waits until the turn `ahead` has ended, and ends it if that takes too long.
    async fn outwait(&self, ahead: &Turn) -> Result<()> {
        let ends = async {
            while self.roster.next().await?.turns.has(ahead) {
                sleep(LEAST_TIME_BETWEEN_LOOKS).await;
                if !self.roster.ledger.known().turns.has(ahead) {
                    break;
                }
            }
            Ok::<_, Error>(())
        };
        match timeout(ahead.patience, ends).await {
            Ok(ended) => ended,
            Err(_) => self.roster.record(&Entry::EndTurn(ahead.id)).await.map(drop),
        }
    }
}
