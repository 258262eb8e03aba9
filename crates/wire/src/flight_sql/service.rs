//! Which of Flight's methods does what.

use arrow_flight::flight_service_server::FlightService;
use arrow_flight::sql::{
    ActionCreatePreparedStatementRequest, Any, Command, DoPutPreparedStatementResult,
    ProstMessageExt, TicketStatementQuery,
};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use async_trait::async_trait;
use futures::stream::{self, StreamExt};
use prost::Message;
use skyweave_error::Error;
use tonic::{Request, Response, Status, Streaming};

use super::caller::Caller;
use super::status::{malformed, status, unsupported};
use super::{Replies, metadata, parameters, rows, statements};

const PREPARE: &str = "CreatePreparedStatement";
const CLOSE: &str = "ClosePreparedStatement";

type Reply<T> = Result<Response<T>, Status>;

pub(super) struct FlightSql;

#[async_trait]
impl FlightService for FlightSql {
    type DoExchangeStream = Replies<FlightData>;
    type DoGetStream = Replies<FlightData>;
    type DoPutStream = Replies<PutResult>;
    type DoActionStream = Replies<arrow_flight::Result>;
    type HandshakeStream = Replies<HandshakeResponse>;
    type ListActionsStream = Replies<ActionType>;
    type ListFlightsStream = Replies<FlightInfo>;

    /// A driver that logs in with the token as its password gets it back as a bearer token.
    async fn handshake(
        &self,
        request: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<Self::HandshakeStream> {
        let bearer = format!("Bearer {}", Caller::of(&request)?.token).parse();
        let bearer = bearer.map_err(|cause| status(Error::internal(cause)))?;
        let mut response = all_of([HandshakeResponse::default()]);
        response.metadata_mut().insert("authorization", bearer);
        Ok(response)
    }

    async fn get_flight_info(&self, request: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        let (caller, descriptor) = (Caller::of(&request)?, request.into_inner());
        let command = command_in(&descriptor.cmd)?;
        let (schema, ticket) = match statements::text_of(&command)? {
            Some(text) => {
                let pinned = statements::pin(&caller.gateway, text, &caller).await;
                let (schema, statement_handle) = pinned.map_err(status)?;
                (schema, TicketStatementQuery { statement_handle }.as_any().encode_to_vec().into())
            }
            None => (metadata::answer(command, &[])?.schema(), descriptor.cmd.clone()),
        };
        // An endpoint that names no location is read from the gateway that was asked.
        let endpoint = FlightEndpoint::new().with_ticket(Ticket { ticket });
        let schema = rows::describe(&schema).map_err(status)?;
        let flight = FlightInfo::new().with_descriptor(descriptor).with_endpoint(endpoint);
        Ok(Response::new(FlightInfo { schema, ..flight }))
    }

    async fn get_schema(&self, request: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        let FlightInfo { schema, .. } = self.get_flight_info(request).await?.into_inner();
        Ok(Response::new(SchemaResult { schema }))
    }

    async fn do_get(&self, request: Request<Ticket>) -> Reply<Self::DoGetStream> {
        let caller = Caller::of(&request)?;
        let table = match command_in(&request.get_ref().ticket)? {
            Command::TicketStatementQuery(ticket) => {
                caller.outflow.promise().map_err(status)?;
                statements::run(&caller.gateway, &ticket.statement_handle, &caller)
                    .await
                    .map_err(status)?
            }
            command => {
                let catalogs = caller.gateway.clone().catalogs().await.map_err(status)?;
                metadata::listing(command, catalogs)?
            }
        };
        Ok(Response::new(rows::send(table, caller)))
    }

    /// Binds parameters, which is the only thing that may be put.
    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        let mut messages = request.into_inner();
        let mut first = messages.message().await?.unwrap_or_default();
        let descriptor = first.flight_descriptor.take().unwrap_or_default();
        let Command::CommandPreparedStatementQuery(query) = command_in(&descriptor.cmd)? else {
            return Err(unsupported());
        };
        let literals = parameters::receive(stream::iter([Ok(first)]).chain(messages)).await?;
        let handle =
            statements::bind(&query.prepared_statement_handle, literals).map_err(status)?;
        let bound = DoPutPreparedStatementResult { prepared_statement_handle: Some(handle) };
        Ok(all_of([PutResult { app_metadata: bound.encode_to_vec().into() }]))
    }

    async fn do_action(&self, request: Request<Action>) -> Reply<Self::DoActionStream> {
        let (caller, action) = (Caller::of(&request)?, request.into_inner());
        if action.r#type == CLOSE {
            return Ok(all_of([]));
        }
        if action.r#type != PREPARE {
            return Err(unsupported());
        }
        let Command::ActionCreatePreparedStatementRequest(ActionCreatePreparedStatementRequest {
            query,
            transaction_id: None,
        }) = command_in(&action.body)?
        else {
            return Err(unsupported());
        };
        let prepared =
            statements::prepare(&caller.gateway, query, &caller).await.map_err(status)?;
        Ok(all_of([arrow_flight::Result::new(prepared.as_any().encode_to_vec())]))
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        let actions = [(PREPARE, "Checks a query, and gives its handle"), (CLOSE, "Does nothing")];
        Ok(all_of(
            actions
                .map(|(name, what)| ActionType { r#type: name.into(), description: what.into() }),
        ))
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        Err(unsupported())
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        Err(unsupported())
    }

    /// Exchanges are Skyweave's own protocol, and are routed elsewhere.
    async fn do_exchange(
        &self,
        _: Request<Streaming<FlightData>>,
    ) -> Reply<Self::DoExchangeStream> {
        Err(unsupported())
    }
}

fn command_in(bytes: &[u8]) -> Result<Command, Status> {
    let command = Any::decode(bytes).map_err(malformed);
    command.and_then(|command| command.try_into().map_err(malformed)).map_err(status)
}

fn all_of<T: Send + 'static, const N: usize>(replies: [T; N]) -> Response<Replies<T>> {
    Response::new(stream::iter(replies.map(Ok)).boxed())
}
