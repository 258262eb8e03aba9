//! The log of an embedded store, in a SQLite file that several processes may share.

mod checking;
mod database;
#[cfg(target_os = "linux")]
mod locks;
mod mending;
mod tail;

use std::cell::Cell;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use parking_lot::Mutex;
use rusqlite::TransactionBehavior::Immediate;
use rusqlite::{Connection, ErrorCode, OptionalExtension, Row, ffi};
use skyweave_error::{Error, Result, invalid};
use skyweave_store::{Access, Anchor, Store, fresh_id};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use self::database::{Database, real_paths};
use self::tail::{Tail, is_blank, is_damage};
use crate::log::check_reached;
use crate::witness::{Mark, Note, Seen, Witness};
use crate::{Checkpoint, Log, Position, Stretch, WriteError};

/// A rollback journal holds no lock between transactions. A write-ahead log would save two syncs a
/// commit, but its standing locks do not survive `fork`, which Python's users call freely.
const SETTINGS: &str = "
    PRAGMA journal_mode = TRUNCATE;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
";

const FORMAT: i64 = 1;

/// A checkpoint has no checksum until all its chunks are stored, and only one at a time has one.
/// The newest entry is never trimmed, so no position is used twice.
const TABLES: &str = "
    CREATE TABLE log (position INTEGER PRIMARY KEY, entry BLOB NOT NULL) STRICT;
    CREATE TABLE checkpoints (
        id INTEGER PRIMARY KEY AUTOINCREMENT,
        position INTEGER NOT NULL,
        trimmed INTEGER,
        checksum INTEGER
    ) STRICT;
    CREATE TABLE chunks (checkpoint INTEGER NOT NULL, bytes BLOB NOT NULL) STRICT;
";

/// Each opening of the log is a writer, with a random name. A row says who wrote the entries from
/// its position up to that of the next row. Copies of a store agree on that only for the entries
/// from before they parted. Rows are never trimmed. Earlier builds did not make this table.
///
/// That name is even. Entries that only tidy the store are written under the odd name after it.
const WRITERS: &str = "CREATE TABLE IF NOT EXISTS
    writers (position INTEGER PRIMARY KEY, writer INTEGER NOT NULL) STRICT";

/// Stands in that table for the writers whose rows a mending could not read.
const LOST_WRITER: u64 = 0;

/// An earlier build's entry has no writer, so a witness knows it by its hash. That hash is kept here,
/// and never trimmed, so that the log can still show that it had the entry.
const HASHES: &str = "CREATE TABLE IF NOT EXISTS
    hashes (position INTEGER PRIMARY KEY, hash INTEGER NOT NULL) STRICT";

/// Each chunk is a transaction of its own, so that appends can pass between them.
const CHUNK_BYTES: usize = 2 << 20;
/// The longest that SQLite waits between two tries at a lock.
const LONGEST_REST: Duration = Duration::from_millis(100);

/// A [`Log`] on this machine's disk. Its positions count up from 1 with no gaps.
pub struct EmbeddedLog {
    path: PathBuf,
    database: Arc<Database>,
    lock: Option<Weak<dyn Send + Sync>>,
    witness: Option<Witness>,
    /// Its name among the [`WRITERS`].
    writer: u64,
    /// The entries through here are known to survive a loss of power.
    synced: Arc<AtomicU64>,
    is_tidying: AtomicBool,
    guard: Option<Arc<dyn Fn() -> Result<()> + Send + Sync>>,
    /// What the last [check](Self::check) found.
    damage: Mutex<Option<Error>>,
    /// How many appends have run into damage.
    spoilt: Arc<AtomicU64>,
    /// How the log ended when it was last pinned or appended to. It is locked only with the connection.
    tail: Arc<Mutex<Option<Tail>>>,
}

