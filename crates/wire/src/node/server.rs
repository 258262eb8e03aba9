//! A node's port. Gateways may ask anything, other nodes may read, and anyone with the pass may deliver.

use std::sync::Arc;
use std::time::Duration;

use arrow_flight::FlightData;
use async_trait::async_trait;
use skyweave_error::{Error, Result};
use skyweave_protocol::{Delivery, Node, Seal, Stage};
use skyweave_security::{NodeSecrets, Role};
use skyweave_store::nameless;
use tokio::net::TcpListener;
use tonic::Streaming;

use super::Request;
use super::work::PieceNote;
use crate::exchange::{self, Handler, Inbox, Outbox, bearer, single};
use crate::{door, link};

const GATEWAYS_ONLY: &str = "a node takes plans and batches from gateways only";

/// Every gateway answers these on three connections to every node, so they are rare.
const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(60);

/// Serves `node` until the listener fails.
pub async fn serve_node(
    listener: TcpListener,
    node: Arc<dyn Node>,
    secrets: &NodeSecrets,
) -> Result<()> {
    door::serve(listener, |_, incoming| {
        Ok(link::server(Some(secrets.server_tls()))?
            .http2_keepalive_interval(Some(KEEP_ALIVE_EVERY))
            .add_service(exchange::service(Port(node.clone(), Seal::new(secrets.seal_key()))))
            .serve_with_incoming(incoming))
    })
    .await
}

struct Port(Arc<dyn Node>, Seal);

#[async_trait]
impl Handler for Port {
    /// None for a sender.
    type Caller = Option<Role>;

    fn admit(&self, request: &tonic::Request<Streaming<FlightData>>) -> Result<Option<Role>> {
        match Role::of(request) {
            None if !bearer(request).is_some_and(|shown| self.1.is_pass(shown)) => {
                Err(Error::Denied(GATEWAYS_ONLY.into()))
            }
            role => Ok(role),
        }
    }

    async fn handle(&self, role: Option<Role>, mut inbox: Inbox) -> Result<Outbox> {
        let (request, batches) = inbox.parcel().await?;
        Ok(match request {
            Request::Ping | Request::Warm => single(&(), &[]),
            Request::Deliver(Delivery { is_first: false, .. }) if role.is_none() => {
                return Err(Error::Denied("only a node may pass a delivery on".into()));
            }
            Request::Deliver(delivery) => {
                let delivered = self.0.deliver(Delivery { rows: batches, ..delivery }).await?;
                single(&delivered, &delivered.matches)
            }
            _ if role.is_none() => return Err(Error::Denied(GATEWAYS_ONLY.into())),
            Request::Read(wanted) => single(&(), &[nameless(self.0.read(wanted).await?)?]),
            Request::ReadAll(segments) => {
                let read = self.0.read_all(segments).await?;
                let found: Vec<_> = read.iter().map(Option::is_some).collect();
                single(
                    &found,
                    &read.into_iter().flatten().map(nameless).collect::<Result<Vec<_>>>()?,
                )
            }
            _ if role != Some(Role::Gateway) => return Err(Error::Denied(GATEWAYS_ONLY.into())),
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
            Request::Confirm(epoch, all) => single(&self.0.confirm(epoch, all).await?, &[]),
            Request::TakeStock(expected) => single(&self.0.take_stock(expected).await?, &[]),
            Request::Copy(errand) => single(&self.0.copy(errand).await?, &[]),
            Request::Recut(errand) => single(&self.0.recut(errand).await?, &[]),
            Request::Sweep(sweep) => single(&self.0.sweep(sweep).await?, &[]),
            Request::Metrics => single(&self.0.metrics().await?, &[]),
            Request::Answer(work) => {
                let (piece, batches) = PieceNote::split(self.0.answer(work.join(batches)?).await?);
                single(&piece, &batches)
            }
        })
    }
}
