//! Leaves out the partitions of a HATS catalog that a match in a region cannot need.

use skyweave_query::{Find, Keep, Query, Source};
use skyweave_sky::{Cell, Radius};

use crate::Input;

impl Input {
    /// The same `upload` of `query`, without partitions that are far from its region. The table's id
    /// must have been settled. None is left out if the rows `may_move`.
    pub(crate) fn near_region_of(self, query: &Query, upload: usize, may_move: bool) -> Self {
        let (Some(hats), Some(region), Some(join)) =
            (self.table.hats(), &query.region, &query.join)
        else {
            return self;
        };
        let [_, ra, dec] = hats.roles();
        let is_filed_so = ra.is_some() && (&ra, &dec) == (&self.names.ra, &self.names.dec);
        // Rows that are numbered would get other numbers.
        let is_column = |id: &String| self.table.schema().fields().find(id).is_some();
        if !is_filed_so
            || !self.names.id.as_ref().is_some_and(is_column)
            || may_move
            // A prior's density counts the rows of a whole pixel, however far they are.
            || query.uncertainty.counted_order().is_some() && join.right == Source::Upload(upload)
            || join.radius == Radius::UNLIMITED
        {
            return self;
        }
        let is_searched = join.right == Source::Upload(upload)
            || join.find == Find::Mutual
            || join.keep == Keep::Both;
        // A partner is within one radius of the region, and a rival for it within two.
        let reach = join.radius.angle() + join.radius.angle();
        let is_wanted = |cell: Cell| match is_searched {
            true => cell.surroundings(reach).any(|around| region.may_touch(around)),
            false => region.may_touch(cell),
        };
        Self { table: self.table.only_partitions(is_wanted), ..self }
    }
}
