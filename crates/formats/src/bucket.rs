//! Objects in S3, for callers that block. The `AWS_` variables and the user's profile say how to reach them.

use std::collections::HashSet;
use std::io::{self, Cursor, Read};
use std::ops::Range;
use std::sync::Arc;
use std::thread;

use futures::{StreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path as Key;
use object_store::{ClientConfigKey, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use skyweave_error::{Error, Result, invalid};

use crate::web::WebFile;

const REQUEST_BYTES: u64 = 4 << 20;
const REQUESTS_AT_ONCE: usize = 8;
const KEYS_PER_PAGE: usize = 1000;

#[derive(Debug)]
pub(crate) struct Bucket {
    name: String,
    store: AmazonS3,
}

/// An object as it was when it was found. Once it has been replaced, it cannot be read.
#[derive(Clone, Debug)]
pub(crate) enum Object {
    InBucket {
        bucket: Arc<Bucket>,
        found: ObjectMeta,
    },
    /// A file on a web server is fetched in pieces in the same way.
    OnWeb(Arc<WebFile>),
}

pub(crate) struct Listing {
    /// The objects, by their keys.
    pub(crate) objects: Vec<(String, Object)>,
    /// The keys of those that the library cannot fetch, such as `a//b.csv`.
    pub(crate) odd_keys: Vec<String>,
}

impl Listing {
    pub(crate) fn is_empty(&self) -> bool {
        self.objects.is_empty() && self.odd_keys.is_empty()
    }
}

impl Bucket {
    pub(crate) fn named(name: &str) -> Result<Arc<Self>> {
        // A connection would die with the runtime of the call that made it.
        let idle = AmazonS3ConfigKey::Client(ClientConfigKey::PoolMaxIdlePerHost);
        let store = skyweave_s3::settings(name)?.with_config(idle, "0");
        let store = store.build().map_err(|cause| invalid!("cannot use s3://{name} ({cause})"))?;
        Ok(Arc::new(Self { name: name.to_owned(), store }))
    }

    pub(crate) fn object(self: &Arc<Self>, key: &str) -> Result<Option<Object>> {
        match wait(self.store.head(&parse(key)?))? {
            Ok(found) => Ok(Some(Object::InBucket { bucket: self.clone(), found })),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(cause) => Err(self.refusal(&cause)),
        }
    }

    /// What is under `folder`, however deep. Some writers mark each folder with an empty object,
    /// and those are left out.
    pub(crate) fn list(self: &Arc<Self>, folder: &str) -> Result<Listing> {
        let folder = parse(folder)?;
        let (listed, mut odd_keys) =
            wait(self.list_in_pages(&folder))?.map_err(|cause| self.refusal(&cause))?;
        odd_keys.retain(|key| !key.ends_with('/'));
        let keys = listed.iter().map(|found| found.location.as_ref());
        let above =
            keys.flat_map(|key: &str| key.match_indices('/').map(move |(end, _)| &key[..end]));
        let folders: HashSet<_> = above.chain([folder.as_ref()]).collect();
        let objects =
            listed.iter().filter(|of| of.size > 0 || !folders.contains(of.location.as_ref()));
        let object =
            |found: &ObjectMeta| Object::InBucket { bucket: self.clone(), found: found.clone() };
        let objects = objects.map(|found| (found.location.to_string(), object(found))).collect();
        Ok(Listing { objects, odd_keys })
    }

    /// The objects that lie directly in `folder`. To those who may not list it, it has none.
    pub(crate) fn directly_in(self: &Arc<Self>, folder: &str) -> Result<Vec<(String, Object)>> {
        let listed = wait(self.store.list_with_delimiter(Some(&parse(folder)?)))?;
        let object = |found: ObjectMeta| {
            (found.location.to_string(), Object::InBucket { bucket: self.clone(), found })
        };
        match listed.map_err(|cause| self.refusal(&cause)) {
            Err(Error::Denied(_)) => Ok(Vec::new()),
            listed => Ok(listed?.objects.into_iter().map(object).collect()),
        }
    }

    /// The library fails a whole page for one odd key. So the pages are made shorter until that key
    /// comes alone, and the listing goes on after it.
    async fn list_in_pages(
        &self,
        folder: &Key,
    ) -> object_store::Result<(Vec<ObjectMeta>, Vec<String>)> {
        use object_store::path::Error::{BadSegment, EmptySegment};
        let prefix = (!folder.as_ref().is_empty()).then(|| format!("{folder}/"));
        let (mut listed, mut odd_keys) = (Vec::new(), Vec::new());
        let (mut next, mut keys) = (PaginatedListOptions::default(), KEYS_PER_PAGE);
        loop {
            next.max_keys = Some(keys);
            match self.store.list_paginated(prefix.as_deref(), next.clone()).await {
                Ok(page) => {
                    listed.extend(page.result.objects);
                    let Some(token) = page.page_token.filter(|token| !token.is_empty()) else {
                        return Ok((listed, odd_keys));
                    };
                    (next.page_token, next.offset) = (Some(token), None);
                    keys = KEYS_PER_PAGE.min(2 * keys);
                }
                Err(object_store::Error::InvalidPath {
                    source: EmptySegment { path } | BadSegment { path, .. },
                }) if odd_keys.last().is_none_or(|last| *last < path) => match keys {
                    1 => {
                        (next.page_token, next.offset) = (None, Some(path.clone()));
                        odd_keys.push(path);
                    }
                    _ => keys /= 2,
                },
                Err(cause) => return Err(cause),
            }
        }
    }

    fn refusal(&self, cause: &object_store::Error) -> Error {
        use object_store::Error::{NotFound, PermissionDenied, Precondition, Unauthenticated};
        let kind = match cause {
            NotFound { path, .. } | Precondition { path, .. } => {
                return invalid!(
                    "s3://{}/{path} changed after it was opened; open it again",
                    self.name
                );
            }
            PermissionDenied { .. } | Unauthenticated { .. } => Error::Denied,
            _ => Error::unavailable,
        };
        kind(format!(
            "cannot read s3://{} ({cause}); check the AWS_ variables, \
             and set AWS_SKIP_SIGNATURE=true for a public bucket",
            self.name
        ))
    }
}

impl Object {
    pub(crate) fn size_bytes(&self) -> u64 {
        match self {
            Self::InBucket { found, .. } => found.size,
            Self::OnWeb(file) => file.size_bytes,
        }
    }

    /// Hands the bytes of `parts` to `keep` in order, piece by piece, each with its offset.
    pub(crate) fn fetch(
        &self,
        parts: impl IntoIterator<Item = Range<u64>>,
        mut keep: impl FnMut(u64, &[u8]) -> Result<()> + Send,
    ) -> Result<()> {
        let pieces = parts.into_iter().flat_map(|Range { start, end }| {
            let end = end.min(self.size_bytes());
            (start..end)
                .step_by(REQUEST_BYTES as usize)
                .map(move |at| at..end.min(at + REQUEST_BYTES))
        });
        let mut fetched = stream::iter(pieces.collect::<Vec<_>>())
            .map(|piece| self.get(piece))
            .buffered(REQUESTS_AT_ONCE)
            .boxed();
        wait(async move {
            while let Some(piece) = fetched.next().await {
                let (offset, bytes) = piece?;
                keep(offset, &bytes)?;
            }
            Ok(())
        })?
    }

    async fn get(&self, piece: Range<u64>) -> Result<(u64, bytes::Bytes)> {
        let (bucket, found) = match self {
            Self::InBucket { bucket, found } => (bucket, found),
            Self::OnWeb(file) => return Ok((piece.start, file.get(piece).await?)),
        };
        let options =
            GetOptions::new().with_range(Some(piece.clone())).with_if_match(found.e_tag.clone());
        let bytes = async { bucket.store.get_opts(&found.location, options).await?.bytes().await };
        Ok((piece.start, bytes.await.map_err(|cause| bucket.refusal(&cause))?))
    }

    /// Its bytes in order, from `offset` on. A failure has an [`Error`] inside.
    pub(crate) fn reader(&self, offset: u64) -> impl Read + Send + use<> {
        Reader { object: self.clone(), offset, fetched_bytes: 0, window: Cursor::default() }
    }
}

struct Reader {
    object: Object,
    offset: u64,
    fetched_bytes: u64,
    window: Cursor<Vec<u8>>,
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (start, window) = (self.offset + self.fetched_bytes, &mut self.window);
        if window.position() == window.get_ref().len() as u64 && start < self.object.size_bytes() {
            // Little at first, for many readers want only the header.
            let most_bytes = REQUEST_BYTES * REQUESTS_AT_ONCE as u64;
            let end = start + (4 * self.fetched_bytes).clamp(1 << 18, most_bytes);
            window.set_position(0);
            window.get_mut().clear();
            let fetched = self.object.fetch(Some(start..end), |_, bytes| {
                window.get_mut().extend(bytes);
                Ok(())
            });
            self.fetched_bytes += window.get_ref().len() as u64;
            fetched.map_err(io::Error::other)?;
        }
        window.read(buffer)
    }
}

fn parse(key: &str) -> Result<Key> {
    Key::parse(key)
        .map_err(|cause| invalid!("`{key}` names nothing in a bucket ({cause}); mend it"))
}

/// Runs `work` on a thread and a runtime of its own, since the caller's thread may be in another.
pub(crate) fn wait<T: Send>(work: impl Future<Output = T> + Send) -> Result<T> {
    let run = || {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .map(|on| on.block_on(work))
    };
    let ended = thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, run).map(|thread| thread.join())
    });
    let done =
        ended.map_err(Error::internal)?.map_err(|_| Error::internal("a request panicked"))?;
    done.map_err(Error::internal)
}
