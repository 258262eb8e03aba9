//! Calls to a gateway.
//!
//! A call is a request, and then each of its tables. A table, a receipt's matches and an answer are
//! all sent the same way: as parcels whose notes are `Some`, closed by one whose note is `None`.

mod client;
mod narrowed;
mod server;

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skyweave_error::Result;
use skyweave_ledger::{Change, Contents, Leaps, Mark, Position};
use skyweave_protocol::{
    Handover, Heading, Ingest, Moment, Outline, Poll, Priority, Run, Shipment,
};
use tokio::sync::Mutex;

pub use client::RemoteGateway;
pub use narrowed::token_to_read;
pub use server::serve_gateway;

use crate::exchange::{Inbox, Outbox, single};
use crate::parcel::pack;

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
            Self::Ingest(ingest, ..) if ingest.part.is_none() => Priority::High,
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
            | Self::Drain(..)
            | Self::Join(..) => Priority::High,
            _ => Priority::Low,
        }
    }
}

type Item<Note> = Result<(Note, Vec<RecordBatch>)>;

/// Sends `items` and then the closing parcel. The other end stops at an error, if there is one.
fn send_series<Note: Serialize>(items: impl Stream<Item = Item<Note>> + Send + 'static) -> Outbox {
    let parcels = items.map(|item| item.and_then(|(note, batches)| pack(&Some(note), &batches)));
    parcels.chain(single(&None::<()>, &[])).boxed()
}

/// Receives one series. Several that share an inbox must be read in the order of sending.
fn receive_series<Note: DeserializeOwned + Send + 'static>(
    inbox: Arc<Mutex<Inbox>>,
) -> BoxStream<'static, Item<Note>> {
    let next = |inbox: Arc<Mutex<Inbox>>| async move {
        let (note, batches): (Option<Note>, _) = inbox.lock().await.parcel().await?;
        Ok(note.map(|note| ((note, batches), inbox)))
    };
    stream::try_unfold(inbox, next).boxed()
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
