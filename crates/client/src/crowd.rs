//! Judging a gateway for one of a camera's small batches.
//!
//! Hundreds of connections each do that alone. If each pinged for as long as its batch waited, a slow
//! cluster would get more pings than batches, and would never catch up. So a batch that is late asks its
//! gateway one small question, and the next only when it has waited twice as long. It moves on if
//! another gateway answers far sooner. See journal/0812-pings-that-grew-with-the-wait.md.

use std::collections::BTreeMap;
use std::future::{pending, ready};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_protocol::{Peer, Ping, race_unwatched};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::scouting::{LOOK_EVERY, TIMES_THE_USUAL, WAITS_REMEMBERED};

/// A live batch is late after twice the usual wait, but never before this long.
const SOONEST_LATE: Duration = Duration::from_millis(300);

/// What a new connection takes for the usual wait.
const FIRST_USUAL: Duration = Duration::from_millis(300);

/// A backlog's batches are slow by design. This is also when a silent gateway begins to be given up.
const LATE_IN_A_BACKLOG: Duration = Duration::from_secs(5);

/// A gateway is not at fault if it answers within this part of the time that the batch has waited.
const PART_FOR_AN_ANSWER: u32 = 3;

/// If it does not, so many others are asked, one after another.
const OTHERS_ASKED: usize = 2;

/// A gateway that answers may yet be cut off from the nodes. So one batch of a connection that is far
/// later than usual tries the next gateway anyway, but never before this long.
const SOONEST_SCOUT: Duration = Duration::from_millis(400);

/// From this load on, gateways keep batches for larger groups, so some are late by design. A scout is
/// dearer then too, for whichever gateway stores it first voids the other's whole group.
const BUSY_PERCENT: u8 = 35;
const SOONEST_SCOUT_WHILE_BUSY: Duration = Duration::from_millis(1500);

/// What a batch's sender knows of why it might be slow.
#[derive(Clone, Copy, Default)]
pub(crate) struct Circumstances {
    pub(crate) is_backlog: bool,
    /// The most that a gateway has lately said that it is busy.
    pub(crate) busy_percent: u8,
}

/// What a connection knows about its small batches.
#[derive(Default)]
pub(crate) struct Crowd {
    /// None until its first batch has been answered.
    usual: Mutex<Option<Duration>>,
    /// When each gateway last answered a batch that was not far later than usual.
    served: Mutex<BTreeMap<String, Instant>>,
    /// When each gateway last answered a question in time. Its lock is held while one is asked.
    cleared: tokio::sync::Mutex<BTreeMap<String, Instant>>,
}

impl Crowd {
    fn usual(&self) -> Duration {
        self.usual.lock().unwrap_or(FIRST_USUAL)
    }

    /// As [`race`](skyweave_protocol::race). The `question` is one that a sound gateway answers at once.
    pub(crate) async fn race<Far: Ping + ?Sized, T, Call, Asked>(
        &self,
        (peers, Circumstances { is_backlog, busy_percent }): (Vec<Arc<Peer<Far>>>, Circumstances),
        call: impl Fn(Arc<Peer<Far>>) -> Call,
        question: impl Fn(Arc<Peer<Far>>) -> Asked,
    ) -> Result<T>
    where
        Call: Future<Output = Result<T>>,
        Asked: Future<Output = Result<()>>,
    {
        let (began, all, call, question) = (Instant::now(), &peers[..], &call, &question);
        let place_of = |peer| all.iter().take_while(|of| !Arc::ptr_eq(of, &peer)).count();
        // A scout raises the usual wait, which must not slow this batch's judging of the next gateway.
        let late = SOONEST_LATE.max(2 * self.usual());
        let late = if is_backlog { LATE_IN_A_BACKLOG } else { late.min(LATE_IN_A_BACKLOG) };
        let soonest_scout =
            if busy_percent >= BUSY_PERCENT { SOONEST_SCOUT_WHILE_BUSY } else { SOONEST_SCOUT };
        let overdue = |peer| {
            let place = place_of(peer);
            async move {
                tokio::select! {
                    biased;
                    () = until_shunned(&all[place]) => {}
                    () = self.until_at_fault(&all[place..], late, question) => all[place].shun(),
                    () = self.until_it_scouts(soonest_scout), if place == 0 && !is_backlog => {}
                }
            }
        };
        let attempt = |peer: Arc<Peer<Far>>| async move {
            let asked = Instant::now();
            let answer = tokio::select! {
                biased;
                answer = call(peer.clone()) => peer.watch(ready(answer)).await,
                gone = until_gone(&peer, question) => gone,
            };
            answer.map(|answer| (answer, peer, asked.elapsed()))
        };
        let (answer, winner, took) = race_unwatched(peers.clone(), overdue, attempt).await?;
        if took < soonest_scout.max(TIMES_THE_USUAL * self.usual()) {
            self.served.lock().insert(winner.address().to_owned(), Instant::now());
        }
        if began.elapsed() > SOONEST_LATE.max(TIMES_THE_USUAL * took) {
            all[..place_of(winner)].iter().for_each(Peer::shun);
        }
        if !is_backlog {
            let usual = &mut *self.usual.lock();
            let before = usual.unwrap_or(took);
            *usual = Some(((WAITS_REMEMBERED - 1) * before + took) / WAITS_REMEMBERED);
        }
        Ok(answer)
    }

