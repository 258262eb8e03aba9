//! The handle through which a store or a cluster is used.

use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use skyweave_embedded::StoreLock;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Access, CatalogSummary, Health, Metrics, Peer, Receipt, Service};
use skyweave_query::Question;
use skyweave_runtime::Workers;
use skyweave_sky::TilingPolicy;
use skyweave_wire::{RemoteGateway, connect_as_sender};
use tokio::task::spawn_blocking;

use crate::gateways::{GatewayPeer, Gateways, parse_url};
use crate::receipt::look_up;
use crate::runtime::Runtime;
use crate::{Answer, Call, Courier, Input, Session};

/// An embedded store or a cluster. It is cheap to clone and safe to share between threads.
#[derive(Clone)]
pub struct Sky(pub(crate) Arc<Connection>);

pub(crate) struct Connection {
    pub(crate) session: Session,
    pub(crate) runtime: Runtime,
    /// Tells other processes that the embedded store is in use.
    _lock: Option<Arc<StoreLock>>,
}

impl Sky {
    /// Opens the embedded store in `folder`, which is made if need be. Other processes may too.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(folder, TilingPolicy::default())
    }

    /// As [`Sky::open`], for a caller who only reads, and to whom a missing store is a mistake.
    pub fn open_existing(folder: impl AsRef<Path>, call: Call) -> Result<Self> {
        skyweave_embedded::require_embedded(folder.as_ref())?;
        Self::open_within(folder, TilingPolicy::default(), call)
    }

    /// As [`Sky::open`], with another size of cell or width of margin. No answer depends on those.
    pub fn open_with(folder: impl AsRef<Path>, tiling: TilingPolicy) -> Result<Self> {
        Self::open_within(folder, tiling, Call::default())
    }

    /// The same, unless the call must stop first. Whoever opens a store alone merges its small
    /// batches, which may take long, and other processes wait for that.
    pub fn open_within(folder: impl AsRef<Path>, tiling: TilingPolicy, call: Call) -> Result<Self> {
        Self::embed(skyweave_embedded::open_embedded(folder.as_ref(), tiling), call)
    }

    /// A store in an empty `folder` that the caller will delete, for matching files. Nothing is synced.
    pub fn open_temporary(folder: impl AsRef<Path>, call: Call) -> Result<Self> {
        Self::embed(skyweave_embedded::open_temporary(folder.as_ref()), call)
    }

    fn embed<G: Service + 'static>(
        opening: impl Future<Output = Result<(Arc<G>, Arc<StoreLock>)>>,
        mut call: Call,
    ) -> Result<Self> {
        let runtime = Runtime::new()?;
        let (gateway, lock) = runtime.wait(&mut call, opening)?;
        let gateways = Gateways::Embedded(Peer::new("embedded", gateway));
        Ok(Self::new(Session::new(gateways), runtime, Some(lock)))
    }

    /// The health of the embedded store in `folder`, once all its files have been read and checked.
    pub fn examine(folder: &Path, mut call: Call) -> Result<Health> {
        Runtime::new()?.wait(&mut call, skyweave_embedded::examine_embedded(folder))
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
        let reach = Arc::new(|access: &Access| connect_as_sender(access));
        let courier = Courier::new(reach, Workers::default(), Courier::LEAST_ROWS);
        Ok(Self::new(Session::new(gateways).with_courier(courier), runtime, None))
    }

    pub(crate) fn new(session: Session, runtime: Runtime, lock: Option<Arc<StoreLock>>) -> Self {
        Self(Arc::new(Connection { session, runtime, _lock: lock }))
    }

    /// Opens the links by which the visits of `catalog` go straight to the nodes. Without this, the
    /// first visit sets that off, and goes through a gateway itself.
    pub fn expect_visits(&self, catalog: &str, mut call: Call) -> Result<()> {
        self.0.runtime.wait(&mut call, self.0.session.expect_visits(catalog))
    }

    /// The receipt for `key`. None means "not so far": only sending the key again settles a doubt.
    pub fn receipt(&self, catalog: &str, key: &str, mut call: Call) -> Result<Option<Receipt>> {
        self.ask_quickly(&mut call, |gateway| look_up(gateway.far.clone(), catalog, key))
    }

    /// The latest version.
    pub fn version(&self, mut call: Call) -> Result<Version> {
        self.ask_quickly(&mut call, |gateway| gateway.far.clone().version())
    }

    /// Every catalog, in order of name.
    pub fn catalogs(&self, mut call: Call) -> Result<Vec<CatalogSummary>> {
        self.ask(&mut call, |gateway| gateway.far.clone().catalogs())
    }

    /// The columns of `catalog`, for a caller that is about to send it a batch. This takes no right to
    /// read, and waits out a fault as an ingest does.
    pub fn layout_to_join(
        &self,
        catalog: &str,
        mut call: Call,
    ) -> Result<Option<Arc<skyweave_ledger::Layout>>> {
        // A table of objects has its own names for its id and its position.
        if skyweave_ledger::is_companion(catalog) {
            return Ok(None);
        }
        let asked = self.0.session.recipient(catalog, 0, call.time_left());
        Ok(self.0.runtime.wait(&mut call, asked)?.map(|recipient| recipient.layout))
    }

    /// Checks a query or a statement and pins its version. Its rows are computed when the answer is read.
    pub fn query(
        &self,
        question: impl Into<Question>,
        uploads: Vec<Input>,
        call: Call,
    ) -> Result<Answer> {
        Answer::prepare(self.clone(), question.into(), uploads, call)
    }

    /// Which nodes answer, and whether every segment is safe. It fails until batches can be taken.
    pub fn health(&self, mut call: Call) -> Result<Health> {
        let session = &self.0.session;
        let assessed = session.ask_quickly(call.time_left(), |of| of.far.clone().health());
        let both = async { tokio::try_join!(assessed, session.gateways.faulty_disks().map(Ok)) };
        let (mut health, faulty_disks) = self.0.runtime.wait(&mut call, both)?;
        health.faulty_disks.extend(faulty_disks);
        Ok(health)
    }

    /// The metrics of each node, and of each of the url's gateways, that answers.
    pub fn metrics(&self, mut call: Call) -> Result<Vec<Metrics>> {
        let mut all = self.ask(&mut call, |gateway| gateway.far.clone().metrics(true))?;
        all.retain(|metrics| metrics.node.is_some());
        let own = self
            .0
            .session
            .gateways
            .all()
            .iter()
            .map(|gateway| gateway.check(gateway.far.clone().metrics(false)));
        let own = self.0.runtime.wait(&mut call, async { Ok::<_, Error>(join_all(own).await) })?;
        all.extend(own.into_iter().flatten().flatten());
        Ok(all)
    }

    /// Copies a table on another thread, so that a stream that stalls cannot outlast the call.
    pub(crate) fn wait_for_copy<T: Send + 'static>(
        &self,
        copy: impl FnOnce() -> Result<T> + Send + 'static,
        call: &mut Call,
    ) -> Result<T> {
        let copy = async { spawn_blocking(copy).await.map_err(Error::internal)? };
        self.0.runtime.wait(call, copy)
    }

    /// Makes a call that does no harm twice, on whichever gateway will answer it.
    pub(crate) fn ask<T, Asked: Future<Output = Result<T>>>(
        &self,
        call: &mut Call,
        ask: impl Fn(GatewayPeer) -> Asked,
    ) -> Result<T> {
        self.0.runtime.wait(call, self.0.session.ask_within(call.time_left(), ask))
    }

    /// The same for a call that is little work, so that a gateway which is slow at it is soon left.
    pub(crate) fn ask_quickly<T, Asked: Future<Output = Result<T>>>(
        &self,
        call: &mut Call,
        ask: impl Fn(GatewayPeer) -> Asked,
    ) -> Result<T> {
        self.0.runtime.wait(call, self.0.session.ask_quickly(call.time_left(), ask))
    }
}
