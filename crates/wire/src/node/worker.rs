//! Carrying a plan of units to a node's `datafusion-distributed` worker, and its piece back.
//!
//! The library's own coordinator fails a whole query when one worker dies. So each bundle of units
//! is a one-task query of its own, which the gateway is free to send again elsewhere.

use std::fmt;
use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use arrow_flight::FlightData;
use datafusion::common::Result as PlanResult;
use datafusion::execution::{SessionStateBuilder, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::SessionConfig;
use datafusion_distributed::grpc::{BoxCloneSyncChannel, create_worker_client};
use datafusion_distributed::{
    DistributedConfig, DistributedExt, ExecuteTaskRequest, MaybeEncoded, ProducerHead,
    SetPlanRequest, TaskKey, Worker, WorkerQueryContext,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use futures::{StreamExt, TryStreamExt, future, stream};
use http::{HeaderMap, HeaderValue};
use prost::Message;
use skyweave_error::{Error, Result};
use skyweave_protocol::{Node, Priority, Work};
use skyweave_query::{Piece, Task};
use skyweave_store::SegmentId;

use super::plan::{UnitsExec, external, piece_from};
use crate::link::Link;
use crate::parcel::{pack, unpack};

/// Writes and reads [`UnitsExec`]. One that is read runs on this node.
struct Codec(Option<Arc<dyn Node>>);

impl fmt::Debug for Codec {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("Codec")
    }
}

impl PhysicalExtensionCodec for Codec {
    fn try_encode(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        out: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> PlanResult<()> {
        let mut encode = || {
            let work = plan
                .downcast_ref()
                .and_then(UnitsExec::work)
                .ok_or_else(|| Error::internal("not a plan of units"))?;
            let (carried, batches): (Vec<SegmentId>, Vec<RecordBatch>) =
                work.carried.into_iter().unzip();
            pack(
                &(
                    work.task.binding(),
                    work.units,
                    work.addresses,
                    work.user,
                    work.job,
                    work.destination,
                    carried,
                ),
                &batches,
            )?
            .encode(out)
            .map_err(Error::internal)
        };
        encode().map_err(external)
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        _: &[Arc<dyn ExecutionPlan>],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> PlanResult<Arc<dyn ExecutionPlan>> {
        let decode = || {
            let ((binding, units, addresses, user, job, destination, carried), batches) =
                unpack(FlightData::decode(bytes).map_err(Error::internal)?)?;
            let carried = Vec::into_iter(carried).zip(batches).collect();
            UnitsExec::new(
                Work {
                    task: Arc::new(Task::new(binding)?),
                    units,
                    carried,
                    addresses,
                    user,
                    job,
                    destination,
                },
                self.0.clone(),
            )
        };
        Ok(Arc::new(decode().map_err(external)?))
    }
}

/// Pairs of ids do not compress enough to pay for the time.
fn config(node: Option<Arc<dyn Node>>) -> SessionConfig {
    let mut options = DistributedConfig::default();
    options.compression = "none".into();
    SessionConfig::new().with_option_extension(options).with_distributed_user_codec(Codec(node))
}

/// A worker for `node`. Each call copies one empty session, since building one costs more than a unit.
pub(super) fn new(node: Arc<dyn Node>) -> Worker {
    let session = SessionStateBuilder::new()
        .with_config(config(Some(node)))
        .with_analyzer_rules(Vec::new())
        .with_optimizer_rules(Vec::new())
        .with_physical_optimizer_rules(Vec::new())
        .build();
    Worker::from_session_builder(move |_: WorkerQueryContext| future::ok(session.clone()))
}

/// Has the worker at the other end of `link` do `work`.
pub(super) async fn call(link: &Link, work: Work) -> Result<Piece> {
    static CONTEXT: LazyLock<Arc<TaskContext>> =
        LazyLock::new(|| Arc::new(TaskContext::default().with_session_config(config(None))));
    let schema = work.task.schema().clone();
    let task_key = TaskKey { query_id: uuid::Uuid::new_v4(), stage_id: 0, task_number: 0 };
    let plan = SetPlanRequest {
        task_key,
        task_count: 1,
        plan: MaybeEncoded::Decoded(Arc::new(UnitsExec::new(work, None)?)),
        work_unit_feed_declarations: Vec::new(),
        target_worker_url: format!("https://{}", link.address)
            .parse::<url::Url>()
            .map_err(Error::internal)?,
        query_start_time_ns: 0,
    };
    let execute = ExecuteTaskRequest {
        task_key,
        target_partition_start: 0,
        target_partition_end: 1,
        producer_head: ProducerHead::None,
    };
    let mut headers = HeaderMap::new();
    headers.insert(
        "x-datafusion-distributed-config-distributed.collect_metrics",
        HeaderValue::from_static("false"),
    );
    let [mut planner, mut executor] = [(); 2].map(|()| {
        create_worker_client(BoxCloneSyncChannel::new(link.data(Priority::current()).clone()))
    });

    // The worker forgets a plan when its messages end, and waits for one that is late. So the two
    // calls go together, in one round trip, and the first stays open until the second is done.
    let (_keep_open, messages) = futures::channel::mpsc::unbounded();
    let planned =
        planner.coordinator_channel(headers, plan, messages.boxed(), Default::default(), &CONTEXT);
    let executed = async {
        let partitions =
            executor.execute_task(HeaderMap::new(), execute, Default::default(), &CONTEXT).await?;
        stream::iter(partitions).flatten().try_collect().await
    };
    match future::try_join(planned, executed).await {
        Ok((_, batches)) => piece_from(batches, &schema),
        Err(cause) => Err(Error::Unavailable(format!(
            "the link to {} failed ({}); try again",
            link.address,
            cause.strip_backtrace()
        ))),
    }
}
