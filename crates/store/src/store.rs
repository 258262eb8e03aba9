//! The folder of packs, and the index that finds a segment's pack.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;
use skyweave_error::{Error, Result};
use uuid::Uuid;

use crate::pack::{self, Check, Pack};
use crate::{DiskId, SegmentId, StagingId};

/// Each open pack is a mapping, of which Linux allows a process 65,530.
const MOST_OPEN_PACKS: usize = 16_384;

/// A pack is named for its lowest segment, so the index is rebuilt from a listing alone.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct PackName {
    lowest: SegmentId,
    /// Tells apart two packs that start at the same segment.
    salt: u32,
}

impl PackName {
    fn parse(file_name: &str) -> Option<Self> {
        let mut parts = file_name.strip_suffix(".pack")?.split('-');
        let staging: StagingId = parts.next()?.parse().ok()?;
        Some(Self {
            lowest: staging.segment(parts.next()?.parse().ok()?),
            salt: parts.next()?.parse().ok()?,
        })
    }
}

/// The segments in one folder.
pub struct Store {
    is_shared: bool,
    folder: PathBuf,
    disk: DiskId,
    names: RwLock<BTreeSet<PackName>>,
    open: Cache<PackName, Arc<Pack>>,
    highest_version: Mutex<File>,
}

impl Store {
    /// Opens the store in `folder`, which is made if need be.
    ///
    /// If it `is_shared` with other processes, each miss costs a listing of the folder.
    pub fn open(folder: &Path, is_shared: bool) -> Result<Self> {
        create_folder(folder)?;
        let path = folder.join("highest-version");
        let highest_version =
            File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let store = Self {
            is_shared,
            folder: folder.to_owned(),
            disk: identify(folder).map_err(|cause| Error::writing(folder, &cause))?,
            names: RwLock::default(),
            open: Cache::new(MOST_OPEN_PACKS),
            highest_version: Mutex::new(
                highest_version.map_err(|cause| Error::writing(&path, &cause))?,
            ),
        };
        store.list()?;
        Ok(store)
    }

    /// Which disk this is.
    pub fn disk(&self) -> DiskId {
        self.disk
    }

    /// Stores numbered segments. When this returns, they survive a loss of power.
    pub fn stage(&self, staging: StagingId, segments: &[(u32, RecordBatch)]) -> Result<()> {
        let Some(lowest) = segments.iter().map(|(number, _)| *number).min() else { return Ok(()) };
        let name =
            PackName { lowest: staging.segment(lowest), salt: Uuid::new_v4().as_fields().0 >> 1 };
        let path = self.path(name);
        let file = File::create_new(&path).map_err(|cause| Error::writing(&path, &cause))?;
        let written = pack::write(&file, segments)
            .and_then(|()| file.sync_data())
            .and_then(|()| File::open(&self.folder)?.sync_all());
        if let Err(cause) = written {
            let _ = fs::remove_file(&path);
            return Err(Error::writing(&path, &cause));
        }
        self.names.write().insert(name);
        Ok(())
    }

