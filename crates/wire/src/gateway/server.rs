//! A gateway's port. Every call needs a token, and is made in the name of its holder.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_protocol::{Acknowledgement, Entrance, Heading, Principal, Priority, Remainder, Rows};
use skyweave_security::{Right, ServerTls, Tokens, check_exposure, is_narrowed};
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tonic::service::Routes;
use tracing::{Instrument, Span};

use super::{
    Request, receive_series, receive_series_under, receive_shipment, send_acknowledgement,
    send_series, send_shipment,
};
use crate::door::{self, Caller, Calls, Door, Identity, Outsider};
use crate::exchange::{Handler, Inbox, Outbox, single};
use crate::flight_sql;
use crate::inflow::Inflow;
use crate::link::KEEP_ALIVE_EVERY;

/// Serves `gateway` for good. Without `tls`, the listener must be on loopback.
pub async fn serve_gateway(
    listener: TcpListener,
    gateway: Arc<dyn Entrance>,
    tokens: Tokens,
    tls: Option<ServerTls>,
) -> Result<()> {
    check_exposure(listener.local_addr().map_err(Error::internal)?, tls.is_some())?;
    let calls = |priority| {
        let flight_sql = match priority {
            Priority::High => Routes::default(),
            Priority::Low => flight_sql::routes(gateway.clone(), tokens.clone()),
        };
        let port = Port { gateway: gateway.clone(), tokens: tokens.clone(), priority };
        Calls::new(port, flight_sql, Inflow::of_a_gateway())
    };
    let (high, low) = (calls(Priority::High), calls(Priority::Low));
    let identify = Box::new(move |token: Option<&str>| {
        let holder = tokens.recognise(token)?;
        let is_admin = holder.has(Right::Admin) && !token.is_some_and(is_narrowed);
        Ok(Identity { user: holder.user.as_str().into(), is_admin, holder: Some(holder.into()) })
    });
    let (keep_alive_every, members) = (KEEP_ALIVE_EVERY, None);
    door::serve(listener, Door { tls, keep_alive_every, identify, members, high, low }).await
}

struct Port {
    gateway: Arc<dyn Entrance>,
    tokens: Tokens,
    priority: Priority,
}

#[async_trait]
impl Handler for Port {
    async fn handle(&self, caller: Caller, mut inbox: Inbox) -> Result<Outbox> {
        let Caller::Outsider(Outsider {
            user,
            credentials: token,
            holder: Some(holder),
            outflow,
            ..
        }) = caller
        else {
            return Err(Error::Denied("a gateway takes tokens, and not certificates".into()));
        };
        let request: Request = inbox.note().await?;
        door::count_request(request.kind());
        if (self.priority, request.priority()) == (Priority::High, Priority::Low) {
            return Err(Error::Denied("this connection is for visits; use another".into()));
        }
        // A batch's own line names its user, and a span would cost more than checking its token.
        let span = match request {
            Request::Ping | Request::Ingest(..) => Span::none(),
            _ => tracing::info_span!("call", %user),
        };
        let served = async {
            if has_series(&request) {
                outflow.promise()?;
            }
            self.serve((&token, holder), request, Arc::new(Mutex::new(inbox))).await
        };
        let served: Result<_> = served.instrument(span).await;
        served.inspect_err(|error| tracing::info!(%user, %error, "refused"))
    }
}

/// Whether its reply is a long series, or follows a write. Any other can simply be asked for again.
fn has_series(request: &Request) -> bool {
    matches!(
        request,
        Request::Ingest(..) | Request::HandOver(_) | Request::Run(..) | Request::BackUp
    )
}

