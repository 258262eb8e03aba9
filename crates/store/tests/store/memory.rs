//! A disk in memory that loses power, fills up and fails.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use arrow::buffer::Buffer;
use parking_lot::Mutex;
use skyweave_store::{Disk, DiskFile, Space, Stamp};
use uuid::Uuid;

#[derive(Clone, Default)]
pub(crate) struct Memory(pub(crate) Arc<Mutex<State>>);

#[derive(Clone, Default)]
pub(crate) struct State {
    pub(crate) names: BTreeMap<String, usize>,
    pub(crate) synced_names: BTreeMap<String, usize>,
    files: Vec<Vec<u8>>,
    synced_files: BTreeMap<usize, Vec<u8>>,
    pub(crate) total_bytes: u64,
    /// The numbers of the operations that fail.
    pub(crate) failing: std::ops::Range<usize>,
    pub(crate) operations: Vec<&'static str>,
}

impl State {
    pub(crate) fn used_bytes(&self) -> u64 {
        self.names.values().map(|&file| self.files[file].len() as u64).sum()
    }
}

impl Memory {
    /// A disk in the same state, on which the given operations from now on fail.
    pub(crate) fn fork(&self, failing: std::ops::Range<usize>) -> Self {
        let state = State { failing, operations: Vec::new(), ..self.0.lock().clone() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// What a loss of power would leave, if it were to spare either the new names or the old ones.
    pub(crate) fn after_power_loss(&self, spares_removals: bool) -> Self {
        let disk = self.fork(0..0);
        let state = &mut *disk.0.lock();
        let names = std::mem::replace(&mut state.names, state.synced_names.clone());
        state.names.retain(|name, _| !spares_removals || names.contains_key(name));
        for (index, file) in state.files.iter_mut().enumerate() {
            *file = state.synced_files.get(&index).cloned().unwrap_or_default();
        }
        disk.clone()
    }

    fn run<T>(
        &self,
        name: &'static str,
        run: impl FnOnce(&mut State) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut state = self.0.lock();
        state.operations.push(name);
        if state.failing.contains(&(state.operations.len() - 1)) {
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
            state.files.push(Vec::new());
            let file = *state.names.entry(name.to_owned()).or_insert(state.files.len() - 1);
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
            state.synced_names = state.names.clone();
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
        Uuid::from_u128(self.0.lock().files.len() as u128)
    }
}

struct File(Memory, usize);

impl DiskFile for File {
    fn stamp(&self) -> io::Result<Stamp> {
        Ok(Stamp {
            inode: self.1 as u64,
            bytes: self.0.0.lock().files[self.1].len() as u64,
            written: 0,
        })
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.run("read", |state| {
            let bytes = state.files[self.1].get(offset as usize..offset as usize + buffer.len());
            buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
            Ok(())
        })
    }

    fn map(&self) -> io::Result<Buffer> {
        self.0.run("map", |state| Ok(Buffer::from_slice_ref(&state.files[self.1])))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.run("write", |state| {
            if (1..state.used_bytes() + bytes.len() as u64).contains(&state.total_bytes) {
                return Err(ErrorKind::StorageFull.into());
            }
            let (file, end) = (&mut state.files[self.1], offset as usize + bytes.len());
            file.resize(end.max(file.len()), 0);
            file[offset as usize..end].copy_from_slice(bytes);
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.0.run("sync", |state| {
            state.synced_files.insert(self.1, state.files[self.1].clone());
            Ok(())
        })
    }
}
