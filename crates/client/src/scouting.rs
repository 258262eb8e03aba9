//! Leaving a gateway that answers pings, but is far slower than the others.
//!
//! Its core may be starved, or it may be cut off from the ledger or the nodes. A client cannot tell
//! that from a whole cluster that is slow, except by trying. So one late call at a time, the *scout*,
//! is made on another gateway too. If that answers much sooner, the first is [shunned](Peer::shun),
//! and the other late calls follow. If not, calls are given longer from then on, so that an overload
//! is not made worse. See journal/0250-leaving-a-slow-gateway.md.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_protocol::{Patience, Peer, Ping, race_until};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::crowd::{Circumstances, Crowd};

/// A call is late once it has taken this many times as long as usual, but never before this long.
pub(crate) const TIMES_THE_USUAL: u32 = 4;
const SOONEST_LATE: Duration = Duration::from_millis(200);

pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The usual wait is the mean of the first few, and then each new one counts for this part.
pub(crate) const WAITS_REMEMBERED: u32 = 4;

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
    /// If this is set, it decides in place of all that.
    pub(crate) crowd: Option<(&'a Crowd, Circumstances)>,
}

impl From<Patience> for Urgency<'_> {
    fn from(patience: Patience) -> Self {
        Self { patience, scouting: None, size: 1, crowd: None }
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
        Urgency { patience, scouting: Some(self), size, crowd: None }
    }
}

impl<'a> Urgency<'a> {
    /// For one of a camera's small batches.
    pub(crate) fn in_a_crowd(crowd: &'a Crowd, circumstances: Circumstances) -> Self {
        Self { crowd: Some((crowd, circumstances)), ..Patience::BRIEF.into() }
    }

    /// As [`race`](skyweave_protocol::race), but a call that is late may move on too.
    pub(crate) async fn race<Far: Ping + ?Sized, T, Call: Future<Output = Result<T>>>(
        self,
        peers: Vec<Arc<Peer<Far>>>,
        call: impl Fn(Arc<Peer<Far>>) -> Call,
    ) -> Result<T> {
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
            while was_shunned || !peers[place].is_shunned() {
                if began.elapsed() >= factor * TIMES_THE_USUAL * *scouting.usual.lock() {
                    let permit = &mut *permit.lock();
                    *permit = permit.take().or_else(|| scouting.scouts.try_acquire().ok());
                    if permit.is_some() {
                        return;
                    }
                }
                sleep(LOOK_EVERY).await;
            }
        };
        let overdue = |peer: Arc<Peer<Far>>| {
            let late = late(place_of(&peer));
            async move {
                tokio::select! {
                    biased;
                    () = peer.overdue(self.patience) => {}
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
    }

    #[async_trait::async_trait]
    impl Ping for Answering {
        async fn ping(&self) -> Result<DiskCondition> {
            Ok(DiskCondition::Sound)
        }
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
            let call = async |peer: Arc<Peer<Answering>>| {
                peer.far.calls.fetch_add(1, Relaxed);
                sleep(Duration::from_millis(peer.far.takes_ms.load(Relaxed))).await;
                Ok(())
            };
            let send = async |number: u64| {
                sleep(Duration::from_millis(100 * number)).await;
                let (began, mut peers) = (Instant::now(), self.1.to_vec());
                peers.sort_by_key(|peer| peer.is_suspect(Patience::SHORT));
                self.0.of(Patience::BRIEF, 1).race(peers, call).await.unwrap();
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

    #[tokio::test(start_paused = true)]
    async fn when_every_gateway_is_slow_few_calls_are_made_twice() {
        let (_, calls) = Sender::new().await.send([5000; 3]).await;
        assert!(calls[1] + calls[2] <= 4, "{calls:?}");
    }
}
