//! What a client tries, how often, and what it may then say. None of this blocks a thread.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Change, Version};
use skyweave_protocol::{Ingest, MOST_ROWS_OF_A_VISIT, Patience, Peer, Receipt, Rows, Service};
use tokio::time::timeout;

use crate::doubt::{Doubt, in_doubt};
use crate::gateways::{GatewayPeer, Gateways, Persistence};

/// A refusal is tried again for this long, which outlasts an election or a gateway's restart.
const QUERY_PERSISTENCE: Duration = Duration::from_secs(3);

/// A visit, and a turn at a busy gateway, are worth waiting for: they are tried until the call's
/// timeout or, if it has none, for this long.
const LONG_PERSISTENCE: Duration = Duration::from_secs(30);

/// An ingest that has failed, even by timing out, may take this long more to look up its key.
const LAST_LOOK: Duration = Duration::from_millis(500);

/// The asynchronous core of a [`Sky`](crate::Sky). Any of its calls may be dropped half-way.
pub struct Session {
    pub(crate) gateways: Gateways,
    /// Catalogs and keys whose ingests ended in doubt, and might yet commit.
    keys_in_doubt: Mutex<HashSet<(String, String)>>,
    /// The latest version that a cluster has told this connection of.
    version: Mutex<Option<Version>>,
}

impl Session {
    /// A session with a cluster's gateways, of which there must be at least one.
    pub fn with(gateways: Vec<Arc<Peer<dyn Service>>>) -> Self {
        Self::new(Gateways::Remote(gateways, 0.into()))
    }

    pub(crate) fn new(gateways: Gateways) -> Self {
        Self { gateways, keys_in_doubt: Mutex::default(), version: Mutex::default() }
    }

    /// Makes a call that does no harm twice, on whichever gateway will answer it.
    pub async fn ask<T, Asked: Future<Output = Result<T>>>(
        &self,
        ask: impl Fn(Arc<Peer<dyn Service>>) -> Asked,
    ) -> Result<T> {
        self.ask_within(None, ask).await
    }

    pub(crate) async fn ask_within<T, Asked: Future<Output = Result<T>>>(
        &self,
        time_left: Option<Duration>,
        ask: impl Fn(Arc<Peer<dyn Service>>) -> Asked,
    ) -> Result<T> {
        let persistence =
            Persistence { after_a_fault: QUERY_PERSISTENCE, after_an_overload: most_of(time_left) };
        self.gateways.call(Patience::BRIEF, persistence, ask).await
    }

    /// Sends a batch to one gateway after another. Only [`Session::conclude`] makes an error true.
    pub async fn send(
        &self,
        ingest: &Ingest,
        doubt: &Doubt,
        rows: impl Fn() -> Rows,
        row_count: Option<u64>,
        time_left: Option<Duration>,
    ) -> Result<Receipt> {
        let (as_of, rows) = (&Mutex::new(*self.version.lock()), &rows);
        let attempt = |gateway: GatewayPeer| async move {
            let gateway = gateway.far.clone();
            if as_of.lock().is_none() {
                let latest = gateway.clone().version().await?;
                as_of.lock().get_or_insert(latest);
            }
            let ingest = Ingest { as_of: as_of.lock().unwrap_or_default(), ..ingest.clone() };
            let sent = doubt.attempt(rows(), |rows| gateway.ingest(ingest, rows));
            // Attempts that may both land share a version, so that no drop can come between.
            sent.await.inspect_err(|_| _ = as_of.lock().take_if(|_| doubt.is_clear()))
        };
        let persistence = Persistence::of(most_of(time_left));
        let is_small = row_count.is_some_and(|rows| rows <= MOST_ROWS_OF_A_VISIT);
        let patience =
            if is_small && ingest.part.is_none() { Patience::BRIEF } else { Patience::LONG };
        self.gateways.call(patience, persistence, attempt).await
    }

    /// What the caller is told of a batch, once its sending has ended or has been given up.
    pub async fn conclude(
        &self,
        ingest: Ingest,
        may_be_resent: bool,
        doubt: Doubt,
        sent: Result<Receipt>,
    ) -> Result<Receipt> {
        let result = match sent.map_err(|error| doubt.conclude(error, &ingest.key)) {
            Err(error @ Error::Unavailable(_))
                if may_be_resent && !self.is_unused(&ingest).await =>
            {
                Err(in_doubt(&error, &ingest.key))
            }
            result => result,
        };
        result.iter().for_each(|receipt| self.hear_of(receipt.version));
        let name = (ingest.catalog, ingest.key);
        match &result {
            Err(Error::OutcomeUnknown(_)) => self.keys_in_doubt.lock().insert(name),
            Ok(_) => self.keys_in_doubt.lock().remove(&name),
            Err(_) => false,
        };
        result
    }

    /// Asks for a change. Only [`Doubt::conclude_change`] makes an error true.
    pub async fn change(&self, change: &Change, doubt: &Doubt) -> Result<Version> {
        // An attempt that lands late must not touch a catalog that has taken the name since.
        let as_of = self.ask(|gateway| gateway.far.clone().version()).await?;
        let attempt = |gateway: GatewayPeer| {
            doubt.attempt_change(gateway.far.clone().change(change.clone(), as_of))
        };
        let changed = self.ask(attempt).await;
        // Every attempt is about the same version, so none can have found anything to drop.
        if let (Change::Drop(_), Err(Error::NotFound(_))) = (change, &changed) {
            doubt.dispel();
        }
        changed.inspect(|&version| self.hear_of(version))
    }

    /// Saves the next ingest a round trip. An embedded store, which is tried only once, asks anew.
    pub(crate) fn hear_of(&self, version: Version) {
        if let Gateways::Remote(..) = self.gateways {
            let mut known = self.version.lock();
            *known = Some(version).max(*known);
        }
    }

    /// Whether no earlier call is known to have used this key. A caller who sends a key again to
    /// settle a doubt takes `Unavailable` to be about the batch, and not just about this call.
    async fn is_unused(&self, Ingest { catalog, key, part, .. }: &Ingest) -> bool {
        let look = self.ask(|gateway| gateway.far.clone().receipt(catalog.clone(), key.clone()));
        let is_in_doubt = self.keys_in_doubt.lock().contains(&(catalog.clone(), key.clone()));
        part.is_none() && !is_in_doubt && matches!(timeout(LAST_LOOK, look).await, Ok(Ok(None)))
    }
}

/// The last round ends just before the timeout, so that the error can say what went wrong.
fn most_of(time_left: Option<Duration>) -> Duration {
    time_left.map_or(LONG_PERSISTENCE, |left| left.mul_f64(0.9))
}
