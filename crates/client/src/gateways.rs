//! Choosing a gateway, and moving to another when it fails or falls silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use skyweave_error::{Result, invalid};
use skyweave_protocol::{Backoff, Patience, Peer, Service, is_turned_away};
use tokio::time::{Instant, sleep, timeout};

use crate::patch::Patch;
use crate::scouting::Urgency;
use crate::window::Turn;

const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(200);

/// `health` says nothing of a gateway that is down, and waits only this long to find that out.
const WAIT_FOR_NEWS_OF_A_DISK: Duration = Duration::from_secs(1);

/// Each overload doubles the pause, so that a flood does not spin.
pub(crate) const AFTER_OVERLOADS: Backoff =
    Backoff::new(PAUSE_BETWEEN_ROUNDS, Duration::from_millis(1600));

/// A patch's batches go on to the next gateway only when their own has refused them so often.
const REFUSALS_BEFORE_MOVING: usize = 3;

/// How late a round of attempts may still begin.
#[derive(Clone, Copy)]
pub(crate) struct Persistence {
    /// Counted from the first of a run of faults, which may come late in a long call.
    pub(crate) after_a_fault: Option<Duration>,
    /// For an overload, and for a fault that has no limit of its own. It is counted from the
    /// beginning of the call, as its timeout is.
    pub(crate) in_all: Duration,
}

impl Persistence {
    /// As long for either.
    pub(crate) const fn of(duration: Duration) -> Self {
        Self { after_a_fault: Some(duration), in_all: duration }
    }

    /// For a call that must have its verdict by a deadline, however late the first fault comes.
    pub(crate) const fn in_all(duration: Duration) -> Self {
        Self { after_a_fault: None, in_all: duration }
    }
}

pub(crate) type GatewayPeer = Arc<Peer<dyn Service>>;

/// Where calls go.
pub(crate) enum Gateways {
    /// This process's own. Nothing is gained by asking it twice.
    Embedded(GatewayPeer),
    /// A cluster's, and whose turn it is.
    Remote(Vec<GatewayPeer>, AtomicUsize),
}

impl Gateways {
    pub(crate) fn all(&self) -> &[GatewayPeer] {
        match self {
            Self::Embedded(only) => std::slice::from_ref(only),
            Self::Remote(all, _) => all,
        }
    }

    /// The least busy first, by turns, and those that are silent, ailing or slow last.
    pub(crate) fn in_order(&self) -> Vec<GatewayPeer> {
        let mut order = self.all().to_vec();
        if let Self::Remote(all, turn) = self {
            order.rotate_left(turn.fetch_add(1, Relaxed) % all.len());
        }
        order.sort_by_cached_key(|gateway| (gateway.is_suspect(Patience::SHORT), gateway.calls()));
        // A shunning ends by itself. The gateway is likely to be overloaded, and every call would ping it.
        let may_be_back = |of: &&GatewayPeer| of.is_suspect(Patience::SHORT) && !of.is_shunned();
        order.iter().filter(may_be_back).for_each(Peer::probe);
        order
    }

    /// The same, except that the gateways of a `patch` come in its order, however busy they are.
    fn in_order_for(&self, patch: Option<Patch>) -> Vec<GatewayPeer> {
        let mut order = self.in_order();
        if let Some(patch) = patch {
            let first = patch.first_of(self.all().iter().map(|gateway| gateway.address()));
            order.sort_by_cached_key(|gateway| {
                let rank = (gateway.address() != first).then(|| patch.rank_of(gateway.address()));
                (gateway.is_suspect(Patience::SHORT), patch.avoids(gateway.address()), rank)
            });
        }
        order
    }

    /// What is wrong with the disks of those that answer. No gateway knows of the others.
    pub(crate) async fn faulty_disks(&self) -> Vec<String> {
        let faults = self.all().iter().map(|gateway| async move {
            let condition =
                timeout(WAIT_FOR_NEWS_OF_A_DISK, gateway.far.ping()).await.ok()?.ok()?;
            Some(format!("gateway {}: {}", gateway.address(), condition.fault()?))
        });
        join_all(faults).await.into_iter().flatten().collect()
    }

