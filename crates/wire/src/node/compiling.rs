//! Making the task of a request, without holding up the threads that serve connections.
//!
//! A short condition can take seconds to compile, and a query sends a node many requests at once. If
//! each were compiled on the runtime's own threads, the node's links would time out meanwhile.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_query::{Binding, Task};
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

type Compiled = OnceCell<Arc<Task>>;

/// The tasks that requests are waiting for, by the bytes of their bindings.
#[derive(Default)]
pub(super) struct Compiler(Mutex<BTreeMap<Vec<u8>, Weak<Compiled>>>);

impl Compiler {
    /// The task of `binding`. Requests that have the same one wait for it together.
    pub(super) async fn task(&self, binding: Binding) -> Result<Arc<Task>> {
        if binding.query.conditions.is_empty() {
            return Task::new(binding).map(Arc::new);
        }
        let compiled = self.shared(postcard::to_stdvec(&binding).map_err(Error::internal)?);
        let compile = || async {
            spawn_blocking(|| Task::new(binding).map(Arc::new)).await.map_err(Error::internal)?
        };
        compiled.get_or_try_init(compile).await.cloned()
    }

    fn shared(&self, binding: Vec<u8>) -> Arc<Compiled> {
        let mut awaited = self.0.lock();
        awaited.retain(|_, compiled| compiled.strong_count() > 0);
        let place = awaited.entry(binding).or_default();
        let compiled = place.upgrade().unwrap_or_default();
        *place = Arc::downgrade(&compiled);
        compiled
    }
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{DataType, Field, Schema};
    use skyweave_ledger::Layout;
    use skyweave_query::{Condition, Query, Source};

    use super::*;

    fn binding(sql: String) -> Binding {
        let schema = Schema::new(vec![Field::new("n", DataType::Int64, true)]);
        let conditions = vec![Condition { sql, side: None }];
        let query = Query { conditions, ..Query::search(Source::Catalog("saved".into())) };
        let (left_since, is_count, pushdown) = Default::default();
        let layouts = vec![Arc::new(Layout::saved(schema.into()))];
        Binding { query, layouts, left_since, is_count, pushdown }
    }

    #[tokio::test]
    async fn requests_that_come_together_share_a_task_only_if_their_conditions_are_the_same() {
        let compiler = Compiler::default();
        let task = |least| compiler.task(binding(format!("n{} > {least}", " + 1".repeat(60))));
        let (first, same, other) = tokio::try_join!(task(1), task(1), task(2)).unwrap();
        assert!(Arc::ptr_eq(&first, &same) && !Arc::ptr_eq(&first, &other));
    }
}
