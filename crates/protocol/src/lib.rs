//! What clients ask of gateways, and gateways of nodes.
//!
//! Each contract is a trait. In an embedded store the calls are direct; in a cluster the same calls
//! cross the wire, and neither side can tell.

mod abridged;
mod admission;
mod backoff;
mod backup;
mod builds;
mod chain;
mod chores;
mod clock;
mod delays;
mod direct;
mod expected;
mod flushing;
mod health;
mod hedge;
mod history;
mod live;
mod moment;
mod node;
mod objects;
mod peer;
pub mod plain_schema;
mod priority;
mod receipt;
mod recipient;
mod repeats;
mod running;
mod seal;
mod service;
mod steering;
pub mod stock;
mod timings;
mod user;

pub use admission::{Field, Hints, Line, TIME_TO_STORE, widening};
pub use backoff::Backoff;
pub use backup::{SegmentRows, Shipment};
pub use builds::{Build, Server, ServerRole, Upgrade};
pub use chain::{Chain, Relay, Relayed, Stop};
pub use chores::{Errand, Made, RowsDigest, SegmentList, Stock, Sweep, WRITES_AT_ONCE};
pub use clock::machine_time;
pub use delays::{SLOW_VISIT, waited_for};
pub use direct::{
    Access, Brief, Chart, Delivered, Delivery, Handover, Order, Outline, RelayReason, Remainder,
    Route, Visit, Voucher,
};
pub use expected::{Expected, ListDigest};
pub use flushing::{Flush, Images, Transfer};
pub use health::{Health, Metrics, NodeHealth};
pub use hedge::Hedge;
pub use history::{Cursor, Page, Poll, Start};
pub use live::Live;
pub use moment::{Era, Moment};
pub use node::{
    Addresses, Connect, Destination, Excerpt, Greeting, Hello, Node, SkyRows, Stage, Wanted, Work,
};
pub use objects::Objects;
pub use peer::{Patience, Peer, Ping, race, race_until, race_unwatched};
pub use priority::Priority;
pub use receipt::{Acknowledgement, Matches, Receipt, Sequel};
pub use recipient::{KeyOfRows, Recipient};
pub use repeats::{Repeat, RepeatBudget};
pub use running::Running;
pub use seal::{Seal, Sealable, Sealed};
pub use service::{
    CatalogSummary, Entrance, Heading, Ingest, MOST_BATCHES, MOST_KEYS_AT_ONCE,
    MOST_ROWS_OF_A_VISIT, Prepared, Reply, Rows, Run, Save, Service, Want, Withdraws,
};
pub use skyweave_ledger::{Principal, Right, Standing, TokenId, check_user_name};
pub use steering::{LIFE_OF_A_DETOUR, Steering, is_turned_away, turned_away};
pub use timings::{Stopwatch, Timings};
pub use user::User;
