//! Requests to the HTTP port. `TOKEN` stands for a good token, which nothing else can pass for.

use skyweave_error::Error;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::site::visit;
use crate::split;

/// Ends whatever came before, and then the connection.
const LAST_REQUEST: &[u8] = b"\r\n\r\nGET / HTTP/1.1\r\nConnection: close\r\n\r\n";

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let forged = "sw1.YWRtaW4gbWFsbG9yeQ.AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA";
    let request = |(line, token)| {
        format!("{line} HTTP/1.1\r\nHost: sky\r\nAuthorization: Bearer {token}\r\n\r\n")
    };
    let requests = [
        ("GET /metrics", "TOKEN"),
        ("HEAD /metrics?nodes=false", "TOKEN"),
        ("GET /metrics?nodes=%74rue", forged),
    ];
    requests.map(request).into_iter().chain([forged.into()]).map(String::into_bytes).collect()
}

pub(crate) fn feed(input: &[u8]) -> bool {
    let parts = split(input, b"TOKEN");
    let reply = visit(async |site| {
        let as_token = site.tokens.identify(Some(&String::from_utf8_lossy(input)));
        assert!(matches!(as_token, Err(Error::Denied(_))), "{as_token:?}");
        let request = [&parts.join(site.token.as_bytes()), LAST_REQUEST].concat();
        let (mut link, mut reply) = (TcpStream::connect(site.http).await.unwrap(), Vec::new());
        // A server that has had enough may reset the connection at any point.
        let _ = link.write_all(&request).await;
        let _ = link.read_to_end(&mut reply).await;
        String::from_utf8_lossy(&reply).into_owned()
    });
    let is_served = reply.contains(" 200 OK\r\n");
    assert!(parts.len() > 1 || !is_served, "served without a token: {reply}");
    assert!(!reply.contains("please report"), "{reply}");
    is_served
}
