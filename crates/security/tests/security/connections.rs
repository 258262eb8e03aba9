//! Who can connect to whom, over real TLS on loopback.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use futures::TryStreamExt;
use skyweave_error::Result;
use skyweave_security::{
    Accepted, Credentials, GatewaySecrets, LEDGER_NAME, NodeSecrets, Pems, Right, Role, ServerTls,
    check_exposure, client_tls, create_secrets, retire_secrets, rotate_secrets, sender_tls,
};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::crypto::CryptoProvider;
use tokio_rustls::rustls::{HandshakeKind, NamedGroup};
use tonic::Request;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity, Server, ServerTlsConfig};
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};
use tonic_health::server::health_reporter;

const HOST: &str = "sky.example.org";
const NODE_NAME: &str = "node.skyweave.internal";

struct Cluster {
    dir: TempDir,
    node: NodeSecrets,
    gateway: GatewaySecrets,
}

impl Cluster {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        // Even the nodes' own name among the hosts must not blur the roles.
        create_secrets(dir.path(), &[HOST, "192.0.2.7", NODE_NAME].map(String::from)).unwrap();
        let node = NodeSecrets::load(dir.path()).unwrap();
        let gateway = GatewaySecrets::load(dir.path()).unwrap();
        Self { dir, node, gateway }
    }

    fn file(&self, name: &str) -> Vec<u8> {
        fs::read(self.dir.path().join(name)).unwrap()
    }

    fn identity(&self, stem: &str) -> Identity {
        Identity::from_pem(self.file(&format!("{stem}.pem")), self.file(&format!("{stem}.key")))
    }

    fn client(&self) -> ClientTlsConfig {
        client_tls(Some(&self.dir.path().join("authority.pem"))).unwrap()
    }

    fn trusting(&self, authority: &str, name: &str) -> ClientTlsConfig {
        let authority = Certificate::from_pem(self.file(authority));
        ClientTlsConfig::new().ca_certificate(authority).domain_name(name)
    }
}

/// For calling a node with these credentials.
fn showing(credentials: Credentials) -> ClientTlsConfig {
    let Pems { authority_pem, certificate_pem, key_pem } = credentials.pems();
    ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(authority_pem))
        .identity(Identity::from_pem(certificate_pem, key_pem))
        .domain_name(NODE_NAME)
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Refused,
    Served(Option<Role>),
}
use Outcome::{Refused, Served};

/// One of our own listeners, or somebody else's.
enum Answerer {
    Ours(ServerTls),
    Other(ServerTlsConfig),
}

impl From<Result<ServerTls>> for Answerer {
    fn from(tls: Result<ServerTls>) -> Self {
        Self::Ours(tls.unwrap())
    }
}

impl From<ServerTlsConfig> for Answerer {
    fn from(tls: ServerTlsConfig) -> Self {
        Self::Other(tls)
    }
}

/// Makes one call, in plaintext if `client` is `None`, and says what the server made of it.
async fn call(server: impl Into<Answerer>, client: impl Into<Option<ClientTlsConfig>>) -> Outcome {
    let (sender, roles) = mpsc::channel();
    let service = InterceptedService::new(health_reporter().1, move |request: Request<()>| {
        sender.send(request.peer_certs().and_then(|chain| Role::of(&chain))).unwrap();
        Ok(request)
    });
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = incoming.local_addr().unwrap();
    match server.into() {
        Answerer::Ours(tls) => {
            let incoming = incoming.and_then(move |socket| {
                let tls = tls.for_http2();
                async move { tls.accept(socket).await.map(Accepted::into_stream) }
            });
            tokio::spawn(Server::builder().add_service(service).serve_with_incoming(incoming))
        }
        Answerer::Other(tls) => {
            let router = Server::builder().tls_config(tls).unwrap().add_service(service);
            tokio::spawn(router.serve_with_incoming(incoming))
        }
    };

    let endpoint = |scheme| Endpoint::from_shared(format!("{scheme}://{address}")).unwrap();
    let endpoint = match client.into() {
        Some(tls) => endpoint("https").tls_config(tls).unwrap(),
        None => endpoint("http"),
    };
    let answer =
        HealthClient::new(endpoint.connect_lazy()).check(HealthCheckRequest::default()).await;
    let outcome = roles.try_recv().map_or(Refused, Served);
    assert_eq!(answer.is_err(), outcome == Refused);
    outcome
}

