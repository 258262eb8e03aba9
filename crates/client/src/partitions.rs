//! Leaves out the partitions of a HATS catalog that a match cannot need: those that are far from its
//! region, or from all the rows of a table on its other side.

use skyweave_query::{Find, Keep, Query, Source};
use skyweave_sky::{Cell, Key, Radius, rows_in};

use crate::Input;

/// A table with more rows is likely to be near most partitions, and is not read through to find out.
const MOST_ROWS_LOOKED_AT: usize = 1_000_000;

impl Input {
    /// The same `upload` of `query`, which is one of `all`, without the partitions that are not needed.
    /// The table's id must have been settled. None is left out if the rows `may_move`.
    pub(crate) fn only_needed_by(
        self,
        query: &Query,
        (upload, all): (usize, &[Self]),
        may_move: bool,
    ) -> Self {
        let (Some(hats), Some(join)) = (self.table.hats(), &query.join) else { return self };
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
        let is_near_region = |cell: Cell| {
            query.region.as_ref().is_none_or(|region| match is_searched {
                true => cell.surroundings(reach).any(|around| region.may_touch(around)),
                false => region.may_touch(cell),
            })
        };
        // Unless the answer has its lone rows, only those near the other side's can matter.
        let other = match (&query.left, &join.right, join.keep) {
            (_, _, Keep::Both) => None,
            (&Source::Upload(left), &Source::Upload(right), _) if left != upload => {
                all.get(left).filter(|_| right == upload)
            }
            (_, &Source::Upload(right), Keep::Matched) if right != upload => all.get(right),
            _ => None,
        };
        let keys = other.and_then(Self::keys);
        let is_near_rows = |cell: Cell| {
            let (Some(keys), radius) = (&keys, join.radius.angle()) else { return true };
            let mut around =
                cell.surroundings(radius).flat_map(|it| &keys[rows_in(keys, it.keys())]);
            around.any(|key| cell.keys().contains(key) || cell.may_be_reached_from(*key, radius))
        };
        if query.region.is_none() && keys.is_none() {
            return self;
        }
        let table = self.table.only_partitions(|cell| is_near_region(cell) && is_near_rows(cell));
        Self { table, ..self }
    }

    /// The keys of its rows in order, unless they are too many. Nor are there any if a position cannot
    /// be read, and the match itself then says why.
    fn keys(&self) -> Option<Vec<Key>> {
        let position = [self.names.ra.as_deref()?, self.names.dec.as_deref()?];
        self.table.keys_in(position, MOST_ROWS_LOOKED_AT).ok()?
    }
}
