//! Statements that leave one stream unread while they read another, with no memory to spare.

#![cfg(test)]

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_gateway::{Gateway, Limits, Settings, Upkeep};
use skyweave_ledger::{EmbeddedLog, Ledger};
use skyweave_node::StorageNode;
use skyweave_protocol::{Connect, Heading, Ingest, Rows, Run, Save, Service, Want};
use skyweave_query::Statement;
use skyweave_runtime::Workers;
use skyweave_sky::TilingPolicy;
use skyweave_store::memory::Memory;
use skyweave_store::{Scratch, Store};
use tempfile::TempDir;

const STARS: u64 = 300;

/// A gateway whose users have had all their credit as soon as they hold anything, and whose
/// answers come in many pieces.
fn cramped_gateway(folder: &TempDir) -> Arc<Gateway> {
    let store = Arc::new(Store::on(Arc::new(Memory::default())).unwrap());
    let nobody: Connect = Arc::new(|_| Err(Error::Unavailable("there is one node".into())));
    let (scratch, workers) = (Scratch::in_memory, Workers::inline);
    let node = StorageNode::new("node", "rack", store, scratch(), workers(), nobody, None);
    let ledger = Ledger::new(Arc::new(EmbeddedLog::open(&folder.path().join("ledger")).unwrap()));
    let settings = Settings {
        name: "gateway".into(),
        nodes: vec!["node".into()],
        tiling: TilingPolicy { rows_per_cell: 40, ..TilingPolicy::default() },
        upkeep: Upkeep::default(),
        most_batches: 1,
        limits: Limits {
            answer_memory_bytes: 1,
            least_request_cost: 1,
            least_stored_bytes: 1,
            ..Limits::default()
        },
        accepts_weaker_promise: true,
        direct: None,
    };
    Gateway::new(ledger, Arc::new(move |_| Ok(node.clone())), scratch(), workers(), settings)
}

/// A degree apart, along the equator.
fn stars() -> Rows {
    let degrees = |step: f64| -> ArrayRef {
        Arc::new(Float64Array::from_iter_values((0..STARS).map(|star| star as f64 * step)))
    };
    let ids = Arc::new(Int64Array::from_iter_values(0..STARS as i64)) as ArrayRef;
    let columns = [("id", ids), ("ra", degrees(1.0)), ("dec", degrees(0.0))];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

/// The clock is paused, so the hour passes only if nothing else can happen.
async fn count(gateway: &Arc<Gateway>, text: &str, save: Option<Save>) -> Result<u64> {
    let time_left = Some(Duration::from_secs(3600));
    let run = Run { save, time_left, ..Run::new(Statement::new(text), Want::Rows) };
    let replies = gateway.clone().run(run, Vec::new()).await?;
    replies.try_fold(0, async |rows, reply| Ok(rows + reply.rows)).await
}

#[tokio::test(start_paused = true)]
async fn a_join_never_waits_for_the_memory_of_its_own_unread_side() {
    let folder = TempDir::new().unwrap();
    let gateway = cramped_gateway(&folder);
    let ingest = Ingest::new("stars", "all");
    gateway.clone().ingest(ingest, stars()).await.unwrap();
    let save = Save {
        name: "copy".into(),
        key: "once".into(),
        as_of: Default::default(),
        era: None,
        call: None,
    };
    assert_eq!(count(&gateway, "SELECT * FROM stars", Some(save)).await, Ok(STARS));

    // A saved result has no cells, so both sides come to the gateway, and both begin at once.
    let text =
        "SELECT a.id FROM copy a JOIN copy b ON separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= 1";
    assert_eq!(count(&gateway, text, None).await, Ok(STARS));
    let at_once = try_join_all((0..4).map(|_| count(&gateway, text, None))).await;
    assert_eq!(at_once, Ok(vec![STARS; 4]));
}