#[tokio::test]
async fn servers_and_senders_agree_on_the_cheapest_curve_in_their_first_messages() {
    let Cluster { node, gateway, .. } = Cluster::new();
    let (near, far) = tokio::io::duplex(1 << 16);
    let listener = node.server_tls().unwrap();
    let accepted = listener.accept(far);
    let caller = gateway.to_nodes().mutual_client().unwrap().get();
    let (called, _) =
        tokio::try_join!(caller.connect(NODE_NAME.try_into().unwrap(), near), accepted).unwrap();
    let (_, connection) = called.get_ref();
    assert_eq!(connection.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
    assert_eq!(connection.handshake_kind(), Some(HandshakeKind::Full));

    sender_tls(&node.to_nodes().pems().authority_pem);
    assert_eq!(CryptoProvider::get_default().unwrap().kx_groups[0].name(), NamedGroup::X25519);
}

#[tokio::test]
async fn a_node_tells_gateways_from_nodes() {
    let Cluster { node, gateway, .. } = Cluster::new();
    assert_eq!(
        call(node.server_tls(), showing(gateway.to_nodes())).await,
        Served(Some(Role::Gateway))
    );
    assert_eq!(call(node.server_tls(), showing(node.to_nodes())).await, Served(Some(Role::Node)));
}

#[tokio::test]
async fn a_node_refuses_plaintext_and_other_certificates_and_gives_no_role_without_one() {
    let ours = Cluster::new();
    let nameless = || ours.trusting("node/node-authority.pem", NODE_NAME);
    assert_eq!(call(ours.node.server_tls(), None).await, Refused);
    assert_eq!(call(ours.node.server_tls(), nameless()).await, Served(None));
    for stranger in [
        Cluster::new().identity("gateway/to-nodes"),
        ours.identity("ledger/ledger"),
        ours.identity("gateway/to-ledger"),
    ] {
        assert_eq!(call(ours.node.server_tls(), nameless().identity(stranger)).await, Refused);
    }
    let member = nameless().identity(ours.identity("node/node"));
    assert_ne!(call(ours.node.server_tls(), member).await, Refused);
}

#[tokio::test]
async fn a_node_that_appends_a_gateways_certificate_is_still_a_node() {
    let ours = Cluster::new();
    let chain = [ours.file("node/node.pem"), ours.file("gateway/to-nodes.pem")].concat();
    let poser = showing(ours.node.to_nodes())
        .identity(Identity::from_pem(chain, ours.file("node/node.key")));
    assert_eq!(call(ours.node.server_tls(), poser).await, Served(Some(Role::Node)));
}

/// Whether a server's own settings for calling nodes accept a listener with this identity.
async fn takes_for_a_node(caller: &Credentials, listener: Identity) -> bool {
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = incoming.local_addr().unwrap();
    let mut server =
        Server::builder().tls_config(ServerTlsConfig::new().identity(listener)).unwrap();
    tokio::spawn(server.add_service(health_reporter().1).serve_with_incoming(incoming));
    let connector = caller.mutual_client().unwrap().get();
    let socket = TcpStream::connect(address).await.unwrap();
    connector.connect(NODE_NAME.try_into().unwrap(), socket).await.is_ok()
}

#[tokio::test]
async fn only_a_node_can_answer_as_a_node() {
    let ours = Cluster::new();
    let callers = [ours.gateway.to_nodes(), ours.node.to_nodes()];
    for caller in &callers {
        assert!(takes_for_a_node(caller, ours.identity("node/node")).await);
    }
    for stranger in [
        Cluster::new().identity("node/node"),
        ours.identity("ledger/ledger"),
        ours.identity("gateway/to-clients"),
        ours.identity("gateway/to-nodes"),
    ] {
        for caller in &callers {
            assert!(!takes_for_a_node(caller, stranger.clone()).await);
        }
        let server = || ServerTlsConfig::new().identity(stranger.clone());
        assert_eq!(call(server(), showing(ours.gateway.to_nodes())).await, Refused);
        assert_eq!(
            call(server(), sender_tls(&ours.gateway.nodes_authority_pem().get())).await,
            Refused
        );
    }
}

#[tokio::test]
async fn clients_reach_a_gateway_by_its_hosts_only_and_never_in_plaintext() {
    let ours = Cluster::new();
    let by = |name| call(ours.gateway.server_tls(), ours.client().domain_name(name));
    for name in [HOST, "192.0.2.7", "localhost", "127.0.0.1", "::1"] {
        assert_eq!(by(name).await, Served(None), "{name}");
    }
    assert_eq!(by("other.example.org").await, Refused);
    assert_eq!(call(ours.gateway.server_tls(), None).await, Refused);
}

#[tokio::test]
async fn only_a_gateway_can_answer_clients() {
    let ours = Cluster::new();
    for stranger in [
        Cluster::new().identity("gateway/to-clients"),
        ours.identity("node/node"),
        ours.identity("ledger/ledger"),
    ] {
        let server = ServerTlsConfig::new().identity(stranger);
        assert_eq!(call(server, ours.client().domain_name(NODE_NAME)).await, Refused);
    }
}

#[tokio::test]
async fn the_ledgers_authority_admits_gateways_and_members_but_no_node() {
    let ours = Cluster::new();
    let server = ServerTlsConfig::new()
        .identity(ours.identity("ledger/ledger"))
        .client_ca_root(Certificate::from_pem(ours.file("ledger/ledger-authority.pem")));
    let client = ours.trusting("gateway/to-ledger-authority.pem", LEDGER_NAME);
    let with = |identity| call(server.clone(), client.clone().identity(identity));
    let gateway = ours.gateway.ledger().pems();
    assert_ne!(with(Identity::from_pem(gateway.certificate_pem, gateway.key_pem)).await, Refused);
    assert_ne!(with(ours.identity("ledger/ledger")).await, Refused);
    assert_eq!(with(ours.identity("node/node")).await, Refused);
}

impl Cluster {
    /// A copy of this folder after one `step` of a rotation.
    fn after(&self, step: impl FnOnce(&Path) -> Result<()>) -> Self {
        let dir = TempDir::new().unwrap();
        let mut copy = Command::new("cp");
        assert!(
            copy.arg("-R")
                .arg(self.dir.path().join("."))
                .arg(dir.path())
                .status()
                .unwrap()
                .success()
        );
        step(dir.path()).unwrap();
        let node = NodeSecrets::load(dir.path()).unwrap();
        let gateway = GatewaySecrets::load(dir.path()).unwrap();
        Self { dir, node, gateway }
    }
}

#[tokio::test]
async fn each_step_of_a_rotation_works_with_the_next_and_with_no_later_one() {
    let mut steps = vec![Cluster::new()];
    for _ in 0..2 {
        steps.push(steps[steps.len() - 1].after(|dir| rotate_secrets(dir, &[])));
        steps.push(steps[steps.len() - 1].after(retire_secrets));
    }
    // The generations of keys that each step has.
    let generations = [0..=0, 0..=1, 1..=1, 1..=2, 2..=2];
    for (server, of_server) in steps.iter().zip(&generations) {
        for (caller, of_caller) in steps.iter().zip(&generations) {
            let share_one = of_server.clone().any(|generation| of_caller.contains(&generation));
            let expected = |role| if share_one { Served(role) } else { Refused };
            let of_a_node = call(server.node.server_tls(), showing(caller.gateway.to_nodes()));
            assert_eq!(
                of_a_node.await,
                expected(Some(Role::Gateway)),
                "{of_server:?} {of_caller:?}"
            );
            for host in [HOST, "192.0.2.7", "::1"] {
                let client = caller.client().domain_name(host);
                assert_eq!(call(server.gateway.server_tls(), client).await, expected(None));
            }
            let token = caller.gateway.tokens().issue("vera", &[Right::Read]).unwrap();
            let holder = server.gateway.tokens().identify(Some(&token));
            assert_eq!(holder.is_ok(), of_server.contains(of_caller.end()));
        }
    }
}

#[tokio::test]
async fn an_open_connection_ends_once_its_callers_certificate_is_retired() {
    let ours = Cluster::new();
    let leaked = ours.gateway.to_nodes().mutual_client().unwrap().get();
    let (listener, (near, far)) = (ours.node.server_tls().unwrap(), tokio::io::duplex(1 << 16));
    let both =
        tokio::try_join!(leaked.connect(NODE_NAME.try_into().unwrap(), near), listener.accept(far));
    let (mut calling, mut serving) = both.unwrap();
    let mut is_heard = async || {
        // Longer than a server goes without reading its secrets again.
        tokio::time::sleep(Duration::from_millis(1100)).await;
        calling.write_u8(7).await.unwrap();
        serving.read_u8().await.is_ok()
    };
    rotate_secrets(ours.dir.path(), &[]).unwrap();
    assert!(is_heard().await);
    retire_secrets(ours.dir.path()).unwrap();
    assert!(!is_heard().await);
}

#[tokio::test]
async fn a_half_copied_certificate_leaves_the_last_good_one_in_use() {
    let ours = Cluster::new();
    let (listener, next) = (ours.node.server_tls(), ours.after(|dir| rotate_secrets(dir, &[])));
    for half in [next.file("node/node.pem"), b"-----BEGIN CERT".to_vec()] {
        fs::write(ours.dir.path().join("node/node.pem"), half).unwrap();
        tokio::time::sleep(Duration::from_millis(1100)).await;
        let outcome = call(listener.clone(), showing(ours.gateway.to_nodes())).await;
        assert_eq!(outcome, Served(Some(Role::Gateway)));
    }
}

#[test]
fn a_half_copied_key_of_tokens_takes_the_old_ones() {
    let ours = Cluster::new();
    let token = ours.gateway.tokens().issue("vera", &[Right::Read]).unwrap();
    let keys = ours.after(|dir| rotate_secrets(dir, &[])).file("gateway/tokens.key");
    fs::write(ours.dir.path().join("gateway/tokens.key"), &keys[..keys.len() / 2]).unwrap();
    let tokens = GatewaySecrets::load(ours.dir.path()).unwrap().tokens();
    assert_eq!(tokens.identify(Some(&token)).unwrap().user, "vera");
}

#[test]
fn only_loopback_may_be_unencrypted() {
    for listen in ["127.0.0.1:1", "127.8.9.1:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
        check_exposure(listen.parse().unwrap(), false).unwrap();
    }
    for listen in ["0.0.0.0:1", "[::]:1", "10.0.0.1:1"] {
        check_exposure(listen.parse().unwrap(), false).unwrap_err();
        check_exposure(listen.parse().unwrap(), true).unwrap();
    }
}

#[test]
fn an_operators_own_chain_outlasts_a_rotation_that_it_is_put_back_after() {
    let dir = Cluster::new().dir;
    let certificate = |name: &str| rcgen::generate_simple_self_signed([name.into()]).unwrap().cert;
    let chain = certificate("*.example.org").pem() + &certificate("intermediate").pem();
    let file = dir.path().join("gateway/to-clients.pem");
    fs::write(&file, &chain).unwrap();
    rotate_secrets(dir.path(), &[]).unwrap();
    fs::write(&file, &chain).unwrap();
    retire_secrets(dir.path()).unwrap();
    assert_eq!(fs::read_to_string(file).unwrap(), chain);
}
