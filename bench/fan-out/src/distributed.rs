//! Transport A: datafusion-distributed's `Worker`, called through its `WorkerChannel`.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{Array, AsArray, BinaryArray, Int32Array, RecordBatch, RunArray};
use datafusion::arrow::datatypes::{Field, Int32Type, Schema};
use datafusion::common::{Result, exec_datafusion_err};
use datafusion::execution::{SessionStateBuilder, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::SessionConfig;
use datafusion_distributed::grpc::{BoxCloneSyncChannel, create_worker_client};
use datafusion_distributed::{
    DistributedConfig, DistributedExt, ExecuteTaskRequest, MaybeEncoded, ProducerHead,
    SetPlanRequest, TaskKey, Worker, WorkerQueryContext,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use futures::channel::mpsc;
use futures::{StreamExt, TryStreamExt, future};
use http::{HeaderMap, HeaderName, HeaderValue};
use url::Url;

use crate::leaf::LeafExec;

/// The library overwrites a message's metadata, so the trailer must travel as a column.
/// Run-end encoding keeps that column's size independent of the number of rows.
pub fn with_trailer_column(batch: &RecordBatch, trailer: Option<&[u8]>) -> Result<RecordBatch> {
    let ends = Int32Array::from(vec![batch.num_rows() as i32]);
    let column = RunArray::try_new(&ends, &BinaryArray::from(vec![trailer]))?;
    let (schema, mut columns, _) = batch.clone().into_parts();
    let mut fields = schema.fields().to_vec();
    fields.push(Arc::new(Field::new("trailer", column.data_type().clone(), true)));
    columns.push(Arc::new(column));
    Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?)
}

#[derive(Debug)]
struct Codec;

impl PhysicalExtensionCodec for Codec {
    fn try_decode(
        &self,
        bytes: &[u8],
        _: &[Arc<dyn ExecutionPlan>],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(LeafExec::new(Bytes::copy_from_slice(bytes), true)))
    }

    fn try_encode(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        bytes: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let leaf =
            plan.downcast_ref::<LeafExec>().ok_or_else(|| exec_datafusion_err!("no leaf"))?;
        bytes.extend_from_slice(&leaf.request);
        Ok(())
    }
}

fn lean_config() -> SessionConfig {
    let mut options = DistributedConfig::default();
    options.compression = "none".into();
    SessionConfig::new().with_option_extension(options).with_distributed_user_codec(Codec)
}

/// A lean worker copies one empty session; a stock one builds a full session for each call.
pub fn worker(is_lean: bool) -> Worker {
    if !is_lean {
        return Worker::from_session_builder(|query: WorkerQueryContext| {
            future::ok(query.builder.with_distributed_user_codec(Codec).build())
        });
    }
    let session = SessionStateBuilder::new()
        .with_config(lean_config())
        .with_analyzer_rules(Vec::new())
        .with_optimizer_rules(Vec::new())
        .with_physical_optimizer_rules(Vec::new())
        .build();
    Worker::from_session_builder(move |_: WorkerQueryContext| future::ok(session.clone()))
}

/// What all of a gateway's calls share.
pub struct Caller {
    context: Arc<TaskContext>,
    headers: HeaderMap,
    url: Url,
}

impl Caller {
    pub fn new(is_lean: bool) -> Self {
        let mut headers = HeaderMap::new();
        if is_lean {
            let name = "x-datafusion-distributed-config-distributed.collect_metrics";
            headers.insert(HeaderName::from_static(name), HeaderValue::from_static("false"));
        }
        let context = Arc::new(TaskContext::default().with_session_config(lean_config()));
        // A worker uses its own address only to recognise calls to itself, and a leaf makes none.
        Self { context, headers, url: Url::parse("https://node").expect("a valid address") }
    }

    /// Hands each batch to `take`, and returns the trailer.
    pub async fn call(
        &self,
        channel: BoxCloneSyncChannel,
        request: Bytes,
        mut take: impl FnMut(RecordBatch),
    ) -> Result<Bytes> {
        let task_key = TaskKey { query_id: uuid::Uuid::new_v4(), stage_id: 0, task_number: 0 };
        let plan = SetPlanRequest {
            task_key,
            task_count: 1,
            plan: MaybeEncoded::Decoded(Arc::new(LeafExec::new(request, true))),
            work_unit_feed_declarations: Vec::new(),
            target_worker_url: self.url.clone(),
            query_start_time_ns: 0,
        };
        let execute = ExecuteTaskRequest {
            task_key,
            target_partition_start: 0,
            target_partition_end: 1,
            producer_head: ProducerHead::None,
        };
        // The worker forgets the plan when this stream ends, so it must outlive the answer.
        let (_keep_plan, messages) = mpsc::unbounded();
        let mut planner = create_worker_client(channel.clone());
        let planned = planner.coordinator_channel(
            self.headers.clone(),
            plan,
            messages.boxed(),
            Default::default(),
            &self.context,
        );
        let answered = async {
            let mut partitions = create_worker_client(channel)
                .execute_task(HeaderMap::new(), execute, Default::default(), &self.context)
                .await?;
            let mut trailer = None;
            while let Some(mut batch) = partitions[0].try_next().await? {
                let column = batch.remove_column(batch.num_columns() - 1);
                let values = column.as_run::<Int32Type>().values().as_binary::<i32>();
                trailer = values.is_valid(0).then(|| Bytes::copy_from_slice(values.value(0)));
                take(batch);
            }
            trailer.ok_or_else(|| exec_datafusion_err!("the answer has no end mark"))
        };
        // The worker waits for a plan that is late, so both calls share one round trip.
        Ok(future::try_join(planned, answered).await?.1)
    }
}
