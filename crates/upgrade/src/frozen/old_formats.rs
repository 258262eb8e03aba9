//! Entries and checkpoints of formats 9 to 11, and the contents of back-ups of format 1.
//!
//! The types here are those of format 10. Each is converted to that of format 12 as it is read.
//!
//! Format 10 only added variants at the end of an enum, and fields at the end of the state. So
//! format 9 is read as if zeros followed it, which makes each such field `None`, 0 or empty.
//! Format 12 did the same to format 11, which is therefore read with its types.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use imbl::{OrdMap, Vector};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use skyweave_error::{Error, Result};
use skyweave_sky::{Cell, Radius, Tiling};
use skyweave_store::{ClusterId, Epoch, SegmentId};

use super::catalogs::by_creation;
use super::proofs::Proofs;
use super::sizes::Checkpointed;
use super::{
    Beat, Calendar, Change, Doubt, Endings, Holders, Ids, Member, Members, Move, NodeId, Nodes,
    Origin, PackedMap, Part, Placement, Position, SegmentKey, Shape, Term, Tonight, Version,
    Versions,
};
use super::{OwnerId, schema_bytes};
use crate::frozen as twelve;

pub(crate) const OLDEST_FORMAT: u8 = 9;

const ABSENT_FIELDS: [u8; 64] = [0; 64];

/// Something that a log keeps.
pub(crate) trait Upgrade: Sized {
    /// Reads the `body` of one that was written in an old `format`.
    fn upgrade(format: u8, body: &[u8]) -> Result<Self>;
}

impl Upgrade for twelve::Entry {
    fn upgrade(format: u8, body: &[u8]) -> Result<Self> {
        let entry = match format {
            11 => read(body)?,
            _ => match read(body)? {
                Entry::Change(Change::Drop(name), as_of) if format == 9 => {
                    Self::DropOfFormat9(name, as_of)
                }
                entry => entry.into(),
            },
        };
        Ok(Self::OfFormat11(Box::new(entry)))
    }
}

impl Upgrade for Checkpointed {
    fn upgrade(format: u8, body: &[u8]) -> Result<Self> {
        if format == 11 {
            read(body)
        } else {
            read::<State>(body).map(|state| {
                (state.into(), Default::default(), Default::default(), Default::default())
            })
        }
    }
}

/// Reads a `body` that may end before the fields that have been added since.
pub(crate) fn read<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    postcard::from_bytes(&[body, &ABSENT_FIELDS].concat()).map_err(Error::internal)
}

fn each<Old: Into<New>, New, All: FromIterator<New>>(old: Vec<Old>) -> All {
    old.into_iter().map(Old::into).collect()
}

fn all_pairs(old: Vec<(String, Radius)>) -> twelve::MatchList {
    old.into_iter().map(|(catalog, radius)| twelve::Match::all_pairs(catalog, radius)).collect()
}

#[derive(Deserialize)]
enum Entry {
    Found(ClusterId),
    Join(Vec<Member>),
    Place(Vec<(Cell, u64)>),
    Commit(Commit),
    Change(Change, Version),
    Hold(Epoch),
    Claim(String, Term),
    Decide(u64, Decision),
    Restore(OldContents, Epoch),
    Waits(Vec<(Version, Duration)>),
    Doubt(Vec<Doubt>),
    Since(Position, Box<Entry>),
}

impl From<Entry> for twelve::Entry {
    fn from(old: Entry) -> Self {
        match old {
            Entry::Found(cluster) => Self::Found(cluster),
            Entry::Join(members) => Self::Join(members),
            Entry::Place(cells) => Self::PlaceOfFormat10(cells),
            Entry::Commit(commit) => Self::Commit(commit.into()),
            Entry::Change(change, as_of) => Self::Change(change, as_of),
            Entry::Hold(epoch) => Self::Hold(epoch),
            Entry::Claim(name, term) => Self::Claim(name, term),
            Entry::Decide(term, decision) => Self::Decide(term, decision.into()),
            Entry::Restore(contents, epoch) => {
                Self::Restore(contents.into(), epoch, Default::default(), Default::default())
            }
            Entry::Waits(waits) => Self::Waits(waits),
            Entry::Doubt(doubts) => Self::Doubt(doubts),
            Entry::Since(position, entry) => Self::from(*entry).since(position),
        }
    }
}

