//! Who is served on each port of a cluster, and who is not.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use skyweave_client::{Call, Error, Sky};
use skyweave_launcher::ledger_member::connect;
use skyweave_ledger::Log;
use skyweave_protocol::{Relay, Relayed, Seal, SegmentList, Stage, Sweep};
use skyweave_security::{GatewaySecrets, NodeSecrets, Pems};
use skyweave_store::{Epoch, StagingId};
use skyweave_wire::connect_to_nodes;
use tokio::runtime::Runtime;
use tokio_rustls::rustls::client::WantsClientCert;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{
    ClientConfig, ClientConnection, ConfigBuilder, RootCertStore, StreamOwned,
};

use crate::{SMALL, Site, text};

/// The whole reply, if any, to a GET of `page` under `root`. HTTPS trusts the secrets' `authority`.
pub(crate) fn get(
    site: &Site,
    root: &str,
    page: &str,
    token: Option<&str>,
    authority: &str,
) -> String {
    fn exchange(mut link: impl Read + Write, request: &str) -> String {
        let mut reply = Vec::new();
        let _: io::Result<_> =
            link.write_all(request.as_bytes()).and_then(|()| link.read_to_end(&mut reply));
        String::from_utf8_lossy(&reply).into()
    }
    let (scheme, address) = root.split_once("://").unwrap();
    let socket = TcpStream::connect(address).unwrap();
    let header =
        token.map(|token| format!("Authorization: Bearer {token}\r\n")).unwrap_or_default();
    let request = format!("GET {page} HTTP/1.1\r\nHost: a\r\nConnection: close\r\n{header}\r\n");
    if scheme == "http" {
        return exchange(socket, &request);
    }
    let config = Arc::new(trusting(site, authority).with_no_client_auth());
    let tls = ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap();
    exchange(StreamOwned::new(tls, socket), &request)
}

pub(crate) fn trusting(
    site: &Site,
    authority: &str,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let mut roots = RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(site.path("c/secrets").join(authority)).unwrap())
        .unwrap();
    #[allow(deprecated, reason = "it is the provider that the servers have")]
    let config = ClientConfig::builder_with_provider(Arc::new(ring::default_provider()));
    config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots)
}

fn metrics(site: &Site, query: &str, token: Option<&str>) -> String {
    get(site, text(&site.cluster, "http"), &format!("/metrics{query}"), token, "authority.pem")
}

#[test]
fn a_token_gives_its_rights_and_no_others() {
    let site = Site::with_cluster(SMALL);
    let (reader, sender) = (site.token("read"), site.token("ingest"));
    site.fail(&format!("catalogs --token {reader}x"), 4, "the token is bad");
    site.succeed(&format!("search optical --count --token {reader}"));
    site.fail(&format!("ingest new sky/optical --token {reader}"), 4, "lacks the ingest right");
    site.fail("search new", 3, "new");
    site.succeed(&format!("ingest new sky/optical --token {sender}"));
    site.fail(&format!("search new --token {sender}"), 4, "lacks the read right");
    site.fail(&format!("backup vault --token {reader}"), 4, "lacks the admin right");
    site.succeed("backup vault");
    site.fail(&format!("restore vault --token {sender}"), 4, "lacks the admin right");
}

#[test]
fn metrics_need_the_read_right_and_name_each_node() {
    let site = Site::with_cluster(SMALL);
    assert!(metrics(&site, "", None).starts_with("HTTP/1.1 401"));
    assert!(metrics(&site, "", Some(&site.token("ingest"))).starts_with("HTTP/1.1 403"));
    let reader = site.token("read");
    let all = metrics(&site, "", Some(&reader));
    assert_eq!(all.matches("# TYPE skyweave_rows_staged_total ").count(), 1, "{all}");
    assert_eq!(all.matches("\nskyweave_rows_staged_total{node=\"node-").count(), 3);
    let own = metrics(&site, "?nodes=false&cluster=false", Some(&reader));
    assert!(own.contains("\nprocess_cpu_seconds_total "));
    // The gateway itself counts the copies that each node has missed.
    let mut of_nodes = own.lines().filter(|line| line.contains("node="));
    assert!(of_nodes.all(|line| line.starts_with("skyweave_copies_")), "{own}");
}

