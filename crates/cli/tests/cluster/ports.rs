//! Every socket on which a cluster listens, as the kernel lists them, and whom each turns away.

use std::collections::HashSet;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::datatypes::Schema;
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::{Action, Criteria, Empty, FlightDescriptor, Ticket};
use skyweave_client::{Error, Query, Source};
use skyweave_ledger::{Change, Contents, Origin, Version};
use skyweave_protocol::Shipment;
use skyweave_protocol::{Heading, Ingest, Outline, Rows, Run, Service, Want};
use skyweave_security::{LEDGER_NAME, client_tls};
use skyweave_store::ClusterId;
use skyweave_wire::RemoteGateway;
use tokio::runtime::Runtime;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConnection, StreamOwned};
use tonic::transport::Endpoint;
use tonic::{Code, Request};

use crate::access::{get, trusting};
use crate::passes::{Forgery, check_passes};
use crate::{SMALL, Site, processes, text};

const HTTP_1: &[u8] = b"GET /version HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";
const HTTP_2: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const TLS_ALERT: u8 = 21;

/// A port that refuses all certificates but some.
struct Mutual {
    name: &'static str,
    authority: &'static str,
    greeting: &'static [u8],
    /// None stands for showing no certificate.
    admits: &'static [Option<&'static str>],
}

const NODE: Mutual = Mutual {
    name: "node.skyweave.internal",
    authority: "node/node-authority.pem",
    greeting: HTTP_2,
    admits: &[Some("node/node.key"), Some("gateway/to-nodes.key"), None],
};

const LEDGER: Mutual = Mutual {
    name: LEDGER_NAME,
    authority: "ledger/ledger-authority.pem",
    greeting: HTTP_1,
    admits: &[Some("ledger/ledger.key"), Some("gateway/to-ledger.key")],
};

/// The port on which members call each other takes no gateway.
const LEDGER_PEERS: Mutual = Mutual { admits: &[Some("ledger/ledger.key")], ..LEDGER };

#[test]
fn no_port_serves_a_caller_without_credentials() {
    for options in ["", "--tls"] {
        let site = Site::with_cluster(&format!("{SMALL} {options}"));
        site.succeed("secrets stranger");
        let foreign = site.succeed("token --secrets stranger --user u --rights admin").out;
        let (revoked, good) = (site.token("admin"), text(&site.cluster, "token"));
        fs::write(site.path("c/secrets/gateway/revoked"), "v").unwrap();
        let tokens =
            [None, Some(&good[..good.len() - 1]), Some(foreign.trim()), Some(&revoked), Some(good)];

        for process in processes(&site.cluster) {
            let addresses = listening(process["pid"].as_u64().unwrap());
            assert!(addresses.iter().any(|address| address == text(process, "address")));
            for address in &addresses {
                let (role, is_encrypted) = (text(process, "role"), !options.is_empty());
                assert!(!answers_plain_text(address) || (role == "gateway" && !is_encrypted));
                match role {
                    "node" => {
                        check_certificates(&site, address, &NODE);
                        check_passes(&site, address);
                    }
                    "ledger" if address == text(process, "address") => {
                        check_certificates(&site, address, &LEDGER);
                    }
                    "ledger" => check_certificates(&site, address, &LEDGER_PEERS),
                    _ => tokens.into_iter().for_each(|token| {
                        let verdicts = if address == text(process, "address") {
                            [served_calls, served_flight_sql]
                                .map(|served| served(&site, address, is_encrypted, token))
                                .concat()
                        } else {
                            assert!(text(process, "http").ends_with(address), "{address} is new");
                            let reply = get(
                                &site,
                                text(process, "http"),
                                "/metrics",
                                token,
                                "authority.pem",
                            );
                            vec![!reply.starts_with("HTTP/1.1 401")]
                        };
                        let is_good = token == Some(good);
                        assert!(
                            !verdicts.contains(&!is_good),
                            "{address}, {token:?}: {verdicts:?}"
                        );
                    }),
                }
            }
        }
    }
}