    /// Makes a repeatable call on the least busy gateway, and on others while it fails in a way that
    /// may pass.
    pub(crate) async fn call<T, Call: Future<Output = Result<T>>>(
        &self,
        patience: Patience,
        persistence: Persistence,
        call: impl Fn(GatewayPeer) -> Call,
    ) -> Result<T> {
        self.call_for(None, None, patience.into(), persistence, call).await
    }

    /// The same, beginning with the gateway of a `patch`. A call that has a `turn` may lose it when it
    /// is refused, and then waits for another. One that is turned away ends, for its patch has moved.
    pub(crate) async fn call_for<T, Call: Future<Output = Result<T>>>(
        &self,
        patch: Option<Patch>,
        turn: Option<&Turn<'_>>,
        urgency: Urgency<'_>,
        persistence: Persistence,
        call: impl Fn(GatewayPeer) -> Call,
    ) -> Result<T> {
        if let Self::Embedded(only) = self {
            return call(only.clone()).await;
        }
        let (began, mut first_fault, mut overloads) = (Instant::now(), None, 0);
        let mut backoff = AFTER_OVERLOADS;
        loop {
            // A small batch's rows go with each attempt, so it pauses after each refusal. But a round
            // lasts until its every attempt has ended, so it goes on if another gateway is overdue.
            let (refusal, under_way) = (Mutex::new(None), Arc::new(()));
            let attempt = |gateway| {
                let (call, refusal, under_way) = (&call, &refusal, under_way.clone());
                async move {
                    refusal.lock().clone().map_or(Ok(()), Err)?;
                    call(gateway).await.inspect_err(|error| {
                        let is_alone = Arc::strong_count(&under_way) == 2;
                        if patch.is_some() && error.is_overload() && is_alone {
                            *refusal.lock() = Some(error.clone());
                        }
                    })
                }
            };
            // A patch's batches that were refused move on together, so that they still share groups.
            let mut order = self.in_order_for(patch);
            let refused = patch.map_or(0, |_| overloads / REFUSALS_BEFORE_MOVING);
            let answering = order.iter().take_while(|of| !of.is_suspect(Patience::SHORT)).count();
            order[..answering].rotate_left(refused % answering.max(1));
            let question = |gateway: GatewayPeer| gateway.far.clone().now().map_ok(drop);
            let raced = match urgency.crowd.filter(|_| order.len() > 1) {
                Some((crowd, circumstances)) => {
                    crowd.race((order, circumstances), attempt, question).await
                }
                None => urgency.race(order, attempt).await,
            };
            let error = match raced {
                Err(error) if error.may_pass() && !is_turned_away(&error) => error,
                result => return result,
            };
            let pause = if error.is_overload() {
                // A gateway has answered, so a later fault is a new one.
                first_fault = None;
                overloads += 1;
                backoff.fail() + error.retry_after()
            } else {
                PAUSE_BETWEEN_ROUNDS
            };
            let (since, persistence) = match persistence.after_a_fault {
                Some(limit) if !error.is_overload() => {
                    (*first_fault.get_or_insert_with(Instant::now), limit)
                }
                _ => (began, persistence.in_all),
            };
            let left = || persistence.saturating_sub(since.elapsed());
            if left().is_zero() {
                return Err(error);
            }
            sleep(pause.min(left())).await;
            if let Some(turn) = turn.filter(|_| error.is_overload()) {
                timeout(left(), turn.renew()).await.map_err(|_| error)?;
            }
        }
    }
}

