//! A gateway's port. Every call needs a token, and the right that goes with what it asks.

use std::sync::Arc;

use arrow_flight::FlightData;
use async_trait::async_trait;
use axum::middleware::from_fn_with_state;
use axum::routing::any_service;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::Change;
use skyweave_protocol::{
    Acknowledgement, Heading, Priority, Receipt, Remainder, Rows, Run, Sequel, Service, User,
};
use skyweave_security::{Right, Tokens, check_exposure};
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tonic::Streaming;
use tonic::service::Routes;
use tonic::transport::ServerTlsConfig;
use tracing::Instrument;

use super::{Request, receive_series, receive_shipment, send_series, send_shipment};
use crate::exchange::{self, Handler, Inbox, Outbox, bearer, single};
use crate::inflow::{self, Inflow};
use crate::{door, flight_sql, link};

/// Serves `gateway` until the listener fails. Without `tls`, the listener must be on loopback.
pub async fn serve_gateway(
    listener: TcpListener,
    gateway: Arc<dyn Service>,
    tokens: Tokens,
    tls: Option<ServerTlsConfig>,
) -> Result<()> {
    check_exposure(listener.local_addr().map_err(Error::internal)?, tls.is_some())?;
    let serve = |priority, incoming| {
        let flight_sql = match priority {
            Priority::High => Routes::default(),
            Priority::Low => flight_sql::routes(gateway.clone(), tokens.clone()),
        };
        let port = Port { gateway: gateway.clone(), tokens: tokens.clone(), priority };
        // Each priority has memory of its own, so that no query can take what visits need.
        let inflow = from_fn_with_state(Inflow::new(tokens.clone()), inflow::meter);
        let exchanges = any_service(exchange::service(port)).layer(inflow);
        let routes = flight_sql.into_axum_router().route(exchange::PATH, exchanges);
        Ok(link::server(tls.clone())?.add_routes(routes.into()).serve_with_incoming(incoming))
    };
    door::serve(listener, serve).await
}

struct Port {
    gateway: Arc<dyn Service>,
    tokens: Tokens,
    priority: Priority,
}

#[async_trait]
impl Handler for Port {
    /// The user's name and token.
    type Caller = (String, String);

    fn admit(&self, request: &tonic::Request<Streaming<FlightData>>) -> Result<Self::Caller> {
        let token = bearer(request);
        Ok((self.tokens.identify(token)?.user, token.unwrap_or_default().to_owned()))
    }

    async fn handle(&self, (user, token): Self::Caller, mut inbox: Inbox) -> Result<Outbox> {
        let request: Request = inbox.note().await?;
        for &right in rights_for(&request) {
            self.tokens.check(Some(&token), right)?;
        }
        if (self.priority, request.priority()) == (Priority::High, Priority::Low) {
            return Err(Error::Denied("this connection is for visits; use another".into()));
        }
        let served = self
            .serve(user.as_str().into(), &token, request, Arc::new(Mutex::new(inbox)))
            .instrument(tracing::info_span!("call", user))
            .await;
        served.inspect_err(|error| tracing::info!(user, %error, "refused"))
    }
}

fn rights_for(request: &Request) -> &'static [Right] {
    match request {
        Request::Ping | Request::Version => &[],
        // A receipt's matches are rows of other catalogs.
        Request::Ingest(ingest, _) if !ingest.matches.is_empty() => &[Right::Ingest, Right::Read],
        Request::Route(outline) if !outline.visit.matches.is_empty() => {
            &[Right::Ingest, Right::Read]
        }
        // A brief that says otherwise than it was sealed with is refused later.
        Request::HandOver(of) if of.brief.read().is_ok_and(|of| !of.visit.matches.is_empty()) => {
            &[Right::Ingest, Right::Read]
        }
        Request::Run(run, _) if run.save.is_some() => &[Right::Ingest, Right::Read],
        Request::Ingest(..)
        | Request::Chart(_)
        | Request::Route(_)
        | Request::HandOver(_)
        | Request::Rehearse(Change::Retract { .. })
        | Request::Change(Change::Retract { .. }, _) => &[Right::Ingest],
        Request::Receipt { .. }
        | Request::Catalogs
        | Request::Prepare(..)
        | Request::Run(..)
        | Request::Running
        | Request::Cancel(_)
        | Request::Metrics { .. } => &[Right::Read],
        Request::Health
        | Request::Rehearse(_)
        | Request::Change(..)
        | Request::Join(_)
        | Request::BackUp
        | Request::Restore => &[Right::Admin],
    }
}