impl EmbeddedLog {
    /// Opens the log at `path`, which is made if need be.
    pub fn open(path: &Path) -> Result<Self> {
        let prepare = |connection: &mut Connection| {
            if format_of(connection)?.is_none_or(|format| format == FORMAT) {
                connection.execute_batch(SETTINGS)?;
                set_up(connection)?;
            }
            Ok(format_of(connection)?.unwrap_or_default())
        };
        let database = Database::open(path)?;
        let format = database.with(prepare)?.map_err(|cause| unavailable(path, &cause))?;
        if format != FORMAT {
            let remedy = if format > FORMAT { "upgrade Skyweave" } else { "make a new store" };
            let path = path.display();
            return Err(invalid!(
                "the ledger {path} is in format {format}, not {FORMAT}; {remedy}"
            ));
        }
        let (path, database) = (path.to_owned(), Arc::new(database));
        let writer = fresh_id().as_u64_pair().1 & !1;
        let (lock, witness, synced, is_tidying, guard, damage, spoilt, tail) = Default::default();
        Ok(Self {
            path,
            database,
            lock,
            witness,
            writer,
            synced,
            is_tidying,
            guard,
            damage,
            spoilt,
            tail,
        })
    }

    /// The same log, whose entries land only while `lock` is held. An append outlives a caller who
    /// gives up, so it holds the lock itself until it has ended.
    #[must_use]
    pub fn under(self, lock: &Arc<impl Send + Sync + 'static>) -> Self {
        Self { lock: Some(Arc::downgrade(lock) as _), ..self }
    }

    /// The same log, whose every entry the `store` in `folder` is told of. If the file ever ends
    /// before an entry that the store has heard of, because it is an old copy or is damaged, the log
    /// refuses all use. So it does if that entry has another writer, as in a copy of the store.
    #[must_use]
    pub fn witnessed_by(self, store: Arc<Store>, folder: Anchor) -> Self {
        Self { witness: Some(Witness::new(store, folder, Access::like(&self.path))), ..self }
    }

    /// The same log, which takes an entry only if `guard` has just succeeded. That may use the disk.
    #[must_use]
    pub fn guarded_by(self, guard: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self { guard: Some(Arc::new(guard)), ..self }
    }

    /// Tells the store of the last entry, whose writer may have been killed first, or have been of an
    /// earlier build. The caller has that entry pinned, and is sure that the log is the store's own.
    pub fn confirm_to_store(&self) -> Result<()> {
        let Some(witness) = &self.witness else { return Ok(()) };
        let seen = witness.seen()?;
        let confirm = |connection: &mut Connection| {
            confirm_head(connection, &self.path, witness, &seen, &seen)
        };
        // On a full disk the store must still be read. A snapshot is not harmed by a hash of an entry that it has.
        let _ = self.database.part();
        self.database.with(confirm)?.map_err(|cause| unavailable(&self.path, &cause))?
    }

    /// Says whether the entries that are appended from now on only tidy the store, and change no answer.
    pub fn set_tidying(&self, is_tidying: bool) {
        self.is_tidying.store(is_tidying, Ordering::Relaxed);
    }

    /// The last entries that the store has seen anybody ask for. There is usually one. Each comes with
    /// whether this log has it under the name of its writer, which no other history can share.
    pub async fn marks_seen(&self) -> Result<Vec<(Mark, bool)>> {
        let Some(witness) = self.witness.clone() else { return Ok(Vec::new()) };
        let look = self.with(move |connection| {
            let judge = |Note { asked_for: mark, .. }| {
                Ok((mark, mark.is_by(recorded_writer(connection, mark.position)?)))
            };
            match witness.seen() {
                Ok(seen) => {
                    seen.notes.into_iter().map(judge).collect::<rusqlite::Result<_>>().map(Ok)
                }
                Err(error) => Ok(Err(error)),
            }
        });
        look.await?
    }

    /// Whether this log is refused only because it lacks some tidying that the store has seen. That
    /// is how a mirror looks once its original has been copied over it again. The log need not show the
    /// entries whose effects it is `proven` to have.
    pub async fn lacks_only_tidying(&self, proven: Vec<Mark>) -> Result<bool> {
        let Some(witness) = self.witness.clone() else { return Ok(false) };
        let path = self.path.clone();
        let compare = self.with(move |connection| {
            let Ok(seen) = witness.seen() else { return Ok(false) };
            Ok(checked_head(connection, &path, &seen)?.is_err()
                && checked_head(connection, &path, &seen.without_tidying(&proven))?.is_ok())
        });
        compare.await
    }

