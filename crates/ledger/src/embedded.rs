//! The log of an embedded store, in a SQLite file that several processes may share.
//!
//! A store's log has a [spare](spare), from which whoever meets damage [mends](mending) it, and a
//! [witness](crate::witness), which shows that either of the two is the store's own and is whole.

mod checking;
mod contents;
mod database;
mod failure;
mod files;
mod folding;
#[cfg(target_os = "linux")]
mod locks;
mod mending;
mod spare;
mod tables;
mod writers;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use async_trait::async_trait;
use rusqlite::Connection;
use skyweave_error::{Error, Result};
use skyweave_store::{Access, Anchor, Store, fresh_id};
use tokio::task::spawn_blocking;

use self::checking::check_entries;
use self::database::{DURABLE, Database, TEMPORARY};
use self::failure::{Failure, Outcome};
pub use self::files::Guard;
use self::files::Intent::{Check, Read, Write};
use self::files::{Files, Intent};
use self::spare::Spare;
use self::tables::{entries_between, newest};
use self::writers::{LOST_WRITER, checked_head, confirm_head, note_of, recorded_writer};
use crate::log::check_reached;
use crate::witness::{Mark, Note, Witness};
use crate::{Checkpoint, Log, Position, Stretch, WriteError};

/// A [`Log`] on this machine's disk. Its positions count up from 1 with no gaps.
pub struct EmbeddedLog {
    files: Files,
    /// Its name among the [`writers`].
    writer: u64,
    is_tidying: AtomicBool,
    pins_begun: AtomicU64,
    /// The last pin to succeed: its number among those begun, and its answer.
    last_pin: tokio::sync::Mutex<(u64, Position)>,
}

impl EmbeddedLog {
    /// Opens the log at `path`, which is made if need be. It has no spare and no witness.
    pub fn open(path: &Path) -> Result<Self> {
        Self::open_alone(path, DURABLE)
    }

    /// The same, for a log that is of no use once this process has ended. It is never synced.
    pub fn open_temporary(path: &Path) -> Result<Self> {
        Self::open_alone(path, TEMPORARY)
    }

    fn open_alone(path: &Path, settings: &'static str) -> Result<Self> {
        let database = Database::open(path, settings)?;
        database.with(|_| Ok(())).map_err(|failure| failure.of(path))?;
        Ok(Self::on(Files::new(path, database)))
    }

    /// Opens the log at `path` of the `store` in `folder`, and mends it or its spare if need be.
    ///
    /// The store is told of every entry. If the file ever lacks one that the store has heard of, because
    /// it is an old copy, the log refuses all use. So it does if that entry has another writer.
    ///
    /// The log changes only once the `guard` has succeeded, and while `lock` is held. An append outlives
    /// a caller who gives up, so it holds the lock itself until it has ended.
    ///
    /// A file that is being copied over looks damaged. So if the store `is_copy`, it is left to a write or a check to mend.
    pub fn open_for_store(
        path: &Path,
        (store, folder): (Arc<Store>, Anchor),
        lock: &Arc<impl Send + Sync + 'static>,
        guard: Option<Guard>,
        is_copy: bool,
    ) -> Result<Self> {
        let mut files = Files::new(path, Database::open(path, DURABLE)?);
        files.spare = Some(Spare::of(path));
        files.witness = Some(Witness::new(store, folder, Access::like(path)));
        (files.lock, files.guard) = (Some(Arc::downgrade(lock) as _), guard);
        // Whatever stays wrong is met again by the first call that it matters to.
        let _ = files.mend_if_damaged(if is_copy { Read } else { Check });
        Ok(Self::on(files))
    }

    /// Whether damage has been found, and not mended.
    pub fn is_damaged(&self) -> bool {
        self.files.is_damaged.load(Ordering::Relaxed)
    }

    /// Where the spare of a store's log at `path` is.
    pub fn spare_of(path: &Path) -> PathBuf {
        Spare::of(path).path().to_owned()
    }

    fn on(files: Files) -> Self {
        let (is_tidying, pins_begun, last_pin) = Default::default();
        Self { files, writer: fresh_id().as_u64_pair().1 & !1, is_tidying, pins_begun, last_pin }
    }

    /// Succeeds if the ledger and its spare are both sound and whole, if need be after mending either.
    pub async fn check(&self) -> Result<()> {
        let files = self.files.clone();
        let check = move || {
            #[cfg(target_os = "linux")]
            for path in [&*files.path].into_iter().chain(files.spare.as_ref().map(Spare::path)) {
                // The kernel's cache may hide what has become of the disk.
                if let Ok(file) = std::fs::File::open(path) {
                    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
                }
            }
            if files.is_deleted() {
                files.make_again().map_err(|failure| failure.of(&files.path))?;
            }
            let spare = files.mend_if_damaged(Check).map_err(|failure| failure.of(&files.path))?;
            spare.map_err(|error| error.within("its newest entries have no second copy"))
        };
        spawn_blocking(check).await.map_err(Error::internal)?
    }

    /// Tells the store of the last entry, whose writer may have been killed first, or have been of an
    /// earlier build. The caller has that entry pinned, and is sure that the log is the store's own.
    pub fn confirm_to_store(&self) -> Result<()> {
        let Files { witness: Some(witness), database, path, .. } = &self.files else {
            return Ok(());
        };
        // On a full disk the store must still be read. A snapshot is not harmed by a hash of an entry that it has.
        let _ = database.part();
        let confirmed = self.files.run(Read, |files, connection| {
            // Another process may have added an entry since, and the spare must have it first.
            let (seen, head) = (witness.seen()?, files.pin(connection)?);
            confirm_head(connection, witness, head, &seen)
        });
        confirmed.map_err(|failure| failure.of(path))
    }

