//! A gateway that is short of memory. A budget is the whole process's, so this test has one to itself.

#![cfg(test)]

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use futures::stream::{self, StreamExt};
use skyweave_embedded::open_embedded;
use skyweave_protocol::{Heading, Ingest, Rows, Service};
use skyweave_sky::TilingPolicy;
use skyweave_store::budget;

#[tokio::test]
async fn no_back_up_begins_until_there_is_memory_for_it() {
    let folder = tempfile::tempdir().unwrap();
    let (gateway, _lock) = open_embedded(folder.path(), TilingPolicy::default()).await.unwrap();
    let degrees = || Arc::new(Float64Array::from(vec![10.0])) as ArrayRef;
    let id: ArrayRef = Arc::new(Int64Array::from(vec![1]));
    let star =
        RecordBatch::try_from_iter([("id", id), ("ra", degrees()), ("dec", degrees())]).unwrap();
    let heading = Heading { schema: star.schema(), names: Default::default() };
    let rows = Rows { heading, batches: stream::iter([Ok(star)]).boxed() };
    gateway.clone().ingest(Ingest::new("stars", "first"), rows).await.unwrap();
    let begin = async || gateway.clone().back_up(stream::empty().boxed()).await;

    budget::set(0);
    assert!(begin().await.is_err_and(|refusal| refusal.is_overload()));
    budget::set(budget::USUAL_BYTES);
    assert_eq!(begin().await.unwrap().contents.rows(), 1);

    // There is room for one more byte, and a back-up that has begun has yet to make its copies.
    budget::set(0);
    budget::set(budget::excess_bytes() + 1);
    let mut first = begin().await.unwrap();
    assert!(begin().await.is_err_and(|refusal| refusal.is_overload()));
    assert!(first.segments.next().await.is_none());
    let second = begin().await.unwrap();
    drop(second);
    assert!(begin().await.is_ok());
}