    /// Has the store forget that tidying. The caller has it alone, and is sure that it has every
    /// segment that this log names.
    pub async fn forget_lacking_tidying(&self, proven: Vec<Mark>) -> Result<()> {
        let Some(witness) = self.witness.clone() else { return Ok(()) };
        let (lock, path) = (self.held_lock()?, self.path.clone());
        let forget = self.with(move |connection| {
            let _held = lock;
            match witness.seen() {
                Ok(seen) => {
                    confirm_head(connection, &path, &witness, &seen, &seen.without_tidying(&proven))
                }
                Err(error) => Ok(Err(error)),
            }
        });
        forget.await?
    }

    fn held_lock(&self) -> Result<Option<Arc<dyn Send + Sync>>> {
        let closed = || Error::Unavailable("the store has been closed; open it again".into());
        self.lock.as_ref().map(|lock| lock.upgrade().ok_or_else(closed)).transpose()
    }

    async fn store(&self, Checkpoint { position, state }: Checkpoint) -> Result<()> {
        let begin = self.writing(move |connection| {
            let transaction = connection.transaction_with_behavior(Immediate)?;
            if newest(&transaction)?.position >= position {
                return Ok(None);
            }
            transaction
                .execute("INSERT INTO checkpoints (position) VALUES (?)", [position.0 as i64])?;
            let id = transaction.last_insert_rowid();
            transaction.commit().map(|()| Some(id))
        });
        let Some(id) = begin.await? else { return Ok(()) };
        let finished = self.finish_checkpoint(id, position, &state).await;
        if finished.is_err() {
            let abandon = "DELETE FROM checkpoints WHERE id = ? AND checksum IS NULL";
            let _ = self.writing(move |connection| connection.execute(abandon, [id])).await;
        }
        finished
    }

    async fn finish_checkpoint(&self, id: i64, position: Position, state: &[u8]) -> Result<()> {
        let mut checksum = Xxh3::new();
        for chunk in state.chunks(CHUNK_BYTES).map(<[u8]>::to_vec) {
            checksum.update(&chunk);
            let insert = "INSERT INTO chunks VALUES (?, ?)";
            self.giving_way(move |connection| connection.execute(insert, (id, chunk))).await?;
        }
        let checksum = checksum.digest() as i64;
        let finish = self.writing(move |connection| {
            let transaction = connection.transaction_with_behavior(Immediate)?;
            let previous = newest(&transaction)?.position.0 as i64;
            // A rival as new that finished first has deleted our row.
            let publish = "UPDATE checkpoints SET trimmed = ?, checksum = ? WHERE id = ?";
            if transaction.execute(publish, (previous, checksum, id))? > 0 {
                let outdone = "DELETE FROM checkpoints WHERE position <= ? AND id != ?";
                transaction.execute(outdone, (position.0 as i64, id))?;
                transaction.execute("DELETE FROM log WHERE position <= ?", [previous])?;
            }
            transaction.commit()
        });
        finish.await
    }

    /// Works, and then rests for twice as long. Other processes only poll for the lock, and would
    /// never find it free between one chunk and the next.
    async fn giving_way<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let began = Instant::now();
        let done = self.writing(work).await?;
        tokio::time::sleep((2 * began.elapsed()).min(LONGEST_REST)).await;
        Ok(done)
    }

    fn damaged(&self, how: &str) -> Error {
        Error::unavailable(format!("{} has {how}; restore it from a copy", self.path.display()))
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        self.with_own_file(false, work).await?
    }

    async fn writing<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        self.with_own_file(true, work).await?
    }

    /// The inner error says that the file or the folder of segments has been deleted or replaced, so
    /// `work` was not begun. The old ones would vouch for batches that the store no longer has.
    /// Nor is any work begun that `writes` to a file which is known to be damaged.
    async fn with_own_file<T: Send + 'static>(
        &self,
        writes: bool,
        work: impl FnOnce(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<Result<T>> {
        if writes && let Some(damage) = self.damage.lock().clone() {
            return Ok(Err(damage));
        }
        let database = self.database.clone();
        let segments = self.witness.as_ref().map(|witness| witness.segments.clone());
        let checked = move || {
            let check_segments = || segments.as_ref().map_or(Ok(()), |it| it.check_in_place());
            if writes {
                check_segments().and_then(|()| database.part())?;
            }
            database.with(|connection| check_segments().map(|()| work(connection)))?
        };
        match tokio::task::spawn_blocking(checked).await.map_err(Error::internal)? {
            Ok(done) => done.map(Ok).map_err(|cause| unavailable(&self.path, &cause)),
            Err(refusal) => Ok(Err(refusal)),
        }
    }
}

