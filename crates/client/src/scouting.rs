//! Leaving a gateway that answers pings, but is far slower than the others.
//!
//! Its core may be starved, or it may be cut off from the ledger or the nodes. A client cannot tell
//! that from a whole cluster that is slow, except by trying. So one late call at a time, the *scout*,
//! is made on another gateway too. If that answers much sooner, the first is [shunned](Peer::shun),
//! and the other late calls follow. If not, calls are given longer from then on, so that an overload
//! is not made worse. See journal/0250-leaving-a-slow-gateway.md.
//!
//! A camera's senders would all scout at once, and their batches would be stored apart from their
//! neighbours. So those first ask both gateways a small question, and stay if their own keeps up.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::maybe_done;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_protocol::{Patience, Peer, Ping, race_until};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// A call is late once it has taken this many times as long as usual, but never before this long.
const TIMES_THE_USUAL: u32 = 4;
const SOONEST_LATE: Duration = Duration::from_millis(200);

/// A gateway that answers a question within this time is not at fault, however quick another is.
const QUICK_ANSWER: Duration = Duration::from_millis(100);

/// But it may be cut off from the nodes. So a batch that is late twice over scouts anyway, from this long on.
const SOONEST_VERY_LATE: Duration = Duration::from_secs(1);

/// A gateway stores a backlog's batches well within this time.
const GRACE_OF_A_BACKLOG: Duration = Duration::from_secs(8);

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The usual wait is the mean of the first few, and then each new one counts for this part.
const WAITS_REMEMBERED: u32 = 4;

/// A call in a crowd allows for a usual wait of up to this much before it minds a gateway's silence.
const LONGEST_ALLOWANCE: Duration = Duration::from_secs(2);

/// What a connection knows about one kind of call.
pub(crate) struct Scouting {
    usual: Mutex<Duration>,
    /// How many waits that stands for.
    waits: AtomicU32,
    scouts: Semaphore,
}

/// When a call is made on another gateway as well.
#[derive(Clone, Copy)]
pub(crate) struct Urgency<'a> {
    patience: Patience,
    /// Without this, a gateway is waited for as long as it answers pings.
    scouting: Option<&'a Scouting>,
    /// How many times as long as the smallest of its kind the call may take.
    size: u32,
    /// For this long, a gateway's silence does not count.
    allowance: Duration,
    is_in_a_crowd: bool,
    /// For this long, the first gateway is not even pinged.
    grace: Duration,
}

impl From<Patience> for Urgency<'_> {
    fn from(patience: Patience) -> Self {
        let (allowance, grace) = Default::default();
        Self { patience, scouting: None, size: 1, allowance, is_in_a_crowd: false, grace }
    }
}

impl Scouting {
    /// For calls that are `late_at_first` after so long, until one has been answered.
    pub(crate) fn new(late_at_first: Duration) -> Self {
        Self {
            usual: (late_at_first / TIMES_THE_USUAL).into(),
            waits: 0.into(),
            scouts: Semaphore::new(1),
        }
    }

    /// For a call of this kind that is `size` times as much work as the smallest.
    pub(crate) fn of(&self, patience: Patience, size: u32) -> Urgency<'_> {
        Urgency { scouting: Some(self), size, ..patience.into() }
    }

    /// For one of a camera's small batches. Hundreds of senders each judge the gateways alone. So the
    /// longer their batches take, the later they ping, and the longer they wait for the answer.
    pub(crate) fn in_a_crowd(&self) -> Urgency<'_> {
        let usual = if self.waits.load(Relaxed) > 0 { *self.usual.lock() } else { Duration::ZERO };
        let allowance = usual.saturating_sub(SOONEST_LATE).min(LONGEST_ALLOWANCE);
        let silence = Patience::IN_A_CROWD.silence.max(allowance);
        let patience = Patience { silence, ..Patience::IN_A_CROWD };
        Urgency { allowance, is_in_a_crowd: true, ..self.of(patience, 1) }
    }
}

/// Whether the `own` gateway fails to answer a question, or takes far longer than the `other`.
async fn lags<Asked: Future<Output = Result<()>>>(own: Asked, other: impl Fn() -> Asked) -> bool {
    let (began, mut own) = (Instant::now(), pin!(own));
    if let Ok(answer) = timeout(QUICK_ANSWER, &mut own).await {
        return answer.is_err();
    }
    let asked = Instant::now();
    tokio::select! {
        biased;
        answer = &mut own => return answer.is_err(),
        Ok(()) = other() => {}
    }
    timeout_at(began + TIMES_THE_USUAL * asked.elapsed(), own).await != Ok(Ok(()))
}

