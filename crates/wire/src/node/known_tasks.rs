//! Sending a task to a node once, and only its name after that.
//!
//! A binding has all the columns of both catalogs, which is far more than the rows of a small batch.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use skyweave_query::{Binding, Task, TaskCache, Unit};

/// A gateway forgets what it has sent to a node after this many tasks, and sends each once more.
const MOST_SENT: usize = 4096;

/// The tasks that a node has been sent, by their names.
pub(super) type KnownTasks = TaskCache<u128>;

/// How a request gives its task.
#[derive(Serialize, Deserialize)]
pub(super) enum TaskNote {
    /// In full, with a name if the node is to keep it.
    Whole(Box<Binding>, Option<u128>),
    /// By name. A node that does not know it answers nothing, and is sent the request again.
    Named(u128),
}

impl TaskNote {
    /// For a task that is not worth keeping.
    pub(super) fn once(task: &Task, units: &[Unit]) -> Self {
        Self::Whole(task.binding_for(units).into(), None)
    }
}

/// The names of the tasks that a node is likely to know.
#[derive(Clone, Default)]
pub(super) struct SentTasks(Arc<Mutex<HashSet<u128>>>);

impl SentTasks {
    pub(super) fn note_for(&self, task: &Task) -> TaskNote {
        let is_known = self.0.lock().contains(&task.name());
        if is_known { TaskNote::Named(task.name()) } else { Self::in_full(task) }
    }

    pub(super) fn in_full(task: &Task) -> TaskNote {
        TaskNote::Whole(task.binding().clone().into(), Some(task.name()))
    }

    /// Hears that the node has answered these tasks.
    pub(super) fn add<'a>(&self, tasks: impl Iterator<Item = &'a Arc<Task>>) {
        let mut sent = self.0.lock();
        if sent.len() > MOST_SENT {
            sent.clear();
        }
        sent.extend(tasks.map(|task| task.name()));
    }
}
