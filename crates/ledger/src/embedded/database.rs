//! The connection to an embedded ledger's file, which follows that file when it parts from a snapshot.
//!
//! SQLite writes in place, and `cp -al` may link the file at any moment. So whoever is about to write
//! to a linked file first puts a copy in its place. The copy has its own inode's number in its header,
//! by which other processes tell it from a ledger that a person has put there. A mended ledger takes
//! the place of a damaged one in the same way.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rusqlite::TransactionBehavior::Immediate;
use rusqlite::{Connection, ErrorCode, MAIN_DB, Transaction};
use skyweave_error::{Error, Result, invalid};
use skyweave_store::hard_links::{self, is_linked};
use skyweave_store::{NoFork, byte_locks};

use super::failure::{Failure, Outcome, replaced, unavailable};
use super::files::Intent;
use super::tables::{FORMAT, damaged, format_of, set_up};

/// A rollback journal holds no lock between transactions. A write-ahead log would save two syncs a
/// commit, but its standing locks do not survive `fork`, which Python's users call freely.
pub(super) const DURABLE: &str = "
    PRAGMA journal_mode = TRUNCATE;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
";

/// The settings for a file that nobody will read once its process has ended.
pub(super) const TEMPORARY: &str = "PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY";

const LONGEST_WAIT: Duration = Duration::from_secs(60);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(1);

/// Where SQLite's header has four bytes that are left to the application.
const STAMP_OFFSET: u64 = 68;

/// SQLite takes a file for read-only if this byte of its header is over 2.
const WRITE_VERSION_OFFSET: u64 = 18;

/// Each use of the file shares this byte, which is far from SQLite's own, and parting takes it alone.
/// A connection to the old file would otherwise take the new one's journal for that of a dead commit.
const GATE_OFFSET: u64 = 1 << 40;

/// A connection that is never in use, or being closed, when the process forks. SQLite keeps one
/// record of a file's locks for the whole process, so a child would wait for ever on those it copied.
pub(super) struct Database {
    path: PathBuf,
    settings: &'static str,
    opened: Mutex<Opened>,
    /// Fields are dropped in order, so this outlasts the connection.
    closing: Option<NoFork>,
}

struct Opened {
    connection: Connection,
    #[cfg(target_os = "linux")]
    _locks: super::locks::LastingLocks,
    /// No other file can take this number while the connection is open.
    inode: Option<u64>,
    /// Whether the connection has its settings, which a damaged file does not let it take.
    is_ready: bool,
}

impl Opened {
    fn at(path: &Path) -> Result<Self> {
        loop {
            let inode = inode_at(path);
            let connection = Connection::open(path).map_err(|cause| unavailable(path, &cause))?;
            connection.busy_timeout(LONGEST_WAIT).map_err(|cause| unavailable(path, &cause))?;
            let opened = Self {
                connection,
                #[cfg(target_os = "linux")]
                _locks: super::locks::LastingLocks::on(path)
                    .map_err(|cause| Error::writing(path, &cause))?,
                inode,
                is_ready: false,
            };
            if inode_at(path) == inode {
                return Ok(opened);
            }
        }
    }

    /// The connection, once it has its `settings`. A new file at `path` gets its tables.
    fn ready(&mut self, path: &Path, settings: &str) -> Outcome<&mut Connection> {
        self.ready_for(Intent::Write, path, settings)
    }

    /// The same, but a read gives an empty file no tables, for something may be being copied into it.
    fn ready_for(
        &mut self,
        intent: Intent,
        path: &Path,
        settings: &str,
    ) -> Outcome<&mut Connection> {
        if !self.is_ready {
            if format_of(&self.connection)?.is_none_or(|format| format == FORMAT) {
                self.connection.execute_batch(settings)?;
                if intent != Intent::Read {
                    set_up(&mut self.connection)?;
                }
            }
            let format =
                format_of(&self.connection)?.ok_or_else(|| damaged("been cut to nothing"))?;
            if format != FORMAT {
                let remedy = if format > FORMAT { "upgrade Skyweave" } else { "make a new store" };
                let path = path.display();
                let refusal =
                    invalid!("the ledger {path} is in format {format}, not {FORMAT}; {remedy}");
                return Err(Failure::OtherFormat(refusal));
            }
            if self.connection.is_readonly(MAIN_DB)? && has_unknown_write_version(path) {
                return Err(damaged("a damaged header"));
            }
            self.is_ready = true;
        }
        Ok(&mut self.connection)
    }
}

