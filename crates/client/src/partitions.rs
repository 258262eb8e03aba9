//! Leaves out the partitions of a HATS catalog that a question cannot need: those that are far
//! from its region, or from all the rows of a table on its other side.

use skyweave_batch::{IN_DEGREES, row_number_name};
use skyweave_error::{Result, invalid};
use skyweave_query::{Find, Join, Keep, Query, Source};
use skyweave_sky::{Cell, Key, Radius, Region, rows_in};

use crate::Input;
use crate::ids::leaves_nothing_to_guess;

/// A table with more rows is likely to be near most partitions, and is not read through to find out.
const MOST_ROWS_LOOKED_AT: usize = 1_000_000;

/// So many ids take 80 MB, and usually lie in a few dozen partitions.
const MOST_DISTANT_IDS_READ: u64 = 10_000_000;

impl Input {
    /// The HATS catalog that `query` searches, which needs no ids, and the same query with all its columns named.
    pub(crate) fn searched_by(mut self, mut query: Query) -> Result<(Self, Query)> {
        if self.table.hats().is_none() {
            return Err(invalid!(
                "only a stored catalog or a HATS catalog can be searched; ingest this table, or use SQL"
            ));
        }
        let schema = self.table.schema();
        if query.columns.is_empty() || query.columns == ["*"] {
            query.columns = schema.fields().iter().map(|field| field.name().clone()).collect();
        }
        let id = self.names.id.get_or_insert_with(|| row_number_name(&schema)).clone();
        let mut texts = query.columns.iter().chain(query.conditions.iter().map(|it| &it.sql));
        let uses_row_numbers = schema.fields().find(&id).is_none()
            && texts.any(|text| text.to_lowercase().contains(&id));
        match query.region.clone().filter(|_| !uses_row_numbers) {
            Some(region) => Ok((self.only_in(vec![region])?, query)),
            None => Ok((self, query)),
        }
    }

    /// A HATS catalog without the rows that are outside all these `regions`. Any other table stays whole.
    pub(crate) fn only_in(self, regions: Vec<Region>) -> Result<Self> {
        let Some(position) = self.filed_position() else { return Ok(self) };
        let near = self.table.only_partitions(|cell| regions.iter().any(|it| it.may_touch(cell)));
        Ok(Self { table: near.only_rows_in(position, regions)?, ..self })
    }

    /// Whether it is a HATS catalog on a server, of which nothing more than is needed should be read.
    pub fn is_distant(&self) -> bool {
        self.table.hats().is_some_and(|hats| hats.is_distant())
    }

    /// Its columns of RA and declination, if it is a HATS catalog whose partitions go by them.
    pub(crate) fn filed_position(&self) -> Option<[&str; 2]> {
        let filed = self.table.hats()?.filed_position()?;
        let position = [self.names.ra.as_deref()?, self.names.dec.as_deref()?];
        (filed == position).then_some(position)
    }

    /// The same for a match. HATS files its rows by degrees, whatever range the needed ones have.
    pub(crate) fn with_range_trusted(self) -> Result<Self> {
        let Some([ra, _]) = self.filed_position() else { return Ok(self) };
        Ok(Self { table: self.table.filling_sky_in(ra, IN_DEGREES)?, ..self })
    }

    /// The same `upload` of a match, which is one of `all`, without the partitions that are not needed.
    /// The table's id must have been named.
    pub(crate) fn only_needed_by(self, query: &Query, (upload, all): (usize, &[Self])) -> Self {
        let Some(join) = self.narrowed_join(query, (upload, all)) else { return self };
        let near = self.only_near_region(query, (upload, all));
        // Unless the answer has its lone rows, only those near the other side's can matter.
        let other = match (&query.left, &join.right, join.keep) {
            (_, _, Keep::Both) => None,
            (&Source::Upload(left), &Source::Upload(right), _) if left != upload => {
                Some(left).filter(|_| right == upload)
            }
            (_, &Source::Upload(right), Keep::Matched) if right != upload => Some(right),
            _ => None,
        };
        let keys_of =
            |other: usize| all.get(other).cloned()?.only_near_region(query, (other, all)).keys();
        let (Some(keys), radius) = (other.and_then(keys_of), join.radius.angle()) else {
            return near;
        };
        let is_near_rows = |cell: Cell| {
            let mut around =
                cell.surroundings(radius).flat_map(|it| &keys[rows_in(&keys, it.keys())]);
            around.any(|key| cell.keys().contains(key) || cell.may_be_reached_from(*key, radius))
        };
        Self { table: near.table.only_partitions(is_near_rows), ..near }
    }

