//! A gateway: it follows the ledger, commits batches and plans queries. It stores nothing itself.
//!
//! It is made of parts, each of which owns its state and imports only from those above it here.
//! `tests/imports.rs` holds them to that.
//!
//! | part | its struct | what it does |
//! |---|---|---|
//! | `view` | `View` | knows the ledger's state, which nodes answer, and the records of old keys |
//! | `sharing` | `Desk` | admits queries, and bounds what each user holds |
//! | `sorting` | `Sorter` | checks, sorts and cuts a table |
//! | `replication` | `Stager` | puts segments on enough disks, and keeps them there until an entry names them |
//! | `read` | `Reader` | plans and answers queries |
//! | `receipt` | `Receipts` | finds a stored batch's matches |
//! | `upkeep` | [`Keeper`] | flushes, files old keys, and repairs and merges as the steward |
//! | `write` | `Writer` | admits, stages and publishes batches, saved results and restores |
//! | `service` | [`Gateway`] | puts the parts together, and checks who may do what |

mod limits;
mod read;
mod receipt;
mod replication;
mod service;
mod settings;
mod sharing;
mod sorting;
mod upkeep;
mod view;
mod write;

pub use limits::Limits;
pub use service::{
    CatalogOverview, Density, Gateway, Guarded, Host, NodeOverview, NodeVitals, Overview, Vitals,
};
pub use settings::{DirectRoute, Settings, Upkeep};
pub use upkeep::Keeper;
pub use view::coarse::Matched;
pub use view::{LARGEST_SKEW, Opening, Surroundings, digests_at};