impl Port {
    async fn serve(
        &self,
        user: User,
        token: &str,
        request: Request,
        inbox: Arc<Mutex<Inbox>>,
    ) -> Result<Outbox> {
        let gateway = self.gateway.clone();
        let whose = || self.tokens.check(Some(token), Right::Admin).err().map(|_| user.clone());
        let rows = |heading: Heading| {
            let batches =
                receive_series(inbox.clone()).map_ok(|((), batches)| stream::iter(batches).map(Ok));
            Rows { heading, batches: batches.try_flatten().boxed() }
        };
        // A key that is sent again gets the matches that its first sender asked for.
        let readable = |sent: Acknowledgement| {
            if sent.receipt.matches.is_empty()
                || self.tokens.check(Some(token), Right::Read).is_ok()
            {
                return sent;
            }
            Acknowledgement::alone(Receipt { matches: Vec::new(), ..sent.receipt })
        };
        Ok(match request {
            Request::Ping => single(&(), &[]),
            Request::Ingest(ingest, heading) => {
                send_acknowledgement(readable(gateway.ingest(ingest, rows(heading)).await?))
            }
            Request::Chart(catalog) => single(&gateway.chart(catalog).await?, &[]),
            Request::Route(outline) => single(&gateway.route(outline).await?, &[]),
            Request::HandOver(handover) => {
                let Remainder { acknowledgement, standing } = gateway.hand_over(handover).await?;
                single(&standing, &[])
                    .chain(send_acknowledgement(readable(acknowledgement)))
                    .boxed()
            }
            Request::Receipt { catalog, key } => single(&gateway.receipt(catalog, key).await?, &[]),
            Request::Catalogs => single(&gateway.catalogs().await?, &[]),
            Request::Version => single(&gateway.version().await?, &[]),
            Request::Rehearse(change) => single(&gateway.rehearse(change).await?, &[]),
            Request::Change(change, as_of) => single(&gateway.change(change, as_of).await?, &[]),
            Request::Join(address) => single(&gateway.join(address).await?, &[]),
            Request::BackUp => {
                let wanted = receive_series(inbox).map_ok(|(id, _)| id);
                send_shipment(gateway.back_up(wanted.boxed()).await?)
            }
            Request::Restore => {
                single(&gateway.restore(receive_shipment(inbox).await?).await?, &[])
            }
            Request::Health => single(&gateway.health().await?, &[]),
            Request::Metrics { with_nodes } => single(&gateway.metrics(with_nodes).await?, &[]),
            Request::Prepare(run, headings) => {
                single(&gateway.prepare(Run { user, ..run }, headings).await?, &[])
            }
            Request::Running => single(&gateway.running(whose()).await?, &[]),
            Request::Cancel(id) => single(&gateway.cancel(id, whose()).await?, &[]),
            Request::Run(run, headings) => {
                let run = Run { user, ..run };
                let replies = gateway.run(run, headings.into_iter().map(rows).collect()).await?;
                send_series(replies.map_ok(|mut reply| {
                    let batches = std::mem::take(&mut reply.batches);
                    (reply, batches)
                }))
            }
        })
    }
}

fn send_acknowledgement(Acknowledgement { receipt, rest }: Acknowledgement) -> Outbox {
    let rest = rest.map_ok(|sequel| match sequel {
        Sequel::Pairs(number, batches) => (Sequel::Pairs(number, Vec::new()), batches),
        other => (other, Vec::new()),
    });
    single(&receipt, &[]).chain(send_series(rest)).boxed()
}
