//! What a gateway holds: appending at most once, pinning, reading and storing checkpoints.
//!
//! Proposals go to the leader, and bring back the entries that the client lacks, unless the leader has too many clients. Pins and reads go
//! to a member that each client picks at random, so that following the log is spread over all five.

mod asking;
mod roll_call;
mod window;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::asking::{HEDGE, PATIENCE, Route, Unanswered, no_quorum};
use self::window::Window;
use crate::member::LONGEST_POLL;
use crate::protocol::{Ask, Link, News, Outcome, Proposal, Request, Said, Seen, Value, Wanted};
use crate::record::Content;
use crate::run::Run;

/// How many of a client's proposals are with the members at once. A large one counts as several.
const TURNS: usize = 256;
const BYTES_IN_A_TURN: usize = 16 << 10;
/// After this long without an answer, no new proposal is sent until a pin has had one.
const SILENCE: Duration = Duration::from_millis(250);
/// Only this many of them ask for entries. In a crowd, each would bring back those of all the others.
const TURNS_THAT_READ: usize = 4;
const PIECES_AT_ONCE: usize = 4;
/// What was seen longer ago than this may have been trimmed, and a proposal that names it could end
/// in needless doubt.
const SEEN_KEEPS_FOR: Duration = Duration::from_secs(10);
const LOOK_FOR_THE_LEADER_EVERY: Duration = Duration::from_secs(1);
/// After each piece of a checkpoint, the client rests twice as long as that took, but at most this.
const LONGEST_REST: Duration = Duration::from_millis(100);
/// Only a checkpoint that is stored in the course of a try can spoil it.
const MOST_TRIES: usize = 16;

/// Why an append did not succeed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AppendError {
    /// The entry is not in the log, and never will be.
    Refused(String),
    /// It may be in the log, or may yet get there.
    InDoubt(String),
}

impl AppendError {
    fn reason(self) -> String {
        let (Self::Refused(reason) | Self::InDoubt(reason)) = self;
        reason
    }
}

/// What a follower must apply, in order, to catch up. Each part comes with its position.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stretch {
    /// If present, this replaces all that the follower knew.
    pub checkpoint: Option<(u64, Vec<u8>)>,
    /// The entries that come next.
    pub entries: Vec<(u64, Vec<u8>)>,
}

/// A handle on a ledger. A call moves from member to member, and gives up after five seconds
/// without progress.
///
/// It belongs to the first ledger that answers it, and refuses any other, or an older copy of that one.
pub struct Client {
    writes: Arc<Route>,
    reads: Route,
    polls: Route,
    identity: u128,
    piece_bytes: usize,
    names_made: AtomicU64,
    turns: Semaphore,
    /// When the oldest request was sent that has had no answer, and none since.
    unanswered_since: Mutex<Option<Instant>>,
    /// The newest entry that it has heard of, and when a member last told it of the newest.
    seen: Mutex<Option<(Seen, Instant)>>,
    run: Mutex<Run>,
    window: Mutex<Window>,
    checkpoint_position: AtomicU64,
    pins_sent: AtomicU64,
    /// The last pin to succeed: its number among those sent, its answer and the checkpoint's position.
    last_pin: tokio::sync::Mutex<(u64, u64, u64)>,
    last_search: Mutex<Option<Instant>>,
}

impl Client {
    /// A client of these members. No other client may ever have the same `identity`.
    pub fn new(links: Vec<Arc<dyn Link>>, identity: u128, tuning: crate::Tuning) -> Self {
        let home = (identity % links.len().max(1) as u128) as usize;
        Self {
            writes: Route::new(links.clone(), home, Duration::ZERO).into(),
            reads: Route::new(links.clone(), home, Duration::ZERO),
            polls: Route::new(links, home, LONGEST_POLL),
            identity,
            piece_bytes: tuning.piece_bytes,
            names_made: AtomicU64::default(),
            turns: Semaphore::new(TURNS),
            unanswered_since: Mutex::default(),
            seen: Mutex::default(),
            run: Mutex::default(),
            window: Mutex::default(),
            checkpoint_position: AtomicU64::default(),
            pins_sent: AtomicU64::default(),
            last_pin: tokio::sync::Mutex::default(),
            last_search: Mutex::default(),
        }
    }

