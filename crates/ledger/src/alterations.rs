//! What may have happened to a catalog between two versions.
//!
//! Whoever keeps something that was worked out from a catalog's rows, such as pairs, candidates or
//! the largest radii, asks here whether it still holds. Match [`Alteration`] in full, with no `_`.
//! A new way to change rows then does not compile until each of them has said what it means there.

use crate::{Catalog, Version};

/// One way in which a catalog can come to show other rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alteration {
    /// It was created.
    Created,
    /// Its columns changed.
    Columns,
    /// It gained a batch.
    Gained,
    /// Visits gave some of its objects new states, which hide their old ones.
    Superseded,
    /// A withdrawal, an upsert or a merge took some of its rows.
    Withdrawn,
    /// A batch was retracted, by name or for its age.
    Retracted,
    /// Objects were merged, so some of its rows have another `object_id`. This is the only one that
    /// brings the catalog itself no batch and no retraction.
    Merged,
}

impl Catalog {
    /// All that may have happened to it `after` one version and `through` another. Of some kinds only
    /// the last is remembered, so this may list too much, but never too little.
    pub fn alterations(
        &self,
        after: Version,
        through: Version,
    ) -> impl Iterator<Item = Alteration> + use<> {
        let all = [
            (Alteration::Created, self.created > after),
            (Alteration::Columns, self.shapes.at(after) != self.shapes.at(through)),
            (Alteration::Gained, self.totals().last > after),
            (Alteration::Superseded, self.is_tallied() && self.hiding.last > after),
            (Alteration::Withdrawn, self.hiding.last_withdrawal > after),
            (Alteration::Retracted, self.has_retracted_between(after, through)),
            (Alteration::Merged, self.objects.last_merged > after),
        ];
        all.into_iter()
            .filter_map(move |(kind, may_be)| (may_be && after < through).then_some(kind))
    }

    /// The version of the last of all its alterations.
    pub fn last_altered(&self) -> Version {
        self.last_changed().max(self.objects.last_merged)
    }

    /// Whether it has at most gained batches between those versions, and shows its other rows as it did.
    pub fn has_only_gained(&self, after: Version, through: Version) -> bool {
        use Alteration::*;
        self.alterations(after, through).all(|alteration| match alteration {
            Gained => true,
            Created | Columns | Superseded | Withdrawn | Retracted | Merged => false,
        })
    }

    /// Whether a later version `at` which it has this `batch` is sure to show all that batch's rows,
    /// with the objects that they were stored with.
    pub fn shows_as_stored(&self, batch: Version, at: Version) -> bool {
        use Alteration::*;
        self.alterations(batch, at).all(|alteration| match alteration {
            Created | Columns | Gained | Retracted => true,
            Withdrawn => self.rows_withdrawn_from(batch) == Some(0),
            Superseded | Merged => false,
        })
    }
}
