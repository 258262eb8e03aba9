//! An embedded ledger's file and its spare, as blocking calls. A write that meets damage mends it, and
//! is then done again. A read is answered from the spare.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use rusqlite::Connection;
use rusqlite::TransactionBehavior::Immediate;
use skyweave_error::{Error, Result};

use super::database::{Database, real_paths};
use super::failure::{Failure, Outcome, is_rolled_back, unavailable};
use super::spare::Spare;
use super::writers::{WRITERS, note_of, witnessed_head};
use crate::Position;
use crate::witness::{Mark, Seen, Witness};

/// A failing disk may damage a file that has only just been mended.
const MOST_TRIES: usize = 4;

/// Succeeds if the ledger may be changed. It may use the disk.
pub type Guard = Arc<dyn Fn() -> Result<()> + Send + Sync>;

#[derive(Clone)]
pub(super) struct Files {
    pub(super) path: PathBuf,
    pub(super) database: Arc<Database>,
    pub(super) spare: Option<Spare>,
    pub(super) witness: Option<Witness>,
    pub(super) lock: Option<Weak<dyn Send + Sync>>,
    pub(super) guard: Option<Guard>,
    /// Whether damage has been found, and could not be mended.
    pub(super) is_damaged: Arc<AtomicBool>,
    /// The entries through here are known to survive a loss of power.
    synced: Arc<AtomicU64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Intent {
    /// It leaves a damaged file as it is, for one that is being copied over looks damaged too.
    Read,
    /// It mends the file, unless that would give it another owner.
    Check,
    Write,
}

impl Files {
    pub(super) fn new(path: &Path, database: Database) -> Self {
        let (spare, witness, lock, guard, is_damaged, synced) = Default::default();
        let (path, database) = (path.to_owned(), Arc::new(database));
        Self { path, database, spare, witness, lock, guard, is_damaged, synced }
    }

    /// Does `work`, and if that fails from damage, does it again: a read on the spare, and a write on a
    /// mended file. If the file cannot be replaced, as on a full disk, writes are refused.
    pub(super) fn run<T>(
        &self,
        intent: Intent,
        work: impl Fn(&Self, &mut Connection) -> Outcome<T>,
    ) -> Outcome<T> {
        let mut is_suspect = intent == Intent::Write && self.is_damaged.load(Relaxed);
        let on_spare = |failure| {
            let stand_in = Self { spare: None, ..self.clone() };
            let read = |mut copy| work(&stand_in, &mut copy);
            self.load_spare(Connection::open_in_memory()?).map_or(Err(failure), read)
        };
        for _ in 0..MOST_TRIES {
            if is_suspect && let Err(unmended @ Failure::Damage(_)) = self.mend_if_damaged(intent) {
                if intent == Intent::Write {
                    return Err(unmended);
                }
                return on_spare(unmended);
            }
            match self.run_once(intent, &work) {
                Err(failure) if self.spare.is_some() && self.is_damage(&failure) => {
                    is_suspect = true
                }
                Err(failure @ Failure::Other(_)) if self.is_deleted() => match intent {
                    Intent::Write => self.make_again()?,
                    Intent::Read | Intent::Check => return on_spare(failure),
                },
                Err(Failure::Disowned(_)) if !is_suspect => is_suspect = true,
                done => return done,
            }
        }
        self.run_once(intent, &work)
    }

    /// No `work` is begun if the file or the folder of segments has been deleted or replaced. The old
    /// ones would vouch for batches that the store no longer has.
    fn run_once<T>(
        &self,
        intent: Intent,
        work: impl Fn(&Self, &mut Connection) -> Outcome<T>,
    ) -> Outcome<T> {
        if intent == Intent::Write {
            self.check_segments_in_place()?;
            self.database.part()?;
        }
        self.database.with(|connection| {
            self.check_segments_in_place()?;
            work(self, connection)
        })
    }

    pub(super) fn check_segments_in_place(&self) -> Result<()> {
        self.witness.as_ref().map_or(Ok(()), |witness| witness.segments.check_in_place())
    }

