//! Choosing a gateway, and moving to another when it fails or falls silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use skyweave_error::{Result, invalid};
use skyweave_protocol::{Patience, Peer, Service, race};
use skyweave_store::fresh_id;
use tokio::time::{Instant, sleep};

const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(200);

/// Each overload doubles the pause, this many times at most, so that a flood does not spin.
const MOST_DOUBLINGS: u32 = 3;

/// How late a round of attempts may still begin.
#[derive(Clone, Copy)]
pub(crate) struct Persistence {
    /// Counted from the first fault, which may come late in a long call.
    pub(crate) after_a_fault: Duration,
    /// Counted from the beginning of the call, as its timeout is.
    pub(crate) after_an_overload: Duration,
}

impl Persistence {
    /// As long for either.
    pub(crate) const fn of(duration: Duration) -> Self {
        Self { after_a_fault: duration, after_an_overload: duration }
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

    /// Makes a repeatable call on the least busy gateway, and on others while it fails in a way that
    /// may pass.
    pub(crate) async fn call<T, Call: Future<Output = Result<T>>>(
        &self,
        patience: Patience,
        persistence: Persistence,
        call: impl Fn(GatewayPeer) -> Call,
    ) -> Result<T> {
        let (all, turn) = match self {
            Self::Embedded(only) => return call(only.clone()).await,
            Self::Remote(all, turn) => (all, turn),
        };
        let (began, mut first_fault, mut overloads) = (Instant::now(), None, 0);
        loop {
            let mut order = all.clone();
            order.rotate_left(turn.fetch_add(1, Relaxed) % all.len());
            order.sort_by_cached_key(|gateway| {
                (gateway.is_suspect(Patience::BRIEF), gateway.calls())
            });
            order
                .iter()
                .filter(|gateway| gateway.is_suspect(Patience::BRIEF))
                .for_each(Peer::probe);
            let error = match race(order, patience, &call).await {
                Err(error) if error.may_pass() => error,
                result => return result,
            };
            let (pause, since, persistence) = if error.is_overload() {
                overloads += 1;
                (backoff(overloads), began, persistence.after_an_overload)
            } else {
                let since = *first_fault.get_or_insert_with(Instant::now);
                (PAUSE_BETWEEN_ROUNDS, since, persistence.after_a_fault)
            };
            match persistence.saturating_sub(since.elapsed()) {
                Duration::ZERO => return Err(error),
                left => sleep(pause.min(left)).await,
            }
        }
    }
}

/// A pause of random length, so that those who were refused together do not come back together.
fn backoff(overloads: u32) -> Duration {
    let longest = PAUSE_BETWEEN_ROUNDS * (1 << (overloads - 1).min(MOST_DOUBLINGS));
    longest.mul_f64(0.5 + f64::from(fresh_id().as_u128() as u8) / 512.0)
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
