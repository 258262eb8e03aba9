//! Telling a small query from a large one, by what its plan would cost.

use std::sync::Arc;
use std::time::Duration;

use skyweave_ledger::{State, Version};
use skyweave_query::{Plan, Side, Source, Task};

use super::query::snapshot;

/// One core could answer a small query in this time, so its place is soon free again.
const TIME_OF_A_SMALL_QUERY: Duration = Duration::from_millis(250);

/// Whether `tasks` together are small. Nothing is known of an upload yet, so it never is.
pub(super) fn are_small(
    tasks: impl IntoIterator<Item = Arc<Task>>,
    state: &State,
    version: Version,
) -> bool {
    let spend = |allowed, task: Arc<Task>| {
        let rows_of = |(source, side): (&Source, Side)| match source {
            Source::Catalog(name) => snapshot(&task, side, name, state, version).ok(),
            Source::Upload(_) => None,
        };
        let sides = task.binding().query.sources().zip([Side::Left, Side::Right]);
        let sources = sides.map(rows_of).collect::<Option<_>>()?;
        Plan { task, tiling: state.tiling.clone(), sources }.time_left_of(allowed, &state.members)
    };
    tasks.into_iter().try_fold(TIME_OF_A_SMALL_QUERY, spend).is_some()
}