impl Port {
    async fn serve(
        &self,
        (token, holder): (&str, Arc<Principal>),
        request: Request,
        inbox: Arc<Mutex<Inbox>>,
    ) -> Result<Outbox> {
        super::narrowed::check_is_good_for(&request, token, &holder)?;
        let gateway = self.gateway.clone().enter(Principal::clone(&holder));
        let rows = |heading: Heading| {
            let schema = heading.schema.clone();
            let batches = receive_series_under(move |()| Some(schema.clone()), inbox.clone());
            let batches = batches.map_ok(|((), batches)| stream::iter(batches).map(Ok));
            Rows { heading, batches: batches.try_flatten().boxed() }
        };
        Ok(match request {
            Request::Ping => single(&gateway.ping().await?, &[]),
            Request::Ingest(ingest, heading) => {
                let acknowledgement = gateway.ingest(ingest, rows(heading)).await?;
                send_acknowledgement(with_first_pairs(acknowledgement).await)
            }
            Request::Chart(catalog) => {
                let mut chart = gateway.chart(catalog).await?;
                if let Some(chart) = &mut chart {
                    chart.access.pass = self.tokens.pass_for(&holder.user);
                }
                single(&chart, &[])
            }
            Request::Route(outline) => single(&gateway.route(outline).await?, &[]),
            Request::HandOver(handover) => {
                let Remainder { acknowledgement, standing } = gateway.hand_over(handover).await?;
                single(&standing, &[]).chain(send_acknowledgement(acknowledgement)).boxed()
            }
            Request::Receipt { catalog, key } => single(&gateway.receipt(catalog, key).await?, &[]),
            Request::AreUnused(catalog, keys) => {
                single(&gateway.are_unused(catalog, keys).await?, &[])
            }
            Request::History(poll) => {
                let page = gateway.history(poll).await?;
                // The token may have been revoked during the wait.
                self.tokens.check(Some(token), Right::Read)?;
                single(&page, &[])
            }
            Request::Recipient(catalog, most_keys) => {
                single(&gateway.recipient(catalog, most_keys).await?, &[])
            }
            Request::VersionAt(time) => single(&gateway.version_at(time).await?, &[]),
            Request::Catalogs => single(&gateway.catalogs().await?, &[]),
            Request::Space(user) => single(&gateway.space(user).await?, &[]),
            Request::Version => single(&gateway.now().await?, &[]),
            Request::Rehearse(change) => single(&gateway.rehearse(change).await?, &[]),
            Request::Change(change, as_of, call) => {
                single(&gateway.change_in_call(change, as_of, call).await?, &[])
            }
            Request::Settle(call, as_of, batch) => {
                single(&gateway.settle(call, as_of, batch).await?, &[])
            }
            Request::IsForeign(other) => {
                holder.require(Right::Admin)?;
                single(&!self.tokens.has_signed(&other), &[])
            }
            Request::Position => single(&gateway.position().await?, &[]),
            Request::Drain(node, since) => single(&gateway.drain(node, since).await?, &[]),
            Request::Join(address, since) => single(&gateway.join(address, since).await?, &[]),
            Request::BackUp => {
                let wanted = receive_series(inbox).map_ok(|(id, _)| id);
                send_shipment(gateway.back_up(wanted.boxed()).await?)
            }
            Request::HasHad(mark) => single(&gateway.has_had(mark).await?, &[]),
            Request::Restore => {
                single(&gateway.restore(receive_shipment(inbox).await?).await?, &[])
            }
            Request::Upgrade { finishes } => single(&gateway.upgrade(finishes).await?, &[]),
            Request::Health => single(&gateway.health().await?, &[]),
            Request::Metrics { with_nodes } => single(&gateway.metrics(with_nodes).await?, &[]),
            Request::Prepare(run, headings) => single(&gateway.prepare(run, headings).await?, &[]),
            Request::Running => single(&gateway.running(None).await?, &[]),
            Request::Cancel(id) => single(&gateway.cancel(id, None).await?, &[]),
            Request::Reading(id) => single(&gateway.note_reading(id, None).await?, &[]),
            Request::Run(run, headings) => {
                let replies = gateway.run(run, headings.into_iter().map(rows).collect()).await?;
                send_series(replies.map_ok(|mut reply| {
                    let batches = std::mem::take(&mut reply.batches);
                    (reply, batches)
                }))
            }
        })
    }
}

/// Waits briefly for the first pairs, so that a small receipt leaves whole, in one packet.
async fn with_first_pairs(Acknowledgement { receipt, rest }: Acknowledgement) -> Acknowledgement {
    const LONGEST_WAIT: Duration = Duration::from_millis(100);
    let mut rest = Box::pin(rest.peekable());
    let _ = timeout(LONGEST_WAIT, rest.as_mut().peek()).await;
    Acknowledgement { receipt, rest }
}