impl Database {
    /// Takes no lock yet.
    pub(super) fn open(path: &Path, settings: &'static str) -> Result<Self> {
        let _no_fork = NoFork::begin();
        let opened = Mutex::new(Opened::at(path)?);
        Ok(Self { path: path.to_owned(), settings, opened, closing: None })
    }

    /// Fails, without having begun `work`, if the file has been deleted or replaced.
    pub(super) fn with<T>(&self, work: impl FnOnce(&mut Connection) -> Outcome<T>) -> Outcome<T> {
        let _no_fork = NoFork::begin();
        let mut opened = self.opened.lock();
        let _gate = self.enter(&mut opened, false)?;
        work(opened.ready(&self.path, self.settings)?)
    }

    /// The same, without the pages that SQLite has cached. It also says which file that was.
    pub(super) fn with_new_connection<T>(
        &self,
        intent: Intent,
        work: impl FnOnce(&mut Connection) -> Outcome<T>,
    ) -> (Option<u64>, Outcome<T>) {
        let _no_fork = NoFork::begin();
        let mut opened = self.opened.lock();
        let done = self.enter(&mut opened, false).map_err(Failure::from).and_then(|_gate| {
            let mut new = Opened::at(&self.path)?;
            if new.inode != opened.inode {
                return Err(replaced(&self.path).into());
            }
            if intent == Intent::Read {
                new.ready_for(intent, &self.path, self.settings)?;
            }
            *opened = new;
            work(opened.ready(&self.path, self.settings)?)
        });
        (opened.inode, done)
    }

    /// Gives the store its own ledger and journal, if a snapshot shares them. Every write comes after this.
    pub(super) fn part(&self) -> Outcome<()> {
        let [ledger, journal] = real_paths(&self.path);
        if !is_linked(&ledger) && !is_linked(&journal) {
            return Ok(());
        }
        let _no_fork = NoFork::begin();
        let mut opened = self.opened.lock();
        let _gate = self.enter(&mut opened, true)?;
        // This undoes any commit that was cut short, while the journal still goes with the ledger.
        let connection = opened.ready(&self.path, self.settings)?;
        let _unchanging = connection.transaction_with_behavior(Immediate)?;
        hard_links::part(&journal).map_err(|cause| Error::writing(&journal, &cause))?;
        if !is_linked(&ledger) {
            return Ok(());
        }
        let copy = |copy: &mut File, _: &Path| io::copy(&mut File::open(&ledger)?, copy).map(drop);
        let failed = |cause| Error::writing(&ledger, &cause).within("a snapshot shares the ledger");
        Ok(put_successor(&ledger, copy).map_err(failed)?)
    }

    /// Has `write` make a new ledger at the path that it is given, while nobody uses the damaged one.
    /// That is the file with this `inode`. If another process has replaced it already, this does nothing.
    pub(super) fn replace_damaged(
        &self,
        inode: Option<u64>,
        write: impl FnOnce(&Path) -> Outcome<()>,
    ) -> Outcome<()> {
        let [ledger, journal] = real_paths(&self.path);
        let _no_fork = NoFork::begin();
        let mut opened = self.opened.lock();
        let _gate = self.enter(&mut opened, true)?;
        if opened.inode != inode {
            return Ok(());
        }
        // The journal of a commit that was cut short must never be played back into the new file.
        let has_journal = || journal.metadata().is_ok_and(|file| file.len() > 0);
        let begun = Transaction::new_unchecked(&opened.connection, Immediate);
        let is_read_only =
            |cause: &rusqlite::Error| cause.sqlite_error_code() == Some(ErrorCode::ReadOnly);
        let is_locked_by_damage =
            begun.as_ref().is_err_and(is_read_only) && has_unknown_write_version(&ledger);
        let _unchanging = match begun.map_err(Failure::from) {
            Err(failure) if (failure.is_damage() || is_locked_by_damage) && !has_journal() => None,
            begun => Some(begun?),
        };
        let fill = |_: &mut File, draft: &Path| {
            write(draft).map_err(|failure| io::Error::other(failure.of(draft)))
        };
        Ok(put_successor(&ledger, fill).map_err(Error::unavailable)?)
    }

