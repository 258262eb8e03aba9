//! The one entry that brings rows, and what it says of each batch.
//!
//! A visit, a group of small batches, a part of a load and a saved result differ only in how their
//! rows were staged. A lone batch is a group of one.

use std::iter::Sum;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_sky::Cell;
use skyweave_store::Epoch;

use crate::keys::Lookup;
use crate::{
    Amendment, Author, Ids, Layout, Look, MatchList, NewObjects, Position, Segment, Version,
    Withdrawal,
};

/// Batches of one catalog, all with the same columns, whose rows are safely staged.
///
/// They are judged in order, just as if each were an entry, and each gets its own version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publish {
    /// The catalog's name.
    pub catalog: String,
    /// Which columns the rows were staged with.
    pub target: Target,
    /// Where the rows are. The versions and shapes of those segments are yet to be set.
    pub rows: Staged,
    /// When they were staged. Once the fence has passed that, they may have been collected.
    pub epoch: Epoch,
    /// Their copies were confirmed after this. Those on nodes that have been doubted since do not count.
    pub since: Position,
    /// The batches, by their numbers in the log segment.
    #[serde(with = "lists_once")]
    pub batches: Vec<Commit>,
    /// Set if the rows have objects. All the batches are then stored, or none.
    #[serde(default)]
    pub objects: Option<NewObjects>,
}

/// The two ways in which rows lie on the nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Staged {
    /// One batch has segments of its own, margins included.
    Cells(Vec<Segment>),
    /// Any number of whole batches share a [log segment](crate::Logged).
    Log(Segment),
}

/// One of the batches of an entry, or a part of one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commit {
    /// The sender's name for the batch, unique in its catalog.
    pub key: String,
    /// Set if these rows are only one part of the batch.
    #[serde(default)]
    pub part: Option<Part>,
    /// A version that its sender knew of. It is void if the catalog was dropped after that.
    pub as_of: Version,
    /// Tells a batch that is sent again from another with the same key.
    pub fingerprint: Fingerprint,
    /// A few cells that hold its rows, if those are in a log segment.
    #[serde(default)]
    pub footprint: Vec<Cell>,
    /// The tables of its receipt. The entry writes each distinct list of them once.
    #[serde(skip)]
    pub matches: MatchList,
    /// How its columns fit the catalog's. Without this, they must be the very same.
    #[serde(default)]
    pub fit: Option<Fit>,
    /// The keys of the batches to retract in the version that first shows this one, in order.
    #[serde(default)]
    pub replaces: Vec<String>,
    /// Who sent it, unless that was the store itself or its only user.
    #[serde(default)]
    pub author: Option<Author>,
    /// The random number of its sender's call, which all the attempts of that call share.
    #[serde(default)]
    pub call: Option<u64>,
    /// Set if its sender has looked for its rows in the catalog.
    #[serde(default)]
    pub look: Option<Arc<Look>>,
    /// Set if it is an upsert or, with no rows of its own, a withdrawal.
    #[serde(default)]
    pub withdrawal: Option<Arc<Withdrawal>>,
    /// Set if it changes a companion.
    #[serde(default)]
    pub edit: Option<Arc<crate::ObjectEdit>>,
    /// Those of its rows, if its sender wants only rows that the catalog has never had. They count from level 2.
    #[serde(default)]
    pub identities: crate::Identities,
}

impl Publish {
    /// Every segment that it names, that of its new objects included.
    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        let rows = match &self.rows {
            Staged::Cells(segments) => &segments[..],
            Staged::Log(log) => std::slice::from_ref(log),
        };
        let of_objects = self.objects.iter().flat_map(|it| [&it.founded, &it.tombstones]);
        rows.iter().chain(of_objects.flatten())
    }

    /// The same, to be changed.
    pub fn segments_mut(&mut self) -> impl Iterator<Item = &mut Segment> {
        let rows = match &mut self.rows {
            Staged::Cells(segments) => &mut segments[..],
            Staged::Log(log) => std::slice::from_mut(log),
        };
        let of_objects =
            self.objects.iter_mut().flat_map(|it| [&mut it.founded, &mut it.tombstones]);
        rows.iter_mut().chain(of_objects.flatten())
    }

    /// The segments of a batch that has its own.
    pub fn own_segments(&self) -> &[Segment] {
        match &self.rows {
            Staged::Cells(segments) => segments,
            Staged::Log(_) => &[],
        }
    }
}

/// Writes each distinct list of matches once, and each commit with the number of its list.
mod lists_once {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::{Commit, MatchList};

    pub(super) fn serialize<S: Serializer>(commits: &[Commit], out: S) -> Result<S::Ok, S::Error> {
        let (mut lists, mut numbered) = (Vec::<&MatchList>::new(), Vec::new());
        for commit in commits {
            let number =
                lists.iter().position(|&list| *list == commit.matches).unwrap_or_else(|| {
                    lists.push(&commit.matches);
                    lists.len() - 1
                });
            numbered.push((commit, number));
        }
        (lists, numbered).serialize(out)
    }

    pub(super) fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Vec<Commit>, D::Error> {
        let (lists, numbered) = <(Vec<MatchList>, Vec<(Commit, usize)>)>::deserialize(input)?;
        let whole = |(commit, number): (Commit, usize)| {
            let matches = lists.get(number).ok_or_else(|| D::Error::custom("no such list"))?;
            Ok(Commit { matches: matches.clone(), ..commit })
        };
        numbered.into_iter().map(whole).collect()
    }
}

/// A gateway's word that a batch fits the columns of its catalog, once these have been amended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fit {
    /// The version whose columns the gateway looked at. The commit is void if they have changed.
    pub judged_at: Version,
    /// The change to the batch's load. A whole batch is a load of one part, which it begins.
    pub load: Option<Amendment>,
    /// The change to the catalog, if there is one already. It is made only if the load is now whole.
    pub catalog: Option<Amendment>,
    /// What the files have under its key and those that it replaces, if its catalog has any files.
    pub lookup: Option<Lookup>,
    /// How fast and how vague its rows are, if that is news. Unlike an amendment, it voids no other commit.
    pub extremes: Option<Arc<skyweave_sky::Extremes>>,
    /// Set if its rows have a column of objects: the highest id there, or 0.
    #[serde(default)]
    pub highest_object: Option<i64>,
}

/// One of the parts of a bulk load, which different machines may send at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Which part this is, from 0.
    pub index: u32,
    /// How many parts the load has.
    pub count: u32,
}

impl Part {
    /// The places of a part's rows in their batch begin at its index times this.
    pub const PLACES: u64 = 1 << 40;
}

/// The catalog that a batch was cut for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Target {
    /// Any that these columns fit. If there is none of the name, the batch creates it.
    Like(Arc<Layout>),
    /// The one that was created at the first version, with the columns that it had at the second.
    Existing(Version, Version),
}

/// A summary of a batch's values and their order, blind to how they were chunked.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
#[serde(rename = "packed")]
pub struct Fingerprint {
    /// How many rows the batch has.
    pub rows: u64,
    /// The sum of a hash of each row with its place.
    pub hash: u64,
    /// The range of its ids.
    pub ids: Ids,
}

/// The hash covers the ids, whether or not their range is known.
impl PartialEq for Fingerprint {
    fn eq(&self, other: &Self) -> bool {
        (self.rows, self.hash) == (other.rows, other.hash)
    }
}

impl Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self { rows: 0, hash: 0, ids: Ids::NONE }, |sum, part| Self {
            rows: sum.rows + part.rows,
            hash: sum.hash.wrapping_add(part.hash),
            ids: sum.ids.spanning(part.ids),
        })
    }
}
