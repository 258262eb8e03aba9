//! A process that this one calls: whether it is answering, and failing over when it is not.
//!
//! A long call proves nothing: it may just be a lot of work. So while a call waits, its peer is
//! pinged, and only silence to that counts. Being wrong either way costs time and nothing else.
//!
//! But answering a ping is not progress, for the peer's disk may be stuck. So each answer says how
//! that disk is. A peer whose disk is not sound is *ailing*: others are asked before it, and as well
//! as it. A call to it is given up only once the disk is dead, for a slow disk may be the best there is.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{FuturesUnordered, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_store::DiskCondition;
use tokio::time::{Instant, sleep, timeout};

use crate::Priority;
use crate::delays::Delays;

/// Silence is counted in these, not read off a clock, so a process that was paused blames nobody.
const TICK: Duration = Duration::from_millis(100);

/// After this much silence, a call fails.
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

/// On a line whose queue holds pings up, a lost packet can stop all bytes for as long again.
const GIVE_UP_ON_A_SLOW_LINE_AFTER: Duration = Duration::from_secs(25);

/// Where silence only has another peer asked as well, a reply makes up for no more of it than this.
/// A machine that hardly runs still answers a ping now and then, but a call would take it minutes.
const FORGIVEN_PER_REPLY: Duration = Duration::from_secs(1);

/// A silent peer is first pinged when it has this long left to answer, or has been silent this long.
const TIME_FOR_A_PING: Duration = Duration::from_millis(300);

/// Where more silence is allowed, it is first pinged after this part of that.
const PART_BEFORE_A_PING: u32 = 3;

const PING_TIMEOUT: Duration = Duration::from_secs(3);

/// A peer is asked about its disk this often while a call waits for it, or while it is ailing.
const ASK_OF_DISK_EVERY: Duration = Duration::from_secs(1);

/// A peer that was known to be ailing was called for want of a better. When all share one slow
/// disk, asking the others at once would only slow it further.
const PATIENCE_WITH_THE_AILING: Duration = Duration::from_secs(5);

/// A peer that was far slower than another is shunned briefly, for that may have been chance. Each
/// time that it happens again soon afterwards, it is shunned for twice as long.
const SHORTEST_SHUNNING: Duration = Duration::from_secs(2);
const LONGEST_SHUNNING: Duration = Duration::from_secs(16);

/// A peer whose calls have all been overtaken for longer than this is not just having a bad moment.
const A_BAD_MOMENT: Duration = Duration::from_millis(400);

/// When a call is no longer worth waiting for alone, and another peer is asked as well.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// When the peer has been silent for this long.
    pub silence: Duration,
    /// Or, though it answers, when the call has taken this long.
    pub at_most: Duration,
    /// But up to this long, not while it finishes other calls. It is then busy and not stuck, and
    /// to ask another as well would add to the load just when there is too much.
    pub while_busy: Duration,
    /// How long a call may take that has next to nothing to [store](Self::storing).
    pub to_store: Duration,
    /// How much longer it may take for each megabyte.
    pub per_megabyte: Duration,
}

impl Patience {
    /// For a call that is cheap to make twice, and that somebody is waiting for.
    pub const BRIEF: Self = Self {
        silence: Duration::from_millis(400),
        at_most: Duration::MAX,
        while_busy: Duration::ZERO,
        to_store: Duration::from_secs(1),
        // During a bulk load, many share a node's link.
        per_megabyte: Duration::from_secs(2),
    };

    /// For a call of a visit that is small, so that making it twice costs next to nothing.
    pub const SHORT: Self = Self { silence: Duration::from_millis(200), ..Self::BRIEF };

    /// For a bulk load. It makes its peers slow to answer, and sending it twice makes them slower.
    pub const LONG: Self = Self { silence: Duration::from_secs(4), ..Self::BRIEF };

    /// The same, for a call that has `bytes` to store. A node that answers pings is slow only after
    /// [a while](Self::to_store), and [more for each megabyte](Self::per_megabyte).
    #[must_use]
    pub fn storing(self, bytes: u64) -> Self {
        Self { at_most: self.to_store + self.per_megabyte.mul_f64(bytes as f64 / 1e6), ..self }
    }
}

