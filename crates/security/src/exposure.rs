//! Keeps an unprotected process off the network.

use std::net::SocketAddr;

use skyweave_error::{Result, invalid};

/// Refuses to listen on anything but loopback without encryption.
pub fn check_exposure(listen: SocketAddr, is_encrypted: bool) -> Result<()> {
    if is_encrypted || listen.ip().to_canonical().is_loopback() {
        return Ok(());
    }
    Err(invalid!(
        "refusing to listen on {listen} without TLS; listen on 127.0.0.1, or run \
         `skyweave secrets DIR --host HOST` and start with `--secrets DIR --tls`"
    ))
}
