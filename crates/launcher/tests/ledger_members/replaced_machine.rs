//! A machine whose address another has taken over cannot speak for the member any more.
//!
//! Most of these tests run real fronts, with a stand-in for etcd that answers every request.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream as Lifeline;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use skyweave_launcher::ledger_member::{LedgerMember, TlsFiles};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream, UnixListener};
use tokio::sync::watch;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, crypto};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::members::{ALL, Members, until};

const VOTE: &str = "POST /raft HTTP/1.1\r\n\r\n";
/// As etcd answers an introduction.
const ETCDS_REPLY: &str = "HTTP/1.1 404 Not Found\r\n\r\n";

#[tokio::test]
async fn a_replaced_machine_is_cut_off_and_refused_though_it_thinks_that_it_has_the_address() {
    let members = Members::unstarted().await;
    let [other, replaced, old, new, _] = ALL.map(|member| members.settings[member].clone());
    // The others reach the replaced member by way of a relay, which stands for its host name.
    let (name, leads_to) = watch::channel(old.peer_listen);
    tokio::spawn(relay(TcpListener::bind(replaced.peer_listen).await.unwrap(), leads_to));
    let other = Machine::start(other).await;
    let old = Machine::start(knowing_its_own_name(&replaced, &old)).await;
    let new = Machine::start(knowing_its_own_name(&replaced, &new)).await;

    let mut from_old = old.until_heard_by(other.address()).await;
    let mut to_old = other.until_heard_by(replaced.peer_listen).await;
    name.send_replace(new.address());
    new.until_heard_by(other.address()).await;

    assert!(!is_answered(&mut from_old, VOTE).await);
    assert!(!is_answered(&mut to_old, VOTE).await);
    assert!(old.vote(other.address()).await.is_none());
}

#[tokio::test]
async fn a_caller_of_an_earlier_build_can_vote_only_while_a_member_runs_one() {
    let members = Members::unstarted().await;
    let [mut called, earlier, ..] = ALL.map(|member| members.settings[member].clone());
    // A member on loopback has to take calls that come straight from etcd.
    called.members[0].peer_address = "192.0.2.1:2380".into();
    let called = Machine::start(called).await;
    let is_answered_directly = async |request| {
        let link = TcpStream::connect(called.address()).await.unwrap();
        is_answered(&mut greet(&earlier.tls, link).await.unwrap(), request).await
    };
    until("anyone may ask", async || is_answered_directly("GET /members HTTP/1.0\r\n\r\n").await)
        .await;
    assert!(!is_answered_directly(VOTE).await);

    let (listener, acceptor) =
        (TcpListener::bind(earlier.peer_listen).await.unwrap(), acceptor(&earlier.tls));
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(answer_as_etcd(acceptor.clone(), caller));
        }
    });
    until("the earlier build is let in", async || is_answered_directly(VOTE).await).await;
}

#[tokio::test]
async fn a_member_takes_no_copy_while_the_others_have_another_address_for_it() {
    let mut members = Members::founded().await;
    let sound = members.settings.clone();
    let nowhere = format!("{}:1", sound[4].peer_listen.ip());
    members.kill(&[4]);
    // One such member is enough to hold up a new machine, and two hold up any.
    for (misled, named) in [(0, "(m0 cannot reach"), (1, "(m0,m1 cannot reach")] {
        members.kill(&[misled]);
        members.settings[misled].members[4].peer_address = nowhere.clone();
        members.start(&[misled], false);
        members.until_voting(&[0, 1, 2, 3]).await;
        let folder = TempDir::new().unwrap();
        members.settings[4].dir = if misled == 0 { folder.path() } else { &sound[4].dir }.into();
        members.start(&[4], false);
        until("it waits, or starts", async || {
            members.times_said(4, named) > 0 || members.is_etcd(4)
        })
        .await;
        assert!(!members.is_etcd(4));
        members.kill(&[4]);
    }
    members.settings = sound;
    for member in [0, 1, 4] {
        members.kill(&[member]);
        members.start(&[member], false);
        members.until_voting(&[member]).await;
    }
    members.check().await;
}

/// The settings of `member` on the machine of `host`, which finds itself at the member's address.
fn knowing_its_own_name(member: &LedgerMember, host: &LedgerMember) -> LedgerMember {
    let mut settings =
        LedgerMember { listen: host.listen, peer_listen: host.peer_listen, ..member.clone() };
    let own = settings.members.iter_mut().find(|listed| listed.name == member.name);
    own.unwrap().peer_address = host.peer_listen.to_string();
    settings
}

