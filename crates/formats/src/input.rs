//! One file of a table, on a disk or in a bucket, which must not change once it has been found.

use std::fmt;
use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use flate2::read::MultiGzDecoder;
use skyweave_error::{Error, Result, invalid};

use crate::bucket::Object;
use crate::format::is_gzipped;
use crate::partitions::Partition;

/// A file as it was when its table was opened. No descriptor is kept, because a folder may hold
/// more files than a process may have open.
#[derive(Clone, Debug)]
pub(crate) struct InputFile {
    pub(crate) path: PathBuf,
    pub(crate) partition: Partition,
    place: Place,
}

#[derive(Clone, Debug)]
enum Place {
    /// The caller may change the working directory between opening a table and reading it.
    Disk {
        absolute: PathBuf,
        found: Metadata,
    },
    Bucket(Object),
}

/// What a file holds, from its start.
pub(crate) type Contents = Box<dyn Read + Send>;

impl InputFile {
    pub(crate) fn on_disk(path: PathBuf, found: Metadata) -> Result<Self> {
        if !found.is_file() {
            return Err(invalid!("{} is not a regular file; save it as one", path.display()));
        }
        let absolute = std::path::absolute(&path).map_err(|cause| unreadable(&path, &cause))?;
        Ok(Self { path, partition: Vec::new(), place: Place::Disk { absolute, found } })
    }

    pub(crate) fn in_bucket(address: String, object: Object) -> Self {
        Self { path: address.into(), partition: Vec::new(), place: Place::Bucket(object) }
    }

    /// The contents, decompressed if the name ends in `.gz`. Only a reader that goes on to their
    /// end has had them checked.
    pub(crate) fn contents(&self) -> Result<Contents> {
        let stored: Contents = match &self.place {
            Place::Disk { .. } => Box::new(self.open_parts([])?.take(self.size_bytes())),
            Place::Bucket(object) => Box::new(object.reader()),
        };
        Ok(if is_gzipped(&self.path) { Box::new(MultiGzDecoder::new(stored)) } else { stored })
    }

    /// A file that has at least these `parts` of the stored bytes. For an object it is a sparse
    /// temporary one, so a reader of a few columns fetches no others.
    pub(crate) fn open_parts(&self, parts: impl IntoIterator<Item = Range<u64>>) -> Result<File> {
        let failed = |cause| self.unreadable(&cause);
        match &self.place {
            Place::Disk { absolute, found } => {
                let file = File::open(absolute).map_err(failed)?;
                let now = file.metadata().map_err(failed)?;
                let is_same =
                    now.len() == found.len() && now.modified().ok() == found.modified().ok();
                if is_same { Ok(file) } else { Err(self.changed()) }
            }
            Place::Bucket(object) => {
                let no_room = |cause| Error::writing(&std::env::temp_dir(), &cause);
                let copy = tempfile::tempfile().map_err(no_room)?;
                copy.set_len(object.size_bytes()).map_err(no_room)?;
                object.fetch(parts, |offset, bytes| {
                    copy.write_all_at(bytes, offset).map_err(no_room)
                })?;
                Ok(copy)
            }
        }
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
            Place::Bucket(object) => object.size_bytes(),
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
        self.path.display().fmt(formatter)
    }
}

pub(crate) fn unreadable(path: &Path, cause: &io::Error) -> Error {
    invalid!("cannot read {} ({cause}); check the path and its permissions", path.display())
}
