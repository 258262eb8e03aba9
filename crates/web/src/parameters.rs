//! A request's parameters as DALI has them: in the query string, a form or a multipart body, with
//! names in any case.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, Request};
use bytes::Bytes;
use futures::stream::{self, StreamExt};
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::User;
use tokio::time::{Instant, timeout_at};

use crate::origin::header;
use crate::stock::{Holding, Stock};
use crate::{Caller, Refusal};

pub(crate) const LARGEST_MULTIPART_BYTES: usize = 128 << 20;
const LARGEST_FORM_BYTES: usize = 1 << 20;
const MOST_PARAMETERS: usize = 256;

/// For all the bodies that are in memory, of which one user gets half at most.
const ALL_BODIES_BYTES: usize = 4 * LARGEST_MULTIPART_BYTES;

/// A body may fall this far behind the slowest rate, and no further.
const GRACE: Duration = Duration::from_secs(60);
const SLOWEST_BYTES_PER_SECOND: u64 = 32 << 10;

pub(crate) type Bodies = Stock<User>;

pub(crate) fn bodies() -> Arc<Bodies> {
    Stock::new(ALL_BODIES_BYTES)
}

/// What a request says. Its body counts against its user for as long as any file of it is kept.
#[derive(Clone, Debug, Default)]
pub(crate) struct Parameters {
    texts: Vec<(String, String)>,
    files: Vec<(String, Bytes)>,
}

impl Parameters {
    /// Every parameter that is not a file, in order, as it was named.
    pub(crate) fn texts(&self) -> impl Iterator<Item = (&str, &str)> {
        self.texts.iter().map(|(name, value)| (name.as_str(), value.as_str()))
    }

    /// Every value of a parameter that may be repeated.
    pub(crate) fn all(&self, name: &str) -> impl Iterator<Item = &str> {
        self.texts().filter(move |(given, _)| given.eq_ignore_ascii_case(name)).map(|text| text.1)
    }

    /// The one value of a parameter, if it has any.
    pub(crate) fn get<T: FromStr>(&self, name: &str) -> Result<Option<T>> {
        let mut values = self.all(name);
        let Some(value) = values.next() else { return Ok(None) };
        if values.any(|other| other != value) {
            return Err(invalid!("{name} has several values; give one"));
        }
        let unreadable = |_| invalid!("{name} cannot be {value:.80}; check its value");
        value.trim().parse().map(Some).map_err(unreadable)
    }

    /// The one value of a parameter that must be there.
    pub(crate) fn require<T: FromStr>(&self, name: &str) -> Result<T> {
        self.get(name)?.ok_or_else(|| invalid!("{name} is missing; give it"))
    }

    /// The part of a multipart body that has this name, and came as a file. Its name may be in
    /// another case, if none is spelled just so.
    pub(crate) fn file(&self, name: &str) -> Result<Option<Bytes>> {
        let is_exact = self.has_file(name);
        let mut files = self.files.iter().filter(|(given, _)| {
            if is_exact { given == name } else { given.eq_ignore_ascii_case(name) }
        });
        let Some((_, bytes)) = files.next() else { return Ok(None) };
        if files.any(|(_, other)| other != bytes) {
            return Err(several_files(name));
        }
        Ok(Some(bytes.clone()))
    }

    fn has_file(&self, name: &str) -> bool {
        self.files.iter().any(|(given, _)| given == name)
    }

    /// Reads a request. As an extractor, this fails in plain text.
    pub(crate) async fn read(request: Request) -> Result<Self> {
        let Caller { user, site, .. } = Caller::of(request.extensions())?;
        let mut holding = site.bodies.open(user);
        let mut parameters = Self::default();
        parameters.add_form(request.uri().query().unwrap_or_default().as_bytes())?;
        let kind = header(request.headers(), "content-type").unwrap_or_default();
        if let Some(boundary) = boundary_in(kind)? {
            let body = receive(request.into_body(), LARGEST_MULTIPART_BYTES, &mut holding).await?;
            parameters.add_parts(body, boundary, Arc::new(holding)).await?;
        } else {
            let body = receive(request.into_body(), LARGEST_FORM_BYTES, &mut holding).await?;
            parameters.add_form(&body)?;
        }
        Ok(parameters)
    }

    /// Takes in `newer` ones, which replace those of their names unless that is `repeatable`.
    ///
    /// A further value of that one cannot come with a file that replaces another, since an earlier
    /// value may name the other.
    pub(crate) fn update(&mut self, mut newer: Self, repeatable: &str) -> Result<()> {
        newer.texts.retain(|(name, value)| {
            !name.eq_ignore_ascii_case(repeatable) || !self.all(name).any(|old| old == value)
        });
        let is_further = newer.all(repeatable).count() > 0 && self.all(repeatable).count() > 0;
        if let Some((name, _)) = newer.files.iter().find(|(name, _)| self.has_file(name))
            && is_further
        {
            return Err(several_files(name));
        }
        let mut both = self.clone();
        let stays =
            |name: &str| name.eq_ignore_ascii_case(repeatable) || newer.all(name).count() == 0;
        both.texts.retain(|(name, _)| stays(name));
        both.files.retain(|(name, _)| !newer.has_file(name));
        both.texts.extend(newer.texts);
        both.files.extend(newer.files);
        both.check_count().map(|()| *self = both)
    }

