//! Appending an entry at most once, however many copies of its transaction are sent.
//!
//! Once the transaction's tests have failed, they fail for ever: the head only rises, a claim never
//! gets its revision back, and the entry's key stays taken until the head has left its shelf far
//! behind. So the first answer to any copy stops all of them, and no fence has to be written. That
//! answer also shows whether another copy got in first, unless the shelf has since been trimmed.
//! So a copy goes to each of two members, and both must say the same of where the entry is.
//!
//! The appends of one handle take turns, a few at a time. A crowd that was sent at once would
//! overtake itself, and its hedged copies would bury a ledger that was already slow.

use std::cmp::Ordering::{Greater, Less};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use skyweave_error::{Error, Result};
use tokio::sync::SemaphorePermit;
use tokio::time::Instant;

use super::blob::{Haste, Upload};
use super::keys::SLACK;
use super::members::{Unanswered, deadline};
use super::protocol::{Answer, Operation, Range, Test, Transaction};
use super::values::{Body, Manifest};
use super::{EtcdLog, lower_head};
use crate::{Position, WriteError};

/// How many of a handle's appends are with the members at once. It is a small part of [`SLACK`].
pub(super) const TURNS: usize = 16;
/// Bounds the size of a page of entries.
const MOST_INLINE_BYTES: usize = 64 << 10;
/// A head that was seen longer ago than this may be on a trimmed shelf, where a hedged append
/// would end in needless doubt.
const HEAD_KEEPS_FOR: Duration = Duration::from_secs(10);

impl EtcdLog {
    pub(super) async fn append_once(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        let (body, upload) = self.prepare(&entry).await.map_err(WriteError::Refused)?;
        let _turn = self.take_turn().await.map_err(WriteError::Refused)?;
        let (name, last_try) = (self.new_name(), deadline());
        // Each shelf gets the full time, so that giving up on a busy ledger leaves no doubt.
        while Instant::now() < last_try {
            let shelf = self.head.load(Relaxed);
            let mut transaction = self.filing(shelf, &name, &body);
            if let Some(upload) = &upload {
                upload.publish_in(&mut transaction);
            }
            let agreement = |one: &Answer, other: &Answer| filed_at(one) == filed_at(other);
            let sent = self.members.transact_by(deadline(), &transaction, Some(agreement));
            let answered = sent.await.map_err(unsettled)?;
            if let Some(position) = filed_at(&answered.answer) {
                self.see_head(position.0);
                return Ok(position);
            }
            let head = lower_head(&answered);
            self.see_head(head);
            if head < shelf {
                // What a ledger that forgets will do with the other copies cannot be known.
                return Err(WriteError::InDoubt(Error::Unavailable(format!(
                    "the ledger has gone back from position {shelf} to {head}; restore its newest copy"
                ))));
            }
            let is_intact = |answer: &Answer| {
                Manifest::decode(answer.first(2)).is_ok_and(|it| it.floor <= shelf)
            };
            if answered.others_in_doubt && !answered.both().all(is_intact) {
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

    /// Gives the value to file, and the blob that it names if the entry is large. Nothing that is
    /// done here can put the entry in the log.
    async fn prepare(&self, entry: &[u8]) -> Result<(Vec<u8>, Option<Upload>)> {
        if entry.len() <= MOST_INLINE_BYTES {
            return Ok((Body::Inline(entry).encode()?, None));
        }
        let upload = self.upload(entry, Haste::OF_AN_ENTRY).await?.ok_or_else(overtaken)?;
        Ok((Body::Blob(upload.blob.clone()).encode()?, Some(upload)))
    }

    /// Waits for as long as the appends ahead are being answered. If they are not, the wait counts
    /// against this one's own patience, so a long queue is refused as soon as a short one.
    async fn take_turn(&self) -> Result<SemaphorePermit<'_>> {
        let patience = deadline();
        let turn = self.turns.acquire().await.map_err(Error::internal)?;
        if self.members.is_quorum_missed() {
            // A member that is paused, cut off or still starting keeps what it is sent and says
            // nothing. So a pin goes first, whose fate does not matter.
            self.pin_by(patience).await?;
        } else if self.head_seen.lock().is_none_or(|seen| seen.elapsed() > HEAD_KEEPS_FOR) {
            self.pin_by(deadline()).await?;
        }
        Ok(turn)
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
            then: vec![Operation::touch(&head), Operation::Put { key: entry, value: body.into() }],
        }
    }
}

/// Where the entry is, by one answer to its filing: this copy put it there, or an earlier one had.
fn filed_at(answer: &Answer) -> Option<Position> {
    let earlier = answer.first(1).map(|filed| filed.revision);
    answer.passed.then_some(answer.revision).or(earlier).map(Position)
}

fn unsettled(Unanswered { error, in_doubt }: Unanswered) -> WriteError {
    if in_doubt { WriteError::InDoubt(error) } else { WriteError::Refused(error) }
}

fn overtaken() -> Error {
    Error::Unavailable("the ledger kept overtaking an append; try again".into())
}
