//! Where back-ups are kept: a folder, or a prefix in an object store.

use std::fmt;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use skyweave_error::{Error, Result, invalid};
use skyweave_store::create_folder;
use tempfile::NamedTempFile;

use crate::blocking;

/// A place for back-ups. Cloning is cheap.
#[derive(Clone)]
pub struct Place {
    name: Arc<str>,
    medium: Medium,
}

#[derive(Clone)]
enum Medium {
    /// Not `object_store`'s own kind of folder, which never syncs.
    Folder(PathBuf),
    Bucket(Arc<dyn ObjectStore>),
}

impl Place {
    /// A folder, or `s3://bucket/prefix`, which is reached as the `AWS_` variables say.
    pub fn new(name: &str) -> Result<Self> {
        let medium = match name.split_once("://") {
            None if !name.is_empty() => Medium::Folder(name.into()),
            Some(("s3", path)) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                let bucket = skyweave_s3::settings(bucket)?.build();
                let bucket = bucket.map_err(|cause| invalid!("cannot use {name} ({cause})"))?;
                let parts = Vec::from_iter(prefix.split('/').filter(|part| !part.is_empty()));
                let prefix = Key::parse(parts.join("/")).map_err(|cause| {
                    invalid!("cannot use {name} ({cause}); choose another prefix")
                })?;
                Medium::Bucket(Arc::new(PrefixStore::new(bucket, prefix)))
            }
            _ => return Err(invalid!("'{name}' is no place for back-ups; give a folder or s3://")),
        };
        Ok(Self { name: name.trim_end_matches('/').into(), medium })
    }

    /// Where releases up to 5727d02d put the back-ups of this name, if that is elsewhere. They
    /// percent-encoded some characters of a bucket's prefix.
    pub(crate) fn former(&self) -> Option<Self> {
        let (bucket, prefix) = self.name.strip_prefix("s3://")?.split_once('/')?;
        let former = format!("s3://{bucket}/{}", Key::from(prefix));
        Self::new(&former).ok().filter(|former| former.name != self.name)
    }

    /// The names of the files in `folder`, of which there are none if it does not exist.
    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<String>> {
        match &self.medium {
            Medium::Folder(root) => {
                let path = root.join(folder);
                blocking(move || {
                    let name =
                        |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
                    let names =
                        fs::read_dir(&path).and_then(|all| all.map(|of| of.map(name)).collect());
                    found(&path, names).map(Option::unwrap_or_default)
                })
                .await
            }
            Medium::Bucket(bucket) => {
                let listing = bucket.list_with_delimiter(Some(&folder.into())).await;
                let files = listing.map_err(|cause| self.refusal(&cause))?.objects;
                Ok(files.iter().filter_map(|of| of.location.filename()).map(Into::into).collect())
            }
        }
    }

    /// The bytes of `file`, if it exists.
    pub(crate) async fn read(&self, file: &str) -> Result<Option<Bytes>> {
        match &self.medium {
            Medium::Folder(root) => {
                let path = root.join(file);
                blocking(move || found(&path, fs::read(&path).map(Bytes::from))).await
            }
            Medium::Bucket(bucket) => {
                match async { bucket.get(&file.into()).await?.bytes().await }.await {
                    Err(object_store::Error::NotFound { .. }) => Ok(None),
                    read => read.map(Some).map_err(|cause| self.refusal(&cause)),
                }
            }
        }
    }

    /// Makes or replaces `file`, atomically. It survives a loss of power once its folder is synced.
    pub(crate) async fn write(&self, file: &str, bytes: Vec<u8>) -> Result<()> {
        match &self.medium {
            Medium::Folder(root) => {
                let (root, path) = (root.clone(), root.join(file));
                blocking(move || {
                    replace(&root, &path, &bytes).map_err(|of| Error::writing(&path, &of))
                })
                .await
            }
            Medium::Bucket(bucket) => {
                let put = bucket.put(&file.into(), bytes.into()).await;
                put.map(drop).map_err(|cause| self.refusal(&cause))
            }
        }
    }

    /// Makes `file` as [`Place::write`] does, unless it exists. Says whether it now has these `bytes`.
    pub(crate) async fn write_once(&self, file: &str, bytes: &[u8]) -> Result<bool> {
        if let Some(earlier) = self.read(file).await? {
            return Ok(earlier == bytes);
        }
        let ours = bytes.to_vec();
        match &self.medium {
            Medium::Folder(root) => {
                let (root, path) = (root.clone(), root.join(file));
                blocking(move || {
                    create(&root, &path, &ours).map_err(|of| Error::writing(&path, &of))
                })
                .await?;
            }
            Medium::Bucket(bucket) => {
                match bucket.put_opts(&file.into(), ours.into(), PutMode::Create.into()).await {
                    Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => {}
                    // `AWS_CONDITIONAL_PUT=disabled` says that this object store cannot refuse it.
                    Err(object_store::Error::NotImplemented { .. }) => {
                        self.write(file, bytes.to_vec()).await?
                    }
                    Err(cause) => return Err(self.refusal(&cause)),
                }
            }
        }
        Ok(self.read(file).await?.is_some_and(|found| found == bytes))
    }

    /// Makes `folder` if need be, and makes the files that are in it survive a loss of power.
    pub(crate) async fn sync(&self, folder: &str) -> Result<()> {
        let Medium::Folder(root) = &self.medium else { return Ok(()) };
        let (root, path, is_inner) = (root.clone(), root.join(folder), !folder.is_empty());
        blocking(move || {
            let is_new = !path.exists();
            create_folder(&path)?;
            // A place that was there may be used for other things too. Its folder of segments is not,
            // and may have an earlier release's files, which anyone could read.
            let close_and_sync = |folder: File| {
                let is_link = path.symlink_metadata()?.ino() != folder.metadata()?.ino();
                if (is_new || is_inner) && !is_link {
                    give_to_owner(&root, &folder, if is_inner { 0o770 } else { 0o700 });
                }
                folder.sync_all()
            };
            File::open(&path).and_then(close_and_sync).map_err(|of| Error::writing(&path, &of))
        })
        .await
    }

    fn refusal(&self, cause: &object_store::Error) -> Error {
        use object_store::Error::{PermissionDenied, Unauthenticated};
        let kind = match cause {
            PermissionDenied { .. } | Unauthenticated { .. } => Error::Denied,
            _ => Error::unavailable,
        };
        kind(format!("{self} failed ({cause}); check the bucket and the AWS_ variables"))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(out)
    }
}