/// Whether `grpc://host:port,host:port` or `grpc+tls://...` asks for TLS, and its addresses.
pub(crate) fn parse_url(url: &str) -> Result<(bool, Vec<&str>)> {
    let has_port = |address: &&str| {
        address
            .rsplit_once(':')
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
    };
    if let Some((scheme @ ("grpc" | "grpc+tls"), rest)) = url.trim().split_once("://") {
        let addresses = rest.split(',').map(|address| address.trim().trim_end_matches('/'));
        let addresses: Vec<_> =
            addresses.map(|address| address.trim_start_matches(&format!("{scheme}://"))).collect();
        if addresses.iter().all(has_port) {
            return Ok((scheme == "grpc+tls", addresses));
        }
    }
    Err(invalid!(
        "cannot read the url '{url}'; write it as grpc://host:port,host:port, or with grpc+tls://"
    ))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use skyweave_error::Error;
    use skyweave_sky::{Cell, TilingPolicy};

    use super::*;

    /// How and in which second a call ends, if its attempts end as `at_second` says.
    async fn outcome(at_second: impl Fn(u64) -> Result<()>) -> (Result<()>, u64) {
        let folder = tempfile::tempdir().unwrap();
        let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default()).await;
        let only = Peer::<dyn Service>::new("only", opened.unwrap().0);
        let gateways = Gateways::Remote(vec![only], 0.into());
        let [after_a_fault, in_all] = [3, 60].map(Duration::from_secs);
        let persistence = Persistence { after_a_fault: Some(after_a_fault), in_all };
        tokio::time::pause();
        let began = Instant::now();
        let attempt = |_| std::future::ready(at_second(began.elapsed().as_secs()));
        (gateways.call(Patience::BRIEF, persistence, attempt).await, began.elapsed().as_secs())
    }

    /// The gateways that a call for the patch at `key` tries, if its first `refusals` attempts fail.
    async fn tried(gateways: &Gateways, key: u64, refusals: usize) -> Vec<(String, Instant)> {
        let tried = Mutex::new(Vec::new());
        let attempt = |gateway: GatewayPeer| {
            tried.lock().push((gateway.address().to_owned(), Instant::now()));
            let is_refused = tried.lock().len() <= refusals;
            std::future::ready(if is_refused { Err(Error::overloaded("busy")) } else { Ok(()) })
        };
        let (patch, persistence) =
            (Patch::at(Cell::point(key << 48)), Persistence::of(Duration::MAX));
        gateways
            .call_for(Some(patch), None, Patience::BRIEF.into(), persistence, attempt)
            .await
            .unwrap();
        tried.into_inner()
    }

    #[tokio::test]
    async fn a_patch_keeps_to_one_gateway_and_pauses_after_each_refusal() {
        let folder = tempfile::tempdir().unwrap();
        let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default()).await;
        let (store, _lock) = opened.unwrap();
        let peers = ["a", "b", "c", "d"].map(|name| Peer::<dyn Service>::new(name, store.clone()));
        let (gateways, mut chosen) = (Gateways::Remote(peers.into(), 0.into()), BTreeSet::new());
        tokio::time::pause();
        for key in 0..100 {
            let first = tried(&gateways, key, 0).await.remove(0).0;
            assert_eq!(tried(&gateways, key, 0).await[0].0, first);
            chosen.insert(first);
        }
        assert_eq!(chosen.len(), 4);
        let (names, times): (Vec<_>, Vec<_>) = tried(&gateways, 0, 3).await.into_iter().unzip();
        assert!(names[0] == names[2] && names[2] != names[3], "{names:?}");
        assert!(times[0] < times[1] && times[1] < times[2]);
    }

    #[tokio::test]
    async fn a_refusal_does_not_leave_a_batch_waiting_for_a_gateway_that_is_overdue() {
        let folder = tempfile::tempdir().unwrap();
        let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default()).await;
        let (store, _lock) = opened.unwrap();
        let peers = ["a", "b", "c"].map(|name| Peer::<dyn Service>::new(name, store.clone()));
        let (gateways, attempts) = (Gateways::Remote(peers.into(), 0.into()), AtomicUsize::new(0));
        tokio::time::pause();
        let attempt = async |_| match attempts.fetch_add(1, Relaxed) {
            0 => std::future::pending().await,
            1 => Err(Error::overloaded("busy")),
            _ => Ok(()),
        };
        let (patch, second) = (Some(Patch::at(Cell::point(0))), Duration::from_secs(1));
        let urgency = Patience { at_most: second, ..Patience::BRIEF }.into();
        let sent =
            gateways.call_for(patch, None, urgency, Persistence::of(Duration::MAX), &attempt);
        assert_eq!(timeout(2 * second, sent).await, Ok(Ok(())));
    }

    fn fault() -> Result<()> {
        Err(Error::Unavailable("the ledger has no leader".into()))
    }

    #[tokio::test]
    async fn a_fault_that_has_passed_takes_no_time_from_a_later_one() {
        let at_second = |second| match second {
            0 | 20..22 => fault(),
            1..20 => Err(Error::overloaded("the gateway is busy")),
            22.. => Ok(()),
        };
        assert_eq!(outcome(at_second).await.0, Ok(()));
    }

    #[tokio::test]
    async fn a_fault_that_lasts_ends_the_call() {
        assert_eq!(outcome(|_| fault()).await, (fault(), 3));
    }
}
