//! What is asked of each request and its answer, beyond what `object_store` asks.
//!
//! That library ends a listing at the first page that has no continuation token, whatever else the
//! page says. And it gives each request 30 s in all, which a large file on a slow link cannot meet.

use std::time::Duration;

use async_trait::async_trait;
use futures::TryStreamExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use quick_xml::Reader;
use quick_xml::events::Event;
use tokio::time::timeout;

/// How long a server may be silent.
const PATIENCE: Duration = Duration::from_secs(30);

/// The library does not show how far an upload has come, so each is given the time that it takes at
/// this rate. Eight at once then need about 4 Mbit/s.
const SLOWEST_UPLOAD_BYTES_PER_SECOND: u64 = 64 << 10;

#[derive(Debug)]
pub(crate) struct Connector {
    /// Whether the user has chosen a limit for whole requests, which then is the only one.
    pub(crate) has_own_timeout: bool,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (options, patience) = match self.has_own_timeout {
            true => (options.clone(), Duration::MAX),
            false => (options.clone().with_timeout_disabled(), PATIENCE),
        };
        let client = ReqwestConnector::default().connect(&options)?;
        Ok(HttpClient::new(Checked { client, patience }))
    }
}

#[derive(Debug)]
struct Checked {
    client: HttpClient,
    patience: Duration,
}

#[async_trait]
impl HttpService for Checked {
    /// It holds the whole answer, as every caller would.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let silent = |cause| HttpError::new(HttpErrorKind::Timeout, cause);
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|pair| pair == "list-type=2");
        let seconds = request.body().content_length() as u64 / SLOWEST_UPLOAD_BYTES_PER_SECOND;
        let time_to_answer = self.patience.saturating_add(Duration::from_secs(seconds));
        let answer = timeout(time_to_answer, self.client.execute(request)).await;
        let (head, body) = answer.map_err(silent)??.into_parts();
        let (mut pieces, mut bytes) = (body.bytes_stream(), Vec::new());
        while let Some(piece) =
            timeout(self.patience, pieces.try_next()).await.map_err(silent)??
        {
            bytes.extend_from_slice(&piece);
        }
        if is_listing && head.status.is_success() && !is_last_or_leads_on(&bytes) {
            let flaw = "a page of its listing is not the last, and has no continuation token; the \
                object store must support ListObjectsV2";
            return Err(HttpError::new(HttpErrorKind::Decode, std::io::Error::other(flaw)));
        }
        Ok(HttpResponse::from_parts(head, bytes.into()))
    }
}

/// Whether `page` is a whole page of a listing, which either is the last or says how to get the next.
fn is_last_or_leads_on(page: &[u8]) -> bool {
    let (mut reader, mut element) = (Reader::from_reader(page), Vec::new());
    let (mut is_truncated, mut has_token) = (false, false);
    loop {
        match reader.read_event() {
            Ok(Event::Start(tag)) => element = tag.local_name().as_ref().to_vec(),
            Ok(Event::Text(text)) if !text.trim_ascii().is_empty() => match &element[..] {
                b"IsTruncated" => is_truncated = !text.trim_ascii().eq_ignore_ascii_case(b"false"),
                b"NextContinuationToken" => has_token = true,
                _ => {}
            },
            Ok(Event::End(tag)) if tag.local_name().as_ref() == b"ListBucketResult" => {
                return has_token || !is_truncated;
            }
            Ok(Event::Empty(tag)) if tag.local_name().as_ref() == b"ListBucketResult" => {
                return true;
            }
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::sleep;

    use super::*;

    #[test]
    fn a_page_must_be_the_last_or_lead_to_the_next() {
        let page =
            |inside: &str| format!("<ListBucketResult xmlns='x'>{inside}</ListBucketResult>");
        let [last, more] = ["false", "true"].map(|it| format!("<IsTruncated>{it}</IsTruncated>"));
        let token = |text| format!("{more}<NextContinuationToken>{text}</NextContinuationToken>");
        for sound in [page(&last), page(&token("a")), "<ListBucketResult/>".into()] {
            assert!(is_last_or_leads_on(sound.as_bytes()), "{sound}");
        }
        let marked = page(&format!("{more}<NextMarker>a</NextMarker>"));
        let others = [format!("<ListBucketResult>{last}"), "<html>Busy</html>".into(), "".into()];
        for unsound in [page(&more), page(&token("")), marked].into_iter().chain(others) {
            assert!(!is_last_or_leads_on(unsound.as_bytes()), "{unsound}");
        }
    }

    /// Asks a server that waits so many `seconds` before its head and before each byte of its answer.
    #[tokio::main(flavor = "current_thread")]
    async fn ask(upload_bytes: usize, seconds: [u64; 4]) -> Result<HttpResponse, HttpError> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut request = HttpRequest::new(vec![0; upload_bytes].into());
        *request.uri_mut() = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
        let options = ClientOptions::new().with_allow_http(true).with_connect_timeout_disabled();
        let client = Connector { has_own_timeout: false }.connect(&options).unwrap();
        tokio::spawn(async move {
            let (mut reading, mut writing) = listener.accept().await.unwrap().0.into_split();
            reading.read_u8().await.unwrap();
            tokio::spawn(async move { reading.read_to_end(&mut Vec::new()).await });
            let parts = ["HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n", "a", "b", "c"];
            for (part, seconds) in parts.into_iter().zip(seconds) {
                tokio::time::pause();
                tokio::time::advance(Duration::from_secs(seconds)).await;
                tokio::time::resume();
                sleep(Duration::from_millis(100)).await;
                writing.write_all(part.as_bytes()).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
        });
        client.execute(request).await
    }

    #[test]
    fn a_request_may_be_slow_but_not_silent() {
        assert!(ask(0, [10; 4]).is_ok());
        assert!(ask(8 << 20, [100, 0, 0, 0]).is_ok());
        for seconds in [[100, 0, 0, 0], [0, 0, 100, 0]] {
            assert_eq!(ask(0, seconds).unwrap_err().kind(), HttpErrorKind::Timeout);
        }
    }
}
