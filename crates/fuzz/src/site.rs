//! A real gateway behind its two ports, and the check that a caller has done it no harm.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_batch::ColumnNames;
use skyweave_embedded::{StoreLock, open_embedded};
use skyweave_error::Result;
use skyweave_ledger::{EmbeddedLog, Ledger, Version};
use skyweave_protocol::{Heading, Ingest, Rows, Run, Service, Want};
use skyweave_query::{Join, Keep, Query, Source};
use skyweave_security::{GatewaySecrets, Right, Tokens, create_secrets};
use skyweave_sky::{Radius, TilingPolicy};
use skyweave_web::{Readers, serve_web};
use skyweave_wire::{RemoteGateway, listen, serve_gateway};
use tempfile::{TempDir, tempdir};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tonic::transport::Channel;

/// No call here needs a hundredth of this.
const HANG: Duration = Duration::from_secs(120);

pub(crate) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    crate::count_panics();
    Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
});

/// A gateway whose one catalog is `stars`.
pub struct Site {
    /// The gateway, through its port and with an ordinary token.
    pub gateway: Arc<RemoteGateway>,
    pub(crate) channel: Channel,
    pub(crate) http: SocketAddr,
    pub(crate) tokens: Tokens,
    pub(crate) token: String,
    ledger: Ledger,
    version: Version,
    _servers: JoinSet<Result<()>>,
    _store: (Arc<StoreLock>, TempDir),
}

/// Makes `calls` on a site that nothing has changed, so that a finding can be repeated alone.
pub fn visit<T>(calls: impl AsyncFnOnce(&Site) -> T) -> T {
    thread_local!(static UNCHANGED: RefCell<Option<Site>> = const { RefCell::new(None) });
    let site = UNCHANGED.take().unwrap_or_else(|| RUNTIME.block_on(Site::new()));
    let visit = async {
        let outcome = calls(&site).await;
        // This ledger is not the gateway's, so it decodes each new entry as a new gateway would.
        if site.ledger.latest().await.unwrap().version() == site.version {
            UNCHANGED.set(Some(site));
        } else {
            read_everything(&site.gateway).await;
        }
        outcome
    };
    within_time_on(&RUNTIME, visit)
}

pub(crate) fn within_time_on<T>(runtime: &Runtime, calls: impl Future<Output = T>) -> T {
    runtime.block_on(async { tokio::time::timeout(HANG, calls).await }).unwrap()
}

impl Site {
    async fn new() -> Self {
        let folder = tempdir().unwrap();
        let (secrets, store) = (folder.path().join("secrets"), folder.path().join("store"));
        create_secrets(&secrets, &[]).unwrap();
        let tokens = GatewaySecrets::load(&secrets).unwrap().tokens();
        let token = tokens.issue("mallory", &[Right::Read, Right::Ingest]).unwrap();
        let tiling = TilingPolicy { rows_per_cell: 16, ..TilingPolicy::default() };
        let (gateway, lock) = open_embedded(&store, tiling).await.unwrap();
        let receipt = gateway.clone().ingest(first_ingest("stars"), rows(stars(40))).await;

        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let (port, web_port) = (listen(any_port).await.unwrap(), listen(any_port).await.unwrap());
        let (address, http) = (port.local_addr().unwrap(), web_port.local_addr().unwrap());
        let mut servers = JoinSet::new();
        servers.spawn(serve_gateway(port, gateway.clone(), tokens.clone(), None));
        let readers = Readers { tokens: tokens.clone(), may_be_anonymous: false };
        servers.spawn(serve_web(web_port, gateway, readers, None));
        Self {
            gateway: RemoteGateway::new(&address.to_string(), None, Some(&token)).unwrap().into(),
            channel: Channel::from_shared(format!("http://{address}")).unwrap().connect_lazy(),
            http,
            tokens,
            token,
            ledger: Ledger::new(Arc::new(EmbeddedLog::open(&store.join("ledger.sqlite")).unwrap())),
            version: receipt.unwrap().receipt.version,
            _servers: servers,
            _store: (lock, folder),
        }
    }

    /// How many rows the gateway sends for `query`.
    pub async fn count(&self, query: Query) -> Result<u64> {
        self.answer(Run::new(query, Want::Rows), Vec::new()).await
    }

    /// How many rows the gateway sends for `run`.
    pub async fn answer(&self, run: Run, uploads: Vec<Rows>) -> Result<u64> {
        answer(&self.gateway, run, uploads).await
    }
}

async fn answer(gateway: &Arc<RemoteGateway>, run: Run, uploads: Vec<Rows>) -> Result<u64> {
    let replies = gateway.clone().run(run, uploads).await?;
    replies.try_fold(0, async |rows, reply| Ok(rows + reply.rows)).await
}

/// Every column of every catalog can be searched, and matched with and without partners.
pub(crate) async fn read_everything(gateway: &Arc<RemoteGateway>) {
    let count = |query| answer(gateway, Run::new(query, Want::Rows), Vec::new());
    for catalog in gateway.clone().catalogs().await.unwrap() {
        let source = Source::Catalog(catalog.name);
        assert_eq!(count(Query::search(source.clone())).await, Ok(catalog.rows));
        let pairs = Query::all_pairs(Source::Catalog("stars".into()), source, Radius::USUAL_MARGIN);
        let join = pairs.join.clone().map(|join| Join { keep: Keep::Left, ..join });
        count(Query { join, columns: vec!["*".into()], ..pairs }).await.unwrap();
    }
}

/// Rows a few arcseconds apart.
pub fn stars(count: u16) -> RecordBatch {
    let places = || (0..count).map(|row| f64::from(row) / 1000.0);
    let columns: [(_, ArrayRef); 4] = [
        ("id", Arc::new(Int64Array::from_iter_values(0..count.into()))),
        ("ra", Arc::new(Float64Array::from_iter_values(places()))),
        ("dec", Arc::new(Float64Array::from_iter_values(places()))),
        ("name", Arc::new(StringArray::from_iter_values(places().map(|place| place.to_string())))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

/// A table of one batch.
pub fn rows(batch: RecordBatch) -> Rows {
    let heading = Heading { schema: batch.schema(), names: ColumnNames::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

/// The ingest that makes `catalog`, from a sender who knows of no version yet.
pub(crate) fn first_ingest(catalog: &str) -> Ingest {
    Ingest { as_of: Version(0), ..ingest(catalog, "first") }
}

/// An ingest that is whole and has no matches, from a sender who knows of `stars`.
pub fn ingest(catalog: &str, key: &str) -> Ingest {
    Ingest { as_of: Version(1), waited: Duration::MAX, ..Ingest::new(catalog, key) }
}
