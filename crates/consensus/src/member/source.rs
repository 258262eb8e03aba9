//! Whom a waiting member copies the log from.
//!
//! It may be only the link to that one that is slow. So a page that is long in coming is asked of
//! others too, and the first to bring it is the source from then on.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::Member;
use super::waiting::{LONG_PATIENCE, PATIENCE};
use crate::protocol::{Ask, Failure, Said, Status};

/// Two members may be slow, and the source is one of them.
const RIVALS: usize = 2;

pub(super) struct Source {
    pub(super) place: usize,
    pub(super) ledger: u64,
    epoch: u32,
    /// How long it has for a page before others are asked.
    head_start: Duration,
}

impl Source {
    pub(super) fn new(place: usize, ledger: u64, epoch: u32) -> Self {
        Self { place, ledger, epoch, head_start: PATIENCE }
    }

    fn can_yield_to(&self, other: &Status) -> bool {
        let epoch = other.running.as_ref().map(|running| running.roster.epoch);
        other.is_voting() && other.disk.ledger == Some(self.ledger) && epoch == Some(self.epoch)
    }
}

impl Member {
    /// The answer of `source`, or of a quicker member, which then takes its place.
    pub(super) async fn ask_for_page(
        &self,
        source: &mut Source,
        ask: Ask,
    ) -> Result<Said, Failure> {
        let asked = Mutex::new(Vec::new());
        let call = |place| {
            asked.lock().push(place);
            let reply = self.ask(place, ask.clone(), LONG_PATIENCE);
            async move { reply.await.map(|said| (place, said)) }
        };
        let mut calls = FuturesUnordered::from_iter([call(source.place)]);
        if let Ok(Some(reply)) = timeout(source.head_start, calls.next()).await {
            return reply.map(|(_, said)| said);
        }
        let began = Instant::now();
        let (winner, said) = {
            let others = self.others().filter(|place| *place != source.place);
            let fit =
                FuturesUnordered::from_iter(others.map(|place| self.until_fit(place, source)));
            let mut rivals = fit.take(RIVALS);
            loop {
                tokio::select! {
                    biased;
                    Some(reply) = calls.next() => match reply {
                        Ok(won) => break won,
                        Err(_) if !calls.is_empty() => {}
                        Err(failure) => return Err(failure),
                    },
                    Some(rival) = rivals.next() => calls.push(call(rival)),
                }
            }
        };
        // The links may share one slow line. So the losers' pages are cut off, and there is no other
        // race unless the winner becomes much slower.
        for loser in asked.lock().iter().filter(|place| **place != winner) {
            self.links[*loser].reconnect();
        }
        (source.place, source.head_start) = (winner, PATIENCE + 2 * began.elapsed());
        Ok(said)
    }

    async fn until_fit(&self, place: usize, source: &Source) -> usize {
        while !self
            .status_of(place, Ask::Status, PATIENCE)
            .await
            .is_some_and(|of| source.can_yield_to(&of))
        {
            sleep(PATIENCE).await;
        }
        place
    }
}
