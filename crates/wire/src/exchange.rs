//! Both ends of a Flight exchange: parcels go in, and parcels come back.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Poll, ready};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow_flight::FlightData;
use async_trait::async_trait;
use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, Method, Request, Response, Uri, Version, header};
use bytes::Bytes;
use futures::future::ready;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use skyweave_error::{Cause, Error, Result, Setback};
use skyweave_security::Role;
use tonic::transport::Channel;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::declared::Trust;
use crate::door::{Caller, Outsider};
use crate::grpc::{CONTENT_TYPE, Sending, parcels_in};
use crate::inflow::Meter;
use crate::narrow::widened_bytes;
use crate::parcel::{open, pack};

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
    parcels: BoxStream<'static, Result<FlightData, Status>>,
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
    let mut request = Request::new(tonic::body::Body::new(Sending::request(outbox)));
    (*request.method_mut(), *request.version_mut()) = (Method::POST, Version::HTTP_2);
    *request.uri_mut() = Uri::from_static(PATH);
    let headers = request.headers_mut();
    headers.insert(header::TE, HeaderValue::from_static("trailers"));
    headers.insert(header::CONTENT_TYPE, CONTENT_TYPE);
    if let Some(token) = token {
        let bearer = HeaderValue::try_from(format!("Bearer {token}")).map_err(|_| {
            Error::Denied("the token has characters that no token has; copy it again".into())
        })?;
        headers.insert(header::AUTHORIZATION, bearer);
    }
    let response = channel.clone().oneshot(request).await;
    let reply = response.map_err(|cause| Status::from_error(cause.into())).and_then(chunks_of);
    let parcels = parcels_in(reply.map_err(|status| failure(to, &status, broken))?).boxed();
    Ok(Inbox { from: to.to_owned(), parcels, broken, meter: None })
}

/// The bytes of a reply, which a refusal may replace or cut short.
fn chunks_of(
    response: Response<tonic::body::Body>,
) -> Result<impl Stream<Item = Result<Bytes, Status>> + Unpin, Status> {
    let refusal_in =
        |headers: &_| Status::from_header_map(headers).filter(|of| of.code() != Code::Ok);
    let (head, mut body) = response.into_parts();
    refusal_in(&head.headers).map_or(Ok(()), Err)?;
    if !head.status.is_success() {
        return Err(Status::unknown(format!(
            "it is not a Skyweave port, and said {}",
            head.status
        )));
    }
    Ok(stream::poll_fn(move |context| {
        let frame = ready!(Pin::new(&mut body).poll_frame(context)?);
        Poll::Ready(frame.and_then(|frame| match frame.into_data() {
            Ok(bytes) => Some(Ok(bytes)),
            Err(last) => last.trailers_ref().and_then(refusal_in).map(Err),
        }))
    }))
}

fn failure(peer: &str, status: &Status, broken: fn(String) -> Error) -> Error {
    if status.code() == Code::Unauthenticated {
        return Error::Denied(status.message().to_owned());
    }
    // A port says this only of a call that has changed nothing.
    if status.metadata().contains_key(crate::door::OVERLOADED) {
        return Error::Unavailable(Setback::new(Cause::Overloaded, status.message().to_owned()));
    }
    let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
    let cause = causes.last().map_or_else(|| status.message().to_owned(), ToString::to_string);
    broken(crate::link::failure_of(peer, &cause))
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

/// The reply to a call from the holder of a token or a pass, whose bytes come as `chunks`.
pub(crate) async fn answer_outsider(
    handler: &dyn Handler,
    outsider: Outsider,
    chunks: impl Stream<Item = Result<Bytes, Status>> + Unpin + Send + 'static,
) -> Response<Body> {
    let (parcels, meter) = (parcels_in(chunks).boxed(), Some(outsider.meter.clone()));
    let inbox = Inbox { from: "the caller".into(), parcels, broken: Error::unavailable, meter };
    let outbox = handler.handle(Caller::Outsider(outsider), inbox).await;
    let outbox = outbox.unwrap_or_else(|error| stream::once(ready(Err(error))).boxed());
    let mut response = Response::new(Body::new(Sending::reply(outbox)));
    response.headers_mut().insert(header::CONTENT_TYPE, CONTENT_TYPE);
    response
}
