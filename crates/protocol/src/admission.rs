//! What senders and gateways share so that a backlog makes no batch cost more.
//!
//! A batch is cheap when it is stored together with its neighbours on the sky. So wherever batches
//! wait, in a sender or in a gateway, they wait in a [`Line`], which lets a field's batches go together.
//! See journal/0810-one-admission.md.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_sky::Cell;

use crate::{Priority, RelayReason};

/// A cell of this order is about 15 degrees wide, so most of a telescope's fields lie in one.
const ORDER_OF_A_FIELD: u8 = 2;

/// Senders are to keep as many live batches under way as are stored in this time.
pub const TIME_TO_STORE: Duration = Duration::from_millis(700);

/// What each receipt is to add to its sender's window, if so many batches are `present` and so many
/// `wanted`. A receipt is old news when it comes, so one round of them goes only half of the way.
pub fn widening(present: f32, wanted: f32) -> f32 {
    (wanted / present - 1.0) / 2.0
}

/// A part of the sky whose batches are let in together, and share groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Field(Cell);

impl Field {
    /// The one that `cell` begins in.
    pub fn of(cell: Cell) -> Self {
        Self(Cell::containing(cell.keys().start, ORDER_OF_A_FIELD))
    }
}

/// What a gateway knows of a batch before it has read a row. It decides only when the batch is let
/// in, and a sender who gets it wrong has no more than its user's share.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Hints {
    /// The size of its rows, or 0 if that is not known.
    pub bytes: u64,
    /// Where a small batch is.
    pub patch: Option<Cell>,
    /// Its sender is behind, so it takes the places of bulk loads, and not those of live visits.
    pub is_backlog: bool,
    /// How long it would rather wait at this gateway than be refused. Without this, that is brief.
    pub may_wait: Option<Duration>,
    /// How busy its sender's other gateways are on average. Without this, it is never [turned away](crate::turned_away).
    #[serde(default)]
    pub others_busy_percent: Option<u8>,
    /// How many such batches its connection may have under way, or 0 if that is not known.
    #[serde(default)]
    pub window: u16,
    /// Why it does not go straight to the nodes, if it is a visit that might have. This is only counted.
    #[serde(default)]
    pub relay_reason: Option<RelayReason>,
}

impl Hints {
    /// Whose places and groups the batch shares: those of live visits, or those of loads and backlogs.
    pub fn priority(self) -> Priority {
        if self.is_backlog { Priority::Low } else { Priority::current() }
    }
}

/// Items that wait, oldest first, except that each takes later ones of its field along.
pub struct Line<Item> {
    /// None of these is empty. The first takes no more items once it has begun to leave.
    runs: VecDeque<(Option<Field>, VecDeque<Item>)>,
    longest_run: usize,
    length: usize,
}

impl<Item> Line<Item> {
    /// One in which no more than `longest_run` items of a field go before the next field's turn.
    pub fn new(longest_run: usize) -> Self {
        Self { runs: VecDeque::new(), longest_run, length: 0 }
    }

    /// How many items wait.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Whether none does.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Adds an item. One with no field takes none along.
    pub fn push(&mut self, field: Option<Field>, item: Item) {
        self.length += 1;
        let last = field.and_then(|_| self.runs.iter_mut().rfind(|(other, _)| *other == field));
        match last.filter(|(_, run)| run.len() < self.longest_run) {
            Some((_, run)) => run.push_back(item),
            None => self.runs.push_back((field, [item].into())),
        }
    }

    /// Puts an item before all the others.
    pub fn push_front(&mut self, item: Item) {
        self.length += 1;
        self.runs.push_front((None, [item].into()));
    }

    /// The item whose turn is next.
    pub fn first(&self) -> Option<&Item> {
        self.runs.front()?.1.front()
    }

    /// Takes that item.
    pub fn pop(&mut self) -> Option<Item> {
        let (field, run) = self.runs.front_mut()?;
        (*field, self.length) = (None, self.length - 1);
        let item = run.pop_front();
        self.runs.pop_front_if(|(_, run)| run.is_empty());
        item
    }

    /// Takes the item that `is_meant`, out of its turn. The latest are found soonest.
    pub fn remove(&mut self, is_meant: impl Fn(&Item) -> bool) -> Option<Item> {
        let mut runs = self.runs.iter().enumerate().rev();
        let (number, at) =
            runs.find_map(|(number, (_, run))| Some((number, run.iter().rposition(&is_meant)?)))?;
        let item = self.runs[number].1.remove(at);
        self.length -= 1;
        if self.runs[number].1.is_empty() {
            self.runs.remove(number);
        }
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a field, but for the dot, which has none.
    fn push_all(line: &mut Line<char>, letters: &str) {
        for letter in letters.chars() {
            let cell = Cell::new(ORDER_OF_A_FIELD, letter as u64).unwrap();
            line.push((letter != '.').then(|| Field::of(cell)), letter);
        }
    }

    fn rest_of(mut line: Line<char>) -> String {
        std::iter::from_fn(|| line.pop()).collect()
    }

    #[test]
    fn the_oldest_item_takes_a_few_of_its_field_along() {
        let mut line = Line::new(3);
        push_all(&mut line, "ab.ab.abac");
        assert_eq!(rest_of(line), "aaabbb..ac");
    }

    #[test]
    fn a_field_that_keeps_coming_does_not_keep_its_turn() {
        let mut line = Line::new(100);
        push_all(&mut line, "aabc");
        assert_eq!((line.pop(), line.remove(|item| *item == 'c')), (Some('a'), Some('c')));
        push_all(&mut line, "aa");
        assert_eq!(rest_of(line), "abaa");
    }
}
