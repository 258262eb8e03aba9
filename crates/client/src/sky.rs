//! The handle through which a store or a cluster is used.

use std::collections::HashSet;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Version;
use skyweave_protocol::{
    CatalogSummary, Health, Ingest, MOST_ROWS_OF_A_VISIT, Metrics, Patience, Peer, Receipt, Service,
};
use skyweave_query::Query;
use skyweave_sky::TilingPolicy;
use skyweave_wire::RemoteGateway;
use tokio::task::spawn_blocking;

use crate::doubt::{Doubt, in_doubt};
use crate::gateways::{GatewayPeer, Gateways, parse_url};
use crate::input::locate;
use crate::runtime::Runtime;
use crate::{Answer, Batch, Call, Input, Table};

/// A refusal is tried again for this long, which outlasts an election or a gateway's restart.
const QUERY_PERSISTENCE: Duration = Duration::from_secs(3);

/// A visit is worth waiting for: it is tried until its timeout or, if it has none, for this long.
const INGEST_PERSISTENCE: Duration = Duration::from_secs(30);

/// An ingest that has failed, even by timing out, may take this long more to look up its key.
const LAST_LOOK: Duration = Duration::from_millis(500);

/// An embedded store or a cluster. It is cheap to clone and safe to share between threads.
#[derive(Clone)]
pub struct Sky(pub(crate) Arc<Connection>);

pub(crate) struct Connection {
    pub(crate) gateways: Gateways,
    pub(crate) runtime: Runtime,
    /// Catalogs and keys whose ingests ended in doubt, and might yet commit.
    keys_in_doubt: Mutex<HashSet<(String, String)>>,
    /// The latest version that a cluster has told this connection of.
    version: Mutex<Option<Version>>,
    /// Tells other processes that the embedded store is in use.
    _lock: Option<File>,
}