fn found<T>(path: &Path, read: io::Result<T>) -> Result<Option<T>> {
    let cause = match read {
        Ok(found) => return Ok(Some(found)),
        Err(cause) => cause,
    };
    let problem = format!("cannot read {} ({cause}); check the path and its disk", path.display());
    match cause.kind() {
        ErrorKind::NotFound => Ok(None),
        ErrorKind::PermissionDenied => Err(Error::Denied(problem)),
        ErrorKind::NotADirectory | ErrorKind::IsADirectory => {
            Err(Error::InvalidInput(problem.into()))
        }
        _ => Err(Error::unavailable(problem)),
    }
}

fn replace(root: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
    draft(root, path, bytes)?.persist(path).map(drop).map_err(|failure| failure.error)
}

/// Does nothing if there is a file at `path` already.
fn create(root: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
    match draft(root, path, bytes)?.persist_noclobber(path) {
        // Some file systems have neither hard links nor a way to rename without replacing.
        Err(failure) if !path.try_exists()? => {
            failure.file.persist(path).map(drop).map_err(|of| of.error)
        }
        _ => Ok(()),
    }
}

/// A back-up has private tables. So its files are for the owner of its place at `root`, and for that
/// folder's group if it may write there. Only root can give a file away, and some file systems have
/// no permissions at all, so to fail is no error.
fn give_to_owner(root: &Path, file: &File, mode_if_shared: u32) {
    let Ok(place) = root.metadata() else { return };
    let _ = fchown(file, Some(place.uid()), None);
    let is_shared = fchown(file, None, Some(place.gid())).is_ok() && place.mode() & 0o020 != 0;
    let mode = if is_shared { mode_if_shared } else { mode_if_shared & 0o700 };
    let _ = file.set_permissions(Permissions::from_mode(mode));
}

/// A durable file of `bytes` beside `path`.
fn draft(root: &Path, path: &Path, bytes: &[u8]) -> io::Result<NamedTempFile> {
    let mut draft = tempfile::Builder::new()
        .prefix(".draft-")
        .permissions(Permissions::from_mode(0o600))
        .tempfile_in(path.parent().unwrap_or(path))?;
    give_to_owner(root, draft.as_file(), 0o660);
    draft.write_all(bytes)?;
    draft.as_file().sync_all().map(|()| draft)
}