/// Something that can be asked whether it is there.
#[async_trait]
pub trait Ping: Send + Sync + 'static {
    /// How its disk is, if it answers at all. This must not wait for other calls, or for the disk.
    async fn ping(&self) -> Result<DiskCondition>;

    /// How long ago the line to it last carried anything, for any call.
    fn quiet_for(&self) -> Duration {
        Duration::MAX
    }
}

/// A node or a gateway, as seen from here.
pub struct Peer<Far: ?Sized> {
    /// The node or the gateway itself.
    pub far: Arc<Far>,
    address: String,
    replies: AtomicU64,
    /// The replies that were to real calls, and not to pings.
    results: AtomicU64,
    calls: AtomicUsize,
    /// Since when each of its calls has been overtaken by a repeat.
    overtaken_since: parking_lot::Mutex<Option<Instant>>,
    /// The longest silence that has been seen since its last reply.
    silence_ms: AtomicU64,
    is_being_probed: AtomicBool,
    /// Whether bytes have passed while a ping went unanswered, and no ping has been answered since.
    has_slow_line: AtomicBool,
    /// How many pings it has been sent.
    probes: AtomicU64,
    /// Whether it last said that its disk is not sound, and whether that it is dead.
    is_ailing: AtomicBool,
    has_dead_disk: AtomicBool,
    /// When it was last shunned, and for how long.
    shunned: parking_lot::Mutex<Option<(Instant, Duration)>>,
    /// When it last kept a visit waiting.
    pub(crate) delays: Delays,
}

impl<Far: Ping + ?Sized> Peer<Far> {
    /// A peer that is trusted until it fails to answer.
    pub fn new(address: &str, far: Arc<Far>) -> Arc<Self> {
        let (replies, results, calls, silence_ms, is_being_probed) = Default::default();
        Arc::new(Self {
            far,
            address: address.to_owned(),
            replies,
            results,
            calls,
            overtaken_since: None.into(),
            silence_ms,
            is_being_probed,
            has_slow_line: AtomicBool::default(),
            probes: AtomicU64::default(),
            is_ailing: AtomicBool::default(),
            has_dead_disk: AtomicBool::default(),
            shunned: None.into(),
            delays: Delays::default(),
        })
    }

    /// Whether others should be asked first, because it is silent, ailing or shunned.
    pub fn is_suspect(&self, patience: Patience) -> bool {
        self.is_silent(patience) || self.is_ailing.load(Relaxed) || self.is_shunned()
    }

    /// Has others asked first for a while, although it answers.
    pub fn shun(self: &Arc<Self>) {
        // If it is silent too, it is not even tried again until it has answered.
        self.follow_up(Patience::SHORT);
        let mut shunned = self.shunned.lock();
        let span = match *shunned {
            Some((since, span)) if since.elapsed() < span => return,
            Some((since, span)) if since.elapsed() < span + LONGEST_SHUNNING => 2 * span,
            _ => SHORTEST_SHUNNING,
        };
        *shunned = Some((Instant::now(), span.min(LONGEST_SHUNNING)));
    }

    /// Notes that a repeat has ended before a call to it did, and shuns it if that keeps happening.
    pub fn note_overtaken(self: &Arc<Self>) {
        self.note_passed_over();
        let since = *self.overtaken_since.lock().get_or_insert_with(Instant::now);
        if since.elapsed() > A_BAD_MOMENT {
            self.shun();
        }
    }

    /// Notes that a call has stopped waiting for it, and has turned to another.
    pub fn note_passed_over(&self) {
        self.delays.note_passed_over();
    }

    /// Notes that a call which stores rows has ended before any repeat of it.
    pub fn note_in_time(&self) {
        *self.overtaken_since.lock() = None;
    }

    /// Whether it has lately been [shunned](Self::shun).
    pub fn is_shunned(&self) -> bool {
        self.shunned.lock().is_some_and(|(since, span)| since.elapsed() < span)
    }

    /// Whether it has been silent for longer than `patience` allows, and has not answered since.
    pub(crate) fn is_silent(&self, patience: Patience) -> bool {
        Duration::from_millis(self.silence_ms.load(Relaxed)) >= patience.silence
    }

