//! The marks with which an exported file says which columns its catalog was declared with.
//!
//! A mark is a column's `utype`, which every format but CSV keeps. It is not stored, because a
//! catalog's layout says the same, and it would be untrue of the columns of a match or a statement. Those
//! only keep the doubt [`Topic::Motions`], which stops their rows from being taken to stand still.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use skyweave_ledger::Layout;
use skyweave_sky::Quantity;

use crate::names::Role;
use crate::remarks::add_marks;
use crate::{ColumnNames, DeclaredMotion, Topic};

pub(crate) const MARK_KEY: &str = "utype";
const MARK_START: &str = "skyweave:";

/// The quantities that are marked, each with its mark.
pub(crate) const MARKED_QUANTITIES: [(Quantity, &str); 3] =
    [(Quantity::Epoch, "epoch"), (Quantity::PmEast, "pm_east"), (Quantity::PmNorth, "pm_north")];

/// The role that a column is marked as having.
pub fn marked_role(field: &Field) -> Option<&str> {
    field.metadata().get(MARK_KEY)?.strip_prefix(MARK_START)
}

/// A column's metadata without any such mark, which for a proper motion leaves a doubt.
pub fn metadata_without_role(field: &Field) -> HashMap<String, String> {
    let mut plain = field.clone();
    if let Some(role) = marked_role(field) {
        plain.metadata_mut().remove(MARK_KEY);
        add_marks(role.starts_with("pm_").then_some(Topic::Motions), &mut plain);
    }
    std::mem::take(plain.metadata_mut())
}

/// The `columns` of a catalog with this `layout`, with a mark on any that would not be found without.
pub fn with_roles_marked(columns: &Schema, layout: &Layout) -> SchemaRef {
    let (mut fields, names) = (columns.fields().to_vec(), ColumnNames::default());
    let mut mark_unless_found = |together: &[(&str, &str, Option<usize>)]| {
        let place = |name| columns.index_of(name).ok();
        if together.iter().any(|&(_, name, found)| found != place(name)) {
            for (role, column) in
                together.iter().filter_map(|&(role, name, _)| Some((role, place(name)?)))
            {
                let labels = Arc::make_mut(&mut fields[column]).metadata_mut();
                labels.insert(MARK_KEY.into(), format!("{MARK_START}{role}"));
            }
        }
    };
    if let Some([id, ra, dec]) = layout.role_names() {
        let of_role = |role: Role, name| (role.argument(), name, role.find(&names, columns));
        mark_unless_found(&[of_role(Role::Id, id)]);
        mark_unless_found(&[of_role(Role::Ra, ra), of_role(Role::Dec, dec)]);
    }
    let usual = DeclaredMotion::default().find(columns).unwrap_or_default();
    let of_quantity = |&(quantity, mark): &(Quantity, &'static str)| {
        Some((mark, *layout.motion_names().get(&quantity)?, usual.columns.get(&quantity).copied()))
    };
    mark_unless_found(&Vec::from_iter(MARKED_QUANTITIES.iter().filter_map(of_quantity)));
    Arc::new(Schema::new_with_metadata(fields, columns.metadata().clone()))
}
