//! Making a receipt's task without holding up the threads that serve connections.

use std::sync::Arc;

use skyweave_error::Result;
use skyweave_query::{Binding, Task};
use tokio_util::sync::CancellationToken;

use crate::Workers;

/// The task of `binding`, made in a turn at a core if that could take long.
pub async fn compile_for_visit(binding: Binding, workers: &Workers) -> Result<Arc<Task>> {
    metrics::counter!("skyweave_matches_compiled_total").increment(1);
    if !binding.is_slow_to_compile() {
        return Task::new(binding).map(Arc::new);
    }
    let stop = CancellationToken::new();
    let _stop_if_dropped = stop.clone().drop_guard();
    workers.lane(true).compute(move || Task::unless_stopped(binding, &stop).map(Arc::new)).await
}
