//! Reading the lists in a stranger's question.
//!
//! An empty name is one byte of a message and 24 of memory, so a list of millions of them would
//! take far more than its message is charged. It is refused before it has been read whole.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::{Match, MatchList};

/// Far more than any question may have, so that one with a few too many is told why.
const MOST_ITEMS: usize = 1 << 17;

/// For `#[serde(deserialize_with)]`.
pub fn bounded<'de, D: Deserializer<'de>, Item: Deserialize<'de>>(
    from: D,
) -> Result<Vec<Item>, D::Error> {
    from.deserialize_seq(Bounded(|_| 1))
}

/// The same for a list of matches, all of whose names and conditions count together.
pub fn bounded_matches<'de, D: Deserializer<'de>>(from: D) -> Result<MatchList, D::Error> {
    from.deserialize_seq(Bounded(|wanted: &Match| wanted.texts().count())).map(MatchList::from)
}

/// Its function says how many items one element counts as.
struct Bounded<Item>(fn(&Item) -> usize);

impl<'de, Item: Deserialize<'de>> Visitor<'de> for Bounded<Item> {
    type Value = Vec<Item>;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "a list of at most {MOST_ITEMS} items")
    }

    fn visit_seq<List: SeqAccess<'de>>(self, mut list: List) -> Result<Vec<Item>, List::Error> {
        let (mut items, mut count) = (Vec::new(), 0);
        while let Some(item) = list.next_element()? {
            count += self.0(&item);
            if count > MOST_ITEMS {
                return Err(Error::invalid_length(MOST_ITEMS + 1, &self));
            }
            items.push(item);
        }
        Ok(items)
    }
}
