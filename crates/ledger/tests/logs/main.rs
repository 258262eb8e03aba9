//! What every log promises, tested on each of them, and what etcd's must survive besides.

#![allow(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod contract;
mod etcd_faults;
mod etcd_members;
mod etcd_sharing;
mod relay;

use skyweave_ledger::Proposal;

fn plain(entry: impl Into<Vec<u8>>) -> Proposal {
    Proposal { entry: entry.into(), expects: Vec::new(), sets: Vec::new() }
}