async fn relay(listener: TcpListener, leads_to: watch::Receiver<SocketAddr>) {
    while let Ok((mut caller, _)) = listener.accept().await {
        let address = *leads_to.borrow();
        tokio::spawn(async move {
            copy_bidirectional(&mut caller, &mut TcpStream::connect(address).await?).await
        });
    }
}

/// A front, and behind it a stand-in for etcd.
struct Machine {
    settings: LedgerMember,
    front: Child,
    _lifeline: Lifeline,
    _sockets: TempDir,
}

impl Machine {
    async fn start(settings: LedgerMember) -> Self {
        let sockets = TempDir::new().unwrap();
        for name in ["clients:0", "peers:0"] {
            let listener = UnixListener::bind(sockets.path().join(name)).unwrap();
            let acceptor = acceptor(&settings.tls);
            tokio::spawn(async move {
                while let Ok((caller, _)) = listener.accept().await {
                    tokio::spawn(answer_as_etcd(acceptor.clone(), caller));
                }
            });
        }
        let (lifeline, theirs) = Lifeline::pair().unwrap();
        let orders = serde_json::json!({"member": settings, "sockets": sockets.path()});
        let mut front = Command::new(env!("CARGO_BIN_EXE_ledger-member"));
        front.args(["front", &orders.to_string()]);
        let front = front.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).spawn().unwrap();
        until("the front has the sockets", async || !sockets.path().exists()).await;
        Self { settings, front, _lifeline: lifeline, _sockets: sockets }
    }

    fn address(&self) -> SocketAddr {
        self.settings.peer_listen
    }

    /// Sends a vote to another member as this machine's etcd would, and gives the link if it is heard.
    async fn vote(&self, address: SocketAddr) -> Option<TlsStream<TcpStream>> {
        let mut link = TcpStream::connect(self.address()).await.ok()?;
        link.write_all(format!("CONNECT {address} HTTP/1.1\r\n\r\n").as_bytes()).await.ok()?;
        read_head(&mut link).await.ok()?;
        let mut link = greet(&self.settings.tls, link).await.ok()?;
        is_answered(&mut link, VOTE).await.then_some(link)
    }

    async fn until_heard_by(&self, address: SocketAddr) -> TlsStream<TcpStream> {
        let mut heard = None;
        until("a vote is heard", async || {
            heard = self.vote(address).await;
            heard.is_some()
        })
        .await;
        heard.unwrap()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.front.kill();
        let _ = self.front.wait();
    }
}

async fn answer_as_etcd(
    acceptor: TlsAcceptor,
    caller: impl AsyncRead + AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut caller = acceptor.accept(caller).await?;
    loop {
        read_head(&mut caller).await?;
        caller.write_all(ETCDS_REPLY.as_bytes()).await?;
        caller.flush().await?;
    }
}

async fn is_answered(link: &mut TlsStream<TcpStream>, request: &str) -> bool {
    let reply = async {
        link.write_all(request.as_bytes()).await?;
        link.flush().await?;
        read_head(link).await
    };
    reply.await.is_ok_and(|reply| reply == ETCDS_REPLY.as_bytes())
}

async fn read_head(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(from.read_u8().await?);
    }
    Ok(head)
}

fn certificate_and_key(files: &TlsFiles) -> (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>) {
    let certificate = CertificateDer::from_pem_file(&files.certificate).unwrap();
    (vec![certificate], PrivateKeyDer::from_pem_file(&files.key).unwrap())
}

#[allow(deprecated, reason = "it is the provider that the members have")]
fn provider() -> Arc<crypto::CryptoProvider> {
    crypto::ring::default_provider().into()
}

fn acceptor(files: &TlsFiles) -> TlsAcceptor {
    let (chain, key) = certificate_and_key(files);
    let config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(chain, key);
    Arc::new(config.unwrap()).into()
}

async fn greet(files: &TlsFiles, link: TcpStream) -> io::Result<TlsStream<TcpStream>> {
    let (chain, key) = certificate_and_key(files);
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&files.authority).unwrap()).unwrap();
    let config = ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key);
    let connector = TlsConnector::from(Arc::new(config.unwrap()));
    connector.connect("localhost".try_into().unwrap(), link).await
}