impl Sky {
    /// Opens the embedded store in `folder`, which is made if need be. Other processes may too.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(folder, TilingPolicy::default())
    }

    /// As [`Sky::open`], for a caller who only reads, and to whom a missing store is a mistake.
    pub fn open_existing(folder: impl AsRef<Path>) -> Result<Self> {
        let folder = folder.as_ref();
        if skyweave_cluster::lacks_embedded(folder) {
            return Err(Error::NotFound(format!(
                "there is no store in {}; check the path, or ingest a catalog to make one",
                folder.display()
            )));
        }
        Self::open(folder)
    }

    /// As [`Sky::open`], with another size of cell or width of margin. No answer depends on those.
    pub fn open_with(folder: impl AsRef<Path>, tiling: TilingPolicy) -> Result<Self> {
        let runtime = Runtime::new()?;
        let (gateway, lock) = runtime
            .wait(&mut Call::default(), skyweave_cluster::open_embedded(folder.as_ref(), tiling))?;
        let gateways = Gateways::Embedded(Peer::new("embedded", gateway));
        Ok(Self::new(gateways, runtime, Some(lock)))
    }

    /// A cluster, at a url such as `grpc://host:port,host:port`. Nothing is sent until the first call.
    ///
    /// With `grpc+tls://`, the gateways must be vouched for by `authority`, or else by the system's.
    pub fn connect(url: &str, token: Option<&str>, authority: Option<&Path>) -> Result<Self> {
        let (is_encrypted, addresses) = parse_url(url)?;
        let tls = is_encrypted.then(|| skyweave_security::client_tls(authority)).transpose()?;
        let runtime = Runtime::new()?;
        let reach = |address: &&str| {
            Ok(Peer::<dyn Service>::new(
                address,
                Arc::new(RemoteGateway::new(address, tls.as_ref(), token)?),
            ))
        };
        let all =
            runtime.wait(&mut Call::default(), async { addresses.iter().map(reach).collect() })?;
        // Clients start at different gateways, so that those who make one call each are spread too.
        let gateways = Gateways::Remote(all, (uuid::Uuid::new_v4().as_fields().0 as usize).into());
        Ok(Self::new(gateways, runtime, None))
    }

    fn new(gateways: Gateways, runtime: Runtime, lock: Option<File>) -> Self {
        Self(Arc::new(Connection {
            gateways,
            runtime,
            keys_in_doubt: Mutex::default(),
            version: Mutex::default(),
            _lock: lock,
        }))
    }

    /// Stores a batch atomically and durably, and matches it with all that was committed before it.
    pub fn ingest(&self, batch: Batch, call: Call) -> Result<Receipt> {
        let Batch { catalog, input, key, matches, part } = batch;
        if part.is_some() && key.is_none() {
            return Err(invalid!("a part has no key; give all the parts of a load the same one"));
        }
        let may_be_resent = key.is_some();
        let key = key.unwrap_or_else(|| uuid::Uuid::new_v4().to_string());
        let ingest = Ingest { catalog, key, matches, part, as_of: Version::default() };
        let result = match self.send(&ingest, input, call) {
            Err(error @ Error::Unavailable(_)) if may_be_resent && !self.is_unused(&ingest) => {
                Err(in_doubt(&error, &ingest.key))
            }
            result => result,
        };
        result.iter().for_each(|receipt| self.hear_of(receipt.version));
        let name = (ingest.catalog, ingest.key);
        match &result {
            Err(Error::OutcomeUnknown(_)) => self.0.keys_in_doubt.lock().insert(name),
            Ok(_) => self.0.keys_in_doubt.lock().remove(&name),
            Err(_) => false,
        };
        result
    }

    /// Sends a batch to one gateway after another. Its errors speak only of these attempts.
    fn send(&self, ingest: &Ingest, mut input: Input, mut call: Call) -> Result<Receipt> {
        if let Gateways::Remote(..) = self.0.gateways {
            input.table = self.repeatable(input.table, &mut call)?;
        }
        let (doubt, progress) = (Doubt::default(), call.progress.clone());
        let as_of = Mutex::new(*self.0.version.lock());
        let attempt = |gateway: GatewayPeer| {
            let (gateway, as_of, doubt) = (gateway.far.clone(), &as_of, &doubt);
            let (input, progress) = (&input, &progress);
            async move {
                if as_of.lock().is_none() {
                    let latest = gateway.clone().version().await?;
                    as_of.lock().get_or_insert(latest);
                }
                let ingest = Ingest { as_of: as_of.lock().unwrap_or_default(), ..ingest.clone() };
                progress.restart(std::slice::from_ref(input));
                let sent = doubt.attempt(input.rows(progress), |rows| gateway.ingest(ingest, rows));
                // Attempts that may both land share a version, so that no drop can come between.
                sent.await.inspect_err(|_| _ = as_of.lock().take_if(|_| doubt.is_clear()))
            }
        };
        // The last round ends just before the timeout, so that the error can say what went wrong.
        let persistence = call.time_left().map_or(INGEST_PERSISTENCE, |left| left.mul_f64(0.9));
        let is_small = input.table.rows().is_some_and(|rows| rows <= MOST_ROWS_OF_A_VISIT);
        let patience =
            if is_small && ingest.part.is_none() { Patience::BRIEF } else { Patience::LONG };
        let sent = self.0.gateways.call(patience, persistence, attempt);
        let result = self.0.runtime.wait(&mut call, sent);
        locate(result, &[input]).map_err(|error| doubt.conclude(error, &ingest.key))
    }

    /// Saves the next ingest a round trip. An embedded store, which is tried only once, asks anew.
    pub(crate) fn hear_of(&self, version: Version) {
        if let Gateways::Remote(..) = self.0.gateways {
            let mut known = self.0.version.lock();
            *known = Some(version).max(*known);
        }
    }

    /// Whether no earlier call is known to have used this key. A caller who sends a key again to
    /// settle a doubt takes `Unavailable` to be about the batch, and not just about this call.
    fn is_unused(&self, Ingest { catalog, key, part, .. }: &Ingest) -> bool {
        part.is_none()
            && !self.0.keys_in_doubt.lock().contains(&(catalog.clone(), key.clone()))
            && matches!(
                self.receipt(catalog, key, Call::default().within(Some(LAST_LOOK))),
                Ok(None)
            )
    }

    /// The receipt for `key`. None means "not so far": only sending the key again settles a doubt.
    pub fn receipt(&self, catalog: &str, key: &str, mut call: Call) -> Result<Option<Receipt>> {
        self.ask(&mut call, |gateway| {
            gateway.far.clone().receipt(catalog.to_owned(), key.to_owned())
        })
    }

    /// Every catalog, in order of name.
    pub fn catalogs(&self, mut call: Call) -> Result<Vec<CatalogSummary>> {
        self.ask(&mut call, |gateway| gateway.far.clone().catalogs())
    }

    /// Checks a query and pins its version. Its rows are computed when the answer is read.
    pub fn query(&self, query: Query, uploads: Vec<Input>, call: Call) -> Result<Answer> {
        Answer::prepare(self.clone(), query, uploads, call)
    }

    /// Which nodes answer, and whether every segment is safe. It fails until batches can be taken.
    pub fn health(&self, mut call: Call) -> Result<Health> {
        let health = self.ask(&mut call, |gateway| gateway.far.clone().health())?;
        self.hear_of(health.version);
        Ok(health)
    }

    /// The metrics of each node, and of each of the url's gateways, that answers.
    pub fn metrics(&self, mut call: Call) -> Result<Vec<Metrics>> {
        let mut all = self.ask(&mut call, |gateway| gateway.far.clone().metrics(true))?;
        all.retain(|metrics| metrics.node.is_some());
        let own = self
            .0
            .gateways
            .all()
            .iter()
            .map(|gateway| gateway.check(gateway.far.clone().metrics(false)));
        let own = self.0.runtime.wait(&mut call, async { Ok::<_, Error>(join_all(own).await) })?;
        all.extend(own.into_iter().flatten().flatten());
        Ok(all)
    }

    /// A table that can be sent again. A stream may stall, so another thread copies it.
    pub(crate) fn repeatable(&self, table: Table, call: &mut Call) -> Result<Table> {
        let copy = async { spawn_blocking(|| table.repeatable()).await.map_err(Error::internal)? };
        self.0.runtime.wait(call, copy)
    }

    /// Makes a call that does no harm twice, on whichever gateway will answer it.
    pub(crate) fn ask<T, Asked: Future<Output = Result<T>>>(
        &self,
        call: &mut Call,
        ask: impl Fn(GatewayPeer) -> Asked,
    ) -> Result<T> {
        self.0.runtime.wait(call, self.0.gateways.call(Patience::BRIEF, QUERY_PERSISTENCE, ask))
    }
}
