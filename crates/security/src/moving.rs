//! Noticing that a server's host name has been pointed at another machine.
//!
//! A connection to the old machine would go on working, and that machine would pass for the new one.

use std::future::pending;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::lookup_host;
use tokio::time::sleep;

const LOOK_UP_EVERY: Duration = Duration::from_secs(5);

/// Whether `address` no longer leads to `peer`. A look-up that fails shows nothing.
pub async fn has_moved(address: &str, peer: SocketAddr) -> bool {
    let is_same = |now: SocketAddr| now.ip() == peer.ip() || now.ip().is_unspecified();
    lookup_host(address).await.is_ok_and(|mut all| !all.any(is_same))
}

/// Returns once it [has moved](has_moved).
pub async fn until_moved(address: &str, peer: SocketAddr) {
    if address.parse::<SocketAddr>().is_ok() {
        return pending().await;
    }
    loop {
        sleep(LOOK_UP_EVERY).await;
        if has_moved(address, peer).await {
            return;
        }
    }
}
