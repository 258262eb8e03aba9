//! A link that is slow to open, or that carries little, makes things slow and never impossible.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use skyweave_ledger::{Log, Position};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::members::{ALL, Members, connect};

/// Makes `address` that of a relay, which has `carry` join each caller to the address as it was.
async fn relay<F: Future<Output: Send> + Send + 'static>(
    address: &mut String,
    carry: impl Fn(TcpStream, String) -> F + Send + 'static,
) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = std::mem::replace(address, listener.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(carry(caller, target.clone()));
        }
    });
}

/// A look-up takes five seconds if the first name server is down.
#[tokio::test]
async fn an_epoch_begins_though_one_members_connections_take_five_seconds_to_open() {
    let mut members = Members::unstarted().await;
    for other in &mut members.settings[1].members {
        relay(&mut other.peer_address, async |mut caller, target| {
            sleep(Duration::from_secs(5)).await;
            copy_bidirectional(&mut caller, &mut TcpStream::connect(target).await?).await
        })
        .await;
    }
    members.start(&ALL, true);
    members.until_voting(&ALL).await;
    members.check().await;
}

/// Has all that goes to or from these addresses share one line of about 1.3 Mbit/s.
async fn throttle(addresses: impl Iterator<Item = &mut String>) {
    throttle_to(Duration::from_micros(6), addresses).await;
}

async fn throttle_to(byte_time: Duration, addresses: impl Iterator<Item = &mut String>) {
    async fn pump(
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
        line: &Mutex<Duration>,
    ) -> io::Result<()> {
        let mut buffer = vec![0; 4096];
        while let bytes @ 1.. = from.read(&mut buffer).await? {
            let turn = line.lock().await;
            sleep(*turn * bytes as u32).await;
            drop(turn);
            to.write_all(&buffer[..bytes]).await?;
        }
        Ok(())
    }
    let line = Arc::new(Mutex::new(byte_time));
    for address in addresses {
        let line = line.clone();
        relay(address, move |caller, target| {
            let line = line.clone();
            async move {
                let (near, far) =
                    (caller.into_split(), TcpStream::connect(target).await?.into_split());
                tokio::select! {
                    ended = pump(near.0, far.1, &line) => ended,
                    ended = pump(far.0, near.1, &line) => ended,
                }
            }
        })
        .await;
    }
}

/// Members whose log fills a page, which takes over six seconds on that line.
async fn with_a_full_page() -> Members {
    let mut members = Members::founded().await;
    for number in 0..10 {
        let entry = vec![number; 100 << 10];
        members.acknowledged.push((members.log.append(entry.clone()).await.unwrap(), entry));
    }
    members
}

#[tokio::test]
async fn a_gateway_reads_and_appends_over_a_slow_line() {
    let members = with_a_full_page().await;
    let mut listed = members.settings[0].members.clone();
    throttle(listed.iter_mut().map(|member| &mut member.client_address)).await;
    let (remote, last) = (connect(&listed, &members.tls), members.log.pin().await.unwrap());
    assert!(remote.read(Position(0), last).await.unwrap().entries == members.acknowledged);
    remote.append(vec![1; 900 << 10]).await.unwrap();
}

#[tokio::test]
async fn a_member_copies_the_log_over_a_slow_line() {
    let mut members = with_a_full_page().await;
    members.kill(&[4]);
    members.wipe(4);
    throttle(members.settings[4].members.iter_mut().map(|member| &mut member.peer_address)).await;
    members.start(&[4], false);
    members.until_voting(&ALL).await;
}

/// A page would take four minutes from member 3, which is the first choice among equals.
#[tokio::test]
async fn a_member_leaves_a_source_whose_link_alone_is_slow() {
    let mut members = with_a_full_page().await;
    members.kill(&[0, 4]);
    members.wipe(4);
    members.append().await;
    members.read_from(3).await;
    let address = &mut members.settings[4].members[3].peer_address;
    throttle_to(Duration::from_micros(250), [address].into_iter()).await;
    members.start(&[4], false);
    members.until_voting(&[4]).await;
}