impl Urgency<'_> {
    /// For a batch of a backlog. It is slow by design, so pings for it would grow with the backlog.
    pub(crate) fn of_a_backlog() -> Self {
        Self { grace: GRACE_OF_A_BACKLOG, ..Patience::LONG.into() }
    }

    /// As [`race`](skyweave_protocol::race), but a call that is late may move on too. The `question`
    /// is one that a sound gateway answers at once.
    pub(crate) async fn race<
        Far: Ping + ?Sized,
        T,
        Call: Future<Output = Result<T>>,
        Asked: Future<Output = Result<()>>,
    >(
        self,
        peers: Vec<Arc<Peer<Far>>>,
        call: impl Fn(Arc<Peer<Far>>) -> Call,
        question: impl Fn(Arc<Peer<Far>>) -> Asked,
    ) -> Result<T> {
        let mut first = None;
        if !self.grace.is_zero() {
            let begun = first.insert(Box::pin(maybe_done(call(peers[0].clone()))));
            let _ = timeout(self.grace, begun.as_mut()).await;
        }
        let first = Mutex::new(first);
        let call = |peer| {
            let mut begun = first.lock().take().unwrap_or_else(|| Box::pin(maybe_done(call(peer))));
            async move {
                begun.as_mut().await;
                begun.as_mut().take_output().unwrap_or_else(|| Err(Error::internal("no answer")))
            }
        };
        let place_of =
            |peer: &Arc<Peer<Far>>| peers.iter().take_while(|of| !Arc::ptr_eq(of, peer)).count();
        // When each peer was asked, and how long it took if it has failed.
        let (asked, permit) = (Mutex::new(Vec::new()), Mutex::new(None));
        let late = async |place: usize| {
            let has_better =
                peers.get(place + 1).is_some_and(|next| !next.is_suspect(self.patience));
            let Some(scouting) = self.scouting.filter(|_| has_better) else {
                return pending().await;
            };
            let (began, was_shunned) = (Instant::now(), peers[place].is_shunned());
            // Each further gateway is given twice as long, for it is less likely that all are at fault.
            let factor = self.size << place.min(8);
            sleep(factor * SOONEST_LATE).await;
            let late_after = || factor * TIMES_THE_USUAL * *scouting.usual.lock();
            let is_the_scout = || {
                let permit = &mut *permit.lock();
                *permit = permit.take().or_else(|| scouting.scouts.try_acquire().ok());
                permit.is_some()
            };
            let scout = async {
                while began.elapsed() < late_after() || !is_the_scout() {
                    sleep(LOOK_EVERY).await;
                }
                let very_late = began + (2 * late_after()).max(factor * SOONEST_VERY_LATE);
                let ask = |place: usize| question(peers[place].clone());
                if self.is_in_a_crowd
                    && timeout_at(very_late, lags(ask(place), || ask(place + 1))).await == Ok(false)
                {
                    sleep_until(very_late).await;
                }
            };
            let follow = async {
                while was_shunned || !peers[place].is_shunned() {
                    sleep(LOOK_EVERY).await;
                }
            };
            tokio::select! {
                biased;
                () = follow => {}
                () = scout => {}
            }
        };
        let overdue = |peer: Arc<Peer<Far>>| {
            let late = late(place_of(&peer));
            async move {
                let silent = async {
                    if !self.allowance.is_zero() {
                        sleep(self.allowance).await;
                    }
                    peer.overdue(self.patience).await;
                };
                tokio::select! {
                    biased;
                    () = silent => {}
                    // The call may end elsewhere before this gateway's silence has shown.
                    () = late => peer.follow_up(Patience { silence: SOONEST_LATE.max(self.patience.silence / 2), ..self.patience }),
                }
            }
        };
        let timed = |peer: Arc<Peer<Far>>| {
            let (place, began, asked) = (place_of(&peer), Instant::now(), &asked);
            asked.lock().push((began, None));
            let called = call(peer);
            async move {
                let result = called.await;
                asked.lock()[place].1 = Some(began.elapsed());
                result.map(|answer| (answer, place, began.elapsed()))
            }
        };
        let began = Instant::now();
        let (answer, winner, took) = race_until(peers.clone(), overdue, timed).await?;

        let mut has_found_fault = false;
        for (peer, (began, failed_after)) in peers[..winner].iter().zip(&*asked.lock()) {
            if failed_after.unwrap_or_else(|| began.elapsed()) > SOONEST_LATE.max(2 * took) {
                peer.shun();
                has_found_fault = true;
            }
        }
        if let Some(scouting) = self.scouting {
            let usual = &mut *scouting.usual.lock();
            let waits = (scouting.waits.load(Relaxed) + 1).min(WAITS_REMEMBERED);
            scouting.waits.store(waits, Relaxed);
            *usual = match permit.lock().is_some() && !has_found_fault {
                true => began.elapsed() / self.size,
                false => ((waits - 1) * *usual + took / self.size) / waits,
            };
        }
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;

    use futures::future::join_all;
    use skyweave_store::DiskCondition;

    use super::*;

    /// A gateway that answers every ping at once.
    #[derive(Default)]
    struct Answering {
        takes_ms: AtomicU64,
        calls: AtomicU64,
        pings: AtomicU64,
    }

    #[async_trait::async_trait]
    impl Ping for Answering {
        async fn ping(&self) -> Result<DiskCondition> {
            self.pings.fetch_add(1, Relaxed);
            Ok(DiskCondition::Sound)
        }
    }

    async fn call(peer: Arc<Peer<Answering>>) -> Result<()> {
        peer.far.calls.fetch_add(1, Relaxed);
        sleep(Duration::from_millis(peer.far.takes_ms.load(Relaxed))).await;
        Ok(())
    }

    /// A question takes a tenth as long as a call.
    async fn question(peer: Arc<Peer<Answering>>) -> Result<()> {
        sleep(Duration::from_millis(peer.far.takes_ms.load(Relaxed) / 10)).await;
        Ok(())
    }

    struct Sender(Scouting, [Arc<Peer<Answering>>; 3]);

    impl Sender {
        /// One that is used to answers within 20 ms.
        async fn new() -> Self {
            let sender = Self(
                Scouting::new(Duration::from_secs(10)),
                [(); 3].map(|()| Peer::new("", Arc::default())),
            );
            sender.send([20; 3]).await;
            sender
        }

        /// Makes 400 calls in 40 seconds. Gives their waits, and how many each gateway got.
        async fn send(&self, takes_ms: [u64; 3]) -> (Vec<u128>, [u64; 3]) {
            self.1.iter().zip(takes_ms).for_each(|(peer, ms)| peer.far.takes_ms.store(ms, Relaxed));
            let send = async |number: u64| {
                sleep(Duration::from_millis(100 * number)).await;
                let (began, mut peers) = (Instant::now(), self.1.to_vec());
                peers.sort_by_key(|peer| peer.is_suspect(Patience::SHORT));
                self.0.of(Patience::BRIEF, 1).race(peers, call, question).await.unwrap();
                began.elapsed().as_millis()
            };
            let waits_ms = join_all((0..400).map(send)).await;
            (waits_ms, self.1.each_ref().map(|peer| peer.far.calls.swap(0, Relaxed)))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_gateway_is_soon_left_and_is_used_again_once_it_is_quick() {
        let sender = Sender::new().await;
        let (waits_ms, calls) = sender.send([5000, 20, 20]).await;
        assert!(waits_ms.iter().all(|&ms| ms < 300) && calls[0] < 25, "{calls:?}, {waits_ms:?}");
        assert!(sender.send([20; 3]).await.1[0] > 200);
    }

    /// How long each of a new connection's small batches takes in turn, how many pings it sends, and
    /// how many batches go to the second gateway.
    async fn in_a_crowd(takes_ms: &[[u64; 2]]) -> (Vec<u128>, u64, u64) {
        let (scouting, mut waits_ms) = (Scouting::new(Duration::from_secs(10)), Vec::new());
        let peers = ["0", "1"].map(|name| Peer::new(name, Arc::new(Answering::default())));
        for takes_ms in takes_ms {
            peers.iter().zip(takes_ms).for_each(|(peer, &ms)| peer.far.takes_ms.store(ms, Relaxed));
            let began = Instant::now();
            scouting.in_a_crowd().race(peers.to_vec(), call, question).await.unwrap();
            waits_ms.push(began.elapsed().as_millis());
        }
        (waits_ms, peers[0].far.pings.load(Relaxed), peers[1].far.calls.load(Relaxed))
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_s_slow_batch_brings_no_ping() {
        let peer =
            Peer::new("", Arc::new(Answering { takes_ms: 6000.into(), ..Default::default() }));
        Urgency::of_a_backlog().race(vec![peer.clone()], call, question).await.unwrap();
        assert_eq!((peer.far.calls.load(Relaxed), peer.far.pings.load(Relaxed)), (1, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_batch_stays_with_a_gateway_that_keeps_up_with_the_others() {
        assert_eq!(in_a_crowd(&[[100; 2], [900; 2], [3000; 2]]).await.2, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn batches_that_take_as_long_as_usual_bring_no_pings() {
        assert_eq!(in_a_crowd(&[[900; 2]; 20]).await.1, in_a_crowd(&[[900; 2]]).await.1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_connection_learns_the_usual_wait_from_its_first_batch() {
        assert_eq!(in_a_crowd(&[[100; 2], [60_000, 100]]).await.0, [100, 610]);
    }

    #[tokio::test(start_paused = true)]
    async fn when_every_gateway_is_slow_few_calls_are_made_twice() {
        let (_, calls) = Sender::new().await.send([5000; 3]).await;
        assert!(calls[1] + calls[2] <= 4, "{calls:?}");
    }
}