    /// The same, but it goes only by the match's region, and so reads nothing.
    fn only_near_region(self, query: &Query, (upload, all): (usize, &[Self])) -> Self {
        let join = self.narrowed_join(query, (upload, all));
        let Some((join, region)) = join.zip(query.region.as_ref()) else { return self };
        let is_searched = join.right == Source::Upload(upload)
            || join.find == Find::Mutual
            || join.keep == Keep::Both;
        // A partner is within one radius of the region, and a rival for it within two.
        let reach = join.radius.angle() + join.radius.angle();
        let is_near = |cell: Cell| match is_searched {
            true => cell.surroundings(reach).any(|around| region.may_touch(around)),
            false => region.may_touch(cell),
        };
        Self { table: self.table.only_partitions(is_near), ..self }
    }

    /// The join of `query`, if its answer stays the same without the far partitions of this `upload`.
    fn narrowed_join<'a>(
        &self,
        query: &'a Query,
        (upload, all): (usize, &[Self]),
    ) -> Option<&'a Join> {
        let (_, join) = self.filed_position().zip(query.join.as_ref())?;
        // Rows that are numbered would get other numbers.
        let is_column = |id: &String| self.table.schema().fields().find(id).is_some();
        let may_move = query.at_epoch.is_some()
            || query.batch.is_some()
            || all.iter().any(|input| input.names.motion.is_of_time());
        let needs_all = !self.names.id.as_ref().is_some_and(is_column)
            || may_move
            // A prior's density counts the rows of a whole pixel, however far they are.
            || query.uncertainty.counted_order().is_some() && join.right == Source::Upload(upload)
            || join.radius == Radius::UNLIMITED;
        (!needs_all).then_some(join)
    }

    /// Refuses to read through a survey on a server only to check that the column `guess` has its ids.
    /// The partitions that the match needs cannot show that, for others may have the same values.
    pub(crate) fn check_ids_are_worth_reading(
        &self,
        guess: &str,
        query: &Query,
        (upload, all): (usize, &[Self]),
    ) -> Result<()> {
        let is_large = self.table.rows().is_some_and(|rows| rows > MOST_DISTANT_IDS_READ);
        if !self.is_distant() || !is_large || leaves_nothing_to_guess(guess) {
            return Ok(());
        }
        let mut named = self.clone();
        named.names.id = Some(guess.to_owned());
        // Only a catalog that has kept all its partitions still knows how many rows it has.
        if named.only_needed_by(query, (upload, all)).table.rows().is_some() {
            return Ok(());
        }
        let is_left = query.left == Source::Upload(upload);
        let [argument, side] = if is_left { ["id", "left"] } else { ["right_id", "right"] };
        Err(invalid!(
            "the HATS catalog does not say which column has its ids, and all of it would have to be \
             fetched to check that no value of '{guess}' repeats; if that column has them, pass \
             {argument}='{guess}' (or --{side}-id {guess})"
        ))
    }

    /// The keys of its rows in order, unless they are too many. Nor are there any if a position cannot
    /// be read, and the match itself then says why.
    fn keys(&self) -> Option<Vec<Key>> {
        let position = [self.names.ra.as_deref()?, self.names.dec.as_deref()?];
        self.table.keys_in(position, MOST_ROWS_LOOKED_AT).ok()?
    }
}
