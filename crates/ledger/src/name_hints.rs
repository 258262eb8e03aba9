//! Finding a catalog by its name without going through all the others.
//!
//! Every gateway does so a dozen times for each batch of every sender. So a thread remembers which
//! catalog it last found under each name. That is only a hint, which is checked against the state at hand.

use std::cell::Cell;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Catalog, Catalogs, OwnerId};

const HINTS: usize = 1024;

thread_local! {
    static LAST_FOUND: [Cell<u64>; HINTS] = const { [const { Cell::new(0) }; HINTS] };
}

/// What a name is given for.
#[derive(Clone, Copy)]
pub(crate) enum Sought {
    Catalog,
    Companion,
}

impl Catalogs {
    /// The catalog that `is_it`, if any is. No version has two of one name, and so no more than one may be.
    pub(crate) fn find_named(
        &self,
        (sought, name): (Sought, &str),
        is_it: impl Fn(&&Catalog) -> bool,
    ) -> Option<&Catalog> {
        let place = xxh3_64_with_seed(name.as_bytes(), sought as u64) as usize % HINTS;
        let hint = OwnerId(LAST_FOUND.with(|hints| hints[place].get()));
        if let Some(found) = self.by_creation.get(&hint).filter(&is_it) {
            debug_assert_eq!(self.kept().find(&is_it).map(Catalog::id), Some(hint));
            return Some(found);
        }
        let (id, found) = self.by_creation.iter().find(|(_, catalog)| is_it(catalog))?;
        LAST_FOUND.with(|hints| hints[place].set(id.0));
        Some(found)
    }
}
