//! Dividing a load among the processes that send it, and putting their records together again.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_error::{Result, invalid};

use super::plan::{Part, Plan};
use super::record::{Played, ReadBack};
use super::shape::Sender;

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
        let is_by_detector = matches!(self.pipeline.sender, Sender::Camera | Sender::Array);
        self.parts.iter().enumerate().map(move |(place, part)| {
            (if is_by_detector { part.connection } else { place } % senders as usize, part)
        })
    }

    /// The parts that one sender has, in the order in which they are due.
    pub(super) fn parts_of(&self, Share { sender, .. }: Share) -> Vec<&Part> {
        let all = self.senders_of_parts(sender.count);
        all.filter(|(index, _)| *index == sender.index as usize).map(|(_, part)| part).collect()
    }

    /// The connections that one sender needs, by their numbers, with the name of each one's user.
    pub fn connections(&self, share: Share) -> BTreeMap<usize, String> {
        let parts = self.parts_of(share).into_iter();
        let users =
            BTreeMap::from_iter(parts.map(|part| (part.connection, self.user_of(part.field))));
        let name =
            |user| if user == 0 { "telescope".into() } else { format!("telescope-{}", user + 1) };
        users.into_iter().map(|(connection, user)| (connection, name(user))).collect()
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
        let stored = shares.iter().map(|played| played.stored.clone()).reduce(ReadBack::and);
        let stored = stored.ok_or_else(misfit)?;
        let sender_cpu_seconds = shares.iter().map(|played| played.sender_cpu_seconds).sum();
        Ok(Played { parts, questions, stored, sender_cpu_seconds, ..shares.swap_remove(0) })
    }

    /// Two plans with the same name make the same calls.
    pub(super) fn name(&self) -> String {
        format!("{:?}", self.pipeline)
    }
}
