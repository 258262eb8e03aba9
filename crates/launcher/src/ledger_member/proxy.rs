//! The few words of HTTP in which a front is asked to put a call through.
//!
//! A member also answers to its own password as if it were a name to be put through to. That is how
//! anyone who has been told the password can find out whether an address leads to that very process.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// How a call to a proxy begins, which no handshake does.
const CONNECT: &str = "CONNECT ";
pub(super) const CONNECTED: &[u8] = b"HTTP/1.1 200 OK\r\n\r\n";
const LONGEST_HEAD_BYTES: usize = 4096;

/// Whether whoever answers on `link` agrees to put a call through `to` this name.
pub(super) async fn is_put_through(mut link: TcpStream, to: &str) -> io::Result<bool> {
    let mut reply = [0; CONNECTED.len()];
    link.write_all(format!("{CONNECT}{to} HTTP/1.1\r\n\r\n").as_bytes()).await?;
    link.read_exact(&mut reply).await?;
    Ok(reply == CONNECTED)
}

/// The name that the `caller` asks to be put through to, or None if it begins a handshake instead.
///
/// One who asks for the `password` is told yes, which is all that it wants, and the call is over.
pub(super) async fn wanted_name(
    caller: &mut TcpStream,
    password: &str,
) -> io::Result<Option<String>> {
    let mut first = [0];
    caller.peek(&mut first).await?;
    if !CONNECT.as_bytes().starts_with(&first) {
        return Ok(None);
    }
    let request = read_head(caller).await?;
    match request.strip_prefix(CONNECT).and_then(|rest| rest.split(' ').next()) {
        Some(name) if name == password => {
            caller.write_all(CONNECTED).await?;
            Err(io::ErrorKind::ConnectionAborted.into())
        }
        Some(name) => Ok(Some(name.into())),
        None => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// Reads a request or a reply that has no body, and whose sender then waits.
pub(super) async fn read_head(from: &mut (impl AsyncRead + Unpin)) -> io::Result<String> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        if head.len() > LONGEST_HEAD_BYTES || from.read_buf(&mut head).await? == 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
    }
    Ok(String::from_utf8_lossy(&head).into())
}
