//! The leaf plan that both transports carry: opaque bytes in, batches and a trailer out.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use datafusion::arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{FutureExt, StreamExt, stream};

use crate::distributed::with_trailer_column;

const BATCH_ROWS: usize = 8192;

/// Plans, and so requests, that this process still holds.
pub static LIVE_PLANS: AtomicUsize = AtomicUsize::new(0);

/// Made once, so that only the transport is measured.
static ROWS: LazyLock<RecordBatch> = LazyLock::new(|| {
    let scramble = |row: i64| row.wrapping_mul(0x2545_F491_4F6C_DD1D) >> 24;
    let rows = || 0..BATCH_ROWS as i64;
    let columns: [(_, ArrayRef); 3] = [
        ("left_id", Arc::new(Int64Array::from_iter_values(rows()))),
        ("right_id", Arc::new(Int64Array::from_iter_values(rows().map(scramble)))),
        ("sep_arcsec", Arc::new(Float64Array::from_iter_values(rows().map(|r| (r as f64).sin())))),
    ];
    RecordBatch::try_from_iter(columns).expect("equal lengths")
});

/// Asks for `rows` rows after a pause, in `size_bytes` bytes.
pub fn request(rows: u64, pause_ms: u64, size_bytes: usize) -> Bytes {
    let mut request = Vec::new();
    request.put_u64(rows);
    request.put_u64(pause_ms);
    request.resize(size_bytes, 7);
    request.into()
}

#[derive(Debug)]
pub struct LeafExec {
    pub request: Bytes,
    has_trailer_column: bool,
    properties: Arc<PlanProperties>,
}

impl LeafExec {
    pub fn new(request: Bytes, has_trailer_column: bool) -> Self {
        LIVE_PLANS.fetch_add(1, Relaxed);
        static WITH_TRAILER: LazyLock<RecordBatch> =
            LazyLock::new(|| with_trailer_column(&ROWS, None).expect("equal lengths"));
        let schema = if has_trailer_column { WITH_TRAILER.schema() } else { ROWS.schema() };
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        ));
        Self { request, has_trailer_column, properties }
    }

    /// The row count, padded to the size of a real trailer.
    pub fn trailer(&self) -> Bytes {
        [&self.request[..8], &[0; 56]].concat().into()
    }
}

impl Drop for LeafExec {
    fn drop(&mut self) {
        LIVE_PLANS.fetch_sub(1, Relaxed);
    }
}

impl DisplayAs for LeafExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for LeafExec {
    fn name(&self) -> &str {
        "LeafExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let mut request = &self.request[..];
        let (rows, pause_ms) = (request.get_u64() as usize, request.get_u64());
        let trailer = self.has_trailer_column.then(|| self.trailer());
        let batches = stream::iter((0..rows).step_by(BATCH_ROWS)).map(move |start| {
            let batch = ROWS.slice(0, BATCH_ROWS.min(rows - start));
            let Some(trailer) = &trailer else { return Ok(batch) };
            with_trailer_column(&batch, (start + BATCH_ROWS >= rows).then_some(trailer))
        });
        let paused = async move {
            if pause_ms > 0 {
                tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            }
            batches
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), paused.flatten_stream())))
    }
}
