//! Calls to a gateway.
//!
//! A call is a request, and then each of its tables. A table, a receipt's matches and an answer are
//! all sent the same way: as parcels whose notes are `Some`, closed by one whose note is `None`.

mod client;
mod server;

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skyweave_error::Result;
use skyweave_ledger::{Change, Contents, Digest, Mark, Origin};
use skyweave_protocol::{
    Era, Handover, Heading, Ingest, Moment, Outline, Poll, Priority, Run, Save, Shipment, trailer,
};
use tokio::sync::Mutex;

pub use client::RemoteGateway;
pub use server::serve_gateway;

use crate::exchange::{Inbox, Outbox, single};
use crate::parcel::pack;

/// The note of a call's first parcel.
#[derive(Serialize, Deserialize)]
enum Request {
    Ping,
    Ingest(Ingest, Heading, #[serde(deserialize_with = "trailer")] Option<Era>),
    Receipt {
        catalog: String,
        key: String,
    },
    Catalogs,
    Health,
    Metrics {
        with_nodes: bool,
    },
    Prepare(Run, Vec<Heading>),
    Run(Run, Vec<Heading>, RunTrailer),
    Version,
    Change(Change, Moment),
    Join(String),
    BackUp,
    Restore,
    Running,
    Cancel(String),
    Chart(String),
    Route(Outline),
    HandOver(Handover),
    Rehearse(Change),
    Reading(u64),
    /// An earlier build lacks this, so it is only for a gateway whose shipment had a mark.
    HasHad(Mark),
    History(Poll),
}

/// The fields of a [`Run`] that earlier builds lack.
#[derive(Serialize, Deserialize)]
struct RunTrailer {
    #[serde(deserialize_with = "trailer")]
    origin: Option<Origin>,
    #[serde(deserialize_with = "trailer")]
    digest: Option<Digest>,
    #[serde(deserialize_with = "trailer")]
    era_of_save: Option<Era>,
}

impl RunTrailer {
    fn of(run: &Run) -> Self {
        let era_of_save = run.save.as_ref().and_then(|save| save.era);
        Self { origin: run.origin, digest: run.digest, era_of_save }
    }

    fn complete(self, run: Run) -> Run {
        let save = run.save.map(|save| Save { era: self.era_of_save, ..save });
        Run { origin: self.origin, digest: self.digest, save, ..run }
    }
}

impl Request {
    /// The connection that it belongs on.
    fn priority(&self) -> Priority {
        match self {
            Self::Ingest(ingest, ..) if ingest.part.is_none() => Priority::High,
            Self::Chart(_) | Self::Route(_) | Self::HandOver(_) => Priority::High,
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
            | Self::Join(_) => Priority::High,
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
struct Shipped(Contents, #[serde(deserialize_with = "trailer")] Option<Mark>);

/// Sends the contents, and then the series of segments.
fn send_shipment(Shipment { contents, mark, segments }: Shipment) -> Outbox {
    single(&Shipped(contents, mark), &[])
        .chain(send_series(segments.map_ok(|(id, rows)| (id, vec![rows]))))
        .boxed()
}

async fn receive_shipment(inbox: Arc<Mutex<Inbox>>) -> Result<Shipment> {
    let Shipped(contents, mark) = inbox.lock().await.note().await?;
    let each = |(id, batches): (_, Vec<_>)| stream::iter(batches).map(move |rows| Ok((id, rows)));
    Ok(Shipment {
        contents,
        mark,
        segments: receive_series(inbox).map_ok(each).try_flatten().boxed(),
    })
}

#[cfg(test)]
mod tests {
    use skyweave_ledger::{State, Version};
    use skyweave_protocol::{Prepared, Want};
    use skyweave_query::Statement;
    use skyweave_store::{ClusterId, fresh_id};

    use super::*;

    fn converted<Read: DeserializeOwned>(written: &impl Serialize) -> Read {
        postcard::from_bytes(&postcard::to_stdvec(written).unwrap()).unwrap()
    }

    #[test]
    fn builds_with_and_without_the_origin_of_a_query_understand_each_other() {
        // Request::Run, as an earlier build has it: the variant's number, the run and the headings.
        type EarlierRun = (u8, Run, Vec<Heading>);
        let origin = Some(Origin { cluster: ClusterId(fresh_id()), version: Version(3) });
        let digest = Some(State::default().digest_at(Version(0)));
        let run = Run { origin, digest, ..Run::new(Statement::new("SELECT 1"), Want::Rows) };
        let request = Request::Run(run.clone(), vec![], RunTrailer::of(&run));
        let read = |request| match request {
            Request::Run(run, _, trailer) => {
                Some(trailer.complete(run)).map(|of| (of.origin, of.digest))
            }
            _ => None,
        };
        assert_eq!(read(converted(&request)), Some((origin, digest)));
        assert_eq!(read(converted(&converted::<EarlierRun>(&request))), Some((None, None)));
        let without_digest: (EarlierRun, Option<Origin>) = converted(&request);
        assert_eq!(read(converted(&without_digest)), Some((origin, None)));

        type EarlierPrepared = (Version, Vec<u8>, Vec<Vec<String>>, Vec<u64>);
        let (schema, upload_columns) = (Arc::new(arrow::datatypes::Schema::empty()), vec![]);
        let prepared =
            Prepared { version: Version(3), schema, upload_columns, cuts: vec![7], origin, digest };
        let same: Prepared = converted(&prepared);
        assert_eq!((same.origin, same.digest), (origin, digest));
        let earlier: Prepared = converted(&converted::<EarlierPrepared>(&prepared));
        assert_eq!((earlier.cuts, earlier.origin, earlier.digest), (vec![7], None, None));
    }

    #[test]
    fn builds_with_and_without_eras_understand_each_other() {
        let era = Some(Era { cluster: ClusterId(fresh_id()), opening: Some(7) });
        let now = Moment { version: Version(3), era };
        assert_eq!((converted(&now), converted(&now)), (now, now.version));
        assert_eq!(converted::<Moment>(&now.version), now.version.into());

        let change = Request::Change(Change::Drop("stars".into()), now);
        let earlier: (u8, Change, Version) = converted(&change);
        assert!(
            matches!(converted(&earlier), Request::Change(_, read) if read == now.version.into())
        );

        let schema = Arc::new(arrow::datatypes::Schema::empty());
        let heading = Heading { schema, names: Default::default() };
        let ingest = Request::Ingest(Ingest::new("stars", "a"), heading, era);
        assert!(matches!(converted(&ingest), Request::Ingest(_, _, read) if read == era));
        let earlier: (u8, Ingest, Heading) = converted(&ingest);
        assert!(matches!(converted(&earlier), Request::Ingest(_, _, None)));
    }
}
