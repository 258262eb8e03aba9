//! Makes two plain columns of numbers of a position that a table gives in some other way: under a
//! survey's own names, inside a structure, as sexagesimal text, or in parts.
//!
//! This happens as the table is read, so a server sees only ordinary columns.

mod invalid;
mod nested;
mod own_names;
mod parts;
mod remarked;
mod sexagesimal;

use arrow::datatypes::{DataType, FieldRef};
use skyweave_batch::{ColumnNames, PositionUnit, stored_type};
use skyweave_error::Result;

pub use invalid::valid_positions;
pub(crate) use own_names::{
    count_axes, named_positions, names_a_position, names_any_position, position_among, position_in,
    possible_positions,
};
pub(crate) use remarked::see_positions;
pub(crate) use sexagesimal::is_sexagesimal;

use crate::Table;

impl Table {
    /// Whether `names` leads to an id and a position that are ordinary columns already.
    fn has_plain_roles(&self, names: &ColumnNames) -> bool {
        let schema = self.schema();
        let position = names.positions(&schema);
        let is_declared = self.hats().is_some() && names.ra.is_none() && names.dec.is_none();
        let has_id = |id: &String| !id.contains('.') || schema.fields().find(id).is_some();
        names.id.iter().all(has_id)
            && (is_declared || position.len() == 2 && !position.iter().any(|&at| self.is_text(at)))
    }

    /// Whether a catalog's names for the roles could change how the table is read. Its id may lie in
    /// any structure.
    pub fn needs_known_roles(&self, names: &ColumnNames) -> bool {
        let is_struct = |field: &FieldRef| matches!(field.data_type(), DataType::Struct(_));
        !self.has_plain_roles(names)
            || self.schema().fields().iter().any(is_struct)
            || !self.frame_columns().is_empty()
    }

    /// `names`, with those that are `known` to the catalog that the table joins, if that matters.
    pub fn roles_in_catalog(&self, names: ColumnNames, known: Option<[&str; 3]>) -> ColumnNames {
        let Some([id, ra, dec]) = known.map(|all| all.map(|name| Some(name.to_owned()))) else {
            return names;
        };
        let own = names.clone();
        let id = id.filter(|id| id.contains('.'));
        let completed =
            ColumnNames { id: own.id.or(id), ra: own.ra.or(ra), dec: own.dec.or(dec), ..own };
        if self.has_plain_roles(&names) && self.has_plain_roles(&completed) {
            names
        } else {
            completed
        }
    }

    /// The same table with ordinary columns for its id and position, and the names that lead to them.
    /// What cannot be made so is left as it is, and is refused with the table's other flaws.
    ///
    /// `unit` is the one that the caller has stated. If the table `may_lack` some positions, a text
    /// that is no angle becomes null. Otherwise it is an error.
    pub fn with_plain_roles(
        &self,
        mut names: ColumnNames,
        unit: Option<PositionUnit>,
        may_lack: bool,
    ) -> Result<(Self, ColumnNames)> {
        let mut table = self.with_frame_columns_heard()?;
        if self.has_plain_roles(&names) {
            return Ok((table, names));
        }
        let schema = table.schema();
        let usual = names.positions(&schema);
        let is_rows_own =
            |name: &String| schema.field_with_name(name).is_ok_and(own_names::is_rows_own);
        // A catalog that began with parts knows its position by the names of their sums.
        let may_be = |named: &Option<String>, sum| named.as_ref().is_none_or(|name| name == sum);
        let may_add_up = usual.is_empty() && may_be(&names.ra, "ra") && may_be(&names.dec, "dec");
        if may_add_up && let Some(rules) = parts::sums(&schema, unit)? {
            table = table.deriving(rules.map(|rule| (None, rule)).into())?;
        } else if names.ra.is_none()
            && names.dec.is_none()
            && usual.len() < 2
            && let Some(pair) = nested::position(
                &schema,
                own_names::only_pair(&schema, &usual).filter(|pair| pair.iter().all(is_rows_own)),
            )
        {
            [names.ra, names.dec] = pair.map(Some);
        }
        let paths = [&names.id, &names.ra, &names.dec].into_iter().flatten();
        let lifted = paths.filter_map(|path| Some((None, nested::lift(&schema, path)?)));
        table = table.deriving(lifted.collect())?;
        if let [ra, dec] = names.positions(&table.schema())[..] {
            table = sexagesimal::parse_text(&table, [ra, dec], unit, may_lack)?;
        }
        Ok((table, names))
    }

    fn is_text(&self, column: usize) -> bool {
        stored_type(self.schema().field(column).data_type()).is_some_and(|kind| kind.is_string())
    }
}
