//! Both ends of a Flight exchange: parcels go in, and parcels come back.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::flight_service_server::{FlightService, FlightServiceServer};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use async_trait::async_trait;
use axum::http;
use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use skyweave_error::{Cause, Error, Result, Setback};
use skyweave_security::Role;
use tonic::transport::Channel;
use tonic::{Code, Request, Response, Status, Streaming};
use tower::ServiceExt;

use crate::declared::Trust;
use crate::door::Caller;
use crate::ending::ending_promptly;
use crate::inflow::Meter;
use crate::narrow::widened_bytes;
use crate::parcel::{LARGEST_PARCEL_BYTES, open, or_error, pack};

/// The one method of Flight's that exchanges use.
pub(crate) const PATH: &str = "/arrow.flight.protocol.FlightService/DoExchange";

/// Parcels on their way out. An error is sent as a parcel too.
pub(crate) type Outbox = BoxStream<'static, Result<FlightData>>;

/// An outbox of one parcel.
pub(crate) fn single(note: &impl Serialize, batches: &[RecordBatch]) -> Outbox {
    stream::once(ready(pack(note, batches))).boxed()
}

/// Parcels on their way in. Their reader always knows whether more are due, so the end of the
/// stream is never taken for the end of the data.
pub(crate) struct Inbox {
    from: String,
    parcels: Replies<FlightData>,
    /// The error for a link that breaks.
    broken: fn(String) -> Error,
    /// Set for the holders of tokens and passes, who are charged for what they send.
    meter: Option<Meter>,
}

impl Inbox {
    /// The one parcel that another server has sent.
    pub(crate) fn of_one(parcel: FlightData) -> Self {
        let parcels = stream::iter([Ok(parcel)]).boxed();
        Self { from: "a server".into(), parcels, broken: Error::unavailable, meter: None }
    }

    pub(crate) async fn parcel<Note: DeserializeOwned>(
        &mut self,
    ) -> Result<(Note, Vec<RecordBatch>)> {
        self.parcel_under(|_| None).await
    }

    /// The same, if its note may say that its batches are under a heading which has come already.
    pub(crate) async fn parcel_under<Note: DeserializeOwned>(
        &mut self,
        heading_of: impl FnOnce(&Note) -> Option<SchemaRef>,
    ) -> Result<(Note, Vec<RecordBatch>)> {
        let parcel = self.receive().await?;
        self.open(parcel, heading_of)
    }

    /// The same, with the bytes that the batches were decoded from.
    pub(crate) async fn parcel_and_body<Note: DeserializeOwned>(
        &mut self,
    ) -> Result<((Note, Vec<RecordBatch>), Bytes)> {
        let parcel = self.receive().await?;
        let body = parcel.data_body.clone();
        Ok((self.open(parcel, |_| None)?, body))
    }

    /// A parcel's note alone. Whatever rows came with it are never decoded.
    pub(crate) async fn note<Note: DeserializeOwned>(&mut self) -> Result<Note> {
        let parcel = self.receive().await?;
        Ok(self.open(parcel.with_data_body(Vec::new()), |_| None)?.0)
    }

    fn open<Note: DeserializeOwned>(
        &self,
        parcel: FlightData,
        heading_of: impl FnOnce(&Note) -> Option<SchemaRef>,
    ) -> Result<(Note, Vec<RecordBatch>)> {
        if let Some(meter) = &self.meter {
            meter.admit_parcel(parcel.app_metadata.len(), widened_bytes(&parcel.data_body))?;
        }
        let is_trusted = self.meter.as_ref().is_none_or(Meter::is_admin);
        open(parcel, if is_trusted { Trust::Some } else { Trust::None }, heading_of)
            .map_err(self.broken)?
    }

    async fn receive(&mut self) -> Result<FlightData> {
        match self.parcels.try_next().await {
            Ok(Some(parcel)) => Ok(parcel),
            Ok(None) => Err((self.broken)(format!(
                "{} stopped in the middle of a call; try again",
                self.from
            ))),
            Err(status) => {
                let refusal = self.meter.as_ref().and_then(Meter::refusal);
                Err(refusal.unwrap_or_else(|| failure(&self.from, &status, self.broken)))
            }
        }
    }
}

