//! The benchmark: a night of visits and astronomers' queries, sent on time and checked afterwards.
//!
//! A [`Bench`] loads a synthetic sky and writes a [`Script`]. Playing that gives a [`Record`]. The
//! records of all the senders are given to [`check`], on any machine, and make one [`Report`].
//! A [`Trial`] is the record of something that was timed alone, and is checked with them.
//!
//! A [`Pipeline`] is the load of real cameras, a broker or a deep field, on fields of their own.
//! A [`Trouble`] may strike in the midst of it.

mod age;
mod astronomers;
mod bench;
mod check;
mod comparison;
mod costs;
mod crowd;
mod digest;
mod load;
mod pipeline;
mod play;
mod record;
mod report;
mod script;
mod sender;
mod threads;
mod trial;
mod waits;

pub use age::{Age, Ageing};
pub use bench::{Bench, Survey};
pub use check::check;
pub use comparison::Comparison;
pub use costs::{Costs, Memory};
pub use crowd::Haul;
pub use digest::{Claim, Digest};
pub use load::Loaded;
pub use pipeline::{
    Connections, Outcome, Pipeline, Plan, Played, Sender, Share, Spent, Trouble, TroubleKind,
};
pub use play::unix_time;
pub use record::{Checked, QueryRecord, Reading, Record, VisitRecord};
pub use report::Report;
pub use script::{Script, Workload};
pub use trial::{Fields, Join, Measured, Trial};
