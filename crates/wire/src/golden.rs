//! The messages that an earlier build sent must still mean what they did.
//!
//! If this fails, two releases could not talk. See "Adding a field or a rule" in CONTRIBUTING.md.

use skyweave_batch::{Digest, Flushed};
use skyweave_encoding::golden::{Sample, samples, variants_without_samples};
use skyweave_error::Error;
use skyweave_ledger::Space;
use skyweave_protocol::{
    Brief, CatalogSummary, Chart, Delivered, Greeting, Health, Made, Moment, Order, Page, Prepared,
    Receipt, Recipient, Relay, Reply, Route, Sequel, Stock, Upgrade, Voucher,
};
use skyweave_store::{DiskCondition, SegmentId};

use crate::gateway::Request as GatewayRequest;
use crate::node::Request as NodeRequest;
use crate::node::work::PieceNote;

fn golden() -> String {
    std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/src/golden.txt")).unwrap()
}

type Pieces = Option<Vec<(PieceNote, usize)>>;
type Digests = Vec<(SegmentId, Digest)>;
type Recut = Vec<Option<Vec<Made>>>;

fn problem_with(sample: Sample<'_>) -> Option<String> {
    macro_rules! read_as_one_of {
        ($($kind:ty),*) => {
            match sample.kind {
                $(stringify!($kind) => sample.read::<$kind>().err(),)*
                other => Some(format!("{other} is not in this test's list of types")),
            }
        };
    }
    read_as_one_of! {
        GatewayRequest, NodeRequest, Error, Brief, Vec<CatalogSummary>, Option<Chart>, Delivered,
        DiskCondition, Greeting, Health, Moment, Order, Page, PieceNote, Pieces, Prepared, Receipt,
        Option<Receipt>, Option<Recipient>, Recut, Relay, Option<Reply>, Route, Option<Sequel>, Space,
        Stock, Upgrade, Voucher, Vec<Flushed>, Digests
    }
}

#[test]
fn golden_messages_mean_what_they_did() {
    let problems = Vec::from_iter(samples(&golden()).filter_map(problem_with));
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}

#[test]
fn every_request_has_a_golden_sample() {
    assert_eq!(variants_without_samples::<GatewayRequest>(&golden()), [""; 0]);
    assert_eq!(variants_without_samples::<NodeRequest>(&golden()), [""; 0]);
}
