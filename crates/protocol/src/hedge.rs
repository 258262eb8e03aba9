//! Asking a second node as soon as the first is slow, without feeding an overload.
//!
//! A large visit waits for hundreds of nodes, so one of them is nearly always having a bad moment.
//! What counts as slow is learnt: each hedge raises the bar, and each call that needed none lowers
//! it a little. So about one call in fifty is hedged at most. Each hedge is paid for from a
//! [`RepeatBudget`], so when all are slow, next to none is.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use tokio::time::{Instant, sleep_until};

use crate::peer::race_until;
use crate::{Patience, Peer, Ping, Repeat, RepeatBudget};

const RISE_PER_HEDGE: f64 = 1.1;
const FALL_PER_CALL: f64 = 0.998;

/// A call with this much to store is given twice as long as an empty one.
const BYTES_THAT_DOUBLE: f64 = 250_000.0;

const HIGHEST_BAR: Duration = Duration::from_secs(1);

/// How long calls of one kind may take before they are made twice.
pub struct Hedge {
    lowest_bar: Duration,
    bar_microseconds: AtomicU64,
    give_up_after: Option<Duration>,
    budget: Arc<RepeatBudget>,
}

impl Hedge {
    /// For calls that are never hedged before `lowest_bar`. A busy peer can be silent for seconds, so
    /// a race is given up only when every peer is [out of reach](Peer::is_out_of_reach).
    pub fn new(lowest_bar: Duration, budget: Arc<RepeatBudget>) -> Self {
        let bar_microseconds = AtomicU64::new(lowest_bar.as_micros() as u64);
        Self { lowest_bar, bar_microseconds, give_up_after: None, budget }
    }

    /// The same, for a caller that has another cheap way once each peer in turn has kept such `silence`.
    #[must_use]
    pub fn giving_up_after(self, silence: Duration) -> Self {
        Self { give_up_after: Some(silence), ..self }
    }

    /// For the calls of a backlog. They are slow by design, so they must not raise the bar of live ones.
    pub fn for_a_backlog(budget: Arc<RepeatBudget>) -> Self {
        Self::new(HIGHEST_BAR, budget)
    }

    /// The budget that pays for its hedges.
    pub fn budget(&self) -> &Arc<RepeatBudget> {
        &self.budget
    }

    /// The bar as it now stands, for a caller who makes calls of this kind to several peers at once.
    pub fn patience(&self) -> Patience {
        let per_megabyte = self.bar().mul_f64(1e6 / BYTES_THAT_DOUBLE);
        Patience { to_store: self.bar(), per_megabyte, ..Patience::BRIEF }
    }

    /// The first success of a repeatable call that has `bytes` to store. It is made on one peer
    /// after another, leaving those that have been silent for last.
    pub async fn race<Far: Ping + ?Sized, T, Call: Future<Output = Result<T>>>(
        &self,
        mut peers: Vec<Arc<Peer<Far>>>,
        bytes: usize,
        call: impl Fn(Arc<Peer<Far>>) -> Call,
    ) -> Result<T> {
        let is_suspect = |peer: &Arc<Peer<Far>>| peer.is_suspect(Patience::SHORT);
        peers.sort_by_cached_key(is_suspect);
        peers.iter().filter(|peer| is_suspect(peer)).for_each(Peer::probe);
        let place_of =
            |peer: &Arc<Peer<Far>>| peers.iter().take_while(|of| !Arc::ptr_eq(of, peer)).count();
        // The place of each peer that has been late, and what was paid for asking the next.
        let late = Mutex::new(Vec::new());
        let overdue = async |peer: Arc<Peer<Far>>| {
            let is_past_the_bar = tokio::select! {
                biased;
                () = peer.overdue(Patience::SHORT) => false,
                () = self.past_the_bar(bytes) => true,
            };
            let place = place_of(&peer);
            late.lock().push((place, None));
            let has_better = || !peers[place + 1..].iter().all(is_suspect);
            let repeat = self.budget.draw_against(&peer, Patience::SHORT, has_better).await;
            late.lock().push((place, repeat));
            if is_past_the_bar {
                self.scale(RISE_PER_HEDGE);
                // A call that is overtaken is dropped, so the peer's silence is followed up apart.
                peer.follow_up(Patience::SHORT);
            }
        };
        let call = |peer: Arc<Peer<Far>>| {
            let (place, call) = (place_of(&peer), call(peer));
            async move { call.await.map(|answer| (place, answer)) }
        };
        let all_silent = async {
            // One after another, so that those who have not been called are not pinged for nothing.
            for peer in &peers {
                self.gives_up_on(peer).await;
            }
        };
        let (winner, answer) = tokio::select! {
            biased;
            ended = race_until(peers.clone(), &overdue, call) => ended,
            () = all_silent => Err(Error::Unavailable("none of the nodes answers; try again".into())),
        }?;
        let late = late.into_inner();
        if late.is_empty() {
            self.budget.earn();
        }
        for (place, repeat) in late.into_iter().filter(|&(place, _)| place < winner) {
            peers[place].note_overtaken();
            repeat.into_iter().for_each(Repeat::overtook);
        }
        peers[winner].note_in_time();
        self.scale(FALL_PER_CALL);
        Ok(answer)
    }

