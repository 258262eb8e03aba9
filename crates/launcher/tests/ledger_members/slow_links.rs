//! A link that is slow to open, or that carries little, makes things slow and never impossible.

use std::time::Duration;

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::members::{ALL, Members};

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
