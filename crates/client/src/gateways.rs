//! Choosing a gateway, and moving to another when it fails or falls silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use skyweave_error::{Result, invalid};
use skyweave_protocol::{Patience, Peer, Service, race};
use tokio::time::{Instant, sleep};

const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(200);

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
    /// may pass. No round of them begins later than `persistence` after the first one failed.
    pub(crate) async fn call<T, Call: Future<Output = Result<T>>>(
        &self,
        patience: Patience,
        persistence: Duration,
        call: impl Fn(GatewayPeer) -> Call,
    ) -> Result<T> {
        let (all, turn) = match self {
            Self::Embedded(only) => return call(only.clone()).await,
            Self::Remote(all, turn) => (all, turn),
        };
        let mut first_failed = None;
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
            match race(order, patience, &call).await {
                Err(error)
                    if error.may_pass()
                        && first_failed.get_or_insert_with(Instant::now).elapsed()
                            < persistence =>
                {
                    sleep(PAUSE_BETWEEN_ROUNDS).await;
                }
                result => return result,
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