    /// Connects to the file that is now the ledger. Nobody parts it until the result is dropped.
    fn enter(&self, opened: &mut Opened, is_parting: bool) -> Result<Option<File>> {
        let path = &self.path;
        let failed = |cause: io::Error| match cause.kind() {
            ErrorKind::NotFound => replaced(path),
            _ => Error::unavailable(format!("cannot use the ledger {} ({cause})", path.display())),
        };
        loop {
            let gate = take_gate(path, is_parting).map_err(failed)?;
            if inode_at(path) == opened.inode {
                return Ok(gate);
            }
            if !has_parted(path).map_err(failed)? {
                return Err(replaced(path));
            }
            drop(gate);
            let new = Opened::at(path)?;
            let _gate = take_gate(path, false).map_err(failed)?;
            if inode_at(path) == new.inode {
                *opened = new;
            }
        }
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.closing = Some(NoFork::begin());
    }
}

/// Replaces the `ledger` with a file that `fill` writes, and that other processes will follow.
fn put_successor(
    ledger: &Path,
    fill: impl FnOnce(&mut File, &Path) -> io::Result<()>,
) -> io::Result<()> {
    // Nobody may commit to it until its name is durable.
    let mut gate = None;
    hard_links::replace_by_name(ledger, ledger, |file, draft| {
        byte_locks::try_lock(gate.insert(file.try_clone()?), GATE_OFFSET, true)?;
        fill(file, draft)?;
        file.write_all_at(&stamp_for(file)?, STAMP_OFFSET)
    })
}

fn take_gate(path: &Path, is_alone: bool) -> io::Result<Option<File>> {
    // Elsewhere, to close any descriptor of the file would end SQLite's locks on it.
    if !cfg!(target_os = "linux") {
        return Ok(None);
    }
    let (file, began) = (File::options().read(true).write(is_alone).open(path)?, Instant::now());
    while !byte_locks::try_lock(&file, GATE_OFFSET, is_alone)? {
        if began.elapsed() > LONGEST_WAIT {
            return Err(io::Error::other("it is locked; end the process that holds it"));
        }
        std::thread::sleep(TRY_AGAIN_AFTER);
    }
    Ok(Some(file))
}

fn has_unknown_write_version(path: &Path) -> bool {
    let mut version = [0];
    let read = File::open(path).and_then(|file| file.read_at(&mut version, WRITE_VERSION_OFFSET));
    read.is_ok() && version[0] > 2
}

fn stamp_for(file: &File) -> io::Result<[u8; 4]> {
    Ok((file.metadata()?.ino() as u32).to_be_bytes())
}

/// Whether [`put_successor`] made the file at `path`.
fn has_parted(path: &Path) -> io::Result<bool> {
    let (file, mut stamp) = (File::open(path)?, [0; 4]);
    Ok(file.read_at(&mut stamp, STAMP_OFFSET)? == stamp.len() && stamp == stamp_for(&file)?)
}

/// The ledger's file and its journal, which SQLite keeps beside that and not beside a link to it.
pub(super) fn real_paths(path: &Path) -> [PathBuf; 2] {
    let ledger = path.canonicalize().unwrap_or_else(|_| path.to_owned());
    let mut journal = ledger.clone().into_os_string();
    journal.push("-journal");
    [ledger, journal.into()]
}

fn inode_at(path: &Path) -> Option<u64> {
    path.metadata().ok().map(|file| file.ino())
}
