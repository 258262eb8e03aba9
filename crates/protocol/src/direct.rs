//! The direct route, by which a visit's rows and matches never pass through a gateway.
//!
//! 1. The sender cuts the visit by a [`Chart`], and shows a gateway its [`Outline`].
//! 2. The gateway answers with a [`Brief`], and an [`Order`] for each set of nodes.
//! 3. The sender makes a [`Delivery`] of each order's rows to one of its nodes. That node passes
//!    them on to the others, stores them, matches them, and gives a [`Voucher`].
//! 4. Any gateway commits the vouchers, and matches again wherever a catalog has changed since.
//!
//! The decisions are still the gateway's and the ledger's, for the sender can forge none of these.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skyweave_batch::Audit;
use skyweave_error::Error;
use skyweave_ledger::{Fingerprint, Layout, MatchList, Position, Segment, Version};
use skyweave_query::{Binding, Unit};
use skyweave_sky::{Cell, Tiling};
use skyweave_store::{ClusterId, DiskId, Epoch, StagingId};

use crate::{Acknowledgement, Chain, Era, Ingest, Sealable, Sealed, Timings};

/// What a sender needs to cut a catalog's visits, and to reach the nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chart {
    /// The version that created the catalog.
    pub created: Version,
    /// The version that it was drawn at.
    pub charted: Version,
    /// The cluster that has it. One that is made anew on the same machines has the same seal and
    /// the same versions, so only this tells them apart.
    pub cluster: ClusterId,
    /// The catalog's columns and margin.
    pub layout: Arc<Layout>,
    /// The tiling so far. It is only ever refined, so a stale one is merely coarse.
    pub tiling: Tiling,
    /// The addresses of the nodes.
    pub nodes: Vec<String>,
    /// How to reach them.
    pub access: Access,
}

/// What a sender needs to call a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// The authority of the nodes' certificates.
    pub authority_pem: Vec<u8>,
    /// What to show them. It is the sender's own, so the port that knows the sender fills it in.
    pub pass: String,
}

/// Which batch a visit is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Visit {
    /// The catalog's name.
    pub catalog: String,
    /// The version that created the catalog that it was cut for.
    pub created: Version,
    /// The version that its chart was drawn at.
    pub charted: Version,
    /// The cluster whose chart it was cut by.
    pub cluster: ClusterId,
    /// The batch's key.
    pub key: String,
    /// The tables that its receipt is to have.
    #[serde(deserialize_with = "skyweave_ledger::lists::bounded_matches")]
    pub matches: MatchList,
    /// Tells it from another batch with that key.
    pub fingerprint: Fingerprint,
    /// Whether it may still be stored if the catalog's columns change meanwhile.
    pub may_evolve: bool,
}

/// A visit as it has been cut, without its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    /// Which batch it is.
    pub visit: Visit,
    /// Each cell that has any of it, in order, with its home rows and its margin rows.
    pub cuts: Vec<(Cell, u32, u32)>,
    /// How much room one copy of all that needs, or 0 if its sender does not say.
    #[serde(default)]
    pub bytes: u64,
}

/// Why a visit goes through a gateway. That costs far more than the direct route, so a cluster that
/// is only busy or full is never a reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayReason {
    /// The direct route cannot take such a visit, or its sender has no links to the nodes yet.
    Unsuitable,
    /// Its nodes are out of reach or stuck, or a gateway has refused their vouchers.
    Broken,
}

impl RelayReason {
    /// What the metrics call it.
    pub fn label(self) -> &'static str {
        match self {
            Self::Unsuitable => "unsuitable",
            Self::Broken => "broken",
        }
    }
}

/// What a gateway makes of an outline. With neither part, the visit is to go through a gateway.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Route {
    /// Cells to refine the chart to: for the next visit or, if there are no orders, for this one.
    pub finer: Vec<Cell>,
    /// Where the rows are to go.
    pub orders: Option<(Sealed<Brief>, Vec<Sealed<Order>>)>,
}

/// What all the orders of a visit share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Brief {
    /// Which batch it is.
    pub visit: Visit,
    /// This attempt to store it. A segment's number is its place in the outline.
    pub staging: StagingId,
    /// When the attempt began. Once the fence has passed that, the brief is void.
    pub epoch: Epoch,
    /// How far the ledger was then. Copies on nodes that it has doubted since do not count.
    pub position: Position,
    /// The cell of each segment.
    pub cells: Vec<Cell>,
    /// The catalog's columns.
    pub layout: Arc<Layout>,
    /// The version of the segments that the orders' units name.
    pub planned: Version,
    /// How fast and how vague those units take the visit's rows to be, at most.
    pub assumed: Option<Arc<skyweave_sky::Extremes>>,
    /// For each of the visit's matches, that catalog's layout, if the nodes are to match it.
    pub matched: Vec<Option<Arc<Layout>>>,
}

