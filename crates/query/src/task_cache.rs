//! The tasks that a process has used lately.
//!
//! A night's batches ask for the same tables thousands of times, and making a task can cost more
//! than answering it.

use std::hash::Hash;
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use skyweave_batch::heading_bytes;

use crate::{Binding, Task};

const MOST_BYTES: u64 = 64 << 20;
const USUAL_TASKS: usize = 256;

/// A compiled condition takes about so many times its text, and a task so much besides.
const BYTES_PER_LETTER: usize = 64;
const BYTES_PER_TASK: usize = 4096;

/// Tasks by key, in bounded memory.
pub struct TaskCache<Key>(Cache<Key, Arc<Task>, BySize>);

#[derive(Clone)]
struct BySize;

impl<Key> Weighter<Key, Arc<Task>> for BySize {
    fn weight(&self, _: &Key, task: &Arc<Task>) -> u64 {
        let Binding { query, layouts, .. } = task.binding();
        let schemas = layouts.iter().map(|layout| &layout.schema).chain([task.schema()]);
        let headings: usize = schemas.map(|schema| heading_bytes(schema)).sum();
        let letters: usize = query.conditions.iter().map(|condition| condition.sql.len()).sum();
        (BYTES_PER_TASK + headings + BYTES_PER_LETTER * letters) as u64
    }
}

impl<Key: Eq + Hash> Default for TaskCache<Key> {
    fn default() -> Self {
        Self(Cache::with_weighter(USUAL_TASKS, MOST_BYTES, BySize))
    }
}

impl<Key: Eq + Hash> TaskCache<Key> {
    /// The task that was kept under `key`, unless it has been forgotten.
    pub fn get(&self, key: &Key) -> Option<Arc<Task>> {
        self.0.get(key)
    }

    /// Keeps `task` for as long as there is room.
    pub fn keep(&self, key: Key, task: &Arc<Task>) {
        self.0.insert(key, task.clone());
    }
}