    /// Whether it has long been silent, and its line has carried nothing either. One that is only
    /// swamped still takes and sends bytes.
    pub fn is_out_of_reach(&self) -> bool {
        self.is_silent(Patience::LONG) && self.far.quiet_for() >= Patience::LONG.silence
    }

    /// Whether it answers a ping. One that is known to be out of reach is not waited for.
    pub async fn answers(&self) -> bool {
        !self.is_out_of_reach() && self.check(self.far.ping()).await.is_ok()
    }

    /// Where it is.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// How many of our calls it is working on.
    pub fn calls(&self) -> usize {
        self.calls.load(Relaxed)
    }

    /// The result of a call that costs the peer nothing, and so also tells whether it is answering.
    pub async fn check<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let result = timeout(PING_TIMEOUT, call).await.unwrap_or_else(|_| Err(self.silence()));
        if result.as_ref().err().is_none_or(Error::is_overload) {
            self.note_reply()
        } else {
            self.note_silence(GIVE_UP_AFTER)
        }
        result
    }

    /// The result of a call to this peer, or an error once it has long been silent or its disk is dead.
    pub async fn watch<T>(self: &Arc<Self>, call: impl Future<Output = Result<T>>) -> Result<T> {
        let (_counted, began) = (Counted::new(&self.calls), Instant::now());
        let result = tokio::select! {
            biased;
            result = call => result,
            () = self.is_gone() => Err(self.silence()),
            () = self.wait_for_news(&self.has_dead_disk, GIVE_UP_AFTER) => {
                Err(Error::unavailable(format!("the disk of {} stands still", self.address)))
            }
        };
        self.delays.note_call(began);
        match &result {
            Ok(_) => {
                self.results.fetch_add(1, Relaxed);
                self.note_reply();
            }
            // It has answered, and a ping for each refusal would add to its load.
            Err(error) if error.is_overload() => self.note_reply(),
            Err(_) => self.probe(),
        }
        result
    }

    /// Ends once it has long been silent. A call's own bytes can fill a slow line's queue, so that pings
    /// wait there for longer than they are given. Those bytes then show that the peer is there.
    async fn is_gone(self: &Arc<Self>) {
        loop {
            self.silent_for(GIVE_UP_AFTER, Duration::MAX).await;
            let quiet = self.far.quiet_for();
            if quiet <= GIVE_UP_AFTER / 2 {
                self.has_slow_line.store(true, Relaxed);
            } else if !self.has_slow_line.load(Relaxed) || quiet >= GIVE_UP_ON_A_SLOW_LINE_AFTER {
                return;
            }
        }
    }

    /// Ends when `patience` does.
    pub async fn overdue(self: &Arc<Self>, patience: Patience) {
        let was_ailing = self.is_ailing.load(Relaxed);
        let if_ailing = if was_ailing { PATIENCE_WITH_THE_AILING } else { patience.silence };
        tokio::select! {
            biased;
            () = self.stuck_for(patience) => {}
            () = self.falls_silent(patience.silence) => {}
            () = self.wait_for_news(&self.is_ailing, if_ailing) => {}
        }
        self.note_passed_over();
    }

    /// Ends when it has been silent for so long, and is then suspect.
    pub(crate) async fn falls_silent(self: &Arc<Self>, silence: Duration) {
        self.silent_for(silence, FORGIVEN_PER_REPLY).await;
        self.note_silence(silence);
    }

    /// Ends once `news` of its disk is true, but not `before` so long. It pings even a peer that
    /// finishes other calls, for those may not need the part of the disk that is stuck.
    async fn wait_for_news(self: &Arc<Self>, news: &AtomicBool, before: Duration) {
        sleep(before).await;
        while !news.load(Relaxed) {
            // One ping does for all the calls that are waiting.
            let probes = self.probes.load(Relaxed);
            sleep(ASK_OF_DISK_EVERY).await;
            if self.probes.load(Relaxed) == probes {
                self.probe();
            }
        }
    }

    async fn stuck_for(&self, patience: Patience) {
        let mut left = patience.while_busy;
        loop {
            let results = self.results.load(Relaxed);
            sleep(patience.at_most).await;
            left = left.saturating_sub(patience.at_most);
            if left.is_zero() || self.results.load(Relaxed) == results {
                return;
            }
        }
    }

    async fn silent_for(self: &Arc<Self>, silence: Duration, forgiven_per_reply: Duration) {
        let (mut silent, mut replies) = (Duration::ZERO, self.replies.load(Relaxed));
        let ping_after = TIME_FOR_A_PING.max(silence / PART_BEFORE_A_PING);
        let ping_after = ping_after.min(silence.saturating_sub(TIME_FOR_A_PING));
        while silent < silence {
            sleep(TICK).await;
            let before = std::mem::replace(&mut replies, self.replies.load(Relaxed));
            if replies == before {
                silent += TICK;
                if silent >= ping_after {
                    self.probe();
                }
            } else {
                silent = silent.saturating_sub(forgiven_per_reply);
            }
        }
    }

    /// Pings it in the background, unless that is being done already.
    pub fn probe(self: &Arc<Self>) {
        if !self.is_being_probed.swap(true, Relaxed) {
            self.probes.fetch_add(1, Relaxed);
            let peer = self.clone();
            // Visits judge the peer by this ping too, so it must not wait behind queries.
            Priority::High.runtime().spawn(async move {
                if let Ok(condition) = peer.check(peer.far.ping()).await {
                    peer.has_slow_line.store(false, Relaxed);
                    peer.note_disk(&condition);
                }
                peer.is_being_probed.store(false, Relaxed);
            });
        }
    }

    /// Takes note of what it has said of its disk.
    pub fn note_disk(self: &Arc<Self>, condition: &DiskCondition) {
        let is_ailing = *condition != DiskCondition::Sound;
        self.has_dead_disk.store(matches!(condition, DiskCondition::Dead(_)), Relaxed);
        if !self.is_ailing.swap(is_ailing, Relaxed) && is_ailing {
            tracing::warn!(
                peer = self.address,
                fault = condition.fault(),
                "has a slow or faulty disk, or is cut off from the ledger or this caller"
            );
            Priority::High.runtime().spawn(Self::await_recovery(Arc::downgrade(self)));
        }
    }

    /// Few calls go to a peer that is ailing, so only pings can tell that it is well again.
    async fn await_recovery(peer: Weak<Self>) {
        loop {
            sleep(ASK_OF_DISK_EVERY).await;
            let Some(peer) = peer.upgrade().filter(|of| of.is_ailing.load(Relaxed)) else { return };
            peer.probe();
        }
    }

    /// Pings it in the background, and suspects it unless it answers something within `patience`.
    pub fn follow_up(self: &Arc<Self>, patience: Patience) {
        let (peer, replies) = (self.clone(), self.replies.load(Relaxed));
        self.probe();
        tokio::spawn(async move {
            sleep(patience.silence).await;
            if peer.replies.load(Relaxed) == replies {
                peer.note_silence(patience.silence);
            }
        });
    }

    fn note_reply(&self) {
        self.replies.fetch_add(1, Relaxed);
        if self.silence_ms.swap(0, Relaxed) > 0 {
            tracing::info!(peer = self.address, "answers again");
        }
    }

    fn note_silence(&self, silence: Duration) {
        if self.silence_ms.fetch_max(silence.as_millis() as u64, Relaxed) == 0 {
            tracing::warn!(peer = self.address, "does not answer");
        }
    }

    fn silence(&self) -> Error {
        Error::unavailable(format!("{} does not answer", self.address))
    }
}

