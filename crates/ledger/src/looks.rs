//! Making a sender's look for its own rows hold until its commit.
//!
//! Files without a key are stored only if their sender finds none of their rows in the catalog. It
//! cannot see a batch that is still on its way. So each such commit has the hashes of a few of its
//! rows, and is void if a batch that came after its look had one of them too. The sender then looks
//! again. Batches that share no row never hold each other up.
//! journal/0690-a-look-holds-until-the-commit.md has the other designs.

use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Deserializer, Serialize};
use skyweave_error::{Error, Result, Subject};

use crate::{Commit, Identities, Level, OwnerId, Sketch, State, Version};

/// The ledger forgets the oldest hashes beyond these, which are those of some 40,000 small files.
const MOST_HASHES_KEPT: usize = 1 << 17;

/// A sender's word that a catalog did not have its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Look {
    /// It saw every batch up to this version.
    pub version: Version,
    /// The hashes of some of the rows, in order.
    #[serde(deserialize_with = "crate::lists::bounded")]
    hashes: Vec<u64>,
    /// That of all the rows. It counts from [`Level::SECOND`] on.
    #[serde(default)]
    pub sketch: Sketch,
}

impl Look {
    const MOST_HASHES: usize = 1 << 14;

    /// Of too many `hashes` it keeps the least, so that tables with the same rows choose alike.
    pub fn new(version: Version, mut hashes: Vec<u64>) -> Self {
        hashes.sort_unstable();
        hashes.dedup();
        hashes.truncate(Self::MOST_HASHES);
        Self { version, hashes, sketch: Sketch::default() }
    }

    /// The same within the limit, whatever a client has sent.
    #[must_use]
    pub fn checked(&self) -> Self {
        let mut checked = Self::new(self.version, self.hashes.clone());
        checked.sketch.add(self.sketch.hashes().iter().copied());
        checked
    }

    fn shares_a_row_with(&self, other: &Self) -> bool {
        let mut both = [&self.hashes, &other.hashes];
        both.sort_by_key(|hashes| hashes.len());
        both[0].iter().any(|hash| both[1].binary_search(hash).is_ok())
    }
}

/// The latest batches that came with a look, oldest first, each with its catalog and its version.
#[derive(Clone, Debug, Default, Serialize)]
#[serde(transparent)]
pub(crate) struct LatestLooks {
    batches: Vector<(OwnerId, Version, Arc<Look>)>,
    #[serde(skip)]
    hashes: usize,
}

impl<'de> Deserialize<'de> for LatestLooks {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let batches = Vector::<(_, _, Arc<Look>)>::deserialize(from)?;
        Ok(Self { hashes: batches.iter().map(|(.., look)| look.hashes.len()).sum(), batches })
    }
}

impl LatestLooks {
    fn note(&mut self, catalog: OwnerId, version: Version, look: Arc<Look>) {
        if look.hashes.is_empty() {
            return;
        }
        self.hashes += look.hashes.len();
        self.batches.push_back((catalog, version, look));
        while self.hashes > MOST_HASHES_KEPT
            && let Some((.., oldest)) = self.batches.pop_front()
        {
            self.hashes -= oldest.hashes.len();
        }
    }
}

impl State {
    /// The identities of the rows of `commit`, if it has them and they count at the ledger's level.
    pub(crate) fn identities_of<'a>(&self, commit: &'a Commit) -> Option<&'a Identities> {
        Some(&commit.identities).filter(|all| self.level >= Level::SECOND && !all.is_empty())
    }

    /// Remembers the `look` with which `catalog` got its batch at `version`.
    pub(crate) fn note_look(&mut self, catalog: OwnerId, version: Version, look: &Look) {
        self.looks.note(
            catalog,
            version,
            Arc::new(Look { sketch: Sketch::default(), ..look.clone() }),
        );
        if self.level >= Level::SECOND {
            self.sketches.note(catalog, version, &look.sketch);
        }
    }

    /// Refuses a commit if a batch that its sender could not see may have some of its rows.
    pub(crate) fn check_look(
        &self,
        name: &str,
        commit @ Commit { look, .. }: &Commit,
    ) -> Result<()> {
        let (Some(look), Some(catalog)) = (look, self.catalogs.get(name)) else { return Ok(()) };
        if self.identities_of(commit).is_some()
            && !self.catalogs.has_got_none_of(catalog, commit, look.version)
        {
            return Err(rows_came_meanwhile(name));
        }
        let unseen = self.looks.batches.iter().rev().take_while(|(_, at, _)| *at > look.version);
        let mut rivals = unseen.filter(|(owner, ..)| *owner == catalog.id());
        match rivals.any(|(.., theirs)| theirs.shares_a_row_with(look))
            || self.sketches.has_rival(catalog.id(), look.version, &look.sketch)
        {
            true => Err(rows_came_meanwhile(name)),
            false => Ok(()),
        }
    }
}

/// The verdict on a commit whose sender must look for its rows again.
pub fn rows_came_meanwhile(catalog: &str) -> Error {
    Error::conflict(format!(
        "nothing was added, for catalog '{catalog}' may have got some of these rows meanwhile; send them again"
    )).about(Subject::RowsCameMeanwhile)
}
