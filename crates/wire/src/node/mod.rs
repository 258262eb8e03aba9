//! Calls to a node, always over TLS, in which gateways and nodes show their certificates.

mod client;
mod known_tasks;
mod server;
pub(crate) mod work;

use serde::{Deserialize, Serialize};
use skyweave_batch::Recipe;
use skyweave_ledger::Segment;
use skyweave_protocol::{
    Delivery, Errand, Excerpt, Expected, Flush, Hello, Images, Relayed, RowsDigest, SkyRows, Sweep,
    Transfer, Wanted,
};
use skyweave_security::PassRules;
use skyweave_store::{DiskId, Epoch, Image, Packing, SegmentId, StagingId};

pub use client::{connect_as_gateway, connect_as_sender, connect_to_nodes};
pub use server::serve_node;
use work::WorkNote;

/// The note of a call's only parcel.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Ping,
    /// A gateway also says whose passes the node is to take.
    Greet(Hello, Option<PassRules>),
    /// The parcel has a batch for each number.
    Stage {
        disk: DiskId,
        epoch: Epoch,
        staging: StagingId,
        numbers: Vec<u32>,
        packings: Vec<Packing>,
        relay: Option<Relayed>,
        #[serde(default)]
        are_tombstones: bool,
    },
    Discard(StagingId),
    Read(Wanted),
    /// The reply says which are there, and has a batch for each of those.
    ReadAll(Vec<Wanted>),
    Holds(Vec<Wanted>),
    TakeStock(Expected),
    Copy(Errand<Segment>),
    Recut(Errand<Recipe>),
    Sweep(Sweep),
    Metrics,
    /// The parcel has its rows, and the reply its matches.
    Deliver(Delivery),
    /// A ping, on the connection that visits use.
    Warm,
    /// The parcel has the carried segments, and the reply is the whole piece.
    Answer(Box<WorkNote>),
    Confirm(DiskId, Epoch, Vec<SegmentId>),
    /// The parcel has these carried segments, each once, and the reply has the pieces' rows in order.
    AnswerAll(Vec<WorkNote>, Vec<SegmentId>),
    /// The reply has a batch for each.
    ReadExcerpts(Vec<Excerpt>),
    /// The reply is like that to `ReadAll`.
    ReadRows(Vec<SkyRows>),
    UntilFree,
    Prove(DiskId, Vec<(SegmentId, Option<RowsDigest>)>),
    MakeImages(StagingId, Flush),
    DigestLogs(Flush),
    ReadImages(Images),
    /// Images travel in notes, for they are compressed already and narrowing would gain nothing.
    StoreImages(Transfer, Vec<Image>),
}

impl Request {
    /// What the metrics call it.
    fn kind(&self) -> &'static str {
        match self {
            Self::Ping | Self::Warm => "ping",
            Self::Greet(..) => "greet",
            Self::Stage { .. } => "stage",
            Self::UntilFree => "until_free",
            Self::Deliver(_) => "deliver",
            Self::Discard(_) => "discard",
            Self::Answer(_) => "answer",
            Self::AnswerAll(..) => "answer_group",
            Self::Read(_) | Self::ReadAll(_) => "read_segments",
            Self::ReadRows(_) => "read_rows",
            Self::ReadExcerpts(_) => "read_keys",
            Self::Recut(_) => "recut",
            Self::MakeImages(..)
            | Self::DigestLogs(_)
            | Self::ReadImages(_)
            | Self::StoreImages(..) => "flush",
            _ => "other",
        }
    }
}
