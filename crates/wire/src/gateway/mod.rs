//! Calls to a gateway.
//!
//! A call is a request, and then each of its tables. A table, a receipt's matches and an answer are
//! all sent the same way: as parcels whose notes are `Some`, closed by one whose note is `None`.

mod client;
mod narrowed;
mod server;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skyweave_error::Result;
use skyweave_ledger::{Change, Contents, Leaps, Mark, Position, Time};
use skyweave_protocol::{
    Acknowledgement, Handover, Heading, Ingest, Moment, Outline, Poll, Priority, Receipt, Run,
    Sequel, Shipment,
};
use tokio::sync::Mutex;

pub use client::RemoteGateway;
pub use narrowed::token_to_read;
pub use server::serve_gateway;

use crate::exchange::{Inbox, Outbox, single};
use crate::parcel::pack_under;

/// The note of a call's first parcel.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Ping,
    Ingest(Ingest, Heading),
    Receipt { catalog: String, key: String },
    Catalogs,
    Health,
    Metrics { with_nodes: bool },
    Prepare(Run, Vec<Heading>),
    Run(Run, Vec<Heading>),
    Version,
    Change(Change, Moment, Option<u64>),
    Join(String, Option<Position>),
    BackUp,
    Restore,
    Running,
    Cancel(String),
    Chart(String),
    Route(Outline),
    HandOver(Handover),
    Rehearse(Change),
    Reading(u64),
    HasHad(Mark),
    History(Poll),
    Space(Option<String>),
    AreUnused(String, #[serde(deserialize_with = "skyweave_ledger::lists::bounded")] Vec<String>),
    Settle(u64, Moment, Option<Ingest>),
    Recipient(String, u16),
    Position,
    Drain(String, Position),
    VersionAt(Time),
    Upgrade { finishes: bool },
    IsForeign(String),
}

impl Request {
    /// What the metrics call it.
    fn kind(&self) -> &'static str {
        match self {
            Self::Ping => "ping",
            Self::Ingest(..) => "ingest",
            Self::Chart(_) | Self::Route(_) | Self::HandOver(_) => "direct",
            Self::Receipt { .. } | Self::AreUnused(..) => "keys",
            Self::Prepare(..) | Self::Run(..) => "query",
            Self::Version => "version",
            _ => "other",
        }
    }

    /// The connection that it belongs on.
    fn priority(&self) -> Priority {
        match self {
            Self::Ingest(ingest, ..) if ingest.part.is_none() && !ingest.hints.is_backlog => {
                Priority::High
            }
            Self::Run(run, _) if run.is_for_a_batch => Priority::High,
            Self::Recipient(..) | Self::Chart(_) | Self::Route(_) | Self::HandOver(_) => {
                Priority::High
            }
            // Without an answer, the sender of a refused batch is left in doubt.
            Self::AreUnused(..) | Self::Settle(..) => Priority::High,
            // An operator must get through to a cluster that is flooded.
            Self::Ping
            | Self::Version
            | Self::Health
            | Self::Metrics { .. }
            | Self::Rehearse(_)
            | Self::Change(..)
            | Self::Running
            | Self::Cancel(_)
            | Self::Reading(_)
            | Self::Position
            | Self::Upgrade { .. }
            | Self::Drain(..)
            | Self::Join(..) => Priority::High,
            _ => Priority::Low,
        }
    }
}

type Item<Note> = Result<(Note, Vec<RecordBatch>)>;

/// Sends `items` and then the closing parcel. The other end stops at an error, if there is one.
fn send_series<Note: Serialize>(items: impl Stream<Item = Item<Note>> + Send + 'static) -> Outbox {
    send_series_under(|_| None, items)
}

/// The same, if the other end has had the heading of each item's batches.
fn send_series_under<Note: Serialize>(
    heading_of: impl Fn(&Note) -> Option<SchemaRef> + Send + 'static,
    items: impl Stream<Item = Item<Note>> + Send + 'static,
) -> Outbox {
    let parcels = items.map(move |item| {
        let (note, batches) = item?;
        pack_under(heading_of(&note).as_ref(), &Some(note), &batches)
    });
    parcels.chain(single(&None::<()>, &[])).boxed()
}