#[derive(Deserialize)]
struct Commit {
    catalog: String,
    key: String,
    part: Option<Part>,
    as_of: Version,
    target: Target,
    fingerprint: Fingerprint,
    epoch: Epoch,
    segments: Vec<Segment>,
    matches: Vec<(String, Radius)>,
}

#[derive(Deserialize)]
enum Target {
    Like(Layout),
    Existing(Version),
}

impl From<Commit> for twelve::Commit {
    fn from(old: Commit) -> Self {
        Self {
            catalog: old.catalog,
            key: old.key,
            part: old.part,
            as_of: old.as_of,
            target: match old.target {
                Target::Like(layout) => twelve::Target::Like(layout.into()),
                Target::Existing(created) => twelve::Target::Existing(created, created),
            },
            fingerprint: old.fingerprint.into(),
            epoch: old.epoch,
            segments: each(old.segments),
            matches: all_pairs(old.matches),
            fit: None,
            author: None,
            call: None,
            replaces: Vec::new(),
            look: None,
        }
    }
}

#[derive(Deserialize)]
enum Decision {
    Beat(Beat),
    Move(Epoch, Vec<Move>),
    Replace(Epoch, Vec<Replacement>),
    Assign(Vec<(Cell, Nodes)>, Vec<u64>),
    Release(NodeId),
    Seen(Epoch, Vec<SegmentId>),
}

impl From<Decision> for twelve::Decision {
    fn from(old: Decision) -> Self {
        match old {
            Decision::Beat(beat) => Self::Beat(beat),
            Decision::Move(epoch, moves) => Self::Move(epoch, moves),
            Decision::Replace(epoch, replacements) => Self::Replace(epoch, each(replacements)),
            Decision::Assign(cells, bytes) => Self::Assign(cells, bytes),
            Decision::Release(node) => Self::Release(node),
            Decision::Seen(epoch, missing) => Self::Seen(epoch, missing),
        }
    }
}

#[derive(Deserialize)]
struct Replacement {
    owner: OwnerId,
    old: Vec<SegmentKey>,
    new: Vec<Segment>,
}

impl From<Replacement> for twelve::Replacement {
    fn from(Replacement { owner, old, new }: Replacement) -> Self {
        Self { owner, old, new: each(new) }
    }
}

#[derive(Deserialize)]
struct State {
    position: Position,
    cluster: Option<ClusterId>,
    tiling: Tiling,
    catalogs: Catalogs,
    members: Arc<Members>,
    placement: Placement,
    calendar: Calendar,
    term: Term,
    tonight: Tonight,
    restored_from: Option<Origin>,
    retired: Vector<(Epoch, SegmentId, Holders)>,
    proofs: Proofs,
}

impl From<State> for twelve::State {
    fn from(old: State) -> Self {
        Self {
            closed_calls: Default::default(),
            starts: Default::default(),
            last_orders: Default::default(),
            looks: Default::default(),
            foundings: Default::default(),
            turns: Default::default(),
            position: old.position,
            cluster: old.cluster,
            tiling: old.tiling,
            catalogs: old.catalogs.into(),
            members: old.members,
            placement: old.placement,
            calendar: old.calendar,
            term: old.term,
            tonight: old.tonight,
            restored_from: old.restored_from,
            retired: old.retired,
            proofs: old.proofs,
        }
    }
}

/// Only checkpoints have this and its loads, and there a map is written as a list of its pairs.
#[derive(Deserialize)]
struct Catalogs {
    version: Version,
    by_creation: Vec<(Version, Catalog)>,
    loads: Vec<((String, String), Load)>,
    last_dropped: Endings<String>,
    last_given_up: Endings<(String, String)>,
}