/// Where a process and its descendants listen, which must be only on TCP and only on loopback,
/// or else on a Unix socket whose name has been deleted, so that nobody can call it.
fn listening(pid: u64) -> Vec<String> {
    let entries = |name| {
        fs::read_dir(format!("/proc/{pid}/{name}")).unwrap().flatten().map(|entry| entry.path())
    };
    let open: HashSet<_> = entries("fd").flat_map(fs::read_link).collect();
    let mut addresses = Vec::new();
    // Which columns have the inode and the state, and the state of a socket that waits for callers.
    for (table, inode, state, waiting) in [
        ("tcp", 9, 3, "0A"),
        ("tcp6", 9, 3, "0A"),
        ("udp", 9, 3, "07"),
        ("udp6", 9, 3, "07"),
        ("unix", 6, 3, "00010000"),
    ] {
        for line in
            fs::read_to_string(format!("/proc/{pid}/net/{table}")).unwrap_or_default().lines()
        {
            let columns: Vec<_> = line.split_whitespace().collect();
            if columns[state] == waiting
                && open.contains(Path::new(&format!("socket:[{}]", columns[inode])))
            {
                // The name of an abstract socket begins with an @, and cannot be deleted.
                if table == "unix" && columns[7].starts_with(char::is_alphabetic) {
                    assert!(!Path::new(&format!("/proc/{pid}/cwd")).join(columns[7]).exists());
                    continue;
                }
                let port = columns[1].strip_prefix("0100007F:").filter(|_| table == "tcp");
                let port = u16::from_str_radix(port.expect(line), 16).unwrap();
                addresses.push(format!("127.0.0.1:{port}"));
            }
        }
    }
    let children: String =
        entries("task").flat_map(|task| fs::read_to_string(task.join("children"))).collect();
    addresses
        .extend(children.split_whitespace().flat_map(|child| listening(child.parse().unwrap())));
    addresses
}

/// The first byte of the reply to `greeting`, if the other end does not hang up instead.
fn first_byte(mut link: impl Read + Write, greeting: &[u8]) -> Option<u8> {
    let mut byte = [0];
    link.write_all(greeting).and_then(|()| link.read_exact(&mut byte)).ok().map(|()| byte[0])
}

fn answers_plain_text(address: &str) -> bool {
    let reply = |greeting| first_byte(TcpStream::connect(address).unwrap(), greeting);
    [HTTP_1, HTTP_2].into_iter().filter_map(reply).any(|byte| byte != TLS_ALERT)
}

/// Calls with no certificate, and with every one that this cluster or another has a key for.
fn check_certificates(site: &Site, address: &str, port: &Mutual) {
    let within = |folder: PathBuf| {
        fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
    };
    let files = ["c/secrets", "stranger"]
        .map(|name| site.path(name))
        .into_iter()
        .flat_map(within)
        .flat_map(within);
    let keys = files.filter(|file| {
        file.extension() == Some("key".as_ref()) && file.with_extension("pem").exists()
    });
    // Whoever has the key of one of this cluster's authorities can make any certificate.
    let keys = keys.filter(|key| !key.starts_with(site.path("c/secrets/authority")));
    let is_served = |key: &Option<PathBuf>| {
        let config = trusting(site, port.authority);
        let config = match key {
            None => config.with_no_client_auth(),
            Some(key) => {
                let certificate = CertificateDer::from_pem_file(key.with_extension("pem")).unwrap();
                config
                    .with_client_auth_cert(
                        vec![certificate],
                        PrivateKeyDer::from_pem_file(key).unwrap(),
                    )
                    .unwrap()
            }
        };
        let tls = ClientConnection::new(config.into(), port.name.try_into().unwrap()).unwrap();
        first_byte(StreamOwned::new(tls, TcpStream::connect(address).unwrap()), port.greeting)
            .is_some()
    };
    let (served, refused): (HashSet<_>, HashSet<_>) =
        keys.map(Some).chain([None]).partition(is_served);
    assert_eq!(
        served,
        port.admits.iter().map(|&key| Some(site.path("c/secrets").join(key?))).collect(),
        "{address}"
    );
    assert!(refused.iter().flatten().count() >= 8, "{refused:?}");
}