#[test]
fn a_tls_cluster_serves_only_clients_that_use_tls_and_trust_it() {
    let site = Site::with_cluster(&format!("{SMALL} --tls --anonymous-read"));
    site.check_matches();
    let plain = text(&site.cluster, "url").replace("grpc+tls://", "grpc://");
    site.fail(&format!("catalogs --url {plain}"), 6, "");
    site.fail("catalogs --authority c/secrets/node/node-authority.pem", 6, "");

    let plain = text(&site.cluster, "http").replace("https://", "http://");
    let _silent = TcpStream::connect(&plain["http://".len()..]).unwrap();
    assert!(metrics(&site, "", None).starts_with("HTTP/1.1 200"));
    assert!(!get(&site, &plain, "/metrics", None, "").contains("HTTP"));
}

#[test]
fn a_nodes_certificate_brings_no_plan_or_batch_to_a_node_and_does_not_open_the_ledger() {
    let site = Site::with_cluster(SMALL);
    let sky = Sky::connect(text(&site.cluster, "url"), site.cluster["token"].as_str(), None);
    let catalog = sky.unwrap().catalogs(Call::default()).unwrap().remove(0);
    let work = crate::passes::empty_work(&catalog.name, catalog.layout.clone());
    let [node, member] = ["node-0", "ledger-0"].map(|name| site.process(name));
    let gateway_secrets = GatewaySecrets::load(&site.path("c/secrets")).unwrap();
    let node_secrets = NodeSecrets::load(&site.path("c/secrets")).unwrap();

    Runtime::new().unwrap().block_on(async {
        let [as_gateway, as_node] = [gateway_secrets.to_nodes(), node_secrets.to_nodes()]
            .map(|tls| connect_to_nodes(tls)(text(&node, "address")).unwrap());
        let disk = as_gateway.take_stock(SegmentList::default().into()).await.unwrap().disk;
        let disk = skyweave_ledger::disk_in_calls("node-0", disk);
        let stage = Stage {
            disk,
            epoch: Epoch(0),
            staging: StagingId::fresh(),
            segments: Vec::new(),
            packings: Vec::new(),
            relay: None,
            packed_rows: None,
            are_tombstones: false,
        };
        as_gateway.stage(stage.clone()).await.unwrap();
        as_gateway.answer(work.clone()).await.unwrap();
        as_node.ping().await.unwrap();
        let relay = Relay { epoch: stage.epoch, staging: stage.staging, chain: Default::default() };
        let relay = Seal::new(b"a stranger's").close(&relay).unwrap();
        let relay = Some(Relayed { relay, is_first: false, slow: Vec::new() });
        let refusal =
            as_node.stage(Stage { relay, ..stage.clone() }).await.unwrap_err().to_string();
        assert!(refusal.contains("seal"), "{refusal}");
        assert!(matches!(as_node.stage(stage).await, Err(Error::Denied(_))));
        let sweep = Sweep {
            disk,
            fence: Epoch(u64::MAX),
            kept: SegmentList::default().into(),
            purged: Default::default(),
        };
        assert!(matches!(as_node.sweep(sweep).await, Err(Error::Denied(_))));
        let refusal = as_node.answer(work).await.err().unwrap().to_string();
        assert!(refusal.contains("from gateways only"), "{refusal}");

        let own = gateway_secrets.ledger();
        let [certificate_pem, key_pem] = ["pem", "key"]
            .map(|kind| std::fs::read(site.path(&format!("c/secrets/node/node.{kind}"))).unwrap());
        for (tls, is_served) in
            [(own.clone(), true), (Pems { certificate_pem, key_pem, ..own.pems() }.into(), false)]
        {
            let log = connect(&[text(&member, "address").into()], &tls).unwrap();
            assert_eq!(log.pin().await.is_ok(), is_served);
        }
    });
}