impl From<Catalogs> for twelve::Catalogs {
    fn from(old: Catalogs) -> Self {
        Self {
            version: old.version,
            by_creation: by_creation(old.by_creation.into_iter().map(|(_, of)| of.into())),
            loads: old.loads.into_iter().map(|(of, load)| (of, twelve::Load::from(load))).collect(),
            last_dropped: old.last_dropped,
            last_given_up: old.last_given_up,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
struct Load {
    created: Version,
    layout: Layout,
    count: u32,
    parts: Vec<(u32, (Version, Fingerprint))>,
    segments: Vec<Segment>,
}

impl From<Load> for twelve::Load {
    fn from(old: Load) -> Self {
        let part = |(index, (version, stored)): (u32, (Version, Fingerprint))| {
            (index, (version, twelve::Fingerprint::from(stored), Shape::default()))
        };
        Self {
            parts: old.parts.into_iter().map(part).collect(),
            segments: each::<_, twelve::Segment, _>(old.segments),
            ..Self::new(old.created, old.layout.into(), old.count)
        }
    }
}

/// `Contents` as a back-up of format 1 has them.
#[derive(Deserialize)]
pub(crate) struct OldContents {
    origin: Origin,
    horizon: Version,
    catalogs: Vec<Catalog>,
    last_dropped: Endings<String>,
}

impl From<OldContents> for twelve::Contents {
    fn from(OldContents { origin, horizon, catalogs, last_dropped }: OldContents) -> Self {
        Self { origin, horizon, catalogs: each(catalogs), last_dropped, quotas: OrdMap::new() }
    }
}

#[derive(Deserialize)]
struct Catalog {
    name: String,
    created: Version,
    dropped: Option<Version>,
    layout: Layout,
    batches: std::collections::BTreeMap<String, Batch>,
    retracted: PackedMap<Version, Version>,
    segments: Vec<Segment>,
}

impl From<Catalog> for twelve::Catalog {
    fn from(old: Catalog) -> Self {
        let batch = |(key, batch): (String, Batch)| {
            (Arc::<str>::from(key), Arc::new(twelve::Batch::from(batch)))
        };
        Self {
            dropped: old.dropped,
            unfiled: old.batches.into_iter().map(batch).collect(),
            retracted: old.retracted,
            segments: each::<_, twelve::Segment, _>(old.segments),
            ..Self::new(&old.name, old.created, old.layout.into())
        }
    }
}

#[derive(Deserialize)]
struct Batch {
    version: Version,
    fingerprint: Fingerprint,
    parts: Vec<Fingerprint>,
    matches: Vec<(String, Radius)>,
    footprint: Vec<Cell>,
}

impl From<Batch> for twelve::Batch {
    fn from(Batch { version, fingerprint, parts, matches, footprint }: Batch) -> Self {
        let (fingerprint, parts, matches) = (fingerprint.into(), each(parts), all_pairs(matches));
        Self { version, fingerprint, parts, shapes: Vec::new(), matches, footprint }
    }
}

#[derive(Deserialize)]
struct Fingerprint {
    rows: u64,
    hash: u64,
    /// The oldest back-ups lack this.
    #[serde(default)]
    ids: Ids,
}

impl From<Fingerprint> for twelve::Fingerprint {
    fn from(Fingerprint { rows, hash, ids }: Fingerprint) -> Self {
        Self { rows, hash, ids }
    }
}

#[derive(Deserialize)]
struct Layout {
    #[serde(with = "schema_bytes")]
    schema: SchemaRef,
    id: usize,
    ra: usize,
    dec: usize,
    margin: Radius,
}

impl From<Layout> for Arc<twelve::Layout> {
    fn from(Layout { schema, id, ra, dec, margin }: Layout) -> Self {
        Arc::new(twelve::Layout { schema, id, ra, dec, margin, motion: twelve::Motion::default() })
    }
}

#[derive(Deserialize)]
struct Segment {
    id: SegmentId,
    cell: Cell,
    versions: Versions,
    home_rows: u32,
    margin_rows: u32,
    bytes: u64,
    holders: Holders,
}

impl From<Segment> for twelve::Segment {
    fn from(
        Segment { id, cell, versions, home_rows, margin_rows, bytes, holders }: Segment,
    ) -> Self {
        let (shape, log) = Default::default();
        Self { id, cell, versions, shape, home_rows, margin_rows, bytes, holders, log }
    }
}
