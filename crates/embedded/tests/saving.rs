//! What a save may hold of a gateway while it waits for its caller.

#![cfg(test)]

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_embedded::open_embedded;
use skyweave_error::Error;
use skyweave_protocol::{Heading, Ingest, Rows, Run, Save, Service, Want};
use skyweave_query::{Query, Source};
use skyweave_sky::TilingPolicy;

/// Enough for the node to store them, so that the commit follows the last piece at once.
const ROWS: usize = 10_000;

fn pile() -> Rows {
    let degrees = Arc::new(Float64Array::from(vec![1.0; ROWS])) as ArrayRef;
    let ids = Arc::new(Int64Array::from_iter_values(0..ROWS as i64)) as ArrayRef;
    let columns = [("id", ids), ("ra", degrees.clone()), ("dec", degrees)];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

/// Otherwise a caller who stopped reading there would hold the fence back for ever.
#[tokio::test]
async fn a_save_can_be_ended_for_as_long_as_it_waits_for_its_reader() {
    let folder = tempfile::tempdir().unwrap();
    let (gateway, _lock) = open_embedded(folder.path(), TilingPolicy::default()).await.unwrap();
    let ingest = Ingest::new("pile", "all");
    gateway.clone().ingest(ingest, pile()).await.unwrap();

    let save = Some(Save {
        call: None,
        name: "copy".into(),
        key: "once".into(),
        as_of: Default::default(),
        era: None,
    });
    let run = Run { save, ..Run::new(Query::search(Source::Catalog("pile".into())), Want::Rows) };
    let mut replies = gateway.clone().run(run, Vec::new()).await.unwrap();
    let mut rows = 0;
    while rows < ROWS as u64 {
        rows += replies.try_next().await.unwrap().unwrap().rows;
    }
    let id = gateway.clone().running(None).await.unwrap().remove(0).id;
    assert_eq!(gateway.clone().cancel(id, None).await, Ok(true));
    assert!(matches!(replies.try_next().await, Err(Error::Cancelled(_))));
    assert_eq!(gateway.catalogs().await.unwrap().len(), 1);
}
