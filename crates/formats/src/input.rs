//! One file of a table, on a disk, on a server or in memory, which must not change once it has been found.

use std::fmt;
use std::fs::{File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use flate2::read::MultiGzDecoder;
use skyweave_error::{Error, Result, invalid};
use tempfile::TempPath;

use crate::Opening;
use crate::bucket::{Bucket, Object};
use crate::format::is_gzipped;
use crate::partitions::Partition;
use crate::web::{self, Found};

/// A file as it was when its table was opened. No descriptor is kept, because a folder may hold
/// more files than a process may have open.
#[derive(Clone, Debug)]
pub(crate) struct InputFile {
    pub(crate) path: PathBuf,
    pub(crate) partition: Partition,
    /// Which extension of a FITS file is meant, if it has several tables.
    extension: Option<usize>,
    place: Place,
    pub(crate) opening: Arc<Opening>,
    is_gzipped: Arc<OnceLock<bool>>,
    /// Keeps the copy on the disk, if the file had to be downloaded whole.
    _copy: Option<Arc<TempPath>>,
    /// Set once nobody waits for its table to be opened any more.
    is_abandoned: Arc<AtomicBool>,
}

#[derive(Clone, Debug)]
enum Place {
    /// The caller may change the working directory between opening a table and reading it.
    Disk {
        absolute: PathBuf,
        found: Metadata,
    },
    Remote(Object),
    Memory(Bytes),
}

/// What a file holds, from its start.
pub(crate) type Contents = Box<dyn Read + Send>;

/// Whether `path` is the address of something on a web server.
pub(crate) fn is_on_web(path: &Path) -> bool {
    ["http://", "https://"].iter().any(|scheme| path.to_string_lossy().starts_with(scheme))
}

impl InputFile {
    /// The one file at a path or an address, unless there is none.
    pub(crate) fn at(path: &Path) -> Result<Option<Self>> {
        let text = path.to_string_lossy();
        let found = if let Some(address) = text.strip_prefix("s3://") {
            let (name, key) = address.split_once('/').unwrap_or((address, ""));
            let key =
                Vec::from_iter(key.split('/').filter(|step| !["", "."].contains(step))).join("/");
            let file = |object| Self::in_bucket(format!("s3://{name}/{key}"), object);
            Bucket::named(name)?.object(&key).map(|object| object.map(file))
        } else if is_on_web(path) {
            Self::on_web(&text)
        } else {
            let found = look_at(path)?.filter(Metadata::is_file);
            found.map(|found| Self::on_disk(path.to_owned(), found)).transpose()
        };
        match found {
            // This is how S3 says that a key is missing to those who may not list the whole bucket.
            Err(Error::Denied(_)) => Ok(None),
            found => found,
        }
    }

    pub(crate) fn on_web(address: &str) -> Result<Option<Self>> {
        let file = |found| match found {
            Found::InParts(file) => {
                Ok(Self::new(address.into(), Place::Remote(Object::OnWeb(file))))
            }
            Found::Copied(copy) => {
                let found = copy.metadata().map_err(|cause| unreadable(&copy, &cause))?;
                let place = Place::Disk { absolute: copy.to_path_buf(), found };
                Ok(Self { _copy: Some(Arc::new(copy)), ..Self::new(address.into(), place) })
            }
        };
        web::find(address)?.map(file).transpose()
    }

    pub(crate) fn on_disk(path: PathBuf, found: Metadata) -> Result<Self> {
        if !found.is_file() {
            return Err(invalid!("{} is not a regular file; save it as one", path.display()));
        }
        let absolute = std::path::absolute(&path).map_err(|cause| unreadable(&path, &cause))?;
        Ok(Self::new(path, Place::Disk { absolute, found }))
    }

    pub(crate) fn in_bucket(address: String, object: Object) -> Self {
        Self::new(address.into(), Place::Remote(object))
    }

    /// Bytes that can be read only from start to end, and that messages call `name`.
    pub(crate) fn in_memory(name: &str, bytes: Bytes) -> Self {
        Self::new(name.into(), Place::Memory(bytes))
    }

    fn new(path: PathBuf, place: Place) -> Self {
        let (partition, extension, opening, is_gzipped, _copy, is_abandoned) = Default::default();
        Self { path, partition, extension, place, opening, is_gzipped, _copy, is_abandoned }
    }

    /// The same file with its caller's choices. It cannot be read once `is_abandoned` is set.
    pub(crate) fn opened(self, opening: &Arc<Opening>, is_abandoned: &Arc<AtomicBool>) -> Self {
        Self { opening: opening.clone(), is_abandoned: is_abandoned.clone(), ..self }
    }

    /// The same file with the choices that `other` was opened with.
    pub(crate) fn opened_like(self, other: &Self) -> Self {
        self.opened(&other.opening, &other.is_abandoned)
    }

    fn check_wanted(&self) -> Result<()> {
        if self.is_abandoned.load(Relaxed) {
            return Err(Error::Cancelled(format!("nobody waits for {self} any more")));
        }
        Ok(())
    }

    pub(crate) fn in_partition(self, partition: Partition) -> Self {
        Self { partition, ..self }
    }

    pub(crate) fn at_extension(&self, number: usize) -> Self {
        Self { extension: Some(number), ..self.clone() }
    }

    /// Its name does not tell, for archives and browsers pack and unpack files without renaming them.
    pub(crate) fn is_gzipped(&self) -> Result<bool> {
        const SIGN: &[u8] = b"\x1f\x8b";
        if let Some(&known) = self.is_gzipped.get() {
            return Ok(known);
        } else if matches!(self.place, Place::Memory(_)) {
            // An upload is bounded by its own size, and would not be once unpacked.
            return Ok(false);
        }
        let mut first = Vec::new();
        let read = self.stored_from(0)?.take(SIGN.len() as u64).read_to_end(&mut first);
        let is_too_short = read.map_err(|cause| self.unreadable(&cause))? < SIGN.len();
        Ok(*self
            .is_gzipped
            .get_or_init(|| first == SIGN || (is_too_short && is_gzipped(&self.path))))
    }

    /// Whether its contents can be read from any offset at next to no cost.
    pub(crate) fn is_seekable(&self) -> Result<bool> {
        Ok(matches!(self.place, Place::Disk { .. }) && !self.is_gzipped()?)
    }

    /// The first `bytes` of the contents, or all of them if they are fewer.
    pub(crate) fn head(&self, bytes: usize) -> Result<Vec<u8>> {
        let mut head = Vec::new();
        let read = self.contents()?.take(bytes as u64).read_to_end(&mut head);
        read.map(|_| head).map_err(|cause| self.unreadable(&cause))
    }

    /// The contents, decompressed if they are gzipped. Only a reader that goes on to their
    /// end has had them checked.
    pub(crate) fn contents(&self) -> Result<Contents> {
        self.contents_from(0)
    }

    /// The contents as lines of text. If the first ends in CR alone, as old Macs' do, each CR becomes an LF.
    pub(crate) fn text(&self) -> Result<Contents> {
        crate::text::with_line_feeds(self.contents()?).map_err(|cause| self.unreadable(&cause))
    }

    /// The contents after their first `offset` bytes, which they must have.
    pub(crate) fn contents_from(&self, offset: u64) -> Result<Contents> {
        if !self.is_gzipped()? {
            return self.stored_from(offset);
        }
        let mut contents: Contents = Box::new(MultiGzDecoder::new(self.stored_from(0)?));
        self.skip(&mut contents, offset)?;
        Ok(contents)
    }

    /// Reads past the next `bytes` of this file's `contents`.
    pub(crate) fn skip(&self, contents: &mut Contents, bytes: u64) -> Result<()> {
        match io::copy(&mut contents.take(bytes), &mut io::sink()) {
            Ok(skipped) if skipped == bytes => Ok(()),
            Ok(_) => Err(self.cut_short()),
            Err(cause) => Err(self.unreadable(&cause)),
        }
    }

    fn stored_from(&self, offset: u64) -> Result<Contents> {
        let rest_bytes = self.size_bytes().checked_sub(offset).ok_or_else(|| self.cut_short())?;
        if let Place::Remote(object) = &self.place {
            return Ok(Box::new(WhileWanted(self.clone(), object.reader(offset))));
        } else if let Place::Memory(bytes) = &self.place {
            return Ok(Box::new(io::Cursor::new(bytes.slice(offset as usize..))));
        }
        let mut file = self.open_parts([])?;
        file.seek(SeekFrom::Start(offset)).map_err(|cause| self.unreadable(&cause))?;
        Ok(Box::new(WhileWanted(self.clone(), file.take(rest_bytes).chain(End(self.clone())))))
    }

    /// A file that has at least these `parts` of the stored bytes. For an object it is a sparse
    /// temporary one, so a reader of a few columns fetches no others.
    pub(crate) fn open_parts(&self, parts: impl IntoIterator<Item = Range<u64>>) -> Result<File> {
        self.check_wanted()?;
        let failed = |cause| self.unreadable(&cause);
        match &self.place {
            Place::Disk { absolute, .. } => {
                let file = File::open(absolute).map_err(failed)?;
                self.check_unchanged().map(|()| file)
            }
            Place::Remote(object) => {
                let no_room = |cause| Error::writing(&std::env::temp_dir(), &cause);
                let copy = tempfile::tempfile().map_err(no_room)?;
                copy.set_len(object.size_bytes()).map_err(no_room)?;
                object.fetch(parts, |offset, bytes| {
                    copy.write_all_at(bytes, offset).map_err(no_room)
                })?;
                Ok(copy)
            }
            Place::Memory(_) => Err(Error::internal("bytes in memory are not a file")),
        }
    }

    /// Refuses a file that has changed since it was found. Rows may be trusted only if this passes
    /// after they were read. A bucket makes the same check itself, with every request.
    pub(crate) fn check_unchanged(&self) -> Result<()> {
        let Place::Disk { absolute, found } = &self.place else { return Ok(()) };
        // A copy can set the time of modification back, but not the time of the last change.
        let stamp = |file: &Metadata| {
            (file.len(), file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec())
        };
        let now = absolute.metadata().map_err(|cause| self.unreadable(&cause))?;
        if stamp(&now) == stamp(found) { Ok(()) } else { Err(self.changed()) }
    }

    /// Whether this is the file that has that metadata, under whatever name or link.
    pub(crate) fn is(&self, other: &Metadata) -> bool {
        let identity = |file: &Metadata| (file.dev(), file.ino());
        // The file may have been replaced since it was found, so it is looked up again.
        matches!(&self.place, Place::Disk { absolute, .. }
            if absolute.metadata().is_ok_and(|now| identity(&now) == identity(other)))
    }

    /// As it is stored, which may be compressed.
    pub(crate) fn size_bytes(&self) -> u64 {
        match &self.place {
            Place::Disk { found, .. } => found.len(),
            Place::Remote(object) => object.size_bytes(),
            Place::Memory(bytes) => bytes.len() as u64,
        }
    }

    pub(crate) fn changed(&self) -> Error {
        invalid!("{self} changed after it was opened; open it again once it is complete")
    }

    pub(crate) fn cut_short(&self) -> Error {
        invalid!("{self} is truncated; copy or write it again")
    }

    pub(crate) fn unreadable(&self, cause: &io::Error) -> Error {
        match (cause.get_ref().and_then(|inner| inner.downcast_ref::<Error>()), cause.kind()) {
            (Some(error), _) => error.clone(),
            (_, io::ErrorKind::UnexpectedEof) => self.cut_short(),
            (_, io::ErrorKind::InvalidInput) => {
                invalid!("{self} is corrupt ({cause}); copy it again")
            }
            _ => unreadable(&self.path, cause),
        }
    }
}

impl fmt::Display for InputFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.display().fmt(formatter)?;
        self.extension.map_or(Ok(()), |number| write!(formatter, "[{number}]"))
    }
}

/// A file's stored bytes, which break off when it is abandoned.
struct WhileWanted<Bytes>(InputFile, Bytes);

impl<Bytes: Read> Read for WhileWanted<Bytes> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.check_wanted().map_err(io::Error::other)?;
        self.1.read(buffer)
    }
}

/// The end of a file's contents, which is an error if it may have come early.
struct End(InputFile);

impl Read for End {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        self.0.check_unchanged().map(|()| 0).map_err(io::Error::other)
    }
}

/// What is at `path`, unless there certainly is nothing. A disk's error or a refusal is no proof of that.
pub(crate) fn look_at(path: &Path) -> Result<Option<Metadata>> {
    use io::ErrorKind::{InvalidFilename, NotADirectory, NotFound};
    match path.metadata() {
        Err(cause) if matches!(cause.kind(), NotFound | NotADirectory | InvalidFilename) => {
            Ok(None)
        }
        found => found.map(Some).map_err(|cause| unreadable(path, &cause)),
    }
}

pub(crate) fn unreadable(path: &Path, cause: &io::Error) -> Error {
    invalid!("cannot read {} ({cause}); check the path and its permissions", path.display())
}
