//! Four nodes in three racks and a gateway, behind their ports, and a sender that does each step of
//! the direct route by hand.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use arrow::array::RecordBatch;
use skyweave_batch::{Chunk, ColumnNames, Cuts, Intake, Purpose, Sharing, without_keys};
use skyweave_error::Result;
use skyweave_gateway::{DirectRoute, Gateway, Limits, Settings, Upkeep};
use skyweave_ledger::{EmbeddedLog, Ledger, Match};
use skyweave_node::StorageNode;
use skyweave_protocol::{
    Chart, Connect, Delivered, Delivery, Handover, Moment, Node, Outline, Service, Stop, Visit,
};
use skyweave_runtime::Workers;
use skyweave_security::{GatewaySecrets, NodeSecrets, Right, create_secrets};
use skyweave_sky::{Radius, Tiling, TilingPolicy};
use skyweave_store::memory::Memory;
use skyweave_store::{Scratch, Store};
use skyweave_wire::{
    RemoteGateway, connect_as_gateway, connect_as_sender, connect_to_nodes, listen, serve_gateway,
    serve_node,
};
use tempfile::{TempDir, tempdir};
use tokio::runtime::Builder;
use tokio::task::JoinSet;

use crate::site::{first_ingest, rows, stars, within_time_on};

/// A cluster whose catalogs are `stars` and `night`.
pub struct Racks {
    /// The gateway, through its port and with the rights to read and to ingest.
    pub gateway: Arc<RemoteGateway>,
    /// The chart of `night`.
    pub chart: Chart,
    /// Each node's address, and its disk. The first and the last share a rack.
    pub disks: Vec<(String, Memory)>,
    /// What the gateway holds.
    pub secrets: GatewaySecrets,
    /// The gateway's ledger.
    pub ledger: Ledger,
    address: String,
    /// How each node reaches the others.
    links: Vec<Connect>,
    _servers: JoinSet<Result<()>>,
    _folder: TempDir,
}

/// A visit to `night` that is matched with `stars`, as it has been cut.
#[derive(Clone)]
pub struct Cargo {
    /// What a gateway is told of it.
    pub outline: Outline,
    /// The rows of each cut, without their keys.
    pub segments: Vec<RecordBatch>,
}

/// Makes `calls` on a new cluster.
pub fn with_racks<T>(calls: impl AsyncFnOnce(&Racks) -> T) -> T {
    with_nodes_in(&["1", "2", "3", "1"], calls)
}

/// The same, with a node in each of `racks`. It has a thread of its own, for on the one that other
/// targets keep busy its nodes would take one another for silent.
pub fn with_nodes_in<T>(racks: &[&str], calls: impl AsyncFnOnce(&Racks) -> T) -> T {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let outcome = within_time_on(&runtime, async { calls(&Racks::new(racks).await).await });
    runtime.shutdown_background();
    outcome
}

impl Racks {
    async fn new(racks: &[&str]) -> Self {
        crate::count_panics();
        let (folder, any_port) = (tempdir().unwrap(), SocketAddr::from(([127, 0, 0, 1], 0)));
        let path = folder.path().join("secrets");
        create_secrets(&path, &[]).unwrap();
        let secrets = GatewaySecrets::load(&path).unwrap();
        let (seal, scratch) = (secrets.seal(), Scratch::in_memory);
        let (mut servers, mut disks, mut links) = (JoinSet::new(), Vec::new(), Vec::new());
        for (name, rack) in ('a'..).map(String::from).zip(racks) {
            let (own, disk) = (NodeSecrets::load(&path).unwrap(), Memory::default());
            disk.state().total_bytes = 1 << 30;
            let store = Arc::new(Store::on(Arc::new(disk.clone())).unwrap());
            let (peers, seal) = (remembering(connect_to_nodes(own.to_nodes())), Some(seal.clone()));
            links.push(peers.clone());
            let node =
                StorageNode::new(&name, rack, store, scratch(), Workers::default(), peers, seal);
            let port = listen(any_port).await.unwrap();
            disks.push((port.local_addr().unwrap().to_string(), disk));
            servers.spawn(async move { serve_node(port, node, &own).await });
        }
        let settings = Settings {
            name: "gateway".into(),
            nodes: disks.iter().map(|(address, _)| address.clone()).collect(),
            tiling: TilingPolicy { rows_per_cell: 1000, ..TilingPolicy::default() },
            upkeep: Upkeep::default(),
            most_batches: Gateway::MOST_BATCHES,
            limits: Limits::default(),
            accepts_weaker_promise: true,
            direct: Some(DirectRoute { seal, authority_pem: secrets.nodes_authority_pem() }),
        };
        let log = Arc::new(EmbeddedLog::open(&folder.path().join("ledger.sqlite")).unwrap());
        let (ledger, nodes) = (Ledger::new(log.clone()), connect_as_gateway(&secrets, true));
        let gateway = Gateway::new(ledger, nodes, scratch(), Workers::default(), settings);
        for catalog in ["stars", "night"] {
            gateway.clone().ingest(first_ingest(catalog), rows(stars(40))).await.unwrap();
        }
        let port = listen(any_port).await.unwrap();
        let address = port.local_addr().unwrap().to_string();
        servers.spawn(serve_gateway(port, gateway, secrets.tokens(), None));
        let gateway = reach(&address, &secrets, &[Right::Read, Right::Ingest]);
        let chart = gateway.clone().chart("night".into()).await.unwrap().unwrap();
        let ledger = Ledger::new(log);
        Self {
            gateway,
            chart,
            disks,
            secrets,
            ledger,
            address,
            links,
            _servers: servers,
            _folder: folder,
        }
    }

