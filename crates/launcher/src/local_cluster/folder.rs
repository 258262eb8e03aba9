//! A local cluster's folder. All that a restart needs is outside the processes' own folders.
//!
//! ```text
//! cluster.json   the shape, the processes and their addresses
//! secrets/       as `skyweave secrets` makes it
//! logs/NAME.log  what a process has written, over all its lives
//! pids/NAME.json its latest life
//! data/NAME/     its own folder
//! ```

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use skyweave_error::{Error, Result, invalid};

use super::Process;
use super::life::Life;

const TAIL_BYTES: i64 = 8192;
const TAIL_LINES: usize = 12;

pub(super) struct Folder(pub(super) PathBuf);

impl Folder {
    pub(super) fn at(path: &Path) -> Result<Self> {
        std::path::absolute(path).map(Self).map_err(|cause| Error::writing(path, &cause))
    }

    pub(super) fn record(&self) -> PathBuf {
        self.0.join("cluster.json")
    }

    pub(super) fn secrets(&self) -> PathBuf {
        self.0.join("secrets")
    }

    pub(super) fn data(&self, process: &Process) -> PathBuf {
        self.0.join("data").join(&process.name)
    }

    /// Whether any of `processes` has stored rows.
    pub(super) fn has_packs(&self, processes: &[Process]) -> Result<bool> {
        for segments in processes.iter().map(|process| self.data(process).join("segments")) {
            let files: Vec<fs::DirEntry> = match fs::read_dir(&segments).and_then(Iterator::collect)
            {
                Err(cause) if cause.kind() == ErrorKind::NotFound => continue,
                files => files.map_err(|cause| Error::writing(&segments, &cause))?,
            };
            if files.iter().any(|file| file.path().extension().is_some_and(|it| it == "pack")) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn log(&self, process: &Process) -> PathBuf {
        self.0.join(format!("logs/{}.log", process.name))
    }

    pub(super) fn life_file(&self, process: &Process) -> PathBuf {
        self.0.join(format!("pids/{}.json", process.name))
    }

    /// A copy of a running cluster's folder names the original's processes, which are not its own.
    pub(super) fn life(&self, process: &Process) -> Option<Life> {
        let life: Life = read(&self.life_file(process)).ok()??;
        (!life.runs_outside(&self.0)).then_some(life)
    }

    /// The same, or the original's process if its folder is gone, as after a move to another file
    /// system. That one does not use this folder's data, but no other folder can stop it.
    pub(super) fn life_to_end(&self, process: &Process) -> Option<Life> {
        let life: Life = read(&self.life_file(process)).ok()??;
        (!life.runs_outside(&self.0) || life.has_lost_its_folder()).then_some(life)
    }

    pub(super) fn is_alive(&self, process: &Process) -> bool {
        self.life(process).is_some_and(|life| life.is_alive())
    }

    /// Waits until no other command is starting or stopping processes here.
    pub(super) fn lock(&self) -> Result<File> {
        let path = self.0.join("cluster.lock");
        let lock = append_to(&path)?;
        lock.lock().map_err(|cause| Error::writing(&path, &cause))?;
        Ok(lock)
    }

    /// `problem`, followed by the last that `process` wrote.
    pub(super) fn blame(&self, process: &Process, problem: &str) -> Error {
        let (path, mut bytes) = (self.log(process), Vec::new());
        if let Ok(mut log) = File::open(&path) {
            // A log that is shorter than the tail is read from its start.
            let _ = log.seek(SeekFrom::End(-TAIL_BYTES));
            let _ = log.read_to_end(&mut bytes);
        }
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        let tail = lines[lines.len().saturating_sub(TAIL_LINES)..].join("\n  ");
        Error::unavailable(format!(
            "{} {problem}; {} ends:\n  {tail}",
            process.name,
            path.display()
        ))
    }
}

pub(super) fn append_to(path: &Path) -> Result<File> {
    path.parent()
        .map_or(Ok(()), fs::create_dir_all)
        .and_then(|()| File::options().append(true).create(true).open(path))
        .map_err(|cause| Error::writing(path, &cause))
}

pub(super) fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let unreadable = |cause: &dyn std::fmt::Display| {
        invalid!("cannot read {} ({cause}); check the path, or restore the file", path.display())
    };
    match fs::read(path) {
        Ok(bytes) => serde_json::from_slice(&bytes).map_err(|cause| unreadable(&cause)),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(unreadable(&cause)),
    }
}

/// Replaces a file so that readers see it whole. The caller holds the lock.
pub(super) fn write(path: &Path, value: &impl Serialize, is_durable: bool) -> Result<()> {
    let (draft, parent) = (path.with_extension("new"), path.parent().unwrap_or(path));
    let sync = |file: File| if is_durable { file.sync_all() } else { Ok(()) };
    let replace = || {
        fs::create_dir_all(parent)?;
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(value)?)?;
        sync(file)?;
        fs::rename(&draft, path)?;
        sync(File::open(parent)?)
    };
    replace().map_err(|cause| Error::writing(path, &cause))
}