#[async_trait]
impl Log for EmbeddedLog {
    async fn absent_members(&self) -> Vec<String> {
        Vec::new()
    }

    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        let (lock, path) = (self.held_lock().map_err(WriteError::Refused)?, self.path.clone());
        let (witness, synced) = (self.witness.clone(), self.synced.clone());
        let writer = self.writer + u64::from(self.is_tidying.load(Ordering::Relaxed));
        let (guard, tail, spoilt) = (self.guard.clone(), self.tail.clone(), self.spoilt.clone());
        if self.is_damaged() {
            spoilt.fetch_add(1, Ordering::Relaxed);
        }
        let appended = self.with_own_file(true, move |connection| {
            let _held = lock;
            if let Some(Err(refusal)) = guard.map(|guard| guard()) {
                return Ok(Err(WriteError::Refused(refusal)));
            }
            let has_met_damage = Cell::new(false);
            let inserted =
                insert_entry(connection, &entry, writer, &path, witness.as_ref(), &has_met_damage);
            if has_met_damage.get() {
                spoilt.fetch_add(1, Ordering::Relaxed);
            }
            let inserted = inserted.map(|new| tail.lock().insert(new).note.last.position);
            Ok(inserted.inspect(|position| _ = synced.fetch_max(position.0, Ordering::Relaxed)))
        });
        appended.await?.map_err(WriteError::Refused)?
    }

    async fn pin(&self) -> Result<Position> {
        let (path, witness) = (self.path.clone(), self.witness.clone());
        let (synced, tail) = (self.synced.clone(), self.tail.clone());
        let pinned = self.with(move |connection| {
            // Other threads may have committed, and so synced, while this waited for the connection.
            let synced = synced.load(Ordering::Relaxed);
            let sync = |head: Position| if head.0 > synced { sync_journal(&path) } else { Ok(()) };
            let head = find_head(connection, &path, witness.as_ref(), &mut tail.lock())?;
            Ok(head.and_then(|head| sync(head).map(|()| head)))
        });
        let head = pinned.await??;
        self.synced.fetch_max(head.0, Ordering::Relaxed);
        Ok(head)
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        if through <= after {
            return Ok(Stretch::default());
        }
        let read = self.with(move |connection| {
            let transaction = connection.transaction()?;
            let Stored { position, id, trimmed, checksum } = match newest(&transaction) {
                // A follower needs only the new entries, and must have them to mend the file.
                Err(cause) if after.0 > 0 && is_damage(&cause) => Stored::default(),
                found => found?,
            };
            let is_needed = after < trimmed || (after.0 == 0 && position > after);
            let state = is_needed.then(|| state_of(&transaction, id)).transpose()?;
            let is_sound = state.as_ref().is_none_or(|state| xxh3_64(state) as i64 == checksum);
            let start = if is_needed { position } else { after };
            let entries = entries_between(&transaction, start, through)?;
            let checkpoint = state.map(|state| Checkpoint { position, state });
            Ok((Stretch { checkpoint, entries }, start, is_sound))
        });
        let (stretch, start, is_sound) = read.await?;
        if !is_sound {
            return Err(self.damaged("a damaged checkpoint"));
        }
        if !stretch.entries.iter().map(|(position, _)| position.0).eq(start.0 + 1..=through.0) {
            return Err(self.damaged("lost entries"));
        }
        Ok(stretch)
    }

    async fn last_mark(&self) -> Result<Option<Mark>> {
        self.pin().await?;
        let tail = self.tail.clone();
        self.with(move |_| Ok(tail.lock().as_ref().and_then(Tail::lasting_mark))).await
    }

    async fn has_had(&self, mark: Mark) -> Result<bool> {
        let head = self.pin().await?;
        let look = self.with(move |connection| match recorded_writer(connection, mark.position) {
            Err(cause) if is_damage(&cause) => Ok(Some(LOST_WRITER)),
            _ if is_blank(connection) => Ok(Some(LOST_WRITER)),
            found => found,
        });
        match look.await? {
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
        let one_orphan = "DELETE FROM chunks WHERE rowid =
            (SELECT rowid FROM chunks WHERE checkpoint NOT IN (SELECT id FROM checkpoints))";
        while self.giving_way(|connection| connection.execute(one_orphan, [])).await? > 0 {}
        stored
    }
}

