//! Flight SQL, by which stock ADBC and JDBC drivers ask a gateway.
//!
//! The gateway remembers nothing between calls. A prepared statement's handle holds its text, and a
//! ticket holds the text and the version, so any gateway can serve either. Neither is signed: one
//! that is forged asks only what its sender could have asked in plain SQL.

mod caller;
mod metadata;
mod parameters;
mod placeholders;
mod rows;
mod service;
mod statements;
mod status;

use std::sync::Arc;

use arrow_flight::flight_service_server::FlightServiceServer;
use axum::middleware::from_fn;
use futures::stream::BoxStream;
use skyweave_protocol::Entrance;
use skyweave_security::Tokens;
use tonic::Status;
use tonic::service::Routes;
use tonic::service::interceptor::InterceptedService;

/// What gRPC's libraries take in one message unless they are told otherwise. So do we.
const LARGEST_MESSAGE_BYTES: usize = 4 << 20;

type Replies<T> = BoxStream<'static, Result<T, Status>>;

/// Flight's methods, none of which reads a byte from a caller who may not read.
pub(crate) fn routes(gateway: Arc<dyn Entrance>, tokens: Tokens) -> Routes {
    let methods = FlightServiceServer::new(service::FlightSql)
        .max_decoding_message_size(LARGEST_MESSAGE_BYTES);
    let admitted =
        InterceptedService::new(methods, move |request| caller::admit(&gateway, &tokens, request));
    Routes::new(admitted).into_axum_router().layer(from_fn(caller::in_time)).into()
}
