//! Batches as tests write them: with all that their entry says of them in one place.

use std::sync::Arc;

use skyweave_ledger::{
    Author, Commit, Entry, Fingerprint, Fit, Footprint, Look, MatchList, Part, Position, Publish,
    Segment, Staged, Target, Version,
};
use skyweave_sky::Cell;
use skyweave_store::Epoch;

#[derive(Clone)]
pub(crate) struct Sent {
    pub(crate) catalog: String,
    pub(crate) target: Target,
    pub(crate) epoch: Epoch,
    pub(crate) segments: Vec<Segment>,
    pub(crate) key: String,
    pub(crate) part: Option<Part>,
    pub(crate) as_of: Version,
    pub(crate) fingerprint: Fingerprint,
    pub(crate) matches: MatchList,
    pub(crate) fit: Option<Fit>,
    pub(crate) replaces: Vec<String>,
    pub(crate) author: Option<Author>,
    pub(crate) call: Option<u64>,
    pub(crate) look: Option<Arc<Look>>,
}

/// The entry of `batches`, whose copies have only just been confirmed.
fn entry(rows: Staged, batches: Vec<Sent>) -> Publish {
    let Sent { catalog, target, epoch, .. } = batches[0].clone();
    let commit = |sent: Sent| {
        let Sent {
            key, part, as_of, fingerprint, matches, fit, replaces, author, call, look, ..
        } = sent;
        let footprint = Footprint::of([0].into_iter()).for_batch();
        Commit {
            key,
            part,
            as_of,
            fingerprint,
            footprint,
            matches,
            fit,
            replaces,
            author,
            call,
            look,
            withdrawal: Default::default(),
            edit: None,
            identities: Default::default(),
        }
    };
    let batches = batches.into_iter().map(commit).collect();
    Publish { catalog, target, rows, epoch, since: Position(u64::MAX), batches, objects: None }
}

/// The entry of a batch that has segments of its own.
pub(crate) fn alone(sent: Sent) -> Entry {
    Entry::Publish(entry(Staged::Cells(sent.segments.clone()), vec![sent]).into())
}

/// A group whose log segment is on the first three nodes, and has one row for each of `batches`.
pub(crate) fn group(batches: Vec<Sent>) -> Box<Publish> {
    let (home_rows, log) =
        (batches.len() as u32, Some(Footprint::of([0].into_iter()).for_log().into()));
    let log = Segment {
        cell: Cell::point(0),
        home_rows,
        margin_rows: 0,
        log,
        ..crate::segment(&[0, 1, 2])
    };
    entry(Staged::Log(log), batches).into()
}