    pub(super) fn held_lock(&self) -> Result<Option<Arc<dyn Send + Sync>>> {
        let closed = || Error::Unavailable("the store has been closed; open it again".into());
        self.lock.as_ref().map(|lock| lock.upgrade().ok_or_else(closed)).transpose()
    }

    pub(super) fn check_guard(&self) -> Result<()> {
        self.guard.as_ref().map_or(Ok(()), |guard| guard())
    }

    /// The last entry and what the store has seen, unless the `ledger` lacks some of that.
    pub(super) fn head(&self, ledger: &Connection) -> Outcome<(Mark, Seen)> {
        witnessed_head(ledger, &self.path, self.witness.as_ref())
    }

    /// The last entry, once it is durable and in the spare. Its writer may have been killed before that.
    pub(super) fn pin(&self, connection: &mut Connection) -> Outcome<Mark> {
        // One transaction locks the file once, where each statement would lock it again.
        let (head, _) = self.head(&*connection.transaction()?)?;
        if head.position.0 > self.synced.load(Relaxed) {
            sync_journal(&self.path)?;
            match &self.spare {
                Some(spare) if spare.end() == Some(head) => spare.sync(),
                _ => self.copy_to_spare(connection)?,
            }
        }
        Ok(self.follow_to(head))
    }

    /// Appends `entry`, in a transaction of its own.
    pub(super) fn append(
        &self,
        connection: &mut Connection,
        entry: &[u8],
        writer: u64,
    ) -> Outcome<Position> {
        self.check_guard()?;
        let transaction = connection.transaction_with_behavior(Immediate)?;
        let (head, seen) = self.head(&transaction)?;
        // Damage that is found now can be mended without leaving the entry in doubt.
        let _unwritable =
            self.spare.as_ref().map(|it| it.catch_up(&transaction, head)).transpose()?;
        transaction.execute("INSERT INTO log (entry) VALUES (?)", [entry])?;
        let position = Position(transaction.last_insert_rowid() as u64);
        if head.writer != writer {
            transaction.execute_batch(WRITERS)?;
            let row = [position.0 as i64, writer as i64];
            transaction.execute("REPLACE INTO writers VALUES (?, ?)", row)?;
        }
        let note = note_of(&transaction, Mark { position, writer })?;
        match transaction.commit() {
            Err(cause) if is_rolled_back(&cause) => return Err(cause.into()),
            done => done.map_err(|cause| Failure::InDoubt(unavailable(&self.path, &cause)))?,
        }
        self.copy_to_spare(connection).map_err(|damage| Failure::InDoubt(damage.of(&self.path)))?;
        if let Some(witness) = &self.witness {
            witness.note(note, &seen);
        }
        Ok(self.follow_to(note.last).position)
    }

    /// Brings the spare up to date, if it can be written. This fails only if the ledger is at fault.
    fn copy_to_spare(&self, connection: &mut Connection) -> Outcome<()> {
        let Some(spare) = &self.spare else { return Ok(()) };
        let mut copy = || {
            let unchanging = connection.transaction_with_behavior(Immediate)?;
            spare.catch_up(&unchanging, self.head(&unchanging)?.0)
        };
        match copy() {
            Err(failure) if failure.is_damage() || matches!(failure, Failure::Disowned(_)) => {
                Err(failure)
            }
            _ => Ok(()),
        }
    }

    /// Notes that this process may now act on `head`, which must therefore stay in the log.
    fn follow_to(&self, head: Mark) -> Mark {
        self.synced.fetch_max(head.position.0, Relaxed);
        if let Some(witness) = &self.witness {
            *witness.last_head.lock() = Some(head);
        }
        head
    }
}

/// Makes others' commits durable. A commit is the cutting of the journal, and everyone sees it at
/// once. If its process was killed before syncing that, a loss of power would still undo it.
fn sync_journal(path: &Path) -> Result<()> {
    let [_, journal] = real_paths(path);
    match File::open(&journal).and_then(|file| file.sync_all()) {
        Err(cause) if cause.kind() != ErrorKind::NotFound => Err(Error::unavailable(format!(
            "cannot sync {} ({cause}); check the disk",
            journal.display()
        ))),
        _ => Ok(()),
    }
}