/// The last position. It is kept in `tail`, which answers instead if the file is damaged.
fn find_head(
    connection: &mut Connection,
    path: &Path,
    witness: Option<&Witness>,
    tail: &mut Option<Tail>,
) -> rusqlite::Result<Result<Position>> {
    // One transaction locks the file once, where each statement would lock it again.
    let read = connection.transaction().and_then(|transaction| {
        let found = witnessed_head(&transaction, path, witness)?;
        if let Ok((head, seen)) = &found
            && tail.as_ref().is_none_or(|tail| tail.note.last != *head)
        {
            *tail = Some(Tail::of(&transaction, *head, seen)?);
        }
        Ok(found.map(|(head, _)| head.position))
    });
    match tail {
        Some(tail)
            if !matches!(read, Ok(Ok(_)))
                && (read.as_ref().is_err_and(is_damage) || is_blank(connection))
                && tail.is_current(path, witness) =>
        {
            Ok(Ok(tail.note.last.position))
        }
        _ => read,
    }
}

/// Appends `entry` to the log in the file at `path`, in a transaction of its own.
fn insert_entry(
    connection: &mut Connection,
    entry: &[u8],
    writer: u64,
    path: &Path,
    witness: Option<&Witness>,
    has_met_damage: &Cell<bool>,
) -> Result<Tail, WriteError> {
    let refused = |cause| {
        has_met_damage.set(is_damage(&cause));
        WriteError::Refused(unavailable(path, &cause))
    };
    let transaction = connection.transaction_with_behavior(Immediate).map_err(refused)?;
    let head = witnessed_head(&transaction, path, witness).map_err(refused);
    let (head, seen) =
        head.and_then(|head| head.map_err(WriteError::Refused)).inspect_err(|_| {
            has_met_damage.set(has_met_damage.get() || is_blank(&transaction));
        })?;
    transaction.execute("INSERT INTO log (entry) VALUES (?)", [entry]).map_err(refused)?;
    let position = Position(transaction.last_insert_rowid() as u64);
    if head.writer != writer {
        transaction.execute_batch(WRITERS).map_err(refused)?;
        let row = [position.0 as i64, writer as i64];
        transaction.execute("REPLACE INTO writers VALUES (?, ?)", row).map_err(refused)?;
    }
    let tail = Tail::of(&transaction, Mark { position, writer }, &seen).map_err(refused)?;
    match transaction.commit() {
        Ok(()) => {
            if let Some(witness) = witness {
                *witness.last_head.lock() = Some(tail.note.last);
                witness.note(tail.note, &seen);
            }
            Ok(tail)
        }
        Err(cause) if is_rolled_back(&cause) => Err(refused(cause)),
        Err(cause) => Err(WriteError::InDoubt(unavailable(path, &cause))),
    }
}

/// The one of the [`WRITERS`] who wrote the entry at `position`. For an entry of an earlier build
/// it is a hash of the entry instead, and nothing if that was trimmed and is not in the [`HASHES`].
fn writer_at(connection: &Connection, position: Position) -> rusqlite::Result<Option<u64>> {
    if let Some(writer) = recorded_writer(connection, position)? {
        return Ok(Some(writer));
    }
    let hash = |row: &Row| Ok(xxh3_64(row.get_ref(0)?.as_blob()?));
    let entry = "SELECT entry FROM log WHERE position = ? AND length(entry) > 0";
    let position = [position.0 as i64];
    let hash = connection.prepare_cached(entry)?.query_row(position, hash).optional()?;
    if hash.is_some() || !has_table(connection, "hashes")? {
        return Ok(hash);
    }
    let kept = "SELECT hash FROM hashes WHERE position = ?";
    connection.prepare_cached(kept)?.query_row(position, number_in).optional()
}

