//! Ids and positions that lie inside a structure, as an alert's `candidate.ra` does.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema};
use skyweave_batch::{ColumnNames, Remarks};
use skyweave_error::Error;

use super::own_names::{mean_own, words_in};
use crate::derived::Rule;

/// What ZTF and Rubin call the detection that an alert is about. Its object has a position too.
const DETECTIONS: [&str; 2] = ["candidate", "diaSource"];

/// The paths of the position in an alert's detection, or in the only structure that has one, if
/// its name shows that this is the row's own. A `rival` pair of plain columns, such as a broker's
/// `gaia_ra` and `gaia_dec`, is taken only if there is neither, and leaves a doubt beside the second.
pub(super) fn position(schema: &Schema, rival: Option<[String; 2]>) -> Option<[String; 2]> {
    let position_in = |outer: &FieldRef| {
        let DataType::Struct(members) = outer.data_type() else { return None };
        let found = ColumnNames::default().positions(&Schema::new(members.clone()));
        let path = |at: usize| format!("{}.{}", outer.name(), members[at].name());
        let pair: [usize; 2] = found.try_into().ok()?;
        Some((outer.name().clone(), pair.map(path)))
    };
    let mut found: Vec<_> = schema.fields().iter().filter_map(position_in).collect();
    if found.len() > 1 {
        found.retain(|(name, _)| DETECTIONS.contains(&name.as_str()));
    }
    match found.pop().filter(|(name, _)| found.is_empty() && mean_own(&words_in(name))) {
        Some((name, pair)) => {
            (rival.is_none() || DETECTIONS.contains(&name.as_str())).then_some(pair)
        }
        None => rival.filter(|_| !has_detection(schema.fields())),
    }
}

/// Whether a detection that has a position lies among these `fields`, however deep.
fn has_detection(fields: &Fields) -> bool {
    fields.iter().any(|field| {
        let DataType::Struct(members) = field.data_type() else { return false };
        let position = || ColumnNames::default().positions(&Schema::new(members.clone()));
        (DETECTIONS.contains(&field.name().as_str()) && position().len() == 2)
            || has_detection(members)
    })
}

/// Copies the field at `path` into a column of that name, unless there is such a column already.
pub(super) fn lift(schema: &Schema, path: &str) -> Option<Rule> {
    let (steps, field) = follow(schema.fields(), path).filter(|(steps, _)| steps.len() > 1)?;
    let needs = vec![steps[0]];
    let make = move |given: &[ArrayRef], _| {
        // What a null structure holds means nothing.
        let member = |outer: ArrayRef, &at| nullif(outer.as_struct().column(at), &is_null(&outer)?);
        steps[1..].iter().try_fold(given[0].clone(), member).map_err(Error::internal)
    };
    let mut field = field.clone().with_name(path);
    Remarks::of_column(schema.field(needs[0])).mark(&mut field);
    Some(Rule { field: Some(field), needs, make: Arc::new(make) })
}

/// The place of each field on the way along `path`, and the last field.
fn follow<'a>(fields: &'a Fields, path: &str) -> Option<(Vec<usize>, &'a Field)> {
    if let Some((at, field)) = fields.find(path) {
        return Some((vec![at], field));
    }
    let (outer, rest) = path.split_once('.')?;
    let (at, outer) = fields.find(outer)?;
    let DataType::Struct(members) = outer.data_type() else { return None };
    let (steps, field) = follow(members, rest)?;
    Some(([vec![at], steps].concat(), field))
}
