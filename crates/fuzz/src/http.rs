//! Requests to the HTTP port. `TOKEN` stands for a good token, which nothing else can pass for.

use std::fs;

use skyweave_error::Error;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::site::visit;
use crate::split;

/// Ends whatever came before, and then the connection.
const LAST_REQUEST: &[u8] = b"\r\n\r\nGET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n";

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let forged = "sw1.YWRtaW4gbWFsbG9yeQ.AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA";
    let request = |(line, token)| {
        format!("{line} HTTP/1.1\r\nHost: sky\r\nAuthorization: Bearer {token}\r\n\r\n")
    };
    let requests = [
        ("GET /metrics", "TOKEN"),
        ("HEAD /metrics?nodes=false", "TOKEN"),
        ("GET /tap/sync?LANG=ADQL&MAXREC=2&QUERY=SELECT+TOP+3+*+FROM+TAP_SCHEMA.columns", "TOKEN"),
        (
            "POST /tap/async?LANG=ADQL&QUERY=SELECT+1&PHASE=RUN&DESTRUCTION=2001-02-03T04:05:06",
            "TOKEN",
        ),
        ("GET /metrics?nodes=%74rue", forged),
        ("GET /scs/stars?RA=0.01&DEC=0.01&SR=0.01&VERB=1&MAXREC=9", "TOKEN"),
        ("GET /token/TOKEN/xmatch/api/v1/sync/tables?action=getColList&tabName=stars", forged),
        ("GET /console/counts?catalog=stars", "TOKEN"),
        ("GET /console/match?left=stars&right=stars&radius_arcsec=1&find=all", "TOKEN"),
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
    let is_served = reply.split(" 200 OK\r\n").skip(1).any(|response| !is_console_file(response));
    assert!(parts.len() > 1 || !is_served, "served without a token: {reply}");
    assert!(!reply.contains("please report"), "{reply}");
    is_served
}

/// Whether this is one of the console's files, which are open to all, or the head alone of one.
fn is_console_file(response: &str) -> bool {
    let (head, rest) = response.split_once("\r\n\r\n").unwrap_or((response, ""));
    let has_no_body = rest.is_empty() || rest.starts_with("HTTP/1.");
    // No other page has a policy, and a head alone could have a file's length by chance.
    if !head.lines().any(|line| line.starts_with("content-security-policy:")) {
        return false;
    }
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../web/console")).unwrap();
    files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).any(|text| {
        let length = format!("content-length: {}", text.len());
        head.lines().any(|line| line == length) && (has_no_body || rest.starts_with(&text))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_is_excused_only_by_both_its_bytes_and_its_policy() {
        let icon = include_str!("../../web/console/icon.svg");
        let head = format!("content-security-policy: x\r\ncontent-length: {}\r\n\r\n", icon.len());
        assert!(is_console_file(&format!("{head}{icon}")));
        assert!(!is_console_file(&format!("{head}{}", icon.to_uppercase())));
        assert!(is_console_file(&head));
        assert!(!is_console_file(&head.replace("content-security-policy", "server")));
    }
}