/// Begins an exchange. If the link breaks, now or later, `broken` makes the error.
pub(crate) async fn call(
    channel: &Channel,
    to: &str,
    token: Option<&str>,
    outbox: Outbox,
    broken: fn(String) -> Error,
) -> Result<Inbox> {
    let mut request = Request::new(outbox.map(or_error).boxed());
    if let Some(token) = token {
        let bearer = format!("Bearer {token}").parse();
        let bearer = bearer.map_err(|_| {
            Error::Denied("the token has characters that no token has; copy it again".into())
        })?;
        request.metadata_mut().insert("authorization", bearer);
    }
    let channel = channel.clone().map_request(|call: http::Request<_>| call.map(ending_promptly));
    let mut client =
        FlightServiceClient::new(channel).max_decoding_message_size(LARGEST_PARCEL_BYTES);
    let exchange: BoxFuture<'_, _> = Box::pin(client.do_exchange(request));
    let response = exchange.await.map_err(|status| failure(to, &status, broken))?;
    Ok(Inbox { from: to.to_owned(), parcels: response.into_inner().boxed(), broken, meter: None })
}

fn failure(peer: &str, status: &Status, broken: fn(String) -> Error) -> Error {
    if status.code() == Code::Unauthenticated {
        return Error::Denied(status.message().to_owned());
    }
    // A port says this only of a call that has changed nothing.
    if status.metadata().contains_key(crate::door::OVERLOADED) {
        let message = status.message().to_owned();
        return Error::Unavailable(Setback {
            message,
            cause: Cause::Overloaded,
            retry_after_ms: 0,
        });
    }
    let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
    let cause = causes.last().map_or_else(|| status.message().to_owned(), ToString::to_string);
    broken(format!("the link to {peer} failed ({cause}); try again"))
}

/// The serving end of exchanges.
#[async_trait]
pub(crate) trait Handler: Send + Sync + 'static {
    async fn handle(&self, caller: Caller, inbox: Inbox) -> Result<Outbox>;
}

/// The reply to a call from one of the cluster's own processes.
pub(crate) async fn answer_member(
    handler: Arc<dyn Handler>,
    role: Role,
    parcel: FlightData,
) -> Result<FlightData> {
    let mut outbox = handler.handle(Caller::Member(role), Inbox::of_one(parcel)).await?;
    outbox.next().await.ok_or_else(|| Error::internal("a call had no reply"))?
}

pub(crate) struct Exchanges<H>(Arc<H>);

pub(crate) fn service<H: Handler>(handler: H) -> FlightServiceServer<Exchanges<H>> {
    FlightServiceServer::new(Exchanges(Arc::new(handler)))
        .max_decoding_message_size(LARGEST_PARCEL_BYTES)
}

type Reply<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

fn only_exchanges<T>() -> Reply<T> {
    Err(Status::unimplemented("this port takes only Skyweave's own exchanges"))
}

#[async_trait]
impl<H: Handler> FlightService for Exchanges<H> {
    type DoExchangeStream = Replies<FlightData>;
    type DoGetStream = Replies<FlightData>;
    type DoPutStream = Replies<PutResult>;
    type DoActionStream = Replies<arrow_flight::Result>;
    type HandshakeStream = Replies<HandshakeResponse>;
    type ListActionsStream = Replies<ActionType>;
    type ListFlightsStream = Replies<FlightInfo>;

    async fn do_exchange(
        &self,
        request: Request<Streaming<FlightData>>,
    ) -> Reply<Self::DoExchangeStream> {
        let caller: Option<Caller> = request.extensions().get().cloned();
        let caller = caller.ok_or_else(|| Status::internal("a call was not admitted"))?;
        let inbox = Inbox {
            from: "the caller".into(),
            meter: match &caller {
                Caller::Member(_) => None,
                Caller::Outsider(outsider) => Some(outsider.meter.clone()),
            },
            parcels: request.into_inner().boxed(),
            broken: Error::unavailable,
        };
        let outbox = self
            .0
            .handle(caller, inbox)
            .await
            .unwrap_or_else(|error| stream::once(ready(Err(error))).boxed());
        Ok(Response::new(outbox.map(or_error).map(Ok).boxed()))
    }

    async fn do_get(&self, _: Request<Ticket>) -> Reply<Self::DoGetStream> {
        only_exchanges()
    }

    async fn do_put(&self, _: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        only_exchanges()
    }

    async fn do_action(&self, _: Request<Action>) -> Reply<Self::DoActionStream> {
        only_exchanges()
    }

    async fn handshake(
        &self,
        _: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<Self::HandshakeStream> {
        only_exchanges()
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        only_exchanges()
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        only_exchanges()
    }

    async fn get_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        only_exchanges()
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        only_exchanges()
    }

    async fn get_schema(&self, _: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        only_exchanges()
    }
}
