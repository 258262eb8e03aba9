//! Raw parcels for a gateway's port, which reach the values that no constructor would make.
//!
//! An input is the label and the body of each parcel, with a mark between them. The seeds are
//! recorded from the real client, so nothing here knows how a call is encoded.

use std::sync::Arc;

use arbitrary::Unstructured;
use arrow::array::RecordBatch;
use arrow_flight::FlightData;
use arrow_flight::flight_service_client::FlightServiceClient;
use futures::stream::{self, TryStreamExt};
use prost::Message;
use skyweave_ledger::{Match, Part};
use skyweave_protocol::{Ingest, Run, Service, Want};
use skyweave_query::{Condition, Query, Source};
use skyweave_sky::{Angle, Position, Radius, Region};
use skyweave_wire::RemoteGateway;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use crate::columns::column;
use crate::site::{RUNTIME, ingest, rows, stars, visit};
use crate::{requests, split};

/// What comes between labels and bodies.
pub const MARK: &[u8] = b"<next>";

/// The first two bytes of a label are the protocol, and whether an error follows.
const FAILURE: u8 = 1;

/// Sends the parcels, and returns the message if the reply ends in a refusal.
pub fn refusal(input: &[u8]) -> Option<String> {
    let parcel = |parts: &[&[u8]]| {
        let body = parts.get(1).copied().unwrap_or_default();
        FlightData::new().with_app_metadata(parts[0].to_vec()).with_data_body(body.to_vec())
    };
    let parcels: Vec<_> = split(input, MARK).chunks(2).map(parcel).collect();
    let mut request = tonic::Request::new(stream::iter(parcels));
    let replies: Vec<FlightData> = visit(async |site| {
        let bearer = format!("Bearer {}", site.token).parse().unwrap();
        request.metadata_mut().insert("authorization", bearer);
        let client = FlightServiceClient::new(site.channel.clone());
        let replies = client.max_decoding_message_size(usize::MAX).do_exchange(request).await;
        replies.unwrap().into_inner().try_collect().await.unwrap()
    });
    let failure = replies.iter().find(|reply| reply.app_metadata[1] == FAILURE)?;
    Some(String::from_utf8_lossy(&failure.app_metadata).into())
}

pub(crate) fn feed(input: &[u8]) -> bool {
    refusal(input)
        .inspect(|message| assert!(!message.contains("please report"), "{message}"))
        .is_none()
}

/// The input that makes the same call as `call` does.
pub fn record<Call: Future>(call: impl FnOnce(Arc<RemoteGateway>) -> Call) -> Vec<u8> {
    let frames = RUNTIME.block_on(async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let gateway = RemoteGateway::new(&listener.local_addr().unwrap().to_string(), None, None);
        tokio::select! {
            frames = first_request(listener) => frames,
            _ = call(gateway.unwrap().into()) => panic!("the call ended before it was sent"),
        }
    });
    let (mut rest, mut parts) = (&frames[..], Vec::new());
    while let Some((&[_, length @ ..], after)) = rest.split_first_chunk::<5>() {
        let (message, after) = after.split_at(u32::from_be_bytes(length) as usize);
        let parcel = FlightData::decode(message).unwrap();
        parts.extend([parcel.app_metadata, parcel.data_body]);
        rest = after;
    }
    parts.join(MARK)
}

async fn first_request(listener: TcpListener) -> Vec<u8> {
    let (mut socket, mut first) = (listener.accept().await.unwrap().0, [0]);
    // A connection of high priority has a mark before the `PRI` that begins HTTP/2.
    socket.peek(&mut first).await.unwrap();
    if first != *b"P" {
        socket.read_u8().await.unwrap();
    }
    let mut link = h2::server::handshake(socket).await.unwrap();
    let (mut request, _reply) = link.accept().await.unwrap().unwrap();
    let mut frames = Vec::new();
    loop {
        tokio::select! {
            data = request.body_mut().data() => match data {
                Some(data) => frames.extend(data.unwrap()),
                None => return frames,
            },
            _ = link.accept() => panic!("the client hung up"),
        }
    }
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let stored = || Source::Catalog("stars".into());
    let corners =
        [(0.0, 0.0), (2.0, 0.5), (1.0, 3.0)].map(|(ra, dec)| Position::new(ra, dec).unwrap());
    let regions = [
        Region::cone(corners[0], Angle::from_degrees(1.0)),
        Region::rectangle([359.0, 1.0], [-1.0, 1.0]),
        Region::polygon(&corners),
        Region::moc_from_text("0/4 3/10-12"),
    ];
    let pairs = |left| Query {
        columns: vec!["*".into()],
        conditions: vec![Condition { sql: "id < 9 or name like '0%'".into(), side: None }],
        ..Query::all_pairs(left, stored(), Radius::USUAL_MARGIN)
    };
    let run = |query: Query| Run {
        missing: vec![0..1 << 58, 7 << 58..8 << 58],
        ..Run::new(query, Want::Rows)
    };
    let matched = Ingest {
        matches: [Match::all_pairs("stars", Radius::USUAL_MARGIN)].into(),
        ..ingest("stars", "a")
    };
    let part = Ingest { part: Some(Part { index: 0, count: 1 }), ..ingest("new", "a") };
    let mut seeds = vec![
        record(|gateway| gateway.catalogs()),
        record(|gateway| gateway.metrics(true)),
        record(|gateway| gateway.receipt("stars".into(), "first".into())),
        record(|gateway| {
            gateway.prepare(run(pairs(Source::Upload(0))), vec![rows(stars(0)).heading])
        }),
        record(|gateway| gateway.run(run(pairs(Source::Upload(0))), vec![rows(stars(3))])),
        record(|gateway| gateway.ingest(matched, rows(stars(3)))),
        record(|gateway| gateway.ingest(part, rows(stars(3)))),
        // Enough rows for their columns to be narrowed.
        record(|gateway| gateway.ingest(ingest("new", "a"), rows(stars(40)))),
    ];
    for region in regions {
        let query = Query { region: Some(region.unwrap()), ..pairs(stored()) };
        seeds.push(record(|gateway| gateway.run(run(query), Vec::new())));
    }
    for (noise, count) in requests::seeds().iter().zip([2, 2, 0].repeat(16)) {
        let (stars, odd) = (stars(count), column(&mut Unstructured::new(noise), count.into()));
        let columns = stars.columns()[..3].iter().cloned().chain(odd);
        let columns = ["id", "ra", "dec", "x"]
            .into_iter()
            .zip(columns)
            .map(|(name, values)| (name, values, true));
        let table = rows(RecordBatch::try_from_iter_with_nullable(columns).unwrap());
        seeds.push(record(|gateway| gateway.ingest(ingest("new", "a"), table)));
    }
    seeds.retain(|seed| seed.len() < 4096);
    seeds
}