    /// Appends an entry at most once, and gives its position.
    pub async fn append(&self, entry: Vec<u8>) -> Result<u64, AppendError> {
        self.append_in(None, entry).await
    }

    /// The run of the member that it last heard from.
    pub fn run(&self) -> Run {
        *self.run.lock()
    }

    /// Appends an entry at most once, and in no other `run` than the one given, however late it arrives.
    pub async fn append_in(&self, run: Option<Run>, entry: Vec<u8>) -> Result<u64, AppendError> {
        let (pieces, rest) = self.cut(entry);
        let pieces = stream::iter(pieces).map(|piece| self.propose(run, Content::Piece, piece));
        // Nothing that becomes of the pieces can put the entry in the log.
        let pieces = pieces.buffered(PIECES_AT_ONCE).try_collect().await;
        let pieces = pieces.map_err(|failure| AppendError::Refused(failure.reason()))?;
        self.propose(run, Content::Entry { pieces }, rest).await
    }

    /// The position of an entry (0 if there is none) no older than any append that returned before
    /// this call began. It writes nothing.
    pub async fn pin(&self) -> Result<u64, String> {
        Ok(self.pin_by(Instant::now() + PATIENCE).await?.0)
    }

    /// Waits a moment for an entry beyond `after`, and gives the newest position that it has heard of.
    /// That may lack the appends of the last quarter of a second, and so seldom involves the leader.
    pub async fn follow(&self, after: u64) -> Result<u64, String> {
        let Some(seen) = self.last_seen() else { return self.pin().await };
        let wanted = self.window.lock().wanted();
        let poll = self.polls.ask(Ask::Follow { seen, after, wanted }, Instant::now() + PATIENCE);
        let (Said::Read(mut news), _) = poll.await.map_err(|failure| failure.reason)? else {
            return Err(ANOTHER_BUILD.into());
        };
        self.hear(&self.polls, wanted, &mut news);
        Ok(news.seen.head)
    }

    /// Every entry later than `after` and no later than `through`, which the log must have reached.
    ///
    /// If some have been trimmed, or `after` is 0, it begins with the newest checkpoint, if there is one.
    pub async fn read(&self, after: u64, through: u64) -> Result<Stretch, String> {
        if through <= after {
            return Ok(Stretch::default());
        }
        let (entries, mut reached) = self.window.lock().read(after, through);
        let (mut stretch, mut spoiled) = (Stretch { checkpoint: None, entries }, 0);
        while reached < through {
            let news = self
                .ask_to_read(Wanted::Between(reached, through), Instant::now() + PATIENCE)
                .await?;
            let Some(page) = news.page else { break };
            let values = page.checkpoint.iter().chain(&page.entries).map(|of| self.fetch(of));
            let values: Vec<_> =
                stream::iter(Vec::from_iter(values)).buffered(PIECES_AT_ONCE).try_collect().await?;
            let Some(mut values) = values.into_iter().collect::<Option<Vec<_>>>() else {
                spoiled += 1;
                if spoiled == MOST_TRIES {
                    return Err("folds of the ledger kept overtaking a read; try again".into());
                }
                continue;
            };
            if page.checkpoint.is_some() {
                stretch = Stretch { checkpoint: Some(values.remove(0)), entries: Vec::new() };
            }
            stretch.entries.extend(values);
            reached = page.through;
            if reached >= news.seen.head {
                break;
            }
        }
        self.window.lock().advance(reached);
        Ok(stretch)
    }

    /// Stores the state after `position` as a checkpoint, unless there is one as new. The members
    /// then drop the entries through the checkpoint before it.
    pub async fn fold(&self, position: u64, state: Vec<u8>) -> Result<(), String> {
        let (head, newest) = self.pin_by(Instant::now() + PATIENCE).await?;
        if position > head {
            return Err(format!(
                "the ledger has gone back from position {position} to {head}; restore its newest copy"
            ));
        } else if position <= newest {
            return Ok(());
        }
        let ((parts, rest), mut pieces) = (self.cut(state), Vec::new());
        for piece in parts {
            let began = Instant::now();
            pieces.push(
                self.propose(None, Content::Piece, piece).await.map_err(AppendError::reason)?,
            );
            // Commits wait while the leader sends a piece, and nobody waits for a checkpoint.
            sleep(LONGEST_REST.min(began.elapsed() * 2)).await;
        }
        let published = self.propose(None, Content::Checkpoint { position, pieces }, rest).await;
        published.map(drop).map_err(AppendError::reason)
    }

