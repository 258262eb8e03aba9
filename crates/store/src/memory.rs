//! A disk in memory that loses power, fills up and fails, for tests and the simulation.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use uuid::Uuid;

use crate::{Disk, DiskFile, Mapping, Space, Stamp};

/// A disk in memory. A clone is the same disk.
#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<State>>);

/// All that is on a [`Memory`], and how it behaves.
#[derive(Clone, Default)]
pub struct State {
    /// Which of the `files` has each name.
    pub names: BTreeMap<String, usize>,
    /// The same, when the folder was last synced.
    pub synced_names: BTreeMap<String, usize>,
    /// Every file that there has been.
    pub files: Vec<Inode>,
    /// The size of the device, or 0 if it has no end.
    pub total_bytes: u64,
    /// How many operations there have been.
    pub operations: usize,
    /// The numbers of the operations that fail.
    pub failing: Range<usize>,
    /// After this many more operations that change or sync something, all operations fail.
    pub fails_after_writes: Option<usize>,
    /// If present, the name of each operation is added to this.
    pub log: Option<Vec<&'static str>>,
    /// Whether it says that it has synced a file, and has not.
    pub ignores_syncs: bool,
}

/// A file, apart from its name.
#[derive(Clone, Default)]
pub struct Inode {
    /// What a read gives.
    pub bytes: Arc<Vec<u8>>,
    /// What a loss of power is sure to leave.
    pub synced: Arc<Vec<u8>>,
    /// How many times it has been written to.
    pub writes: i64,
}

impl State {
    /// The size of all files that have names.
    pub fn used_bytes(&self) -> u64 {
        self.names.values().map(|&file| self.files[file].bytes.len() as u64).sum()
    }
}

impl Memory {
    /// The disk's insides.
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    /// Another disk with the same contents, on which nothing fails.
    #[must_use]
    pub fn fork(&self) -> Self {
        Self(Arc::new(Mutex::new(State {
            failing: 0..0,
            fails_after_writes: None,
            ..self.state().clone()
        })))
    }

    /// What a loss of power would leave, if it were to spare either the new names or the old ones.
    #[must_use]
    pub fn after_power_loss(&self, spares_removals: bool) -> Self {
        let disk = self.fork();
        let state = &mut *disk.state();
        state.synced_names.retain(|name, _| !spares_removals || state.names.contains_key(name));
        state.names = state.synced_names.clone();
        state.files.iter_mut().for_each(|file| file.bytes = file.synced.clone());
        disk.clone()
    }

    fn run<T>(
        &self,
        name: &'static str,
        run: impl FnOnce(&mut State) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut state = self.state();
        state.log.iter_mut().for_each(|log| log.push(name));
        if ["create", "write", "sync", "sync folder", "remove"].contains(&name) {
            if state.fails_after_writes == Some(0) {
                state.failing = state.operations..usize::MAX;
            }
            state.fails_after_writes =
                state.fails_after_writes.and_then(|left| left.checked_sub(1));
        }
        state.operations += 1;
        if state.failing.contains(&(state.operations - 1)) {
            return Err(io::Error::other("input/output error"));
        }
        run(&mut state)
    }

    fn find(&self, operation: &'static str, name: &str) -> io::Result<File> {
        self.run(operation, |state| {
            Ok(File(self.clone(), *state.names.get(name).ok_or(ErrorKind::NotFound)?))
        })
    }
}

impl Disk for Memory {
    fn path(&self) -> &Path {
        Path::new("memory")
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.run("list", |state| Ok(state.names.keys().cloned().collect()))
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        self.find("stamp", name)?.stamp()
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(self.find("open", name)?))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.run("create", |state| {
            let file = *state.names.entry(name.to_owned()).or_insert_with(|| {
                state.files.push(Inode::default());
                state.files.len() - 1
            });
            Ok(Box::new(File(self.clone(), file)) as _)
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.run("remove", |state| {
            state.names.remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
        })
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.run("sync folder", |state| {
            state.synced_names.clone_from(&state.names);
            Ok(())
        })
    }

    fn space(&self) -> io::Result<Space> {
        self.run("space", |state| {
            let free_bytes = state.total_bytes.saturating_sub(state.used_bytes());
            Ok(Space { total_bytes: state.total_bytes, free_bytes })
        })
    }

    fn fresh_id(&self) -> Uuid {
        crate::fresh_id()
    }
}

struct File(Memory, usize);

impl DiskFile for File {
    fn stamp(&self) -> io::Result<Stamp> {
        let file = &self.0.state().files[self.1];
        Ok(Stamp { inode: self.1 as u64, bytes: file.bytes.len() as u64, written: file.writes })
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.run("read", |state| {
            let wanted = offset as usize..offset as usize + buffer.len();
            let bytes = state.files[self.1].bytes.get(wanted);
            buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
            Ok(())
        })
    }

    fn map(&self) -> io::Result<Mapping> {
        self.0.run("map", |state| Ok(Mapping::simulated(&state.files[self.1].bytes)))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.run("write", |state| {
            if (1..state.used_bytes() + bytes.len() as u64).contains(&state.total_bytes) {
                return Err(ErrorKind::StorageFull.into());
            }
            let (file, end) = (&mut state.files[self.1], offset as usize + bytes.len());
            let contents = Arc::make_mut(&mut file.bytes);
            contents.resize(end.max(contents.len()), 0);
            contents[offset as usize..end].copy_from_slice(bytes);
            file.writes += 1;
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.0.run("sync", |state| {
            let file = &mut state.files[self.1];
            if !state.ignores_syncs {
                file.synced = file.bytes.clone();
            }
            Ok(())
        })
    }
}