    /// Ends once the first of `peers` is found to lag behind the next. It is first asked when the batch
    /// is `late`, and it has answered no other batch for as long.
    async fn until_at_fault<Far: Ping + ?Sized, Asked: Future<Output = Result<()>>>(
        &self,
        peers: &[Arc<Peer<Far>>],
        late: Duration,
        question: impl Fn(Arc<Peer<Far>>) -> Asked,
    ) {
        let (began, own, mut waited) = (Instant::now(), &peers[0], late);
        loop {
            sleep_until(began + waited).await;
            let served = || self.served.lock().get(own.address()).copied();
            while let Some(due) = served().map(|at| at + late).filter(|&due| due > Instant::now()) {
                sleep_until(due).await;
            }
            let last_served = served();
            let mut cleared = self.cleared.lock().await;
            if cleared.get(own.address()).is_none_or(|at| *at < began + waited / 2) {
                let time = waited / PART_FOR_AN_ANSWER;
                if lags(peers, time, &question).await && served() == last_served {
                    return;
                }
                cleared.insert(own.address().to_owned(), Instant::now());
            }
            waited = 2 * began.elapsed();
        }
    }

    /// Ends once this batch is far later than usual. Its wait is then taken for usual, so that the
    /// connection's other batches stay where they are unless the gateway is shunned.
    async fn until_it_scouts(&self, soonest: Duration) {
        let began = Instant::now();
        loop {
            let due = began + soonest.max(TIMES_THE_USUAL * self.usual());
            if due <= Instant::now() {
                return *self.usual.lock() = Some(began.elapsed());
            }
            sleep_until(due).await;
        }
    }
}

/// Ends once another batch has found `peer` at fault.
async fn until_shunned<Far: Ping + ?Sized>(peer: &Peer<Far>) {
    let was_shunned = peer.is_shunned();
    sleep(SOONEST_LATE).await;
    while was_shunned || !peer.is_shunned() {
        sleep(LOOK_EVERY).await;
    }
}

/// Whether the first of `peers` neither answers a question in so much `time`, nor nearly as soon as another.
async fn lags<Far: Ping + ?Sized, Asked: Future<Output = Result<()>>>(
    peers: &[Arc<Peer<Far>>],
    time: Duration,
    question: impl Fn(Arc<Peer<Far>>) -> Asked,
) -> bool {
    let (began, question) = (Instant::now(), &question);
    let mut own = pin!(async {
        if question(peers[0].clone()).await.is_err() {
            pending::<()>().await;
        }
    });
    let others = (1..).zip(&peers[1..]).take(OTHERS_ASKED).map(|(number, peer)| {
        Box::pin(async move {
            sleep(number * number * time).await;
            let asked = Instant::now();
            question(peer.clone()).await.map(|()| asked.elapsed())
        })
    });
    let other = select_ok(others).map(|first| first.map(|(took, _)| took));
    tokio::select! {
        biased;
        () = &mut own => false,
        other = timeout(LATE_IN_A_BACKLOG, other) => match other {
            Ok(Ok(took)) => timeout_at(began + TIMES_THE_USUAL * took, own).await.is_err(),
            _ => false,
        }
    }
}

