//! Storing a checkpoint in an embedded ledger, a chunk at a time, so that appends can go on meanwhile.

use std::time::{Duration, Instant};

use rusqlite::Connection;
use rusqlite::TransactionBehavior::Immediate;
use skyweave_error::Result;
use xxhash_rust::xxh3::Xxh3;

use super::EmbeddedLog;
use super::files::Intent::Write;
use super::tables::{CHUNK_BYTES, newest};
use crate::{Checkpoint, Position};

/// The longest that SQLite waits between two tries at a lock.
const LONGEST_REST: Duration = Duration::from_millis(100);

impl EmbeddedLog {
    pub(super) async fn store(&self, Checkpoint { position, state }: Checkpoint) -> Result<()> {
        let begin = self.with(Write, move |_, connection| {
            let transaction = connection.transaction_with_behavior(Immediate)?;
            if newest(&transaction)?.position >= position {
                return Ok(None);
            }
            transaction
                .execute("INSERT INTO checkpoints (position) VALUES (?)", [position.0 as i64])?;
            let id = transaction.last_insert_rowid();
            transaction.commit()?;
            Ok(Some(id))
        });
        let Some(id) = begin.await? else { return Ok(()) };
        let finished = self.finish_checkpoint(id, position, &state).await;
        if finished.is_err() {
            let abandon = "DELETE FROM checkpoints WHERE id = ? AND checksum IS NULL";
            let _ = self.with(Write, move |_, ledger| Ok(ledger.execute(abandon, [id])?)).await;
        }
        finished
    }

    async fn finish_checkpoint(&self, id: i64, position: Position, state: &[u8]) -> Result<()> {
        let mut checksum = Xxh3::new();
        for chunk in state.chunks(CHUNK_BYTES).map(<[u8]>::to_vec) {
            checksum.update(&chunk);
            let insert = "INSERT INTO chunks VALUES (?, ?)";
            self.giving_way(move |connection| connection.execute(insert, (id, &chunk))).await?;
        }
        let checksum = checksum.digest() as i64;
        let finish = self.with(Write, move |_, connection| {
            let transaction = connection.transaction_with_behavior(Immediate)?;
            let previous = newest(&transaction)?.position.0 as i64;
            // A rival as new that finished first has deleted our row.
            let publish = "UPDATE checkpoints SET trimmed = ?, checksum = ? WHERE id = ?";
            if transaction.execute(publish, (previous, checksum, id))? > 0 {
                let outdone = "DELETE FROM checkpoints WHERE position <= ? AND id != ?";
                transaction.execute(outdone, (position.0 as i64, id))?;
                transaction.execute("DELETE FROM log WHERE position <= ?", [previous])?;
            }
            Ok(transaction.commit()?)
        });
        finish.await?;
        // A spare that is not begun again is only longer, and the next check tries once more.
        let begin_spare_again = self.with(Write, |files, connection| {
            let unchanging = connection.transaction_with_behavior(Immediate)?;
            let (head, _) = files.head(&unchanging)?;
            files.spare.as_ref().map(|spare| spare.write_anew(&unchanging, head)).transpose()
        });
        begin_spare_again.await.map(drop)
    }

    /// Deletes the chunks of checkpoints that were outdone or abandoned.
    pub(super) async fn delete_orphans(&self) -> Result<()> {
        let one_orphan = "DELETE FROM chunks WHERE rowid =
            (SELECT rowid FROM chunks WHERE checkpoint NOT IN (SELECT id FROM checkpoints))";
        while self.giving_way(|connection| connection.execute(one_orphan, [])).await? > 0 {}
        Ok(())
    }

    /// Works, and then rests for twice as long. Other processes only poll for the lock, and would
    /// never find it free between one chunk and the next.
    async fn giving_way(
        &self,
        work: impl Fn(&Connection) -> rusqlite::Result<usize> + Send + 'static,
    ) -> Result<usize> {
        let began = Instant::now();
        let done = self.with(Write, move |_, connection| Ok(work(connection)?)).await?;
        tokio::time::sleep((2 * began.elapsed()).min(LONGEST_REST)).await;
        Ok(done)
    }
}