/// Receives one series. Several that share an inbox must be read in the order of sending.
fn receive_series<Note: DeserializeOwned + Send + 'static>(
    inbox: Arc<Mutex<Inbox>>,
) -> BoxStream<'static, Item<Note>> {
    receive_series_under(|_| None, inbox)
}

/// The same, for one that was sent with [`send_series_under`].
fn receive_series_under<Note: DeserializeOwned + Send + 'static, HeadingOf>(
    heading_of: HeadingOf,
    inbox: Arc<Mutex<Inbox>>,
) -> BoxStream<'static, Item<Note>>
where
    HeadingOf: Fn(&Note) -> Option<SchemaRef> + Send + Sync + 'static,
{
    let next = |(inbox, heading_of): (Arc<Mutex<Inbox>>, HeadingOf)| async move {
        let of_note = |note: &Option<Note>| heading_of(note.as_ref()?);
        let (note, batches) = inbox.lock().await.parcel_under(of_note).await?;
        Ok(note.map(|note| ((note, batches), (inbox, heading_of))))
    };
    stream::try_unfold((inbox, heading_of), next).boxed()
}

/// The heading of each part of `receipt` that follows it.
fn headings_in(receipt: &Receipt) -> impl Fn(&Sequel) -> Option<SchemaRef> + use<> {
    let schemas = Vec::from_iter(receipt.matches.iter().map(|table| table.schema.clone()));
    move |sequel| match sequel {
        Sequel::Pairs(number, _) => schemas.get(*number).cloned(),
        _ => None,
    }
}

/// Sends a receipt with the objects of its rows, and then the series that completes it.
fn send_acknowledgement(Acknowledgement { receipt, rest }: Acknowledgement) -> Outbox {
    let rest = rest.map_ok(|sequel| match sequel {
        Sequel::Pairs(number, batches) => (Sequel::Pairs(number, Vec::new()), batches),
        other => (other, Vec::new()),
    });
    let objects = receipt.objects.as_ref().map_or(&[][..], |objects| objects.rows.as_slice());
    single(&receipt, objects).chain(send_series_under(headings_in(&receipt), rest)).boxed()
}

async fn receive_acknowledgement(mut inbox: Inbox) -> Result<Acknowledgement> {
    let (mut receipt, mut rows): (Receipt, _) = inbox.parcel().await?;
    receipt.objects.iter_mut().for_each(|objects| objects.rows = rows.pop());
    let rest = receive_series_under(headings_in(&receipt), Arc::new(Mutex::new(inbox)));
    let rest = rest.map_ok(|received| match received {
        (Sequel::Pairs(number, _), batches) => Sequel::Pairs(number, batches),
        (other, _) => other,
    });
    Ok(Acknowledgement { receipt, rest: rest.boxed() })
}

/// The note of a shipment's first parcel.
#[derive(Serialize, Deserialize)]
struct Shipped(Contents, Leaps, Option<Mark>);

/// Sends the contents, and then the series of segments.
fn send_shipment(Shipment { contents, leaps, mark, segments }: Shipment) -> Outbox {
    single(&Shipped(contents, leaps, mark), &[])
        .chain(send_series(segments.map_ok(|(id, rows)| (id, vec![rows]))))
        .boxed()
}

async fn receive_shipment(inbox: Arc<Mutex<Inbox>>) -> Result<Shipment> {
    let Shipped(contents, leaps, mark) = inbox.lock().await.note().await?;
    let each = |(id, batches): (_, Vec<_>)| stream::iter(batches).map(move |rows| Ok((id, rows)));
    Ok(Shipment {
        contents,
        leaps,
        mark,
        segments: receive_series(inbox).map_ok(each).try_flatten().boxed(),
    })
}
