//! The benchmark: a night of visits and astronomers' queries, sent on time and checked afterwards.
//!
//! A [`Bench`] loads a synthetic sky and writes a [`Script`]. Playing that gives a [`Played`] night,
//! checking that gives a [`Record`], and the records of all the senders make one [`Report`].

mod astronomers;
mod bench;
mod check;
mod comparison;
mod costs;
mod crowd;
mod digest;
mod load;
mod play;
mod record;
mod report;
mod script;
mod threads;

pub use bench::{Bench, Survey};
pub use comparison::Comparison;
pub use costs::Costs;
pub use crowd::Haul;
pub use load::Loaded;
pub use play::{Played, unix_time};
pub use record::{Checked, QueryRecord, Record, VisitRecord};
pub use report::Report;
pub use script::{Script, Workload};
