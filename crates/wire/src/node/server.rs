//! A node's port. Gateways may ask anything, other nodes may read and pass on what a gateway has
//! sealed, and anyone with a pass may deliver.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::ArrayRef;
use async_trait::async_trait;
use skyweave_error::{Error, Result};
use skyweave_protocol::{Delivery, Node, Stage};
use skyweave_security::{NodeSecrets, Passes, Role};
use skyweave_store::nameless;
use tokio::net::TcpListener;
use tonic::service::Routes;

use super::Request;
use super::known_tasks::KnownTasks;
use super::work::{PieceNote, WorkNote};
use crate::door::{self, Caller, Calls, Door, Identity};
use crate::exchange::{Handler, Inbox, Outbox, single};
use crate::inflow::Inflow;

const GATEWAYS_ONLY: &str = "a node takes plans and batches from gateways only";

/// Every gateway answers these on three connections to every node, so they are rare.
const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(60);

/// Serves `node` for good.
pub async fn serve_node(
    listener: TcpListener,
    node: Arc<dyn Node>,
    secrets: &NodeSecrets,
) -> Result<()> {
    let (tls, passes) = (Some(secrets.server_tls()?), secrets.passes());
    let port = || Port(node.clone(), passes.clone(), KnownTasks::default());
    let members = Some(Arc::new(port()) as Arc<dyn Handler>);
    // Only senders are charged, and they have the same memory on either kind of connection.
    let calls = Calls::new(port(), Routes::default(), Inflow::of_a_node());
    let identify = Box::new(move |pass: Option<&str>| {
        Ok(Identity { user: passes.check(pass)?.into(), is_admin: false, holder: None })
    });
    let (high, low) = (calls.clone(), calls);
    let keep_alive_every = KEEP_ALIVE_EVERY;
    door::serve(listener, Door { tls, keep_alive_every, identify, members, high, low }).await
}

/// A reply that says which segments were read, and has a batch for each of those.
fn those_found(read: Vec<Option<Vec<ArrayRef>>>) -> Result<Outbox> {
    let found = Vec::from_iter(read.iter().map(Option::is_some));
    Ok(single(&found, &read.into_iter().flatten().map(nameless).collect::<Result<Vec<_>>>()?))
}

struct Port(Arc<dyn Node>, Passes, KnownTasks);

#[async_trait]
impl Handler for Port {
    async fn handle(&self, caller: Caller, mut inbox: Inbox) -> Result<Outbox> {
        let role = match caller {
            Caller::Member(role) => Some(role),
            Caller::Outsider(_) => None,
        };
        let ((request, batches), body) = inbox.parcel_and_body().await?;
        door::count_request(Request::kind(&request));
        Ok(match request {
            Request::Ping => single(&self.0.ping().await?, &[]),
            Request::Warm => single(&(), &[]),
            Request::UntilFree => single(&self.0.until_free().await?, &[]),
            Request::Deliver(Delivery { is_first: false, .. }) if role.is_none() => {
                return Err(Error::Denied("only a node may pass a delivery on".into()));
            }
            Request::Deliver(delivery) => {
                let delivery = Delivery { rows: batches, packed_rows: Some(body), ..delivery };
                let delivered = self.0.deliver(delivery).await?;
                single(&delivered, &delivered.matches)
            }
            _ if role.is_none() => return Err(Error::Denied(GATEWAYS_ONLY.into())),
            Request::Read(wanted) => single(&(), &[nameless(self.0.read(wanted).await?)?]),
            Request::ReadAll(segments) => those_found(self.0.read_all(segments).await?)?,
            Request::ReadRows(wanted) => those_found(self.0.read_rows(wanted).await?)?,
            Request::ReadImages(images) => single(&self.0.read_images(images).await?, &[]),
            Request::Stage { relay: None, .. } if role != Some(Role::Gateway) => {
                return Err(Error::Denied(GATEWAYS_ONLY.into()));
            }
            Request::Stage { numbers, .. } if numbers.len() != batches.len() => {
                return Err(Error::internal("segments and their numbers do not tally"));
            }
            Request::Stage { disk, epoch, staging, numbers, packings, relay, are_tombstones } => {
                let segments = numbers.into_iter().zip(batches).collect();
                let packed_rows = relay.as_ref().map(|_| body);
                let stage = Stage {
                    disk,
                    epoch,
                    staging,
                    segments,
                    packings,
                    relay,
                    packed_rows,
                    are_tombstones,
                };
                single(&self.0.stage(stage).await?, &[])
            }
            _ if role != Some(Role::Gateway) => return Err(Error::Denied(GATEWAYS_ONLY.into())),
            Request::Greet(hello, rules) => {
                let greeting = self.0.greet(hello).await?;
                // A gateway of another cluster has no say in who may send to this node.
                rules.into_iter().filter(|_| greeting.is_claimed).for_each(|it| self.1.heed(it));
                single(&greeting, &[])
            }
            Request::Discard(staging) => {
                self.0.settle(staging, None);
                single(&(), &[])
            }
            Request::ReadExcerpts(excerpts) => {
                let read = self.0.read_excerpts(excerpts).await?;
                single(&(), &read.into_iter().map(nameless).collect::<Result<Vec<_>>>()?)
            }
            Request::Holds(segments) => single(&self.0.holds(segments).await?, &[]),
            Request::Confirm(disk, epoch, all) => {
                single(&self.0.confirm(disk, epoch, all).await?, &[])
            }
            Request::Prove(disk, all) => single(&self.0.prove(disk, all).await?, &[]),
            Request::TakeStock(expected) => single(&self.0.take_stock(expected).await?, &[]),
            Request::Copy(errand) => single(&self.0.copy(errand).await?, &[]),
            Request::Recut(errand) => single(&self.0.recut(errand).await?, &[]),
            Request::MakeImages(hold, flush) => {
                single(&self.0.make_images(hold, flush).await?, &[])
            }
            Request::DigestLogs(flush) => single(&self.0.digest_logs(flush).await?, &[]),
            Request::StoreImages(transfer, sent) => {
                single(&self.0.store_images(transfer, sent).await?, &[])
            }
            Request::Sweep(sweep) => single(&self.0.sweep(sweep).await?, &[]),
            Request::Metrics => single(&self.0.metrics().await?, &[]),
            Request::AnswerAll(works, names) => {
                let carried = names.into_iter().zip(batches).collect();
                let Some(works) = WorkNote::join_all(works, carried, &*self.0, &self.2).await?
                else {
                    return Ok(single(&None::<()>, &[]));
                };
                let (pieces, batches) = PieceNote::split_all(self.0.answer_all(works).await?);
                single(&Some(pieces), &batches)
            }
            Request::Answer(work) => {
                let work = work.join(batches, &*self.0, &self.2).await?;
                let work =
                    work.ok_or_else(|| Error::internal("a request came without its task"))?;
                let (piece, batches) = PieceNote::split(self.0.answer(work).await?);
                single(&piece, &batches)
            }
        })
    }
}