fn recorded_writer(connection: &Connection, position: Position) -> rusqlite::Result<Option<u64>> {
    if !has_table(connection, "writers")? {
        return Ok(None);
    }
    let last = "SELECT writer FROM writers WHERE position <= ? ORDER BY position DESC LIMIT 1";
    connection.prepare_cached(last)?.query_row([position.0 as i64], number_in).optional()
}

/// Adds `mark` to the [`HASHES`], if its entry is an earlier build's.
fn keep_hash(connection: &Connection, mark: Mark) -> rusqlite::Result<()> {
    if recorded_writer(connection, mark.position)?.is_none() {
        connection.execute_batch(HASHES)?;
        let row = [mark.position.0 as i64, mark.writer as i64];
        connection.execute("INSERT OR IGNORE INTO hashes VALUES (?, ?)", row)?;
    }
    Ok(())
}

fn has_table(connection: &Connection, name: &str) -> rusqlite::Result<bool> {
    connection.prepare_cached("SELECT 1 FROM sqlite_schema WHERE name = ?")?.exists([name])
}

/// What a witness should remember of a log that ends in `last`.
fn note_of(connection: &Connection, last: Mark) -> rusqlite::Result<Note> {
    if last.writer.is_multiple_of(2) || !has_table(connection, "writers")? {
        return Ok(Note::of(last));
    }
    let before_tidying = "SELECT coalesce(min(position) - 1, ?) FROM writers WHERE position >
        (SELECT coalesce(max(position), 0) FROM writers WHERE writer % 2 = 0)";
    let position = connection.query_row(before_tidying, [last.position.0 as i64], position_in)?;
    let asked_for = writer_at(connection, position)?.map(|writer| Mark { position, writer });
    Ok(Note { last, asked_for: asked_for.unwrap_or(last) })
}

/// Has the `witness` remember the last entry instead of what it has `seen`, if the log has all that
/// is `required`.
fn confirm_head(
    connection: &Connection,
    path: &Path,
    witness: &Witness,
    seen: &Seen,
    required: &Seen,
) -> rusqlite::Result<Result<()>> {
    let note = match checked_head(connection, path, required)? {
        Ok(head) => note_of(connection, head)?,
        Err(refusal) => return Ok(Err(refusal)),
    };
    if seen.notes != [note] {
        // A ledger that cannot be written may still be read, and its segments are still guarded.
        let _ = keep_hash(connection, note.last);
        witness.note(note, seen);
    }
    Ok(Ok(()))
}

/// The last entry and what the `witness` has seen, unless the log lacks some of that.
fn witnessed_head(
    connection: &Connection,
    path: &Path,
    witness: Option<&Witness>,
) -> rusqlite::Result<Result<(Mark, Seen)>> {
    // The witness is asked first, for it hears of an entry only once that is in the log.
    let seen = match witness.map(Witness::seen).transpose() {
        Ok(seen) => seen.unwrap_or_default(),
        Err(error) => return Ok(Err(error)),
    };
    let head = checked_head(connection, path, &seen)?;
    if let (Some(witness), Ok(head)) = (witness, &head) {
        // A follower goes on from where it was, so that entry must still be the one that it read.
        let mut last_head = witness.last_head.lock();
        if let Some(last) = last_head.filter(|last| last != head)
            && (last.position > head.position
                || writer_at(connection, last.position)?.is_some_and(|now| !last.is_by(Some(now))))
        {
            return Ok(Err(replaced(path)));
        }
        *last_head = Some(*head);
    }
    Ok(head.map(|head| (head, seen)))
}

fn replaced(path: &Path) -> Error {
    Error::unavailable(format!(
        "the ledger {} has been moved, deleted or replaced since it was opened; open the store again",
        path.display()
    ))
}

/// The last entry, unless the log lacks some of what was `seen`.
fn checked_head(
    connection: &Connection,
    path: &Path,
    seen: &Seen,
) -> rusqlite::Result<Result<Mark>> {
    let position = last_position(connection)?;
    let head = Mark { position, writer: writer_at(connection, position)?.unwrap_or_default() };
    let mut own = Vec::new();
    for mark in seen.notes.iter().map(|note| note.last).filter(|mark| mark.position <= position) {
        // An earlier build's entry of which nothing is left cannot be compared, and proves nothing.
        if mark == head || mark.is_by(writer_at(connection, mark.position)?) {
            own.push(mark);
        }
    }
    // The witness has the writer's name as it was before any rot.
    let head = own.iter().copied().find(|mark| mark.position == position).unwrap_or(head);
    Ok(seen.check(path, position, &own).map(|()| head))
}

