//! The process that stands between etcd and the network.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use skyweave_security::{LEDGER_NAME, LedgerSecrets, create_secrets};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, crypto};

use crate::members::{ALL, Members, until};

/// A call to this address reaches loopback, but etcd takes it for one to another machine.
const FAR_HOST: &str = "0.0.0.0";

/// A server whose chain, which anybody can make, ends in a key of no known kind (CVE-2024-24783).
fn impostor(host: String) -> TlsAcceptor {
    const KNOWN_KIND: &[u8] = b"\x2a\x86\x48\xce\x3d\x02\x01";
    let folder = TempDir::new().unwrap();
    create_secrets(folder.path(), &[host]).unwrap();
    let LedgerSecrets { authority, certificate, key } = LedgerSecrets::load(folder.path()).unwrap();
    let [own, authority] =
        [certificate, authority].map(|path| CertificateDer::from_pem_file(path).unwrap());
    let mut odd = authority.to_vec();
    let kind = odd.windows(KNOWN_KIND.len()).position(|bytes| bytes == KNOWN_KIND).unwrap();
    odd[kind + KNOWN_KIND.len() - 1] = 0x7f;
    #[allow(deprecated, reason = "it is the provider that the members have")]
    let config = ServerConfig::builder_with_provider(crypto::ring::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(
            vec![own, authority, odd.into()],
            PrivateKeyDer::from_pem_file(key).unwrap(),
        );
    Arc::new(config.unwrap()).into()
}

#[tokio::test]
async fn whoever_takes_a_members_address_cannot_crash_the_others() {
    let mut members = Members::unstarted_at(FAR_HOST.into()).await;
    for settings in &mut members.settings {
        settings.listen.set_ip(Ipv4Addr::LOCALHOST.into());
        settings.peer_listen.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    found_three(&mut members).await;
    outlast_an_impostor(members, FAR_HOST.into()).await;
}

#[tokio::test]
async fn whoever_takes_a_members_port_on_loopback_cannot_crash_the_others() {
    let mut members = Members::unstarted().await;
    found_three(&mut members).await;
    for member in [0, 1] {
        let mut client = members.client(member).await;
        until("all are listed under aliases", async || {
            let Ok(list) = client.member_list().await else { return false };
            list.members().iter().all(|listed| listed.peer_urls()[0].contains(LEDGER_NAME))
        })
        .await;
    }
    let host = members.settings[2].peer_listen.ip().to_string();
    outlast_an_impostor(members, host).await;
}

/// An earlier build has no front, and neither has a member that is down, which stands in for one here.
#[tokio::test]
async fn a_ledger_that_is_being_upgraded_gets_no_alias_until_every_member_has_a_front() {
    let mut members = Members::founded().await;
    let id = members.until_voting(&[4]).await[0];
    let real = format!("https://{}", members.settings[4].peer_listen);
    members.kill(&ALL);
    members.settings.iter_mut().for_each(|settings| settings.presumed_lost = vec!["m4".into()]);
    members.start(&[0, 1, 2, 3], false);
    members.until_voting(&[0, 1, 2, 3]).await;
    let (mut client, patience) = (members.client(1).await, Duration::from_secs(2));
    until("the last member is listed as an earlier build would have it", async || {
        matches!(timeout(patience, client.member_update(id, [real.clone()])).await, Ok(Ok(_)))
    })
    .await;
    let mut is_listed_as_real = async || {
        let list = client.member_list().await.unwrap();
        list.members().iter().any(|listed| listed.peer_urls().contains(&real))
    };

    members.kill(&[0]);
    let waits = |members: &Members| members.times_said(0, "until m4 runs this build");
    let waits_before = waits(&members);
    members.start(&[0], false);
    until("the front waits, or gives the alias", async || {
        waits(&members) > waits_before || !is_listed_as_real().await
    })
    .await;
    assert!(is_listed_as_real().await);

    members.start(&[4], false);
    until("the last member has its alias", async || !is_listed_as_real().await).await;
    members.until_voting(&ALL).await;
    members.check().await;
}

async fn found_three(members: &mut Members) {
    members.settings.iter_mut().for_each(|settings| settings.members.truncate(3));
    members.start(&[0, 1, 2], true);
    members.until_voting(&[0, 1, 2]).await;
}

async fn outlast_an_impostor(mut members: Members, host: String) {
    members.kill(&[2]);
    let (address, mut listener) = (members.settings[2].peer_listen, None);
    until("the port is free", async || {
        listener = TcpListener::bind(address).await.ok();
        listener.is_some()
    })
    .await;
    let (impostor, mut calls) = (impostor(host), 0);
    until("the others call the impostor again and again", async || {
        let (caller, _) = listener.as_ref().unwrap().accept().await.unwrap();
        assert!(impostor.accept(caller).await.is_err());
        calls += 1;
        calls == 50
    })
    .await;
    assert!(members.is_etcd(0) && members.is_etcd(1));
    members.until_voting(&[0, 1]).await;
    members.append().await;
    drop(listener);
    members.start(&[2], false);
    members.until_voting(&[0, 1, 2]).await;
    members.check().await;
}

#[tokio::test]
async fn a_member_that_is_killed_while_its_front_is_paused_can_be_started_again() {
    let mut members = Members::founded().await;
    let member = members.pid(0);
    let sockets = format!("/proc/{member}/cwd/peers:0");
    until("the front has deleted the sockets' names", async || !Path::new(&sockets).exists()).await;
    let front = fs::read_to_string(format!("/proc/{member}/task/{member}/children")).unwrap();
    kill_process(Pid::from_raw(front.trim().parse().unwrap()).unwrap(), Signal::STOP).unwrap();
    members.kill(&[0]);
    members.start(&[0], false);
    members.until_voting(&[0]).await;
    members.check().await;
}

/// The kernel wakes a reader before it sends the signal for the same byte, and that signal is SIGKILL.
#[tokio::test]
async fn the_front_never_writes_on_the_lifeline() {
    let (members, sockets) = (Members::unstarted().await, TempDir::new().unwrap());
    let (mut ours, theirs) = UnixStream::pair().unwrap();
    ours.shutdown(Shutdown::Write).unwrap();
    assert!(front(&members, &sockets, theirs).status().unwrap().success());
    assert_eq!(ours.read(&mut [0]).unwrap(), 0);
}

#[tokio::test]
async fn a_crowd_from_one_address_is_put_through_to_etcd_a_few_at_a_time() {
    let (members, sockets) = (Members::unstarted().await, TempDir::new().unwrap());
    // In etcd's place is a socket that never answers, so each caller keeps its turn.
    let [etcd, _peers] =
        ["clients:0", "peers:0"].map(|name| UnixListener::bind(sockets.path().join(name)).unwrap());
    let (_lifeline, theirs) = UnixStream::pair().unwrap();
    let mut front = front(&members, &sockets, theirs).spawn().unwrap();
    until("the front has the sockets", async || !sockets.path().exists()).await;
    #[allow(deprecated, reason = "it is the provider that the members have")]
    let stranger = ClientConfig::builder_with_provider(crypto::ring::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(RootCertStore::empty())
        .with_no_client_auth();
    let mut hello = Vec::new();
    let stranger = ClientConnection::new(stranger.into(), "localhost".try_into().unwrap());
    stranger.unwrap().write_tls(&mut hello).unwrap();
    let call = |words: &[u8]| {
        let mut caller = TcpStream::connect(members.settings[0].listen).unwrap();
        caller.write_all(words).unwrap();
        caller
    };
    let _crowd = [(); 100].map(|()| call(&hello));
    let _first = etcd.accept().unwrap();
    // Once a later caller has been turned away, the front has heard all of the crowd.
    drop(call(b"nonsense").read_to_end(&mut Vec::new()));
    etcd.set_nonblocking(true).unwrap();
    let others = std::iter::from_fn(|| etcd.accept().ok()).collect::<Vec<_>>();
    assert!(others.len() < 50, "{}", others.len());
    front.kill().unwrap();
    front.wait().unwrap();
}

/// Both fronts are the first member's. The address that the members have for it leads to one of them.
#[tokio::test]
async fn a_member_whose_address_leads_to_another_machine_calls_nobody() {
    let (mut members, folder) = (Members::unstarted().await, || TempDir::new().unwrap());
    let [ours, called, elsewhere] = [0, 1, 2].map(|member| members.settings[member].clone());
    let _called = TcpListener::bind(called.peer_listen).await.unwrap();
    let mut fronts = Vec::new();
    for machine in [&ours, &elsewhere] {
        members.settings[0].listen = machine.listen;
        members.settings[0].peer_listen = machine.peer_listen;
        let (sockets, (lifeline, theirs)) = (folder(), UnixStream::pair().unwrap());
        fronts.push((front(&members, &sockets, theirs).spawn().unwrap(), lifeline, sockets));
        until("it listens", async || TcpStream::connect(machine.peer_listen).is_ok()).await;
    }
    let is_put_through = |by| {
        let mut link = TcpStream::connect(by).unwrap();
        let request = format!("CONNECT {} HTTP/1.1\r\n\r\n", called.peer_listen);
        link.write_all(request.as_bytes()).unwrap();
        link.read_exact(&mut [0]).is_ok()
    };
    until("the member can call", async || is_put_through(ours.peer_listen)).await;
    assert!(!is_put_through(elsewhere.peer_listen));
    for (mut front, ..) in fronts {
        front.kill().unwrap();
        front.wait().unwrap();
    }
}

/// The first member's front, with no member behind it.
fn front(members: &Members, sockets: &TempDir, lifeline: UnixStream) -> Command {
    let orders = serde_json::json!({"member": members.settings[0], "sockets": sockets.path()});
    let mut front = Command::new(env!("CARGO_BIN_EXE_ledger-member"));
    front.args(["front", &orders.to_string()]).stdin(OwnedFd::from(lifeline)).stdout(Stdio::null());
    front
}