    /// Says whether the entries that are appended from now on only tidy the store, and change no answer.
    pub fn set_tidying(&self, is_tidying: bool) {
        self.is_tidying.store(is_tidying, Ordering::Relaxed);
    }

    /// The last entries that the store has seen anybody ask for. There is usually one. Each comes with
    /// whether this log has it under the name of its writer, which no other history can share.
    pub async fn marks_seen(&self) -> Result<Vec<(Mark, bool)>> {
        let look = self.with(Read, |files, connection| {
            let Some(witness) = &files.witness else { return Ok(Vec::new()) };
            let judge = |Note { asked_for: mark, .. }| {
                Ok((mark, mark.is_by(recorded_writer(connection, mark.position)?)))
            };
            witness.seen()?.notes.into_iter().map(judge).collect()
        });
        look.await
    }

    /// Whether this log is refused only because it lacks some tidying that the store has seen. That
    /// is how a mirror looks once its original has been copied over it again. The log need not show the
    /// entries whose effects it is `proven` to have.
    pub async fn lacks_only_tidying(&self, proven: Vec<Mark>) -> Result<bool> {
        let compare = self.with(Read, move |files, connection| {
            let Some(Ok(seen)) = files.witness.as_ref().map(Witness::seen) else {
                return Ok(false);
            };
            let has_all_of = |seen| match checked_head(connection, &files.path, seen) {
                Err(Failure::Disowned(_)) => Ok(false),
                head => head.map(|_| true),
            };
            let asked_for = seen.without_tidying(&proven);
            Ok(!has_all_of(&seen)? && has_all_of(&asked_for)?)
        });
        compare.await
    }

    /// Has the store forget that tidying. The caller has it alone, and is sure that it has every
    /// segment that this log names.
    pub async fn forget_lacking_tidying(&self, proven: Vec<Mark>) -> Result<()> {
        let lock = self.files.held_lock()?;
        let forget = self.with(Read, move |files, connection| {
            let (_held, Some(witness)) = (&lock, &files.witness) else { return Ok(()) };
            let seen = witness.seen()?;
            let head = checked_head(connection, &files.path, &seen.without_tidying(&proven))?;
            confirm_head(connection, witness, head, &seen)
        });
        forget.await
    }

    /// As [`Files::run`], on a thread that may block.
    async fn with<T: Send + 'static>(
        &self,
        intent: Intent,
        work: impl Fn(&Files, &mut Connection) -> Outcome<T> + Send + 'static,
    ) -> Result<T> {
        let files = self.files.clone();
        let run = move || files.run(intent, work).map_err(|failure| failure.of(&files.path));
        spawn_blocking(run).await.map_err(Error::internal)?
    }
}

#[async_trait]
impl Log for EmbeddedLog {
    async fn absent_members(&self) -> Vec<String> {
        Vec::new()
    }

    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        let (files, lock) =
            (self.files.clone(), self.files.held_lock().map_err(WriteError::Refused)?);
        let writer = self.writer + u64::from(self.is_tidying.load(Ordering::Relaxed));
        let append = move || {
            let _held = lock;
            let appended = files.run(Write, |files, ledger| files.append(ledger, &entry, writer));
            appended.map_err(|failure| match failure {
                Failure::InDoubt(cause) => WriteError::InDoubt(cause),
                failure => WriteError::Refused(failure.of(&files.path)),
            })
        };
        spawn_blocking(append).await.map_err(Error::internal)?
    }

    /// Callers that wait together share one look at the file, which begins after they all did.
    async fn pin(&self) -> Result<Position> {
        let begun_before = self.pins_begun.load(Ordering::SeqCst);
        let mut last_pin = self.last_pin.lock().await;
        if last_pin.0 <= begun_before {
            let number = self.pins_begun.fetch_add(1, Ordering::SeqCst) + 1;
            *last_pin = (number, self.with(Read, Files::pin).await?.position);
        }
        Ok(last_pin.1)
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        if through <= after {
            return Ok(Stretch::default());
        }
        let read = self.with(Read, move |files, connection| {
            let transaction = connection.transaction()?;
            let stored = newest(&transaction)?;
            let is_needed = after < stored.trimmed || (after.0 == 0 && stored.position > after);
            let checkpoint = is_needed.then(|| stored.read(&transaction)).transpose()?;
            let start = if is_needed { stored.position } else { after };
            let entries = entries_between(&transaction, start, through)?;
            // The follower would find this damage too, but could not mend it.
            if files.witness.is_some() {
                check_entries(&entries)?;
            }
            Ok(Stretch { checkpoint, entries })
        });
        read.await
    }

    /// The hash that stands for an earlier build's writer may be trimmed, and so is no use as a mark.
    async fn last_mark(&self) -> Result<Option<Mark>> {
        let look = self.with(Read, |files, connection| {
            let head = files.pin(connection)?;
            let mark = note_of(connection, head)?.asked_for;
            Ok(recorded_writer(connection, mark.position)?.map(|_| mark))
        });
        look.await
    }

    async fn has_had(&self, mark: Mark) -> Result<bool> {
        let look = self.with(Read, move |files, connection| {
            Ok((files.pin(connection)?.position, recorded_writer(connection, mark.position)?))
        });
        let (head, writer) = look.await?;
        match writer {
            _ if mark.position > head => Ok(false),
            Some(LOST_WRITER) => Err(Error::NotFound(format!(
                "damage to the ledger has lost who wrote entry {}",
                mark.position
            ))),
            ours => Ok(mark.is_by(ours)),
        }
    }

    async fn fold(&self, checkpoint: Checkpoint) -> Result<()> {
        check_reached(checkpoint.position, self.pin().await?)?;
        let stored = self.store(checkpoint).await;
        self.delete_orphans().await.and(stored)
    }
}