/// Ends with an error once `peer` has left a question unanswered for long, and then its pings too.
async fn until_gone<Far: Ping + ?Sized, T, Asked: Future<Output = Result<()>>>(
    peer: &Arc<Peer<Far>>,
    question: impl Fn(Arc<Peer<Far>>) -> Asked,
) -> Result<T> {
    let mut pause = LATE_IN_A_BACKLOG;
    loop {
        sleep(pause).await;
        let _answer = peer.watch(question(peer.clone()).map(Ok)).await?;
        pause *= 2;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::future::join_all;
    use skyweave_store::DiskCondition;

    use super::*;

    const NEVER_MS: u64 = 1_000_000;

    /// How long it takes for a batch, and for a question or a ping, and how many it has had of each.
    struct Gateway([u64; 2], [AtomicU64; 2]);

    impl Gateway {
        async fn serve(&self, kind: usize) -> Result<()> {
            self.1[kind].fetch_add(1, Relaxed);
            sleep(Duration::from_millis(self.0[kind])).await;
            Ok(())
        }
    }

    #[async_trait::async_trait]
    impl Ping for Gateway {
        async fn ping(&self) -> Result<DiskCondition> {
            self.serve(1).await.map(|()| DiskCondition::Sound)
        }
    }

    /// What a connection may have heard of the gateways' load.
    const IDLE_AND_BUSY: [u8; 2] = [0, 70];

    /// Sends four batches at once on a new connection. Gives the longest wait, whether all were
    /// answered, and how many batches and how many other calls the gateways got.
    async fn send(
        takes_ms: [[u64; 2]; 3],
        is_backlog: bool,
        busy_percent: u8,
    ) -> (u128, bool, [u64; 2]) {
        let peer = |(name, takes_ms)| Peer::new(name, Gateway(takes_ms, Default::default()).into());
        let peers = Vec::from_iter(["a", "b", "c"].into_iter().zip(takes_ms).map(peer));
        let serve =
            |kind| move |peer: Arc<Peer<Gateway>>| async move { peer.far.serve(kind).await };
        let (crowd, began) = (Crowd::default(), Instant::now());
        let circumstances = Circumstances { is_backlog, busy_percent };
        let batch = |_| crowd.race((peers.clone(), circumstances), serve(0), serve(1));
        let are_answered = join_all((0..4).map(batch)).await.iter().all(Result::is_ok);
        let count = |kind: usize| peers.iter().map(|peer| peer.far.1[kind].load(Relaxed)).sum();
        (began.elapsed().as_millis(), are_answered, [0, 1].map(count))
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_cluster_gets_few_questions_and_hardly_a_batch_twice() {
        for busy in IDLE_AND_BUSY {
            assert_eq!(send([[500, 5]; 3], false, busy).await, (500, true, [4, 0]));
            assert_eq!(send([[4000, 5]; 3], true, busy).await, (4000, true, [4, 0]));
            let (_, _, [batches, others]) = send([[4000, 50]; 3], false, busy).await;
            assert!(batches == 5 && others <= 5, "{batches}, {others}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_gateway_that_is_silent_or_starved_is_soon_left() {
        for busy in IDLE_AND_BUSY {
            for faulty in [[NEVER_MS; 2], [5000, 400]] {
                let (wait_ms, are_answered, _) =
                    send([faulty, [100, 5], [100, 5]], false, busy).await;
                assert!(are_answered && wait_ms < 1000, "{wait_ms}");
            }
            let (wait_ms, ..) = send([[NEVER_MS; 2], [NEVER_MS; 2], [100, 5]], false, busy).await;
            assert!(wait_ms < 3000, "{wait_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_gateway_that_answers_but_stores_nothing_is_left_too() {
        for busy in IDLE_AND_BUSY {
            let (wait_ms, are_answered, _) =
                send([[NEVER_MS, 5], [100, 5], [100, 5]], false, busy).await;
            assert!(are_answered && wait_ms < 6000, "{wait_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_connection_learns_the_usual_wait_from_its_first_batch() {
        let (crowd, mut waits_ms) = (Crowd::default(), Vec::new());
        let peer = |name| Peer::new(name, Gateway([0; 2], Default::default()).into());
        let peers = vec![peer("0"), peer("1")];
        for takes_ms in [[100; 2], [60_000, 100]] {
            let call = |peer: Arc<Peer<Gateway>>| {
                let takes_ms = takes_ms[usize::from(peer.address() == "1")];
                sleep(Duration::from_millis(takes_ms)).map(Ok)
            };
            let began = Instant::now();
            crowd
                .race((peers.clone(), Circumstances::default()), call, |_| ready(Ok(())))
                .await
                .unwrap();
            waits_ms.push(began.elapsed().as_millis());
        }
        assert_eq!(waits_ms, [100, 500]);
    }

    /// How many batches the second gateway gets, if ten are sent 200 ms apart and the fifth takes 1.2 s.
    async fn strays(question_ms: u64, busy_percent: u8) -> u64 {
        let peer = |name, takes_ms| Peer::new(name, Gateway(takes_ms, Default::default()).into());
        let (peers, crowd) =
            (vec![peer("a", [100, question_ms]), peer("b", [100, 5])], Crowd::default());
        let batch = async |number: u32| {
            sleep(number * Duration::from_millis(200)).await;
            let call = |peer: Arc<Peer<Gateway>>| async move {
                peer.far.serve(0).await?;
                sleep(Duration::from_millis(if number == 4 { 1100 } else { 0 })).await;
                Ok(())
            };
            let question = |peer: Arc<Peer<Gateway>>| async move { peer.far.serve(1).await };
            let circumstances = Circumstances { is_backlog: false, busy_percent };
            crowd.race((peers.clone(), circumstances), call, question).await.unwrap();
        };
        join_all((0..10).map(batch)).await;
        peers[1].far.1[0].load(Relaxed)
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_batch_stays_with_a_busy_gateway_that_answers_others() {
        assert_eq!([strays(5, 70).await, strays(250, 70).await, strays(5, 10).await], [0, 0, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_ends_when_every_gateway_is_silent() {
        for busy in IDLE_AND_BUSY {
            let (wait_ms, are_answered, _) = send([[NEVER_MS; 2]; 3], false, busy).await;
            assert!(!are_answered && wait_ms < 40_000, "{wait_ms}");
        }
    }
}