    /// The chosen columns of a segment, as views of a file that may be damaged at any moment.
    ///
    /// Whatever is made of them must be a copy, and is sound only if [`Store::confirm`] then agrees.
    pub fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        self.find(segment, columns, Check::Later)
    }

    /// Succeeds if the chosen columns of a segment are here, and pass their checksums right now.
    pub fn confirm(&self, segment: SegmentId, columns: &[usize]) -> Result<()> {
        self.find(segment, columns, Check::Now).map(drop)
    }

    fn find(&self, segment: SegmentId, columns: &[usize], check: Check) -> Result<Vec<ArrayRef>> {
        let find = || self.find_indexed(segment, columns, check);
        match find() {
            // Another process may have staged it since the folder was listed.
            Err(_) if self.is_shared => self.list().and_then(|()| find()),
            found => found,
        }
    }

    fn find_indexed(
        &self,
        segment: SegmentId,
        columns: &[usize],
        check: Check,
    ) -> Result<Vec<ArrayRef>> {
        let first = PackName { lowest: segment.staging.segment(0), salt: 0 };
        let mut before = PackName { lowest: segment, salt: u32::MAX };
        let mut damage = None;
        while let Some(name) = { self.names.read().range(first..before).next_back().copied() } {
            match self.pack(name).and_then(|pack| pack.read(segment.number, columns, check)) {
                Ok(Some(arrays)) => return Ok(arrays),
                Ok(None) => {}
                Err(cause) => {
                    let problem = format!("cannot read {}: {cause}", self.path(name).display());
                    damage = damage.or(Some(problem));
                }
            }
            before = name;
        }
        let problem = damage
            .unwrap_or_else(|| format!("segment {segment} is not in {}", self.folder.display()));
        Err(Error::Unavailable(format!("{problem}; restore the file from a copy")))
    }

    fn pack(&self, name: PackName) -> io::Result<Arc<Pack>> {
        let path = self.path(name);
        let file = fs::metadata(&path)?;
        if let Some(pack) = self.open.get(&name).filter(|pack| pack.is(&file)) {
            return Ok(pack);
        }
        let pack = Arc::new(Pack::open(&File::open(path)?)?);
        self.open.insert(name, pack.clone());
        Ok(pack)
    }

    /// Every staging that has segments here.
    pub fn stagings(&self) -> BTreeSet<StagingId> {
        self.names.read().iter().map(|name| name.lowest.staging).collect()
    }

    /// Deletes the segments of a staging whose commit has become impossible.
    pub fn discard(&self, staging: StagingId) {
        let all = PackName { lowest: staging.segment(0), salt: 0 }..=PackName {
            lowest: staging.segment(u32::MAX),
            salt: u32::MAX,
        };
        let names: Vec<_> = self.names.write().extract_if(all, |_| true).collect();
        for name in names {
            self.open.remove(&name);
            // A pack that cannot be deleted only wastes space, and the next collection finds it again.
            let _ = fs::remove_file(self.path(name));
        }
    }

    /// A version that the ledger is known to have reached. A ledger behind it has lost commits.
    pub fn highest_version(&self) -> u64 {
        let mut bytes = [0; 8];
        let read = self.highest_version.lock().read_exact_at(&mut bytes, 0);
        read.map_or(0, |()| u64::from_le_bytes(bytes))
    }

    /// Remembers that the ledger has reached `version`. This is a last defence, so it is not synced.
    pub fn note_version(&self, version: u64) {
        if version > self.highest_version() {
            let _ = self.highest_version.lock().write_all_at(&version.to_le_bytes(), 0);
        }
    }

    fn path(&self, name: PackName) -> PathBuf {
        self.folder.join(format!("{}-{}.pack", name.lowest, name.salt))
    }

    fn list(&self) -> Result<()> {
        let entries = fs::read_dir(&self.folder).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let entries = entries.map_err(|cause| {
            Error::Unavailable(format!(
                "cannot list {} ({cause}); check the disk",
                self.folder.display()
            ))
        })?;
        let names = entries.iter().filter_map(|entry| PackName::parse(entry.file_name().to_str()?));
        self.names.write().extend(names);
        Ok(())
    }
}

/// Reads the disk's id, after giving it one if it is new.
fn identify(folder: &Path) -> io::Result<DiskId> {
    let path = folder.join("disk-id");
    if !path.exists() {
        let mut new = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(folder)?;
        write!(new, "{}", Uuid::new_v4())?;
        new.as_file().sync_all()?;
        // If another process got there first, its id is the one.
        let _ = new.persist_noclobber(&path);
        File::open(folder)?.sync_all()?;
    }
    fs::read_to_string(path)?.parse().map(DiskId).map_err(io::Error::other)
}

/// Makes `folder` and its parents, so that they survive a loss of power.
pub fn create_folder(folder: &Path) -> Result<()> {
    let create = || {
        let folder = std::path::absolute(folder)?;
        let new: Vec<_> = folder.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
        fs::create_dir_all(&folder)?;
        new.iter()
            .filter_map(|new| new.parent())
            .try_for_each(|parent| File::open(parent)?.sync_all())
    };
    create().map_err(|cause| match cause.kind() {
        io::ErrorKind::AlreadyExists => {
            Error::writing(folder, &io::ErrorKind::NotADirectory.into())
        }
        _ => Error::writing(folder, &cause),
    })
}
