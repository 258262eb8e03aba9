//! A faulty gateway takes only so much of a member's memory, and the other gateways are still served.

use std::fs;
use std::io;
use std::sync::Arc;

use futures::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use skyweave_ledger::Log;
use skyweave_security::LEDGER_NAME;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::members::{Members, until};

/// A request for all the entries from position 0 to position 127.
const READ_EVERYTHING: &[u8] = &[2, 0, 2, 0, 127];

/// A ledger of one member, so that no election depends on how fast that one is.
async fn lone_member() -> (Members, Arc<TlsConnector>) {
    let mut members = Members::unstarted().await;
    members.settings[0].members.truncate(1);
    members.start(&[0], true);
    members.until_voting(&[0]).await;
    let connector = members.tls.mutual_client().unwrap().get();
    (members, connector)
}

async fn greet(members: &Members, connector: &TlsConnector) -> io::Result<TlsStream<TcpStream>> {
    let socket = TcpStream::connect(members.settings[0].listen).await?;
    socket.set_nodelay(true)?;
    let mut stream = connector.connect(LEDGER_NAME.try_into().unwrap(), socket).await?;
    stream.write_all(b"skyledg1").await?;
    stream.read_exact(&mut [0; 8]).await?;
    Ok(stream)
}

fn header(bytes: usize) -> Vec<u8> {
    [&(bytes as u32).to_le_bytes()[..], &[1; 8]].concat()
}

fn peak_memory_mib(members: &Members) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", members.pid(0))).unwrap();
    let kib = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    kib.parse::<usize>().unwrap() >> 10
}

#[tokio::test]
async fn gateways_that_ask_for_gigabytes_and_read_nothing_take_little_memory_and_are_cut_off() {
    let (mut members, connector) = lone_member().await;
    for entry in vec![vec![7; 250 << 10]; 4] {
        members.acknowledged.push((members.log.append(entry.clone()).await.unwrap(), entry));
    }
    let request = [&header(READ_EVERYTHING.len()), READ_EVERYTHING].concat();
    let mut honest = greet(&members, &connector).await.unwrap();
    honest.write_all(&request).await.unwrap();
    assert!(honest.read_u32_le().await.unwrap() > 1_000_000);

    join_all((0..24).map(async |_| {
        let mut deaf = greet(&members, &connector).await.unwrap();
        deaf.write_all(&request.repeat(80)).await.unwrap();
        until("it is cut off", async || deaf.write_all(&request).await.is_err()).await;
    }))
    .await;
    let peak_mib = peak_memory_mib(&members);
    println!("the member took {peak_mib} MiB");
    assert!(peak_mib < 512);
    members.check().await;
}

#[tokio::test]
async fn a_gateway_is_cut_off_if_its_request_is_too_large_or_never_ends() {
    let (mut members, connector) = lone_member().await;
    // A body of zeros asks for the status, however long it is.
    for (bytes, sent_bytes, is_answered) in
        [(1 << 20, 1 << 20, true), ((1 << 20) + 1, (1 << 20) + 1, false), (1000, 999, false)]
    {
        let mut stream = greet(&members, &connector).await.unwrap();
        let ask = async {
            stream.write_all(&[header(bytes), vec![0; sent_bytes]].concat()).await?;
            stream.flush().await?;
            stream.read_u8().await
        };
        let answer = tokio::time::timeout(std::time::Duration::from_secs(60), ask).await;
        assert_eq!(answer.unwrap().is_ok(), is_answered, "{sent_bytes} of {bytes}");
    }
    members.check().await;
}

#[tokio::test]
async fn a_member_takes_only_so_many_connections_and_goes_on_serving_those_that_it_has() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let (mut members, connector) = lone_member().await;
    let mut crowd = Vec::new();
    for _ in 0..2048 {
        crowd.push(greet(&members, &connector).await.unwrap());
    }
    assert!(greet(&members, &connector).await.is_err());
    crowd[0].write_all(&[header(1), vec![0]].concat()).await.unwrap();
    crowd[0].read_u8().await.unwrap();
    drop(crowd);
    until("there is room again", async || greet(&members, &connector).await.is_ok()).await;
    members.check().await;
}