struct Counted<'a>(&'a AtomicUsize);

impl<'a> Counted<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// Makes a repeatable call on one peer after another, moving on when one fails or is overdue, and
/// gives the first success. Exactly one result is used, so racing never repeats a row.
pub async fn race<Far: Ping + ?Sized, T, Call: Future<Output = Result<T>>>(
    peers: Vec<Arc<Peer<Far>>>,
    patience: Patience,
    call: impl Fn(Arc<Peer<Far>>) -> Call,
) -> Result<T> {
    race_until(peers, |peer| async move { peer.overdue(patience).await }, call).await
}

/// The same, where a call is overdue once `overdue` of its peer has ended.
pub async fn race_until<
    Far: Ping + ?Sized,
    T,
    Call: Future<Output = Result<T>>,
    Overdue: Future<Output = ()>,
>(
    peers: Vec<Arc<Peer<Far>>>,
    overdue: impl Fn(Arc<Peer<Far>>) -> Overdue,
    call: impl Fn(Arc<Peer<Far>>) -> Call,
) -> Result<T> {
    let watched = |peer: Arc<Peer<Far>>| {
        let call = call(peer.clone());
        async move { peer.watch(call).await }
    };
    race_unwatched(peers, overdue, watched).await
}

/// The same, for calls that see to it themselves that they end if their peer is gone.
pub async fn race_unwatched<
    Far: ?Sized,
    T,
    Call: Future<Output = Result<T>>,
    Overdue: Future<Output = ()>,