    /// Takes out a parameter, if its name and its value are spelled just so.
    pub(crate) fn forget(&mut self, name: &str, value: &str) {
        self.texts.retain(|text| text.0 != name || text.1 != value);
    }

    pub(crate) fn forget_files(&mut self) {
        self.files.clear();
    }

    fn add_form(&mut self, form: &[u8]) -> Result<()> {
        form_urlencoded::parse(form).into_owned().try_for_each(|text| {
            self.texts.push(text);
            self.check_count()
        })
    }

    async fn add_parts(
        &mut self,
        body: Vec<u8>,
        boundary: String,
        holding: Arc<Holding<User>>,
    ) -> Result<()> {
        let malformed = |cause| invalid!("the multipart body is malformed ({cause}); mend it");
        let mut parts = multer::Multipart::new(stream::iter([Ok::<_, Error>(body)]), boundary);
        let mut text_bytes = 0;
        while let Some(part) = parts.next_field().await.map_err(malformed)? {
            let name = part.name().unwrap_or_default().to_owned();
            let is_text = part.file_name().is_none()
                && part.content_type().is_none_or(|kind| kind.essence_str() == "text/plain");
            let bytes = part.bytes().await.map_err(malformed)?;
            text_bytes += name.len() + if is_text { bytes.len() } else { 0 };
            if text_bytes > LARGEST_FORM_BYTES {
                return Err(invalid!("the parameters are over 1 MiB; send tables as files"));
            }
            if is_text {
                self.texts.push((name, String::from_utf8_lossy(&bytes).into_owned()));
            } else {
                self.files.push((name, counted(bytes, holding.clone())));
            }
            self.check_count()?;
        }
        Ok(())
    }

    fn check_count(&self) -> Result<()> {
        if self.texts.len() + self.files.len() > MOST_PARAMETERS {
            return Err(invalid!("there are over {MOST_PARAMETERS} parameters; send fewer"));
        }
        Ok(())
    }
}

/// What divides the parts of a body of this kind, if it has parts. astroquery leaves out the quotes
/// that a boundary with `=` in it should have.
fn boundary_in(kind: &str) -> Result<Option<String>> {
    let mut words = kind.split(';').map(str::trim);
    if !words.next().is_some_and(|word| word.eq_ignore_ascii_case("multipart/form-data")) {
        return Ok(None);
    }
    let unquoted = || words.find_map(|word| word.strip_prefix("boundary=")).map(str::to_owned);
    let boundary = multer::parse_boundary(kind).ok().or_else(unquoted);
    boundary.map(Some).ok_or_else(|| invalid!("the multipart body has no boundary; give it one"))
}

fn several_files(name: &str) -> Error {
    invalid!("several files are called '{name:.80}'; give each table's part a name of its own")
}

impl<State: Sync> FromRequest<State> for Parameters {
    type Rejection = Refusal;

    async fn from_request(request: Request, _: &State) -> Result<Self, Refusal> {
        Ok(Self::read(request).await?)
    }
}

/// The same bytes, which keep `holding` for as long as any part of them is kept.
pub(crate) fn counted(bytes: Bytes, holding: Arc<Holding<User>>) -> Bytes {
    Bytes::from_owner(File { bytes, _holding: holding })
}

struct File {
    bytes: Bytes,
    _holding: Arc<Holding<User>>,
}

impl AsRef<[u8]> for File {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A whole body, unless it is too large, too slow, or more than its sender's share.
async fn receive(body: Body, most_bytes: usize, holding: &mut Holding<User>) -> Result<Vec<u8>> {
    let (mut chunks, mut received, began) = (body.into_data_stream(), Vec::new(), Instant::now());
    loop {
        let earned = Duration::from_secs(received.len() as u64 / SLOWEST_BYTES_PER_SECOND);
        let chunk = timeout_at(began + GRACE + earned, chunks.next()).await;
        let chunk = chunk.map_err(|_| invalid!("the request came too slowly; send it again"))?;
        let Some(chunk) = chunk else { return Ok(received) };
        let chunk =
            chunk.map_err(|cause| invalid!("the request broke off ({cause}); resend it"))?;
        if received.len() + chunk.len() > most_bytes {
            let most_mib = most_bytes >> 20;
            return Err(invalid!("the request is over {most_mib} MiB; send less at a time"));
        }
        if !holding.try_take(chunk.len()) {
            return Err(Error::overloaded("there is no room for this upload just now; try again"));
        }
        received.extend_from_slice(&chunk);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Receives a thousand chunks that come a second apart.
    async fn receive_slowly(chunk_bytes: usize, holding: &mut Holding<User>) -> Result<Vec<u8>> {
        let chunks = stream::iter(0..1000).then(move |_| async move {
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ok::<_, Error>(vec![0; chunk_bytes])
        });
        receive(Body::from_stream(chunks), LARGEST_MULTIPART_BYTES, holding).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_may_take_long_but_may_not_trickle() {
        let mut holding = bodies().open(User::default());
        assert!(receive_slowly(33 << 10, &mut holding).await.is_ok());
        let refusal = receive_slowly(1 << 10, &mut holding).await.unwrap_err();
        assert!(refusal.to_string().contains("too slowly"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_is_refused_once_it_is_more_than_its_senders_share() {
        let mut holding = Stock::new(1500 * (33 << 10)).open(User::default());
        assert!(receive_slowly(33 << 10, &mut holding).await.unwrap_err().is_overload());
    }
}
