//! The entries that came back with appends and pins, so that reading them takes no further call.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::protocol::{Page, Wanted};

/// A client that appends and does not read stops asking for entries when it holds this much.
const MOST_BYTES: usize = 4 << 20;

/// Calls that overlap each bring back the same entries. So once the leader has been short of bytes, a
/// client gets entries only by reading them, which sends each once, and this long passes before it asks again.
const SPARING_FOR: Duration = Duration::from_secs(5);

/// All the entries between two positions. It begins where the client's last read ended.
#[derive(Default)]
pub(super) struct Window {
    /// It is 0 until there has been a read.
    after: u64,
    through: u64,
    entries: VecDeque<(u64, Bytes)>,
    bytes: usize,
    last_refused: Option<Instant>,
}

impl Window {
    pub(super) fn wanted(&self) -> Wanted {
        let has_room = self.after > 0 && self.bytes < MOST_BYTES;
        if has_room && !self.is_sparing() { Wanted::After(self.through) } else { Wanted::Nothing }
    }

    /// Notes that an answer has left out the entries that were wanted.
    pub(super) fn note_refusal(&mut self) {
        self.last_refused = Some(Instant::now());
    }

    fn is_sparing(&self) -> bool {
        self.last_refused.is_some_and(|at| at.elapsed() < SPARING_FOR)
    }

    /// Takes in a page that was `wanted`, up to the first entry whose pieces would have to be fetched.
    pub(super) fn extend(&mut self, wanted: Wanted, page: Page) {
        if !matches!(wanted, Wanted::After(after) if after <= self.through) {
            return;
        }
        for value in page.entries {
            if !value.pieces.is_empty() && value.position > self.through {
                return;
            } else if value.position > self.through {
                (self.through, self.bytes) = (value.position, self.bytes + 32 + value.data.len());
                self.entries.push_back((value.position, value.data));
            }
        }
        self.through = self.through.max(page.through);
    }

    /// The first of the entries between two positions, and the position that they reach.
    pub(super) fn read(&self, after: u64, through: u64) -> (Vec<(u64, Vec<u8>)>, u64) {
        if self.after == 0 || after < self.after {
            return (Vec::new(), after);
        }
        let between = self.entries.iter().take_while(|(position, _)| *position <= through);
        let between = between.filter(|(position, _)| *position > after);
        let entries = between.map(|(position, entry)| (*position, entry.to_vec())).collect();
        (entries, through.min(self.through).max(after))
    }

    /// Notes that the client has read through this position.
    pub(super) fn advance(&mut self, position: u64) {
        while let Some((_, entry)) = self.entries.pop_front_if(|(first, _)| *first <= position) {
            self.bytes -= 32 + entry.len();
        }
        (self.after, self.through) = (self.after.max(position), self.through.max(position));
    }
}