    /// Opens the links between the nodes. Otherwise the first visit does, and if that takes long,
    /// they take one another for silent and the visit is relayed.
    pub async fn open_links(&self) {
        for connect in &self.links {
            for (address, _) in &self.disks {
                connect(address).unwrap().warm().await.unwrap();
            }
        }
    }

    /// The gateway, through its port and with only these rights.
    pub fn gateway_for(&self, rights: &[Right]) -> Arc<RemoteGateway> {
        reach(&self.address, &self.secrets, rights)
    }

    /// The node at `stop`, over a new link and as a sender reaches it.
    pub fn node(&self, stop: &Stop) -> Arc<dyn Node> {
        connect_as_sender(&self.chart.access)(&stop.address).unwrap()
    }

    /// Sorts `batch`, and cuts it by `tiling`.
    pub fn cut(&self, key: &str, batch: RecordBatch, tiling: &Tiling) -> Cargo {
        let Chart { created, charted, cluster, layout, .. } = &self.chart;
        let intake =
            Intake::new(&batch.schema(), &ColumnNames::default(), Purpose::append(layout, false));
        let chunk = Chunk { batches: vec![batch], table: 0, first_row: 0, first_place: 0 };
        let (run, fingerprint) = intake.unwrap().sort(chunk).unwrap();
        let sharing = Sharing::new(&run, tiling, layout.margin, &Scratch::in_memory()).unwrap();
        let all = Cuts::new(vec![sharing], usize::MAX);
        let (catalog, matches) =
            ("night".into(), [Match::all_pairs("stars", Radius::USUAL_MARGIN)].into());
        let visit = Visit {
            may_evolve: false,
            catalog,
            created: *created,
            charted: *charted,
            cluster: *cluster,
            key: key.into(),
            matches,
            fingerprint,
        };
        let cuts = all.cuts.iter().map(|cut| (cut.cell, cut.home_rows, cut.margin_rows)).collect();
        let segment = |number| without_keys(all.segment(number).unwrap(), layout);
        let segments = (0..all.cuts.len()).map(segment).collect();
        Cargo { outline: Outline { visit, cuts, bytes: 0 }, segments }
    }

    /// Each order's delivery to its first stop, or none if the visit is to be relayed.
    pub async fn route(&self, Cargo { outline, segments }: &Cargo) -> Result<Vec<Delivery>> {
        let route = self.gateway.clone().route(outline.clone()).await?;
        let Some((brief, orders)) = route.orders else { return Ok(Vec::new()) };
        let mut deliveries = Vec::new();
        for order in orders {
            let read = order.read()?;
            let rows = read.segments.iter().flat_map(|of| segments.get(of.id.number as usize));
            let (brief, disk, rows) =
                (brief.clone(), read.chain.stops[0].disk, rows.cloned().collect());
            deliveries.push(Delivery {
                brief,
                order,
                disk,
                is_first: true,
                slow: Vec::new(),
                stored_as: None,
                is_backlog: false,
                packed_rows: None,
                rows,
            });
        }
        Ok(deliveries)
    }

    /// Makes a delivery to its order's stop with this `number`.
    pub async fn deliver(&self, delivery: &Delivery, number: usize) -> Result<Delivered> {
        let stop = &delivery.order.read()?.chain.stops[number];
        self.node(stop).deliver(Delivery { disk: stop.disk, ..delivery.clone() }).await
    }

    /// Makes all the deliveries of one visit, and gathers what vouchers they get.
    pub async fn deliver_all(&self, deliveries: &[Delivery]) -> Result<Handover> {
        let mut vouchers = Vec::new();
        for delivery in deliveries {
            vouchers.extend(self.deliver(delivery, 0).await?.voucher);
        }
        let Moment { version: as_of, era } = self.gateway.clone().now().await?;
        Ok(Handover {
            call: None,
            brief: deliveries[0].brief.clone(),
            vouchers,
            as_of,
            waited: Duration::MAX,
            era,
        })
    }
}

/// The same, but it gives one link for each address, whoever asks.
fn remembering(connect: Connect) -> Connect {
    let known = Mutex::new(HashMap::new());
    Arc::new(move |address| {
        let mut known = known.lock().unwrap();
        known.entry(address.to_owned()).or_insert_with(|| connect(address)).clone()
    })
}

fn reach(address: &str, secrets: &GatewaySecrets, rights: &[Right]) -> Arc<RemoteGateway> {
    let token = secrets.tokens().issue("mallory", rights).unwrap();
    RemoteGateway::new(address, None, Some(&token)).unwrap().into()
}