impl Brief {
    /// The binding of each of the visit's matches that the nodes are to find, with its number.
    pub fn bindings(&self) -> impl Iterator<Item = (usize, Binding)> {
        let Visit { catalog, matches, .. } = &self.visit;
        matches.iter().zip(&self.matched).enumerate().filter_map(|(number, (wanted, right))| {
            Some((number, Binding::of_receipt(catalog, wanted, [&self.layout, right.as_ref()?])))
        })
    }
}

/// Some segments of a visit that all go to the same nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    /// The attempt that it belongs to.
    pub staging: StagingId,
    /// The segments, which have no holders yet. They keep their numbers, but are stored under
    /// [another name](Delivery::stored_as).
    pub segments: Vec<Segment>,
    /// Where they are to go.
    pub chain: Chain,
    /// For each of the visit's matches, the units for these segments.
    pub units: Vec<Vec<Unit>>,
}

/// An order's rows, on their way to one of its nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    /// The visit's brief.
    pub brief: Sealed<Brief>,
    /// The order.
    pub order: Sealed<Order>,
    /// The disk of the stop that it is for. The node there may have been given another stop's.
    pub disk: DiskId,
    /// Whether it comes from the sender. If not, the rows are only to be stored.
    pub is_first: bool,
    /// The stops that the sender tried before this one, and found slow.
    pub slow: Vec<DiskId>,
    /// The staging that a node's copy is to be stored under. The first node makes one up for each
    /// delivery, whatever the sender says here. So all copies that have one name have the same rows,
    /// even if the sender delivers the order again with others.
    pub stored_as: Option<StagingId>,
    /// Whether its sender is behind. It then travels, and is stored and matched, on low threads.
    #[serde(default)]
    pub is_backlog: bool,
    /// Each of the order's segments, without its keys, which follow from its positions.
    #[serde(skip)]
    pub rows: Vec<RecordBatch>,
    /// The same rows as they came over the wire, if they did. A node passes these bytes on, and so
    /// need not pack the rows again for each copy.
    #[serde(skip)]
    pub packed_rows: Option<Bytes>,
}

/// What came of a delivery, whose rows are on that node's disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delivered {
    /// For the sender, proof that enough other nodes have them too, unless too few answered.
    pub voucher: Option<Sealed<Voucher>>,
    /// If the voucher says that they were matched, the pairs of each of the brief's bindings.
    #[serde(skip)]
    pub matches: Vec<RecordBatch>,
    /// Which of those have been [abridged](Self::abridge).
    pub abridged: Vec<usize>,
    /// Where the node's time went. Of what it did at once, each gets the time since the last ended.
    pub timings: Timings,
    /// If there is no voucher, why a copy could not be made.
    #[serde(default)]
    pub failure: Option<Error>,
}

/// A node's word that an order has been carried out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Voucher {
    /// The attempt that the order belongs to.
    pub staging: StagingId,
    /// The order's segments, with the names that they are stored under, their sizes and their holders.
    pub segments: Vec<Segment>,
    /// What they add to the check of the visit. The sender can read this, so the
    /// [secret](crate::Seal::secret) of the segments' own staging has been added to its balance.
    pub audit: Audit,
    /// Whether the sender was given all their pairs. If not, it was given none.
    pub is_matched: bool,
}

/// A visit all of whose orders have been carried out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    /// Its brief.
    pub brief: Sealed<Brief>,
    /// A voucher for each order.
    pub vouchers: Vec<Sealed<Voucher>>,
    /// Any version that the sender knows of. If the catalog was dropped since, this is refused.
    pub as_of: Version,
    /// How long its sender has been at it already. This is only ever shown.
    pub waited: Duration,
    /// The era in which the sender heard of `as_of`.
    pub era: Option<Era>,
    /// As in [`Ingest`].
    pub call: Option<u64>,
}

impl Handover {
    /// What its sender would ask for if it relayed the same `visit`.
    pub fn as_ingest(&self, visit: &Visit) -> Ingest {
        let (&Self { as_of, era, waited, call, .. }, matches) = (self, visit.matches.clone());
        Ingest { matches, as_of, era, waited, call, ..Ingest::new(&visit.catalog, &visit.key) }
    }
}

/// A receipt that lacks the pairs which its sender has already.
pub struct Remainder {
    /// The receipt, which all the other pairs follow.
    pub acknowledgement: Acknowledgement,
    /// For each voucher, whether the pairs that came with it are those of the batch's version.
    pub standing: Vec<bool>,
}

impl Sealable for Brief {
    const KIND: u8 = 1;
}

impl Sealable for Order {
    const KIND: u8 = 2;
}

impl Sealable for Voucher {
    const KIND: u8 = 3;
}
