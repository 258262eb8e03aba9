//! Files on a web server, for callers that block. Only a client reads these, never a server.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqwest::header::{CONTENT_RANGE, ETAG, HeaderValue, LAST_MODIFIED, RANGE};
use reqwest::{Client, Response, StatusCode};
use skyweave_error::{Error, Result, invalid};
use skyweave_store::Lazy;
use tempfile::{NamedTempFile, TempPath};

use crate::bucket::wait;

const PATIENCE: Duration = Duration::from_secs(30);
const RETRIES: u32 = 3;

/// It keeps no connections, because each would die with the runtime of the call that made it.
static CLIENT: Lazy<reqwest::Result<Client>> = Lazy::new(|| {
    let builder = Client::builder().user_agent(concat!("skyweave/", env!("CARGO_PKG_VERSION")));
    builder.pool_max_idle_per_host(0).connect_timeout(PATIENCE).read_timeout(PATIENCE).build()
});

/// What was found at an address.
pub(crate) enum Found {
    /// A file of which any part can be fetched.
    InParts(Arc<WebFile>),
    /// A temporary copy, because the server sends only whole files.
    Copied(TempPath),
}

/// A file as it was when it was found. Once it has been replaced, it cannot be read.
#[derive(Debug)]
pub(crate) struct WebFile {
    address: String,
    pub(crate) size_bytes: u64,
    stamp: Option<HeaderValue>,
}

/// The file at `address`, unless the server has none.
pub(crate) fn find(address: &str) -> Result<Option<Found>> {
    let find = || async {
        let mut reply = ask(address, &(0..1)).await?;
        match (reply.status(), range_in(&reply)) {
            // The download services of archives call a name that they do not know a bad request.
            (StatusCode::NOT_FOUND | StatusCode::GONE | StatusCode::BAD_REQUEST, _) => Ok(None),
            (StatusCode::PARTIAL_CONTENT, Some((_, size_bytes))) => {
                let file = WebFile { address: address.into(), size_bytes, stamp: stamp_of(&reply) };
                Ok(Some(Found::InParts(Arc::new(file))))
            }
            (StatusCode::OK, _) => {
                let no_room = |cause| Error::writing(&std::env::temp_dir(), &cause);
                let mut copy = NamedTempFile::with_prefix("skyweave-").map_err(no_room)?;
                while let Some(bytes) = reply.chunk().await.map_err(|e| broken(address, e))? {
                    copy.write_all(&bytes).map_err(no_room)?;
                }
                Ok(Some(Found::Copied(copy.into_temp_path())))
            }
            (status, _) => Err(refusal(address, status)),
        }
    };
    wait(with_retries(find))?
}

impl WebFile {
    pub(crate) async fn get(&self, piece: Range<u64>) -> Result<Bytes> {
        let address = &self.address;
        let get = || async {
            let reply = ask(address, &piece).await?;
            // A server may answer with the whole file if that is what was asked for.
            let whole = (reply.status() == StatusCode::OK && piece == (0..self.size_bytes))
                .then(|| (0, reply.content_length().unwrap_or(self.size_bytes)));
            if !reply.status().is_success() {
                return Err(refusal(address, reply.status()));
            } else if range_in(&reply).or(whole) != Some((piece.start, self.size_bytes))
                || stamp_of(&reply) != self.stamp
            {
                return Err(invalid!("{address} changed after it was opened; open it again"));
            }
            let bytes = reply.bytes().await.map_err(|cause| broken(address, cause))?;
            let is_whole = bytes.len() as u64 == piece.end - piece.start;
            is_whole.then_some(bytes).ok_or_else(|| {
                Error::unavailable(format!(
                    "{address} sent other bytes than were asked for; try again"
                ))
            })
        };
        with_retries(get).await
    }
}

async fn ask(address: &str, piece: &Range<u64>) -> Result<Response> {
    let request = CLIENT.as_ref().map_err(Error::internal)?.get(address);
    let request = request.header(RANGE, format!("bytes={}-{}", piece.start, piece.end - 1));
    request.send().await.map_err(|cause| broken(address, cause))
}

async fn with_retries<T, Attempt: Future<Output = Result<T>>>(
    attempt: impl Fn() -> Attempt,
) -> Result<T> {
    for retry in 0..RETRIES {
        match attempt().await {
            Err(Error::Unavailable(_)) => {
                tokio::time::sleep(Duration::from_millis(200 << retry)).await
            }
            done => return done,
        }
    }
    attempt().await
}

/// Where the bytes of a reply start, and the size of their whole file.
fn range_in(reply: &Response) -> Option<(u64, u64)> {
    let range = reply.headers().get(CONTENT_RANGE)?.to_str().ok()?.strip_prefix("bytes ")?;
    Some((range.split_once('-')?.0.parse().ok()?, range.split_once('/')?.1.parse().ok()?))
}

fn stamp_of(reply: &Response) -> Option<HeaderValue> {
    reply.headers().get(ETAG).or(reply.headers().get(LAST_MODIFIED)).cloned()
}

fn refusal(address: &str, status: StatusCode) -> Error {
    let said = format!("cannot read {address}, for its server answers {status}");
    match status.as_u16() {
        401 | 403 => Error::Denied(format!("{said}; download it, and give its path")),
        408 | 429 | 500.. => Error::unavailable(format!("{said}; try again later")),
        _ => invalid!("{said}; check the address"),
    }
}

fn broken(address: &str, cause: reqwest::Error) -> Error {
    let kind = if cause.is_builder() { |text| invalid!("{text}") } else { Error::unavailable };
    let causes = std::iter::successors(Some(&cause as &dyn std::error::Error), |of| of.source());
    let root = causes.last().map(ToString::to_string).unwrap_or_default();
    kind(format!("cannot read {address} ({root}); check the address and the network"))
}