    async fn gives_up_on<Far: Ping + ?Sized>(&self, peer: &Arc<Peer<Far>>) {
        let first = self.give_up_after.filter(|_| !peer.is_silent(Patience::SHORT));
        peer.falls_silent(first.unwrap_or(Patience::SHORT.silence)).await;
        while self.give_up_after.is_none() && !peer.is_out_of_reach() {
            peer.falls_silent(Patience::SHORT.silence).await;
        }
    }

    /// Ends when a call that begins now has passed the bar, as that then stands.
    async fn past_the_bar(&self, bytes: usize) {
        let (began, size) = (Instant::now(), 1.0 + bytes as f64 / BYTES_THAT_DOUBLE);
        while let due = began + self.bar().mul_f64(size)
            && Instant::now() < due
        {
            sleep_until(due).await;
        }
    }

    fn bar(&self) -> Duration {
        Duration::from_micros(self.bar_microseconds.load(Relaxed))
    }

    /// Two at once may count as one, which does no harm.
    fn scale(&self, factor: f64) {
        let bar = self.bar().mul_f64(factor).clamp(self.lowest_bar, HIGHEST_BAR);
        self.bar_microseconds.store(bar.as_micros() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use futures::future::join_all;
    use skyweave_store::DiskCondition;
    use tokio::time::sleep;

    use super::*;

    /// A peer whose calls take so many milliseconds, and that answers pings unless that is for ever.
    struct Taking(u64, AtomicU64);

    const FOR_EVER: u64 = 1 << 30;

    #[async_trait]
    impl Ping for Taking {
        async fn ping(&self) -> Result<DiskCondition> {
            if self.0 == FOR_EVER { std::future::pending().await } else { Ok(DiskCondition::Sound) }
        }
    }

    fn peers(takes_ms: &[u64]) -> Vec<Arc<Peer<Taking>>> {
        takes_ms.iter().map(|&ms| Peer::new("", Arc::new(Taking(ms, 0.into())))).collect()
    }

    fn hedge() -> Hedge {
        Hedge::new(Duration::from_millis(30), Arc::default())
            .giving_up_after(Duration::from_millis(400))
    }

    /// How long a race took, or how long it took to fail.
    async fn race_ms(hedge: &Hedge, peers: &[Arc<Peer<Taking>>]) -> Result<u128, u128> {
        let call = |peer: Arc<Peer<Taking>>| async move {
            peer.far.1.fetch_add(1, Relaxed);
            sleep(Duration::from_millis(peer.far.0)).await;
            Ok(())
        };
        let (began, ended) = (Instant::now(), hedge.race(peers.to_vec(), 0, call).await);
        ended.map(|()| began.elapsed().as_millis()).map_err(|_| began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_peer_is_overtaken_and_a_prompt_one_is_asked_alone() {
        assert_eq!(race_ms(&hedge(), &peers(&[900, 10])).await, Ok(40));
        let prompt = peers(&[20, 10]);
        assert_eq!(race_ms(&hedge(), &prompt).await, Ok(20));
        assert_eq!(prompt[1].far.1.load(Relaxed), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn when_every_call_is_slow_few_are_made_twice_and_later_the_bar_comes_down() {
        let (hedge, congested) = (hedge(), peers(&[150, 150]));
        join_all((0..200).map(|_| race_ms(&hedge, &congested))).await;
        assert!((1..20).contains(&congested[1].far.1.load(Relaxed)));
        for _ in 0..1000 {
            race_ms(&hedge, &peers(&[10])).await.unwrap();
        }
        assert_eq!(race_ms(&hedge, &peers(&[900, 10])).await, Ok(40));
    }

    /// How many calls are made for 300 that come 10 ms apart and begin with each peer in turn, and
    /// how long the slowest takes.
    async fn calls_and_longest_ms(takes_ms: [u64; 3]) -> (u64, u128) {
        let (hedge, all) = (&hedge(), peers(&takes_ms));
        let race = |number: u64| {
            let mut peers = all.clone();
            peers.rotate_left(number as usize % 3);
            async move {
                sleep(Duration::from_millis(10 * number)).await;
                race_ms(hedge, &peers).await.unwrap()
            }
        };
        let longest_ms = join_all((0..300).map(race)).await.into_iter().max().unwrap();
        (all.iter().map(|peer| peer.far.1.load(Relaxed)).sum(), longest_ms)
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_of_every_peer_adds_few_calls_but_one_stalled_peer_is_always_overtaken() {
        let (calls, _) = calls_and_longest_ms([4000; 3]).await;
        assert!(calls < 315, "{calls}");
        assert!(calls_and_longest_ms([4000, 10, 10]).await.1 <= 1010);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_stall_of_every_peer_adds_only_a_trickle_of_calls() {
        let (calls, _) = calls_and_longest_ms([30_000; 3]).await;
        assert!(calls < 330, "{calls}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_keeps_being_overtaken_is_asked_last_for_a_while() {
        let (hedge, peers) = (hedge(), peers(&[900, 10]));
        for _ in 0..100 {
            race_ms(&hedge, &peers).await.unwrap();
        }
        assert!((2..12).contains(&peers[0].far.1.load(Relaxed)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_peer_that_was_overtaken_is_soon_passed_over() {
        let (hedge, peers) = (hedge(), peers(&[FOR_EVER, 10]));
        assert_eq!(race_ms(&hedge, &peers).await, Ok(40));
        sleep(Duration::from_millis(300)).await;
        assert_eq!(race_ms(&hedge, &peers).await, Ok(10));
    }

    /// A peer that is too busy to answer a ping, though its line carries bytes.
    struct Swamped;

    #[async_trait]
    impl Ping for Swamped {
        async fn ping(&self) -> Result<DiskCondition> {
            std::future::pending().await
        }

        fn quiet_for(&self) -> Duration {
            Duration::ZERO
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_race_waits_for_swamped_peers_but_not_for_those_out_of_reach() {
        let hedge = Hedge::new(Duration::from_millis(30), Arc::default());
        let swamped = vec![Peer::new("", Arc::new(Swamped))];
        let call = async |_| {
            sleep(Duration::from_secs(8)).await;
            Ok(())
        };
        assert_eq!(hedge.race(swamped, 0, call).await, Ok(()));
        let gone = peers(&[FOR_EVER]);
        assert!(race_ms(&hedge, &gone).await.is_err_and(|ms| ms < 3500));
        assert_eq!(race_ms(&hedge, &gone).await, Err(200));
    }

    #[tokio::test(start_paused = true)]
    async fn a_race_among_silent_peers_is_soon_given_up() {
        assert_eq!(race_ms(&hedge(), &peers(&[FOR_EVER])).await, Err(400));
    }
}
