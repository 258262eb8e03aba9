//! Making the task of a request, without holding up the threads that serve connections.
//!
//! A short condition can take seconds to compile, and a query sends a node many requests at once. If
//! each were compiled on the runtime's own threads, the node's links would time out meanwhile. So it
//! takes a turn at a core like any other work, and ends early if its request is given up.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_protocol::User;
use skyweave_query::{Binding, Task, TaskCache};
use skyweave_runtime::Workers;
use skyweave_runtime::compiling::compile_for_visit;
use skyweave_runtime::lane::Lane;
use skyweave_runtime::turns::Asker;
use tokio::sync::OnceCell;
use tokio_util::sync::CancellationToken;

type Compiled = OnceCell<Arc<Task>>;

#[derive(Default)]
pub(super) struct Compiler {
    /// The tasks that requests are waiting for, by the bytes of their users and bindings.
    awaited: Mutex<BTreeMap<Vec<u8>, Weak<Compiled>>>,
    /// This one is kept among them, for its query is likely to send more requests.
    latest: Mutex<Arc<Compiled>>,
    /// The tasks of receipts that have conditions, by the bytes of their bindings.
    of_receipts: TaskCache<Vec<u8>>,
}

impl Compiler {
    /// The task of `binding`. One user's requests that have the same one wait for it together.
    pub(super) async fn task(
        &self,
        binding: Binding,
        user: &User,
        lane: Lane,
    ) -> Result<Arc<Task>> {
        let compiled =
            self.shared(postcard::to_stdvec(&(user, &binding)).map_err(Error::internal)?);
        let lane = lane.on_behalf_of(&Asker { user: user.clone(), ..Asker::default() });
        let stop = CancellationToken::new();
        let _stop_if_dropped = stop.clone().drop_guard();
        let compile = || lane.compute(move || Task::unless_stopped(binding, &stop).map(Arc::new));
        let task = compiled.get_or_try_init(compile).await?.clone();
        *self.latest.lock() = compiled;
        Ok(task)
    }

    /// The task for one table of a receipt, which the next visit is likely to ask for again.
    pub(super) async fn task_of_receipt(
        &self,
        binding: Binding,
        workers: &Workers,
    ) -> Result<Arc<Task>> {
        // Without conditions, it costs less to make than to look up.
        if binding.query.conditions.is_empty() {
            return Task::new(binding).map(Arc::new);
        }
        let key = postcard::to_stdvec(&binding).map_err(Error::internal)?;
        match self.of_receipts.get(&key) {
            Some(task) => Ok(task),
            None => compile_for_visit(binding, workers)
                .await
                .inspect(|of| self.of_receipts.keep(key, of)),
        }
    }

    fn shared(&self, binding: Vec<u8>) -> Arc<Compiled> {
        let mut awaited = self.awaited.lock();
        awaited.retain(|_, compiled| compiled.strong_count() > 0);
        let place = awaited.entry(binding).or_default();
        let compiled = place.upgrade().unwrap_or_default();
        *place = Arc::downgrade(&compiled);
        compiled
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::mpsc::{Sender, channel};

    use arrow::datatypes::{DataType, Field, Schema};
    use futures::future::try_join3;
    use futures::poll;
    use skyweave_ledger::Layout;
    use skyweave_query::{Condition, Query, Source};

    use super::*;

    fn binding(sql: String) -> Binding {
        let schema = Schema::new(vec![Field::new("n", DataType::Int64, true)]);
        let conditions = vec![Condition { sql, side: None }];
        let query = Query { conditions, ..Query::search(Source::Catalog("saved".into())) };
        let (is_of_batches, is_count, pushdown) = Default::default();
        let layouts = vec![Arc::new(Layout::saved(schema.into()))];
        Binding {
            is_for_group: false,
            is_spread: false,
            query,
            layouts,
            is_of_batches,
            is_count,
            pushdown,
        }
    }

    #[tokio::test]
    async fn requests_that_come_together_share_a_task_only_if_their_conditions_are_the_same() {
        let (compiler, user, workers) = (Compiler::default(), "ada".into(), Workers::default());
        let task =
            |least| compiler.task(binding(format!("n > {least}")), &user, workers.lane(false));
        let mut tasks = pin!(try_join3(task(1), task(1), task(2)));
        let cores = take_every_core(&workers).await;
        assert!(poll!(&mut tasks).is_pending());
        drop(cores);
        let (first, same, other) = tasks.await.unwrap();
        assert!(Arc::ptr_eq(&first, &same) && !Arc::ptr_eq(&first, &other));
        assert!(Arc::ptr_eq(&task(3).await.unwrap(), &task(3).await.unwrap()));
    }

    /// They are given back when the result is dropped.
    async fn take_every_core(workers: &Workers) -> Vec<Sender<()>> {
        let mut held = Vec::new();
        for _ in 0..workers.cores() {
            let (lane, (hold, released)) = (workers.lane(false), channel());
            let mut work = Box::pin(async move { lane.compute(move || Ok(released.recv())).await });
            assert!(poll!(&mut work).is_pending());
            tokio::spawn(work);
            held.push(hold);
        }
        held
    }
}
