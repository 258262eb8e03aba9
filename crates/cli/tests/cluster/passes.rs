//! What a node does for a caller who has no certificate: nothing without the pass, little with it.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use arrow_flight::flight_service_client::FlightServiceClient;
use skyweave_batch::{ColumnNames, Intake, Purpose};
use skyweave_client::{Error, Query, Radius, Source, Version};
use skyweave_ledger::{Fingerprint, Layout, Position};
use skyweave_protocol::{
    Access, Brief, Delivery, Errand, Handover, Hello, Order, Seal, SegmentList, Stage, Sweep,
    Visit, Work,
};
use skyweave_query::{Binding, Task};
use skyweave_security::{GatewaySecrets, sender_tls};
use skyweave_store::{ClusterId, DiskId, Epoch, StagingId, fresh_id};
use skyweave_wire::connect_as_sender;
use tokio::runtime::Runtime;
use tonic::transport::Endpoint;
use tonic::{Code, Request};

use crate::{Site, text};

/// Messages that are well formed, and that another cluster has sealed.
pub(crate) struct Forgery(Seal, Brief);

impl Forgery {
    pub(crate) fn new() -> Self {
        let fields =
            [("id", DataType::Int64), ("ra", DataType::Float64), ("dec", DataType::Float64)];
        let schema = Schema::new(fields.map(|(name, kind)| Field::new(name, kind, true)).to_vec());
        let purpose = Purpose::Create(Radius::USUAL_MARGIN);
        let layout = Intake::new(&schema, &ColumnNames::default(), purpose).unwrap().layout;
        let (catalog, key, fingerprint) = ("optical".into(), "k".into(), Fingerprint::default());
        let brief = Brief {
            assumed: None,
            visit: Visit {
                may_evolve: false,
                catalog,
                created: Version(1),
                charted: Version(1),
                cluster: ClusterId::fresh(),
                key,
                matches: [].into(),
                fingerprint,
            },
            staging: StagingId::fresh(),
            epoch: Epoch(u64::MAX),
            position: Position(0),
            cells: Vec::new(),
            layout,
            planned: Version(1),
            matched: Vec::new(),
        };
        Self(Seal::new(b"another cluster's"), brief)
    }

    pub(crate) fn visit(&self) -> Visit {
        self.1.visit.clone()
    }

    pub(crate) fn handover(&self) -> Handover {
        Handover {
            call: None,
            brief: self.0.close(&self.1).unwrap(),
            vouchers: Vec::new(),
            as_of: Version(1),
            waited: Default::default(),
            era: None,
        }
    }

    fn delivery(&self) -> Delivery {
        let (segments, chain, units) = Default::default();
        let order = Order { staging: self.1.staging, segments, chain, units };
        let (brief, order) = (self.handover().brief, self.0.close(&order).unwrap());
        Delivery {
            brief,
            order,
            disk: DiskId(fresh_id()),
            is_first: true,
            slow: Vec::new(),
            stored_as: None,
            is_backlog: false,
            packed_rows: None,
            rows: Vec::new(),
        }
    }
}

/// A search of `catalog` that has no units, and so needs no segment.
pub(crate) fn empty_work(catalog: &str, layout: Arc<Layout>) -> Work {
    let task = Task::new(Binding {
        is_for_group: false,
        is_spread: false,
        query: Query::search(Source::Catalog(catalog.into())),
        layouts: vec![layout],
        is_of_batches: false,
        is_count: false,
        pushdown: None,
    });
    Work {
        task: Arc::new(task.unwrap()),
        units: Vec::new(),
        carried: HashMap::new(),
        addresses: Vec::new(),
        user: "mallory".into(),
        job: 0,
        expected_time: Default::default(),
        destination: None,
    }
}

