//! Dividing a load among the processes that send it, and putting their records together again.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_error::{Result, invalid};

use super::plan::{Part, Plan};
use super::playing::Played;
use crate::digest::Digest;

/// One process's share of a load.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// Which process it is, of how many.
    pub sender: skyweave_client::Part,
    /// The Unix time at which all of them start. One that is alone may start at once.
    pub start_at: Option<Duration>,
}

impl Default for Share {
    fn default() -> Self {
        Self { sender: skyweave_client::Part { index: 0, count: 1 }, start_at: None }
    }
}

impl Plan {
    /// Which of so many `senders` has each part. A detector keeps to one.
    pub(super) fn senders_of_parts(&self, senders: u32) -> impl Iterator<Item = (usize, &Part)> {
        let is_by_detector = self.connections() > 1;
        self.parts.iter().enumerate().map(move |(place, part)| {
            (if is_by_detector { part.connection } else { place } % senders as usize, part)
        })
    }

    /// What the senders saw between them. The cluster's costs and memory are as the first saw them.
    pub(super) fn join(&self, mut shares: Vec<Played>) -> Result<Played> {
        let misfit =
            || invalid!("give one record from each sender of one run, and the options of that run");
        shares.sort_by_key(|played| played.share.sender.index);
        let start_at = shares.first().ok_or_else(misfit)?.share.start_at;
        let count = shares.len() as u32;
        let fits = |(index, played): (u32, &Played)| {
            let sender = skyweave_client::Part { index, count };
            played.share == Share { sender, start_at } && played.load == self.name()
        };
        if !(0..).zip(&shares).all(fits) {
            return Err(misfit());
        }
        let mut each = Vec::from_iter(shares.iter_mut().map(|played| played.parts.drain(..)));
        let parts = self.senders_of_parts(count).map(|(sender, _)| each[sender].next());
        let parts = parts.collect::<Option<_>>().ok_or_else(misfit)?;
        drop(each);
        let asked = |place: usize| shares[place % shares.len()].questions.get(place / shares.len());
        let questions = (0..self.questions.len()).map(|place| asked(place).cloned());
        let questions = questions.collect::<Option<_>>().ok_or_else(misfit)?;
        let stored = shares.iter().try_fold(Digest::default(), |mut sum, played| {
            sum += played.stored.clone()?;
            Ok(sum)
        });
        let sender_cpu_seconds = shares.iter().map(|played| played.sender_cpu_seconds).sum();
        Ok(Played { parts, questions, stored, sender_cpu_seconds, ..shares.swap_remove(0) })
    }

    /// Two plans with the same name make the same calls.
    pub(super) fn name(&self) -> String {
        format!("{:?}", self.pipeline)
    }
}
