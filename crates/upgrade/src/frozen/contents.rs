//! What a back-up keeps of the ledger: the catalogs at one version, and nothing about nodes.

use super::{Result, Void};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_store::ClusterId;

use super::catalogs::by_creation;
use super::{Catalog, Catalogs, Charges, Endings, Segment, State, Version};

/// Which version of which store or cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// The store or cluster.
    pub(crate) cluster: ClusterId,
    /// The version.
    pub(crate) version: Version,
}

/// All that answers depend on, at one version and at the older ones that it still keeps.
///
/// Back-ups hold this by the names of its fields, so to change any is to change their format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// Where it was taken.
    pub(crate) origin: Origin,
    /// The oldest version that can be asked for.
    pub(crate) horizon: Version,
    /// The catalogs, with those that were dropped but have not expired.
    pub(crate) catalogs: Vec<Catalog>,
    /// When a catalog of each name was last dropped.
    pub(crate) last_dropped: Endings<String>,
    /// The quotas of private spaces in bytes, by user.
    #[serde(default)]
    pub(crate) quotas: OrdMap<String, u64>,
}

impl Contents {
    /// The same, with all that a restore would have worked out or been given apart.
    pub(crate) fn completed(mut self, charges: Charges) -> Self {
        let mut catalogs =
            Catalogs { by_creation: by_creation(self.catalogs), ..Catalogs::default() };
        catalogs.set_charges(charges);
        self.catalogs = catalogs.by_creation.into_iter().map(|(_, catalog)| catalog).collect();
        self
    }

    /// Every segment, with its catalog. The key files are among them.
    pub(crate) fn segments(&self) -> impl Iterator<Item = (&Catalog, &Segment)> {
        let catalogs = self.catalogs.iter();
        catalogs.flat_map(|catalog| catalog.stored().map(move |of| (catalog, of)))
    }
}

impl State {
    /// Whether the back-up from `origin` is yet to be restored here. It fails if it never can be.
    pub(crate) fn awaits_restore(&self, origin: Origin) -> Result<bool> {
        match self.version() {
            _ if self.restored_from == Some(origin) => Ok(false),
            Version(0) => Ok(true),
            _ => Err(Void),
        }
    }

    /// Refuses a new part of a load if it was first sent before the back-up that was restored here.
    ///
    /// A back-up has no unfinished loads, and no record of those that were retracted. So this part
    /// may be of a load that was retracted while its sender went on trying.
    pub(crate) fn check_part_follows_restore(&self, as_of: Version) -> Result<()> {
        match self.restored_from.filter(|origin| origin.version > as_of) {
            None => Ok(()),
            Some(_) => Err(Void),
        }
    }
}
