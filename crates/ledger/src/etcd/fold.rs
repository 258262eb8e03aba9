//! Publishing a checkpoint, and deleting what it makes needless.
//!
//! Nothing is deleted but on the word of a manifest that is already in force, and what one manifest
//! gives up, every later one does. So folds may race, and the next finishes one that was cut off.

use futures::future::try_join_all;
use skyweave_error::{Error, Result};

use super::EtcdLog;
use super::blob::{Haste, name_in};
use super::keys::SLACK;
use super::members::{deadline, have_same_pages};
use super::protocol::{Operation, Pair, Range, Test, Transaction, successor};
use super::values::Manifest;
use crate::Checkpoint;

/// etcd loads whatever it deletes, and commits wait meanwhile, so deletions go in small steps.
const ENTRIES_A_STEP: u64 = 256;
const CHUNKS_A_STEP: u64 = 16;
/// One at a time, a sweep falls behind many appenders, and each fold takes longer than the last.
const BLOBS_AT_ONCE: usize = 30;

impl EtcdLog {
    pub(super) async fn newest_manifest(&self) -> Result<Manifest> {
        let found = self.read_newest(&self.keys.manifest(), deadline(), have_same_pages).await?;
        Manifest::decode(found.answer.first(0))
    }

    /// Returns a manifest in force that is at least as new as `checkpoint`.
    pub(super) async fn publish(&self, checkpoint: &Checkpoint) -> Result<Manifest> {
        let (key, position) = (self.keys.manifest(), checkpoint.position);
        let mut current = self.newest_manifest().await?;
        if current.position >= position {
            return Ok(current);
        }
        // A claim is newer than its checkpoint, so only a newer checkpoint can revoke it.
        let Some(upload) = self.upload(&checkpoint.state, Haste::OF_A_CHECKPOINT).await? else {
            return self.newest_manifest().await;
        };
        while current.position < position {
            // No later entry is on a shelf this far below an earlier one, or can still land there.
            let floor = self.last_entry_through(current.position).await?.0.saturating_sub(SLACK);
            let next = Manifest {
                position,
                state: upload.blob.clone(),
                trimmed: current.position,
                floor: floor.max(current.floor),
                revision: 0,
            };
            let put = Operation::Put { key: key.clone(), value: next.encode()? };
            let mut swap = Transaction {
                tests: vec![Test::written_at(&key, current.revision)],
                then: vec![put, Operation::get(&key)],
                otherwise: vec![Operation::get(&key)],
            };
            upload.publish_in(&mut swap);
            let swapped =
                self.members.transact_by(deadline(), &swap, Some(have_same_pages)).await?;
            let found = Manifest::decode(swapped.answer.first(0))?;
            if found.position <= current.position {
                return Err(Error::Unavailable(
                    "the ledger has gone back during a fold; restore its newest copy".into(),
                ));
            }
            current = found;
        }
        Ok(current)
    }

    /// Deletes the entries and blobs that `manifest` has given up.
    pub(super) async fn sweep(&self, manifest: &Manifest) -> Result<()> {
        let mut reached = manifest.revision;
        if manifest.floor > 0 {
            let shelves = Range::between(self.keys.shelf(0), self.keys.shelf(manifest.floor));
            self.clear(shelves, ENTRIES_A_STEP, reached).await?;
        }
        // No key is as old as revision 1.
        let claims = self.list(&self.keys.claims(), manifest.trimmed.0.max(1), reached).await?;
        for claims in claims.chunks(BLOBS_AT_ONCE) {
            let revisions = try_join_all(claims.iter().map(|claim| self.revoke(claim))).await?;
            reached = revisions.into_iter().fold(reached, u64::max);
        }
        let revoked = self.list(&self.keys.revoked(), reached, reached).await?;
        for revoked in revoked.chunks(BLOBS_AT_ONCE) {
            try_join_all(revoked.iter().map(|revoked| self.erase(revoked))).await?;
        }
        Ok(())
    }

    /// Revokes a claim unless it has been rewritten, and returns a revision that shows the outcome.
    async fn revoke(&self, claim: &Pair) -> Result<u64> {
        let name = name_in(claim);
        let mut revoke = self.deletion(Operation::delete(&claim.key));
        revoke.tests.push(Test::written_at(&claim.key, claim.revision));
        revoke.then.push(Operation::Put { key: self.keys.revoked() + &name, value: name.into() });
        Ok(self.members.transact(&revoke).await?.revision)
    }

    async fn erase(&self, revoked: &Pair) -> Result<()> {
        let chunks = Range::within(&self.keys.chunks(&name_in(revoked)));
        self.clear(chunks, CHUNKS_A_STEP, revoked.revision).await?;
        self.members.transact(&self.deletion(Operation::delete(&revoked.key))).await.map(drop)
    }

    async fn list(&self, folder: &str, written_by: u64, reached: u64) -> Result<Vec<Pair>> {
        let range = Range::within(folder).written_by(written_by);
        Ok(self.members.read(&[range], reached).await?.into_first_page().pairs)
    }

    /// Empties a range to which nothing has been added since the revision `closed`.
    ///
    /// One member's word will do for the steps, since none of them can leave the range.
    async fn clear(&self, range: Range, keys_a_step: u64, closed: u64) -> Result<()> {
        let mut rest = [Range { limit: Some(keys_a_step), ..range.without_values() }];
        while let Some(last) =
            self.members.read_with(&rest, closed, None).await?.into_first_page().pairs.pop()
        {
            let is_within = rest[0].start <= last.key && last.key < rest[0].end;
            let end = if is_within { successor(&last.key) } else { rest[0].end.clone() };
            let start = std::mem::replace(&mut rest[0].start, end.clone());
            self.members.transact(&self.deletion(Operation::Delete { start, end })).await?;
        }
        Ok(())
    }

    /// If the newest revision holds nothing but deletions, a member that crashes while compacting
    /// it comes back at an older one (etcd#17780). So every deletion also writes a key.
    fn deletion(&self, delete: Operation) -> Transaction {
        let then = vec![delete, Operation::touch(&self.keys.pin())];
        Transaction { then, ..Transaction::default() }
    }
}
