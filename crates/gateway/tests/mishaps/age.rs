//! However many visits a field has had, the next is cut into as many cells.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use futures::stream::{self, StreamExt};
use skyweave_gateway::Settings;
use skyweave_protocol::{Heading, Rows};

use crate::site::Site;

const ROWS_PER_CELL: u64 = 3200;
const ROWS_OF_A_VISIT: u64 = 1600;

/// Rows on a grid of three degrees by three.
fn visit() -> Rows {
    let side = ROWS_OF_A_VISIT.isqrt();
    let degrees = |step: &dyn Fn(u64) -> u64| {
        let degrees = (0..ROWS_OF_A_VISIT).map(|row| 10.0 + 3.0 * step(row) as f64 / side as f64);
        Arc::new(Float64Array::from_iter_values(degrees)) as ArrayRef
    };
    let ids = Arc::new(Int64Array::from_iter_values(0..ROWS_OF_A_VISIT as i64)) as ArrayRef;
    let columns =
        [("id", ids), ("ra", degrees(&|row| row % side)), ("dec", degrees(&|row| row / side))];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

fn with_small_cells(settings: &mut Settings) {
    settings.tiling.rows_per_cell = ROWS_PER_CELL;
}

#[tokio::test(start_paused = true)]
async fn a_field_without_reference_rows_splits_only_until_its_visits_are_thin() {
    let site = Site::without_groups(1, with_small_cells);
    let mut splits = Vec::new();
    for number in 0..300 * ROWS_PER_CELL / ROWS_OF_A_VISIT {
        site.ingest(&number.to_string(), visit()).await.unwrap();
        if (number + 1) % 200 == 0 {
            splits.push(site.state().await.tiling.splits());
        }
    }
    assert!(splits[0] > 5 && splits.iter().all(|&count| count == splits[0]), "{splits:?}");
    assert_eq!(site.read("stars").await.unwrap(), 300 * ROWS_PER_CELL);
}
