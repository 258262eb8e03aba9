//! Finding the candidates around one key after another in sorted keys.

use std::ops::{ControlFlow, Range};

use crate::Key;
use crate::reach::Reach;
use crate::window::seek;

/// Sorted keys, and where in them the last search began. Searches are quickest in order of key.
pub(super) struct Sweep<'a> {
    keys: &'a [Key],
    cursor: usize,
}

impl<'a> Sweep<'a> {
    pub(super) fn new(keys: &'a [Key]) -> Self {
        Self { keys, cursor: 0 }
    }

    /// Visits every row that may be within `reach` of `key`, each once.
    #[inline]
    pub(super) fn candidates(
        &mut self,
        key: Key,
        reach: Reach,
        mut visit: impl FnMut(usize) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        reach.windows(key, |window| {
            self.cursor = seek(self.keys, self.cursor, window.low);
            window.scan(self.keys, self.cursor, &mut visit)
        })
    }

    /// Up to `rows` rows on either side of `key` in the sort order. Most are near it on the sky.
    pub(super) fn rows_around(&mut self, key: Key, rows: usize) -> Range<usize> {
        self.cursor = seek(self.keys, self.cursor, key);
        self.cursor.saturating_sub(rows)..self.keys.len().min(self.cursor + rows)
    }
}
