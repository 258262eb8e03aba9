//! A node's port. Gateways may ask anything; other nodes may only read.

use std::sync::Arc;

use arrow_flight::FlightData;
use async_trait::async_trait;
use skyweave_error::{Error, Result};
use skyweave_protocol::{Node, Stage};
use skyweave_security::{NodeSecrets, Role};
use skyweave_store::nameless;
use tokio::net::TcpListener;
use tonic::service::interceptor::InterceptedService;
use tonic::{Status, Streaming};

use super::{Request, worker};
use crate::exchange::{self, Handler, Inbox, Outbox, single};
use crate::{door, link};

const GATEWAYS_ONLY: &str = "a node takes plans and batches from gateways only";

/// Serves `node` until the listener fails.
pub async fn serve_node(
    listener: TcpListener,
    node: Arc<dyn Node>,
    secrets: &NodeSecrets,
) -> Result<()> {
    // A worker runs any plan that it is sent.
    let from_gateways = |request: tonic::Request<()>| match Role::of(&request) {
        Some(Role::Gateway) => Ok(request),
        _ => Err(Status::unauthenticated(GATEWAYS_ONLY)),
    };
    door::serve(listener, |_, incoming| {
        Ok(link::server(Some(secrets.server_tls()))?
            .add_service(InterceptedService::new(
                worker::new(node.clone()).into_worker_server(),
                from_gateways,
            ))
            .add_service(exchange::service(Port(node.clone())))
            .serve_with_incoming(incoming))
    })
    .await
}

struct Port(Arc<dyn Node>);

#[async_trait]
impl Handler for Port {
    type Caller = Role;

    fn admit(&self, request: &tonic::Request<Streaming<FlightData>>) -> Result<Role> {
        Role::of(request).ok_or_else(|| Error::Denied(GATEWAYS_ONLY.into()))
    }

    async fn handle(&self, role: Role, mut inbox: Inbox) -> Result<Outbox> {
        let (request, batches) = inbox.parcel().await?;
        Ok(match request {
            Request::Ping => single(&(), &[]),
            Request::Read(wanted) => single(&(), &[nameless(self.0.read(wanted).await?)?]),
            Request::ReadAll(segments) => {
                let read = self.0.read_all(segments).await?;
                let found: Vec<_> = read.iter().map(Option::is_some).collect();
                single(
                    &found,
                    &read.into_iter().flatten().map(nameless).collect::<Result<Vec<_>>>()?,
                )
            }
            _ if role != Role::Gateway => return Err(Error::Denied(GATEWAYS_ONLY.into())),
            Request::Greet(hello) => single(&self.0.greet(hello).await?, &[]),
            Request::Stage { numbers, .. } if numbers.len() != batches.len() => {
                return Err(Error::internal("segments and their numbers do not tally"));
            }
            Request::Stage { disk, epoch, staging, numbers } => {
                self.0
                    .stage(Stage {
                        disk,
                        epoch,
                        staging,
                        segments: numbers.into_iter().zip(batches).collect(),
                    })
                    .await?;
                single(&(), &[])
            }
            Request::Discard(staging) => {
                self.0.settle(staging, None);
                single(&(), &[])
            }
            Request::Holds(segments) => single(&self.0.holds(segments).await?, &[]),
            Request::TakeStock(expected) => single(&self.0.take_stock(expected).await?, &[]),
            Request::Copy(errand) => single(&self.0.copy(errand).await?, &[]),
            Request::Recut(errand) => single(&self.0.recut(errand).await?, &[]),
            Request::Sweep(sweep) => single(&self.0.sweep(sweep).await?, &[]),
            Request::Metrics => single(&self.0.metrics().await?, &[]),
        })
    }
}
