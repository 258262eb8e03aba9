//! Appending an entry at most once, however many copies of its transaction are sent.
//!
//! Once the transaction's tests have failed, they fail for ever: the head only rises, a claim never
//! gets its revision back, and the entry's key stays taken until the head has left its shelf far
//! behind. So the first answer to any copy stops all of them, and no fence has to be written. That
//! answer also shows whether another copy got in first, unless the shelf has since been trimmed.

use std::cmp::Ordering::{Greater, Less};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use skyweave_error::{Error, Result};
use tokio::time::Instant;

use super::EtcdLog;
use super::blob::{Haste, Upload};
use super::keys::SLACK;
use super::members::{Answered, Unanswered, deadline};
use super::protocol::{Operation, Range, Test, Transaction};
use super::values::{Body, Manifest};
use crate::{Log, Position, WriteError};

/// Bounds the size of a page of entries.
const MOST_INLINE_BYTES: usize = 64 << 10;
/// A head that was seen longer ago than this may be on a trimmed shelf, where a hedged append
/// would end in needless doubt.
const HEAD_KEEPS_FOR: Duration = Duration::from_secs(10);

impl EtcdLog {
    pub(super) async fn append_once(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        let (body, upload) = self.prepare(&entry).await.map_err(WriteError::Refused)?;
        let (name, last_try) = (self.new_name(), deadline());
        // Each shelf gets the full time, so that giving up on a busy ledger leaves no doubt.
        while Instant::now() < last_try {
            let shelf = self.head.load(Relaxed);
            let mut transaction = self.filing(shelf, &name, &body);
            if let Some(upload) = &upload {
                upload.publish_in(&mut transaction);
            }
            let Answered { answer, others_in_doubt } =
                self.members.transact_by(deadline(), &transaction).await.map_err(unsettled)?;
            let head = answer.revision_in(0);
            if answer.passed {
                self.see_head(answer.revision);
                if upload.is_none() {
                    self.recent.lock().remember(Position(head), Position(answer.revision), entry);
                }
                return Ok(Position(answer.revision));
            }
            self.see_head(head);
            if let Some(filed) = answer.first(1) {
                return Ok(Position(filed.revision));
            }
            if head < shelf {
                // What a ledger that forgets will do with the other copies cannot be known.
                return Err(WriteError::InDoubt(Error::Unavailable(format!(
                    "the ledger has gone back from position {shelf} to {head}; restore its newest copy"
                ))));
            }
            let is_intact = Manifest::decode(answer.first(2)).is_ok_and(|it| it.floor <= shelf);
            if others_in_doubt && !is_intact {
                let cause = "the ledger was folded while an answer was lost";
                return Err(WriteError::InDoubt(Error::Unavailable(cause.into())));
            }
            if head < shelf + SLACK {
                // The shelf was good, so the claim is gone.
                break;
            }
        }
        Err(WriteError::Refused(overtaken()))
    }

    /// Does all that comes before the entry is filed, none of which can put it in the log. Gives
    /// the value to file, and the blob that it names if the entry is large.
    async fn prepare(&self, entry: &[u8]) -> Result<(Vec<u8>, Option<Upload>)> {
        let (body, upload) = if entry.len() <= MOST_INLINE_BYTES {
            (Body::Inline(entry).encode()?, None)
        } else {
            let upload = self.upload(entry, Haste::OF_AN_ENTRY).await?.ok_or_else(overtaken)?;
            (Body::Blob(upload.blob.clone()).encode()?, Some(upload))
        };
        // A member that is paused, cut off or still starting keeps what it is sent and says nothing.
        // So while the quorum is missed a pin goes first, whose fate does not matter.
        if self.members.is_quorum_missed() {
            self.pin().await?;
        }
        if self.head_seen.lock().is_none_or(|seen| seen.elapsed() > HEAD_KEEPS_FOR) {
            let found = self.members.read(&[Range::key(&self.keys.head())], 0).await?;
            self.see_head(found.revision_in(0));
        }
        Ok((body, upload))
    }

    fn filing(&self, shelf: u64, name: &str, body: &[u8]) -> Transaction {
        let (head, entry) = (self.keys.head(), self.keys.entry(shelf, name));
        Transaction {
            tests: vec![
                Test::written_at(&entry, 0),
                Test { key: head.clone(), order: Greater, revision: shelf as i64 - 1 },
                Test { key: head.clone(), order: Less, revision: (shelf + SLACK) as i64 },
            ],
            otherwise: vec![
                Operation::get(&head),
                Operation::Get(Range::key(&entry).without_values()),
                Operation::get(&self.keys.manifest()),
            ],
            then: vec![
                Operation::get(&head),
                Operation::touch(&head),
                Operation::Put { key: entry, value: body.into() },
            ],
        }
    }
}

fn unsettled(Unanswered { error, in_doubt }: Unanswered) -> WriteError {
    if in_doubt { WriteError::InDoubt(error) } else { WriteError::Refused(error) }
}

fn overtaken() -> Error {
    Error::Unavailable("the ledger kept overtaking an append; try again".into())
}
