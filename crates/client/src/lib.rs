//! The Rust client: the same calls on an embedded store and on a cluster.
//!
//! ```
//! use std::sync::Arc;
//!
//! use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
//! use skyweave_client::{Batch, Call, Query, Radius, Sky, Source, Table};
//!
//! let stars = RecordBatch::try_from_iter([
//!     ("id", Arc::new(Int64Array::from(vec![1, 2, 3])) as ArrayRef),
//!     ("ra", Arc::new(Float64Array::from(vec![359.9999, 0.0001, 180.0]))),
//!     ("dec", Arc::new(Float64Array::from(vec![0.0, 0.0, 45.0]))),
//! ])?;
//! let folder = tempfile::tempdir()?;
//! let sky = Sky::open(folder.path())?;
//! let table = Table::from_batches(stars.schema(), vec![stars]);
//! sky.ingest(Batch::new("stars", table), Call::default())?;
//!
//! let stars = Source::Catalog("stars".into());
//! let doubles = Query::all_pairs(stars.clone(), stars, Radius::from_arcsec(1.0)?);
//! assert_eq!(sky.query(doubles, Vec::new(), Call::default())?.count(Call::default())?, 1);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod answer;
mod backup;
mod call;
mod change;
mod contiguous;
mod courier;
mod crowd;
mod detours;
mod doubt;
mod export;
mod gateways;
mod history;
mod ids;
mod ingesting;
mod input;
mod once;
mod opening;
mod outbox;
mod overlap;
mod partitions;
mod patch;
mod pulse;
mod receipt;
mod regions;
mod rereading;
mod row_hashes;
mod running;
mod runtime;
mod save;
mod scouting;
mod sending;
mod session;
mod sketching;
mod skipping;
mod sky;
mod stripes;
mod sums;
mod unused_keys;
mod window;
mod withdrawing;

pub use answer::{Answer, Rows};
pub use call::{Call, Progress};
pub use courier::{Courier, Reach};
pub use doubt::Doubt;
pub use export::Export;
pub use history::{BatchSummary, Following};
pub use input::{Batch, Input};
pub use opening::{on_own_thread, open_table};
pub use outbox::Outbox;
pub use regions::NewRegion;
pub use session::Session;
pub use sky::Sky;
pub use skyweave_backup::Summary as BackupSummary;
pub use skyweave_batch::{ColumnNames, Declared, DeclaredMotion, Icrs, PositionUnit, Stated};
pub use skyweave_error::{Error, Result, Subject};
pub use skyweave_formats::{NullValue, Opening, Table};
pub use skyweave_ledger::{
    Association, EVERYONE, Event, Grant, Layout, Look, Match, MatchList, ObjectOptions,
    ObjectRules, OwnRadii, Part, Placing, Retention, Space, Status, Time, Version, Within,
    split_name,
};
pub use skyweave_protocol::{
    CatalogSummary, Health, Matches, Metrics, NodeHealth, Receipt, Running, Server, Timings,
    Upgrade,
};
pub use skyweave_query::{
    AtEpoch, Condition, Find, Grouping, Join, Keep, Language, Query, Question, Side, Source,
    Statement, Uncertainty, implied_epoch,
};
pub use skyweave_sky::{
    Angle, Cell, CredibleMap, Crowding, Densities, Key, Position, Prior, Quantity, Radius, Region,
    TilingPolicy,
};
pub use withdrawing::{RowIds, table_of_pairs};