    /// The position of the newest checkpoint that it has heard of, or 0.
    pub fn checkpoint_position(&self) -> u64 {
        self.checkpoint_position.load(SeqCst)
    }

    /// The pieces of a value, and the rest, which goes with the slot that names them.
    fn cut(&self, value: Vec<u8>) -> (Vec<Bytes>, Bytes) {
        let (mut pieces, mut rest) = (Vec::new(), Bytes::from(value));
        while rest.len() > self.piece_bytes {
            pieces.push(rest.split_to(self.piece_bytes));
        }
        (pieces, rest)
    }

    /// Commits one slot, and gives its index.
    async fn propose(
        &self,
        run: Option<Run>,
        content: Content,
        data: Bytes,
    ) -> Result<u64, AppendError> {
        let (arrived, turns) = (Instant::now(), 1 + data.len() / BYTES_IN_A_TURN);
        let _turn = self.turns.acquire_many(turns.min(TURNS) as u32).await;
        let silent_since = self.unanswered_since.lock().filter(|since| since.elapsed() > SILENCE);
        if let Some(since) = silent_since {
            // A member that is paused or cut off keeps what it is sent, and says nothing. So a pin goes
            // first, whose fate does not matter. A long queue is refused as soon as a short one.
            self.pin_by(arrived.max(since) + PATIENCE).await.map_err(AppendError::Refused)?;
        } else if self.seen.lock().is_none_or(|(_, at)| at.elapsed() > SEEN_KEEPS_FOR) {
            self.pin().await.map_err(AppendError::Refused)?;
        }
        let overtaken = || "the ledger kept overtaking an append; try again".to_owned();
        for _ in 0..MOST_TRIES {
            let Some(seen) = self.last_seen() else { break };
            let name = (self.identity, self.names_made.fetch_add(1, SeqCst));
            let may_read = self.turns.available_permits() + TURNS_THAT_READ >= TURNS;
            let wanted = if may_read { self.window.lock().wanted() } else { Wanted::Nothing };
            let proposal =
                Proposal { name, seen, run, content: content.clone(), data: data.clone(), wanted };
            let answered =
                self.ask(&self.writes, Ask::Propose(proposal), Instant::now() + PATIENCE).await;
            let (said, is_in_doubt) = answered.map_err(|failure| match failure.is_in_doubt {
                true => AppendError::InDoubt(failure.reason),
                false => AppendError::Refused(failure.reason),
            })?;
            let Said::Proposed { outcome, mut news, was_forwarded } = said else {
                return Err(AppendError::InDoubt(ANOTHER_BUILD.into()));
            };
            self.hear(&self.writes, wanted, &mut news);
            if was_forwarded {
                self.look_for_the_leader();
            }
            match outcome {
                Outcome::Placed(index) => return Ok(index),
                Outcome::Void => break,
                // A piece or a checkpoint does no harm twice.
                Outcome::Overtaken if is_in_doubt && matches!(content, Content::Entry { .. }) => {
                    return Err(AppendError::InDoubt(
                        "the ledger was folded while an answer was lost".into(),
                    ));
                }
                Outcome::Overtaken => {}
                Outcome::OtherRun => {
                    let failure =
                        if is_in_doubt { AppendError::InDoubt } else { AppendError::Refused };
                    return Err(failure("the ledger was started again meanwhile".into()));
                }
            }
        }
        Err(AppendError::Refused(overtaken()))
    }

