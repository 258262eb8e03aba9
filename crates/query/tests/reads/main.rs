//! How much of a store a query reads.

#![cfg(test)]

mod blocks;
mod wide;

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use skyweave_ledger::Layout;
use skyweave_query::{Binding, Query, Task};
use skyweave_sky::Radius;

/// A query's task, where every table has this schema and begins with its id and its position.
fn task_on(schema: SchemaRef, query: Query) -> Task {
    let layout = Arc::new(Layout {
        schema,
        id: 0,
        ra: 1,
        dec: 2,
        margin: Radius::USUAL_MARGIN,
        motion: Default::default(),
    });
    let layouts = query.sources().map(|_| layout.clone()).collect();
    let (is_of_batches, is_count, pushdown) = Default::default();
    Task::new(Binding {
        is_for_group: false,
        is_spread: false,
        query,
        layouts,
        is_of_batches,
        is_count,
        pushdown,
    })
    .unwrap()
}