fn last_position(connection: &Connection) -> rusqlite::Result<Position> {
    let last = "SELECT coalesce(max(position), 0) FROM log";
    connection.prepare_cached(last)?.query_row([], position_in)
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

/// The file's format, or `None` if it is still empty.
fn format_of(connection: &Connection) -> rusqlite::Result<Option<i64>> {
    let format = "SELECT user_version FROM pragma_user_version
        WHERE user_version != 0 OR EXISTS (SELECT * FROM sqlite_schema)";
    connection.query_row(format, [], |row| row.get(0)).optional()
}

fn set_up(connection: &mut Connection) -> rusqlite::Result<()> {
    if format_of(connection)?.is_some() {
        return Ok(());
    }
    let transaction = connection.transaction_with_behavior(Immediate)?;
    // Another process may have got the lock first.
    if format_of(&transaction)?.is_none() {
        transaction.execute_batch(TABLES)?;
        transaction.pragma_update(None, "user_version", FORMAT)?;
    }
    transaction.commit()
}

/// A finished checkpoint's row. All is zero before the first.
#[derive(Default)]
struct Stored {
    position: Position,
    id: i64,
    /// The entries through here are gone.
    trimmed: Position,
    checksum: i64,
}

fn newest(connection: &Connection) -> rusqlite::Result<Stored> {
    let finished =
        "SELECT position, id, trimmed, checksum FROM checkpoints WHERE checksum NOT NULL";
    let found = connection.prepare_cached(finished)?.query_row([], |row| {
        let trimmed = Position(row.get::<_, i64>(2)? as u64);
        Ok(Stored { position: position_in(row)?, id: row.get(1)?, trimmed, checksum: row.get(3)? })
    });
    Ok(found.optional()?.unwrap_or_default())
}

fn state_of(connection: &Connection, checkpoint: i64) -> rusqlite::Result<Vec<u8>> {
    let mut find =
        connection.prepare("SELECT bytes FROM chunks WHERE checkpoint = ? ORDER BY rowid")?;
    let (mut chunks, mut state) = (find.query([checkpoint])?, Vec::new());
    while let Some(chunk) = chunks.next()? {
        state.extend_from_slice(chunk.get_ref(0)?.as_blob()?);
    }
    Ok(state)
}

fn entries_between(
    connection: &Connection,
    after: Position,
    through: Position,
) -> rusqlite::Result<Vec<(Position, Vec<u8>)>> {
    let between =
        "SELECT position, entry FROM log WHERE position > ? AND position <= ? ORDER BY position";
    let entry = |row: &Row<'_>| Ok((position_in(row)?, row.get(1)?));
    connection
        .prepare_cached(between)?
        .query_map([after.0 as i64, through.0 as i64], entry)?
        .collect()
}

fn position_in(row: &Row<'_>) -> rusqlite::Result<Position> {
    number_in(row).map(Position)
}

fn number_in(row: &Row<'_>) -> rusqlite::Result<u64> {
    row.get(0).map(|number: i64| number as u64)
}

/// These failures come before the journal is cut, which is the moment of commit.
fn is_rolled_back(cause: &rusqlite::Error) -> bool {
    let early = [ffi::SQLITE_FULL, ffi::SQLITE_IOERR_WRITE, ffi::SQLITE_BUSY];
    cause.sqlite_error().is_some_and(|error| early.contains(&error.extended_code.get()))
}

fn unavailable(path: &Path, cause: &rusqlite::Error) -> Error {
    let remedy = match cause.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => "free some space and try again",
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => "restore it from a copy",
        Some(ErrorCode::DatabaseBusy) => "end the process that holds it",
        _ => "check that the disk has space and may be written",
    };
    Error::unavailable(format!("cannot use the ledger {} ({cause}); {remedy}", path.display()))
}
