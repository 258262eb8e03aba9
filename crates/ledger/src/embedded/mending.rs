//! Putting a new file, written from memory, in the place of a damaged ledger.
//!
//! Nothing is written to the damaged file, so a mending that fails leaves all as it was. The file is
//! kept even after one that succeeds.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rusqlite::Connection;
use skyweave_error::{Error, Result};
use skyweave_store::{Access, fresh_id};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use super::checking::check_checkpoint;
use super::database::real_paths;
use super::tail::{Tail, is_blank, is_damage};
use super::{
    CHUNK_BYTES, EmbeddedLog, HASHES, LOST_WRITER, WRITERS, checked_head, last_position, note_of,
    set_up, writer_at,
};
use crate::witness::Witness;
use crate::{Checkpoint, Position};

impl EmbeddedLog {
    /// Replaces the file with one that begins at `checkpoint`. Fails unless that has every entry.
    pub async fn mend(&self, checkpoint: Checkpoint) -> Result<()> {
        let (lock, database, tail) = (self.held_lock()?, self.database.clone(), self.tail.clone());
        let (path, witness, writer) = (self.path.clone(), self.witness.clone(), self.writer);
        let mend = move || {
            let (_held, witness) = (lock, witness.as_ref());
            witness.map_or(Ok(()), |witness| witness.segments.check_in_place())?;
            database.replace_damaged(|damaged, draft| {
                let tail = tail.lock().clone();
                let Some(tail) = tail.filter(|tail| {
                    tail.note.last.position == checkpoint.position
                        && ends_in(damaged, tail, &path, witness)
                }) else {
                    return Err("it may have entries that this process has not read".into());
                };
                let is_writing = tail.note.asked_for.writer == writer;
                if !is_writing && draft.metadata()?.uid() != path.metadata()?.uid() {
                    return Err("it belongs to another user".into());
                }
                check_checkpoint(&checkpoint)?;
                let new = begin_at(draft, &checkpoint)?;
                carry_writers_over(damaged, &new, &tail)?;
                let seen = witness.map(Witness::seen).transpose()?.unwrap_or_default();
                checked_head(&new, &path, &seen)??;
                new.execute_batch("COMMIT")?;
                Ok(set_aside(&path)?)
            })
        };
        spawn_blocking(mend).await.map_err(Error::internal)?
    }
}

fn ends_in(damaged: &Connection, tail: &Tail, path: &Path, witness: Option<&Witness>) -> bool {
    match last_position(damaged) {
        _ if is_blank(damaged) => tail.is_current(path, witness),
        Ok(last) => last == tail.note.last.position,
        Err(cause) => is_damage(&cause) && tail.is_current(path, witness),
    }
}

/// Writes a log that has only `checkpoint`, in a transaction that is left open. An empty entry, which
/// is never read, holds its position.
fn begin_at(draft: &Path, checkpoint: &Checkpoint) -> rusqlite::Result<Connection> {
    let mut new = Connection::open(draft)?;
    new.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF")?;
    set_up(&mut new)?;
    new.execute_batch(&format!("BEGIN; {WRITERS}; {HASHES}"))?;
    let (position, checksum) = (checkpoint.position.0 as i64, xxh3_64(&checkpoint.state) as i64);
    new.execute("INSERT INTO log VALUES (?, x'')", [position])?;
    // A fold that began in the damaged file may go on in this one, so their ids must not meet.
    let id = (fresh_id().as_u64_pair().1 >> 2) as i64;
    new.execute("INSERT INTO checkpoints VALUES (?1, ?2, ?2, ?3)", [id, position, checksum])?;
    for chunk in checkpoint.state.chunks(CHUNK_BYTES) {
        new.execute("INSERT INTO chunks VALUES (?, ?)", (id, chunk))?;
    }
    Ok(new)
}

/// Copies what can still be read of who wrote the entries, and corrects it by what is remembered.
fn carry_writers_over(damaged: &Connection, new: &Connection, tail: &Tail) -> rusqlite::Result<()> {
    let put = |table: &str, position: Position, writer: u64| {
        let mut put = new.prepare_cached(&format!("REPLACE INTO {table} VALUES (?, ?)"))?;
        put.execute([position.0 as i64, writer as i64])
    };
    for table in ["writers", "hashes"] {
        let mut rows = Vec::new();
        if read_into(&mut rows, damaged, table).is_err() && table == "writers" {
            // The last writer that was read must not pass for that of all the later entries.
            let first = tail.marks.iter().all(|(_, is_recorded)| *is_recorded).then_some(0);
            let lost_from = rows.last().map(|(position, _)| position.saturating_add(1)).or(first);
            rows.extend(lost_from.map(|position| (position, LOST_WRITER)));
        }
        for (position, writer) in rows.into_iter().filter(|row| row.0 <= tail.note.last.position.0)
        {
            put(table, Position(position), writer)?;
        }
    }
    for &(mark, is_recorded) in &tail.marks {
        if writer_at(new, mark.position)? != Some(mark.writer) {
            put(if is_recorded { "writers" } else { "hashes" }, mark.position, mark.writer)?;
        }
    }
    let (last, asked_for) = (tail.note.last, tail.note.asked_for);
    if asked_for.position < last.position && note_of(new, last)? != tail.note {
        put("writers", Position(asked_for.position.0 + 1), last.writer)?;
    }
    Ok(())
}

fn read_into(rows: &mut Vec<(u64, u64)>, from: &Connection, table: &str) -> rusqlite::Result<()> {
    let mut all = from.prepare(&format!("SELECT * FROM {table} ORDER BY position"))?;
    for row in all.query_map([], |row| <(i64, i64)>::try_from(row))? {
        rows.push(row.map(|(position, writer)| (position as u64, writer as u64))?);
    }
    Ok(())
}

/// Gives the ledger's file a second name, in the folder `ledger.damaged` beside it.
fn set_aside(path: &Path) -> io::Result<()> {
    let [ledger, _] = real_paths(path);
    let folder = ledger.with_extension("damaged");
    if !folder.is_dir() {
        Access::like(&ledger).create_folder(&folder)?;
    }
    let kept = folder.join(format!("{}.sqlite", fresh_id()));
    // Some file systems have no hard links.
    let linked = fs::hard_link(&ledger, &kept).or_else(|_| fs::copy(&ledger, &kept).map(drop));
    linked.inspect_err(|_| _ = fs::remove_file(&kept))?;
    File::open(folder)?.sync_all()
}
