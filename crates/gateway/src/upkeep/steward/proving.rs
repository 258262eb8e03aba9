//! Showing that the packs of release 0.2 have their own bytes, before any node serves them.
//!
//! Such a pack does not say which segments it was written for, so it passes every checksum even if a
//! repair of the file system has given it another pack's bytes. Its node therefore counts it as
//! lacking until another holder is found to have the same rows. A copy that never is gets repaired.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_ledger::{NodeId, Segment, State};
use skyweave_protocol::RowsDigest;
use skyweave_runtime::stagger::staggered;
use skyweave_store::SegmentId;

use super::errands::attend;
use crate::view::census::Census;
use crate::view::roster::Roster;

const SEGMENTS_AT_ONCE: usize = 256;

/// What to ask of each node, as [`Node::prove`](skyweave_protocol::Node::prove) takes it.
type Requests<'a> = BTreeMap<NodeId, Vec<(&'a Segment, Option<RowsDigest>)>>;

/// The digests of the copies that a node has of a segment. There is none if it did not answer.
type Found = BTreeMap<(SegmentId, NodeId), Vec<RowsDigest>>;

/// Has the nodes serve each unproven copy that is right, and takes those off their `census`.
pub(crate) async fn prove_old_packs(roster: &Roster, state: &State, census: &mut Census) {
    let findings = state.members.iter().map(|(node, _)| census.of(node));
    let waiting = findings.filter(|it| it.has_unsigned_packs && it.absence.is_none());
    let waiting = BTreeSet::from_iter(waiting.flat_map(|it| it.lacking.iter().copied()));
    if waiting.is_empty() {
        return;
    }
    let all = state.catalogs.segments().map(|(_, segment)| segment);
    let segments = Vec::from_iter(all.filter(|segment| waiting.contains(&segment.id)));
    let holders = |segment: &Segment| state.members.having(&segment.holders);
    for some in segments.chunks(SEGMENTS_AT_ONCE) {
        let (mut questions, mut verdicts) = (Requests::new(), Requests::new());
        for &segment in some {
            let mut present = holders(segment);
            present.retain(|node| census.of(*node).absence.is_none());
            for node in present {
                questions.entry(node).or_default().push((segment, None));
            }
        }
        let found = ask_to_prove(roster, state, &questions).await;
        for &segment in some {
            let copies = |&node: &NodeId| match found.get(&(segment.id, node)) {
                None if !census.of(node).is_written_off => None,
                digests => Some(digests.map_or(&[][..], Vec::as_slice)),
            };
            let copies = Vec::from_iter(holders(segment).iter().map(copies));
            let Some(right) = right_digest(segment.rows().into(), &copies) else { continue };
            for (node, digests) in holders(segment).into_iter().zip(copies) {
                let is_waiting = census.of(node).lacking.contains(&segment.id);
                if is_waiting && digests.is_some_and(|digests| digests.contains(&right)) {
                    verdicts.entry(node).or_default().push((segment, Some(right)));
                }
            }
        }
        let proven = ask_to_prove(roster, state, &verdicts).await;
        for (&node, verdicts) in &verdicts {
            for (segment, right) in verdicts {
                let digests = proven.get(&(segment.id, node)).into_iter().flatten();
                if digests.copied().any(|digest| Some(digest) == *right) {
                    census.of_mut(node).lacking.remove(&segment.id);
                }
            }
        }
    }
}

async fn ask_to_prove(roster: &Roster, state: &State, requests: &Requests<'_>) -> Found {
    let mut calls = Vec::new();
    for (&node, asked) in requests {
        let bytes = asked.iter().map(|(segment, _)| segment.bytes).sum();
        let asked = asked.iter().map(|(segment, right)| (segment.id, *right)).collect();
        calls.push(async move {
            let peer = roster.peer(&state.members, node)?;
            let disk = state.members.get(node).disk_in_calls();
            attend(&peer, bytes, peer.far.prove(disk, asked)).await
        });
    }
    let mut found = Found::new();
    for ((&node, asked), answer) in requests.iter().zip(staggered(calls).await) {
        let copies = asked.iter().map(|(segment, _)| (segment.id, node));
        found.extend(copies.zip(answer.unwrap_or_default()));
    }
    found
}

/// The digest of a segment of so many `rows`, if its holders' `copies` settle that. A holder that may
/// yet answer has `None`. Two that agree settle it, and so does the last copy that there will ever be.
fn right_digest(rows: u64, copies: &[Option<&[RowsDigest]>]) -> Option<RowsDigest> {
    let mut holders_with = BTreeMap::<RowsDigest, usize>::new();
    for digests in copies.iter().flatten() {
        for &digest in BTreeSet::from_iter(digests.iter().filter(|it| it.rows == rows)) {
            *holders_with.entry(digest).or_default() += 1;
        }
    }
    let is_last = holders_with.len() == 1 && !copies.contains(&None);
    let mut settled = holders_with.into_iter().filter(|&(_, holders)| holders >= 2 || is_last);
    settled.next().filter(|_| settled.next().is_none()).map(|(digest, _)| digest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_right_if_another_agrees_or_no_other_can_ever_be_compared() {
        let [right, other, short] =
            [(9, 1), (9, 2), (8, 1)].map(|(rows, hash)| [RowsDigest { rows, hash }]);
        let (right, other, short) = (Some(&right[..]), Some(&other[..]), Some(&short[..]));
        let (silent, empty) = (None, Some(&[][..]));
        for (copies, is_settled) in [
            ([other, right, right], true),
            ([silent, right, right], true),
            ([empty, short, right], true),
            ([short, short, right], true),
            ([silent, empty, right], false),
            ([silent, other, right], false),
            ([empty, other, right], false),
            ([empty, empty, short], false),
        ] {
            let expected = right.filter(|_| is_settled).map(|digests| digests[0]);
            assert_eq!(right_digest(9, &copies), expected, "{copies:?}");
        }
    }
}
