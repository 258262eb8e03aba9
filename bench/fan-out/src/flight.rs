//! Transport B: one Flight `do_exchange`, whose last message is the trailer.

use std::sync::Arc;

use arrow_flight::decode::{DecodedPayload, FlightDataDecoder};
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::flight_service_server::FlightService;
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::ipc::{MessageBuilder, MessageHeader, MetadataVersion};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_distributed::grpc::BoxCloneSyncChannel;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tonic::{Request, Response, Status, Streaming};

use crate::leaf::LeafExec;

/// Hands each batch to `take`, and returns the trailer.
pub async fn call(
    channel: BoxCloneSyncChannel,
    request: Bytes,
    mut take: impl FnMut(RecordBatch),
) -> Result<Bytes, FlightError> {
    let mut client = FlightServiceClient::new(channel).max_decoding_message_size(usize::MAX);
    let request = stream::iter([FlightData::new().with_data_body(request)]);
    let messages = client.do_exchange(request).await?.into_inner();
    let mut messages = FlightDataDecoder::new(messages.map_err(FlightError::from));
    let mut trailer = None;
    // Reading past the trailer to the end spares the node a reset of the stream.
    while let Some(message) = messages.try_next().await? {
        match message.payload {
            DecodedPayload::Schema(_) => {}
            DecodedPayload::RecordBatch(batch) => take(batch),
            DecodedPayload::None => trailer = Some(message.inner.app_metadata),
        }
    }
    trailer.ok_or_else(|| FlightError::protocol("the answer has no end mark"))
}

/// Arrow's decoder wants a header on every message, so the trailer's says "nothing".
fn trailer_message(trailer: Bytes) -> FlightData {
    let mut buffer = Default::default();
    let mut header = MessageBuilder::new(&mut buffer);
    header.add_version(MetadataVersion::V5);
    header.add_header_type(MessageHeader::NONE);
    let header = header.finish();
    buffer.finish(header, None);
    FlightData::new().with_data_header(buffer.finished_data().to_vec()).with_app_metadata(trailer)
}

#[derive(Default)]
pub struct Node {
    context: Arc<TaskContext>,
}

type Reply<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

fn refuse<T>() -> Reply<T> {
    Err(Status::unimplemented("a node only answers do_exchange"))
}

#[tonic::async_trait]
impl FlightService for Node {
    type DoExchangeStream = Replies<FlightData>;
    type HandshakeStream = Replies<HandshakeResponse>;
    type ListFlightsStream = Replies<FlightInfo>;
    type DoGetStream = Replies<FlightData>;
    type DoPutStream = Replies<PutResult>;
    type DoActionStream = Replies<arrow_flight::Result>;
    type ListActionsStream = Replies<ActionType>;

    async fn do_exchange(
        &self,
        call: Request<Streaming<FlightData>>,
    ) -> Reply<Replies<FlightData>> {
        let request = call.into_inner().message().await?;
        let request = request.ok_or_else(|| Status::invalid_argument("no request"))?;
        let plan = LeafExec::new(request.data_body, false);
        let batches = plan
            .execute(0, self.context.clone())
            .map_err(|error| Status::internal(error.to_string()))?;
        let messages = FlightDataEncoderBuilder::new()
            .with_schema(plan.schema())
            .build(batches.map_err(|error| FlightError::ExternalError(error.into())))
            .map_err(Status::from)
            // tonic ends the call at the first error, so no trailer follows one.
            .chain(stream::once(async move { Ok(trailer_message(plan.trailer())) }));
        Ok(Response::new(messages.boxed()))
    }

    async fn handshake(
        &self,
        _: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<Self::HandshakeStream> {
        refuse()
    }
    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        refuse()
    }
    async fn get_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        refuse()
    }
    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        refuse()
    }
    async fn get_schema(&self, _: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        refuse()
    }
    async fn do_get(&self, _: Request<Ticket>) -> Reply<Self::DoGetStream> {
        refuse()
    }
    async fn do_put(&self, _: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        refuse()
    }
    async fn do_action(&self, _: Request<Action>) -> Reply<Self::DoActionStream> {
        refuse()
    }
    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        refuse()
    }
}
