//! Callers and servers without a member's certificate get nothing, and harm nobody.

use std::net::Ipv4Addr;
use std::sync::Arc;

use skyweave_launcher::ledger_member::connect;
use skyweave_ledger::Log;
use skyweave_security::{LEDGER_NAME, LedgerSecrets, create_secrets};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, crypto};

use crate::members::{ALL, Members, until};

/// A call to this address reaches loopback, though it is not an address of that.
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
    let host = members.settings[2].peer_listen.ip().to_string();
    outlast_an_impostor(members, host).await;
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
    assert!(members.status(0).await.is_some() && members.status(1).await.is_some());
    members.until_voting(&[0, 1]).await;
    members.append().await;
    drop(listener);
    members.start(&[2], false);
    members.until_voting(&[0, 1, 2]).await;
    members.check().await;
}

#[tokio::test]
async fn a_crowd_that_never_finishes_its_handshakes_keeps_nobody_out() {
    let mut members = Members::founded().await;
    #[allow(deprecated, reason = "it is the provider that the members have")]
    let stranger = ClientConfig::builder_with_provider(crypto::ring::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(RootCertStore::empty())
        .with_no_client_auth();
    let (mut hello, mut crowd) = (Vec::new(), Vec::new());
    let stranger = ClientConnection::new(stranger.into(), "localhost".try_into().unwrap());
    stranger.unwrap().write_tls(&mut hello).unwrap();
    for settings in members.settings.iter().cycle().take(100) {
        for port in [settings.listen, settings.peer_listen] {
            crowd.push(TcpStream::connect(port).await.unwrap());
            crowd.last_mut().unwrap().write_all(&hello).await.unwrap();
        }
    }
    members.kill(&[0]);
    members.start(&[0], false);
    members.until_voting(&ALL).await;
    members.log = crate::members::connect(&members.settings[0].members, &members.tls);
    members.check().await;
}

#[tokio::test]
async fn a_gateway_can_say_nothing_that_only_members_may() {
    let mut members = Members::founded().await;
    let peers = Vec::from_iter(members.settings.iter().map(|of| of.peer_listen.to_string()));
    assert!(connect(&peers, &members.tls).unwrap().pin().await.is_err());

    let connector = members.tls.mutual_client().unwrap().get();
    let frame = |body: &[u8]| [&(body.len() as u32).to_le_bytes(), &[1; 8][..], body].concat();
    // A request for the status is answered. A message of Raft's, nonsense and a huge frame are not.
    let (status, of_raft) = (frame(&[0]), frame(&[4, 1, 1, 1, 0]));
    for (sent, is_answered) in
        [(status, true), (of_raft, false), (frame(&[99]), false), (vec![255; 12], false)]
    {
        let socket = TcpStream::connect(members.settings[0].listen).await.unwrap();
        let mut stream = connector.connect(LEDGER_NAME.try_into().unwrap(), socket).await.unwrap();
        stream.write_all(&[b"skyledg1", &sent[..]].concat()).await.unwrap();
        stream.read_exact(&mut [0; 8]).await.unwrap();
        assert_eq!(stream.read_u8().await.is_ok(), is_answered, "{sent:?}");
    }
    members.check().await;
}