    /// The newest entry's position and the newest checkpoint's. Callers that wait together share a call.
    async fn pin_by(&self, deadline: Instant) -> Result<(u64, u64), String> {
        let sent_before = self.pins_sent.load(SeqCst);
        let last_pin = timeout_at(deadline, self.last_pin.lock()).await;
        let mut last_pin = last_pin.map_err(|_| no_quorum("none answered"))?;
        if last_pin.0 <= sent_before {
            let number = self.pins_sent.fetch_add(1, SeqCst) + 1;
            let wanted = self.window.lock().wanted();
            let news = self.ask_to_read(wanted, deadline).await?;
            *last_pin = (number, news.seen.head, news.checkpoint_position);
        }
        Ok((last_pin.1, last_pin.2))
    }

    async fn ask(
        &self,
        route: &Route,
        ask: Ask,
        deadline: Instant,
    ) -> Result<(Said, bool), Unanswered> {
        self.unanswered_since.lock().get_or_insert_with(Instant::now);
        route.ask(ask, deadline).await.inspect(|_| *self.unanswered_since.lock() = None)
    }

    async fn ask_to_read(&self, wanted: Wanted, deadline: Instant) -> Result<News, String> {
        let answered =
            self.ask(&self.reads, Ask::Read { seen: self.last_seen(), wanted }, deadline).await;
        let (Said::Read(mut news), _) = answered.map_err(|failure| failure.reason)? else {
            return Err(ANOTHER_BUILD.into());
        };
        self.hear(&self.reads, wanted, &mut news);
        Ok(news)
    }

    /// The whole of a value, unless some of its pieces have been cut away.
    async fn fetch(&self, value: &Value) -> Result<Option<(u64, Vec<u8>)>, String> {
        let ask = |mark| self.reads.ask(Ask::Piece(mark), Instant::now() + PATIENCE);
        let mut pieces = stream::iter(value.pieces.clone()).map(ask).buffered(PIECES_AT_ONCE);
        let mut whole =
            Vec::with_capacity(value.pieces.len() * self.piece_bytes + value.data.len());
        while let Some(answered) = pieces.next().await {
            let (Said::Piece(Some(piece)), _) = answered.map_err(|failure| failure.reason)? else {
                return Ok(None);
            };
            whole.extend_from_slice(&piece.data);
        }
        whole.extend_from_slice(&value.data);
        Ok(Some((value.position, whole)))
    }

    fn last_seen(&self) -> Option<Seen> {
        self.seen.lock().map(|(seen, _)| seen)
    }

    fn hear(&self, route: &Route, wanted: Wanted, news: &mut News) {
        // The leader leaves out the entries when it has too many gateways to send them to.
        if matches!(wanted, Wanted::After(_)) && news.page.is_none() {
            self.window.lock().note_refusal();
            let leader = route.first();
            [&self.reads, &self.polls].iter().for_each(|route| route.avoid(leader, self.identity));
        }
        self.checkpoint_position.fetch_max(news.checkpoint_position, SeqCst);
        *self.run.lock() = news.run;
        let mut seen = self.seen.lock();
        let newest = seen.map(|(old, _)| old).filter(|old| old.head > news.seen.head);
        *seen = Some((newest.unwrap_or(news.seen), Instant::now()));
        if let Some(page) = news.page.take_if(|_| matches!(wanted, Wanted::After(_))) {
            self.window.lock().extend(wanted, page);
        }
    }

    /// Has later proposals go straight to the leader, if that answers this client quickly.
    fn look_for_the_leader(&self) {
        let mut last_search = self.last_search.lock();
        if last_search.is_some_and(|at| at.elapsed() < LOOK_FOR_THE_LEADER_EVERY) {
            return;
        }
        *last_search = Some(Instant::now());
        let route = self.writes.clone();
        tokio::spawn(timeout(HEDGE, async move {
            let leads = async |member: usize| {
                let status =
                    route.links()[member].call(&Request::status()).await.ok()?.into_status()?;
                status.is_leader().then_some(member)
            };
            let mut answers = FuturesUnordered::from_iter((0..route.links().len()).map(leads));
            while let Some(answer) = answers.next().await {
                answer.into_iter().for_each(|leader| route.prefer(leader));
            }
        }));
    }
}

const ANOTHER_BUILD: &str =
    "a member of the ledger gave an answer of the wrong kind; run one build everywhere";