/// For each call that a gateway has, whether it got past the check of `token`.
fn served_calls(site: &Site, address: &str, is_encrypted: bool, token: Option<&str>) -> Vec<bool> {
    let tls =
        is_encrypted.then(|| client_tls(Some(&site.path("c/secrets/authority.pem"))).unwrap());
    let query = Query::search(Source::Catalog("optical".into()));
    let run = Run::new(query.clone(), Want::Count);
    let (ingest, as_of) = (Ingest::new("new", "k"), Version(0));
    let heading = Heading { schema: Arc::new(Schema::empty()), names: Default::default() };
    let rows = Rows { heading, batches: Box::pin(futures::stream::empty()) };
    let origin = Origin { cluster: ClusterId::fresh(), version: as_of };
    let (catalogs, last_dropped, quotas) = Default::default();
    let contents = Contents {
        timeline: Default::default(),
        origin,
        horizon: as_of,
        catalogs,
        last_dropped,
        quotas,
        revoked_tokens: Default::default(),
    };
    let shipment = Shipment {
        contents,
        leaps: Default::default(),
        mark: None,
        segments: Box::pin(futures::stream::empty()),
    };
    let forged = Forgery::new();
    let refusals = Runtime::new().unwrap().block_on(async {
        let gateway = Arc::new(RemoteGateway::new(address, tls.as_ref(), token).unwrap());
        [
            gateway.clone().ingest(ingest, rows).await.err(),
            gateway.clone().chart("optical".into()).await.err(),
            gateway
                .clone()
                .route(Outline { visit: forged.visit(), cuts: Vec::new(), bytes: 0 })
                .await
                .err(),
            gateway.clone().hand_over(forged.handover()).await.err(),
            gateway.clone().receipt("optical".into(), "k".into()).await.err(),
            gateway.clone().catalogs().await.err(),
            gateway.clone().version().await.err(),
            gateway.clone().change(Change::Drop("none".into()), as_of.into()).await.err(),
            gateway.clone().join("nowhere".into(), None).await.err(),
            gateway.clone().back_up(Box::pin(futures::stream::empty())).await.err(),
            gateway.clone().restore(shipment).await.err(),
            gateway.clone().health().await.err(),
            gateway.clone().metrics(true).await.err(),
            gateway.clone().prepare(Run::new(query, Want::Rows), Vec::new()).await.err(),
            gateway.clone().running(None).await.err(),
            gateway.clone().cancel("none".into(), None).await.err(),
            gateway.run(run, Vec::new()).await.err(),
        ]
    });
    refusals.map(|refusal| !matches!(refusal, Some(Error::Denied(_)))).into()
}

/// Likewise for each of Flight's other methods, even those that go on to refuse everybody.
fn served_flight_sql(
    site: &Site,
    address: &str,
    is_encrypted: bool,
    token: Option<&str>,
) -> Vec<bool> {
    let scheme = if is_encrypted { "https" } else { "http" };
    let mut endpoint = Endpoint::from_shared(format!("{scheme}://{address}")).unwrap();
    if is_encrypted {
        let tls = client_tls(Some(&site.path("c/secrets/authority.pem"))).unwrap();
        endpoint = endpoint.tls_config(tls).unwrap();
    }
    let bearer = |mut request: Request<()>| {
        if let Some(token) = token {
            request
                .metadata_mut()
                .insert("authorization", format!("Bearer {token}").parse().unwrap());
        }
        Ok(request)
    };
    let refusals = Runtime::new().unwrap().block_on(async {
        let channel = endpoint.connect().await.unwrap();
        let mut port = FlightServiceClient::with_interceptor(channel, bearer);
        [
            port.handshake(futures::stream::empty()).await.err(),
            port.list_flights(Criteria::default()).await.err(),
            port.get_flight_info(FlightDescriptor::default()).await.err(),
            port.poll_flight_info(FlightDescriptor::default()).await.err(),
            port.get_schema(FlightDescriptor::default()).await.err(),
            port.do_get(Ticket::default()).await.err(),
            port.do_put(futures::stream::empty()).await.err(),
            port.do_action(Action::default()).await.err(),
            port.list_actions(Empty {}).await.err(),
        ]
    });
    refusals
        .map(|refusal| refusal.is_none_or(|status| status.code() != Code::Unauthenticated))
        .into()
}