>(
    peers: Vec<Arc<Peer<Far>>>,
    overdue: impl Fn(Arc<Peer<Far>>) -> Overdue,
    call: impl Fn(Arc<Peer<Far>>) -> Call,
) -> Result<T> {
    let mut untried = peers.iter();
    let mut running = FuturesUnordered::new();
    let mut failure = None;
    loop {
        let newest = untried.next();
        if let Some(peer) = newest {
            metrics::counter!("skyweave_failovers_total")
                .increment((untried.len() + 1 < peers.len()).into());
            running.push(call(peer.clone()));
        }
        let overdue = async {
            match newest {
                Some(peer) if untried.len() > 0 => overdue(peer.clone()).await,
                _ => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            ended = running.next() => match ended {
                // A peer that is only busy is the one to come back to, so its refusal is the one to tell.
                Some(Err(error)) if error.is_overload() => failure = Some(error),
                Some(Err(error)) if error.may_pass() => failure = failure.or(Some(error)),
                Some(result) => return result,
                None => return Err(failure.unwrap_or_else(|| Error::Unavailable("there is nobody to ask".into()))),
            },
            () = overdue => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    struct Answering;

    #[async_trait]
    impl Ping for Answering {
        async fn ping(&self) -> Result<DiskCondition> {
            Ok(DiskCondition::Sound)
        }
    }

    struct WithDisk(std::sync::Mutex<DiskCondition>);

    #[async_trait]
    impl Ping for WithDisk {
        async fn ping(&self) -> Result<DiskCondition> {
            Ok(self.0.lock().unwrap().clone())
        }
    }

    fn with_disk(name: &str, condition: DiskCondition) -> Arc<Peer<WithDisk>> {
        Peer::new(name, Arc::new(WithDisk(condition.into())))
    }

    /// Who wins a race, and in which second, if each takes as many seconds as its name says.
    /// The first finishes other calls all the while.
    async fn winner(peers: &[Arc<Peer<WithDisk>>]) -> (Result<String>, u64) {
        let call = |peer: Arc<Peer<WithDisk>>| async move {
            sleep(Duration::from_secs(peer.address().parse().unwrap())).await;
            Ok(peer.address().to_owned())
        };
        let (began, other_calls) = (Instant::now(), async {
            loop {
                peers[0].watch(async { Ok(()) }).await.unwrap();
                sleep(TICK / 2).await;
            }
        });
        tokio::select! {
            won = race(peers.to_vec(), Patience::BRIEF, call) => (won, began.elapsed().as_secs()),
            () = other_calls => unreachable!(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_ailing_peer_is_raced_though_it_finishes_other_calls_and_is_suspect_until_it_recovers()
     {
        let peers = [with_disk("999", DiskCondition::Slow), with_disk("0", DiskCondition::Sound)];
        assert_eq!(winner(&peers).await, (Ok("0".into()), 2));
        assert!(peers[0].is_suspect(Patience::LONG));
        *peers[0].far.0.lock().unwrap() = DiskCondition::Sound;
        sleep(2 * ASK_OF_DISK_EVERY).await;
        assert!(!peers[0].is_suspect(Patience::SHORT));
    }

    #[tokio::test(start_paused = true)]
    async fn the_only_peer_is_waited_for_unless_its_disk_is_dead() {
        for ailment in [DiskCondition::Slow, DiskCondition::Faulty(String::new())] {
            assert_eq!(winner(&[with_disk("999", ailment)]).await, (Ok("999".into()), 999));
        }
        let dead = winner(&[with_disk("999", DiskCondition::Dead(String::new()))]).await;
        assert!(matches!(dead, (Err(Error::Unavailable(_)), ..10)), "{dead:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn peers_that_are_all_known_to_be_slow_are_not_all_asked_at_once() {
        let peers = ["4", "0"].map(|name| with_disk(name, DiskCondition::Slow));
        peers.iter().for_each(|peer| peer.note_disk(&DiskCondition::Slow));
        assert_eq!(winner(&peers).await, (Ok("4".into()), 4));
    }

    #[async_trait]
    impl Ping for AtomicU64 {
        async fn ping(&self) -> Result<DiskCondition> {
            self.fetch_add(1, Relaxed);
            Ok(DiskCondition::Sound)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_peer_is_pinged_once_a_second_however_many_calls_wait_for_it() {
        let peer = &Peer::new("a", Arc::new(AtomicU64::default()));
        let call = async |number: u32| {
            sleep(number * Duration::from_millis(37)).await;
            let takes = Duration::from_secs(if number.is_multiple_of(2) { 10 } else { 0 });
            peer.watch(sleep(takes).map(Ok)).await
        };
        futures::future::try_join_all((0..500).map(call)).await.unwrap();
        assert!(peer.far.load(Relaxed) <= 30, "{:?}", peer.far);
    }

    /// It takes so long to answer each ping.
    struct Crawling(Duration);

    #[async_trait]
    impl Ping for Crawling {
        async fn ping(&self) -> Result<DiskCondition> {
            sleep(self.0).await;
            Ok(DiskCondition::Sound)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_hardly_runs_is_raced_though_it_answers_every_ping_but_is_not_given_up() {
        let minute = Duration::from_secs(60);
        for (answer_ms, is_raced) in [(800, false), (2000, true)] {
            let peer = Peer::new("a", Arc::new(Crawling(Duration::from_millis(answer_ms))));
            assert_eq!(timeout(minute, peer.overdue(Patience::LONG)).await.is_ok(), is_raced);
            assert_eq!(peer.watch(sleep(minute).map(Ok)).await, Ok(()));
        }
    }

    /// It answers no ping, and its line carries bytes in these seconds after the start.
    struct Queued(Instant, &'static [u64]);

    #[async_trait]
    impl Ping for Queued {
        async fn ping(&self) -> Result<DiskCondition> {
            std::future::pending().await
        }

        fn quiet_for(&self) -> Duration {
            let since = |second: &u64| self.0.elapsed().checked_sub(Duration::from_secs(*second));
            self.1.iter().filter_map(since).min().unwrap_or(Duration::MAX)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_is_given_up_soon_after_a_cut_but_not_while_a_slow_line_carries_bytes() {
        for (bytes_at, given_up_at) in [(&[0, 1][..], 5), (&[1, 4, 16, 30, 50], 75)] {
            let peer = Peer::new("a", Arc::new(Queued(Instant::now(), bytes_at)));
            assert!(peer.watch(std::future::pending::<Result<()>>()).await.is_err());
            assert_eq!(peer.far.0.elapsed().as_secs(), given_up_at);
        }
    }

    /// When a call is overdue, if its peer finishes another each second for so many.
    async fn overdue_after_seconds(busy_seconds: u32) -> u64 {
        let (peer, began) = (Peer::new("a", Arc::new(Answering)), Instant::now());
        let others = async {
            for _ in 0..busy_seconds {
                peer.watch(async { Ok(()) }).await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
        };
        let [at_most, while_busy] = [3, 30].map(Duration::from_secs);
        let overdue = async {
            peer.overdue(Patience { at_most, while_busy, ..Patience::BRIEF }).await;
            began.elapsed().as_secs()
        };
        tokio::join!(overdue, others).0
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_peer_is_raced_only_once_it_stops_finishing_calls_or_much_later() {
        assert_eq!(overdue_after_seconds(0).await, 3);
        assert_eq!(overdue_after_seconds(8).await, 12);
        assert_eq!(overdue_after_seconds(100).await, 30);
    }
}