/// Calls the node at `address` with no pass, with ones that are wrong, and with the right one.
pub(crate) fn check_passes(site: &Site, address: &str) {
    let load = |folder| GatewaySecrets::load(&site.path(folder)).unwrap();
    let [ours, theirs] = ["c/secrets", "stranger"].map(|of| load(of).tokens().pass_for("sender"));
    let (authority, token) =
        (load("c/secrets").nodes_authority_pem().get(), text(&site.cluster, "token"));
    Runtime::new().unwrap().block_on(async {
        for wrong in [None, Some(""), Some(&ours[..62]), Some(&theirs), Some(token)] {
            assert_eq!(served(address, &authority, wrong).await, [""; 0], "{wrong:?}");
            assert!(is_refused_unread(address, &authority, wrong).await, "{wrong:?}");
        }
        assert_eq!(served(address, &authority, Some(&ours)).await, ["ping", "warm", "deliver"]);
    });
}

/// Those of a node's calls that get past its check of the caller.
async fn served(address: &str, authority_pem: &[u8], pass: Option<&str>) -> Vec<&'static str> {
    let pass = pass.unwrap_or_default().into();
    let connect = connect_as_sender(&Access { authority_pem: authority_pem.into(), pass });
    let (node, forged) = (connect(address).unwrap(), Forgery::new());
    let (disk, epoch, staging) = (DiskId(fresh_id()), Epoch(0), StagingId::fresh());
    let hello = Hello::new(ClusterId::fresh(), Position(0), epoch);
    fn errand<Item>(disk: DiskId) -> Errand<Item> {
        Errand {
            packings: Vec::new(),
            disk,
            epoch: Epoch(0),
            items: Vec::new(),
            addresses: Vec::new(),
            is_pressing: false,
        }
    }
    let refusals = [
        ("ping", node.ping().await.err()),
        ("warm", node.warm().await.err()),
        ("deliver", node.deliver(forged.delivery()).await.err()),
        ("greet", node.greet(hello).await.err()),
        (
            "stage",
            node.stage(Stage {
                disk,
                epoch,
                staging,
                segments: Vec::new(),
                packings: Vec::new(),
                relay: None,
                packed_rows: None,
                are_tombstones: false,
            })
            .await
            .err(),
        ),
        ("answer", node.answer(empty_work("optical", forged.1.layout.clone())).await.err()),
        ("read", node.read((staging.segment(0), None)).await.err()),
        ("read all", node.read_all(Vec::new()).await.err()),
        ("read rows", node.read_rows(Vec::new()).await.err()),
        ("holds", node.holds(Vec::new()).await.err()),
        ("confirm", node.confirm(disk, epoch, Vec::new()).await.err()),
        ("take stock", node.take_stock(SegmentList::default().into()).await.err()),
        ("copy", node.copy(errand(disk)).await.err()),
        ("recut", node.recut(errand(disk)).await.err()),
        (
            "sweep",
            node.sweep(Sweep {
                disk,
                fence: epoch,
                kept: SegmentList::default().into(),
                purged: Default::default(),
            })
            .await
            .err(),
        ),
        ("metrics", node.metrics().await.err()),
    ];
    let is_denial =
        |of: &Error| matches!(of, Error::Denied(_)) || of.to_string().contains("gateways only");
    let served =
        refusals.into_iter().filter(|(_, refusal)| !refusal.as_ref().is_some_and(is_denial));
    served.map(|(call, _)| call).collect()
}

/// Whether a call is refused though its first parcel never comes.
async fn is_refused_unread(address: &str, authority_pem: &[u8], pass: Option<&str>) -> bool {
    let endpoint = Endpoint::from_shared(format!("https://{address}")).unwrap();
    let channel = endpoint.tls_config(sender_tls(authority_pem)).unwrap().connect().await.unwrap();
    let mut request = Request::new(futures::stream::pending());
    if let Some(pass) = pass {
        request.metadata_mut().insert("authorization", format!("Bearer {pass}").parse().unwrap());
    }
    let reply = FlightServiceClient::new(channel).do_exchange(request).await;
    reply.is_err_and(|status| status.code() == Code::Unauthenticated)
}
