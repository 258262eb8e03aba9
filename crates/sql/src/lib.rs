//! Statements in SQL, planned onto cells.
//!
//! DataFusion plans and runs a statement on the gateway, but the leaves of its plan are queries
//! that the nodes answer. On the way from text to rows:
//!
//! 1. `guard` allows only what is safe to plan, and `tables` gives names their meaning. A statement
//!    in `adql` is first rewritten as SQL.
//! 2. `subqueries` become joins, and DataFusion optimises. Then `cells::matching` makes each join on
//!    a distance into a match, and `joins` refuses those of the rest that would not fit in memory.
//!    `exact` stands in for those of DataFusion's rules that would change a value or an order.
//!    A repeated part whose rows could differ from one run to the next is computed once, and `kept`.
//! 3. `cells::absorb` moves what it can of the operators above each leaf to the nodes.
//! 4. [`Planned`] runs what is left, in slices, and asks a [`Cluster`] for the leaves' rows.

mod adql;
mod cells;
mod confinement;
mod context;
mod estimate;
mod exact;
mod fractions;
mod guard;
mod joins;
mod kept;
mod lineage;
mod listing;
mod null_keys;
mod planned;
mod session;
mod spilling;
mod subqueries;
mod tables;
mod tap;
mod uniqueness;
mod upload;

pub use context::{Cluster, Context, Memory};
pub use guard::{Checkpoint, check_length, tokens};
pub use planned::Planned;
pub use upload::Upload;
