//! Columns of motions and errors that declare no unit: when that leaves a doubt, and how a sender
//! settles it by naming the column with its unit, as in `ra_error:mas`.

use std::sync::Arc;

use arrow::datatypes::Schema;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Layout;
use skyweave_sky::Quantity;

use crate::declared::names_of;
use crate::{ColumnNames, Declared, scale_of, unit_of};

/// The key of a field's metadata that marks a column which has no unit, under a comment that may give it
/// this one. It is not stored.
pub const MAY_BE_IN: &str = "may_be_in";

/// What the Gaia archive and VizieR call the errors of Gaia's positions, which are in mas.
const GAIAS_ERRORS: &str = "ra_error dec_error e_RA_ICRS e_DE_ICRS";

/// Other columns that show a table to come from there.
const GAIAS_COLUMNS: &str = "source_id solution_id designation ref_epoch parallax parallax_error \
    pmra_error ra_dec_corr ruwe phot_g_mean_mag bp_rp RA_ICRS";

/// The `given` columns with the units that `names` states, and the names without them, if it states any.
pub(crate) fn with_stated_units(
    given: &Schema,
    names: &ColumnNames,
) -> Option<(Schema, ColumnNames)> {
    let mut stated = None;
    for (&quantity, declared) in &names.motion.0 {
        if let Declared::Column(whole) = declared
            && let Some((name, unit)) = whole.rsplit_once(':')
            && given.fields().find(whole).is_none()
            && let Some((column, _)) = given.fields().find(name)
        {
            let (fields, names) =
                stated.get_or_insert_with(|| (given.fields().to_vec(), names.clone()));
            Arc::make_mut(&mut fields[column]).metadata_mut().insert("unit".into(), unit.into());
            names.motion.0.insert(quantity, Declared::Column(name.into()));
        }
    }
    stated
        .map(|(fields, names)| (Schema::new_with_metadata(fields, given.metadata().clone()), names))
}

/// Refuses errors that may be Gaia's own, in mas, or may have been converted to arcseconds.
pub(crate) fn check_errors_are_not_gaias(layout: &Layout) -> Result<()> {
    let is_in = |list: &str, name: &str| list.split(' ').any(|it| it.eq_ignore_ascii_case(name));
    let mut fields = layout.motion.columns.values().map(|&column| layout.schema.field(column));
    let bare = fields.find(|field| unit_of(field).is_none() && is_in(GAIAS_ERRORS, field.name()));
    let is_gaias = || layout.schema.fields().iter().any(|field| is_in(GAIAS_COLUMNS, field.name()));
    let Some(name) = bare.filter(|_| is_gaias()).map(|field| field.name()) else { return Ok(()) };
    Err(invalid!(
        "column '{name}' has no unit, and Gaia's column of that name is in mas, not in arcseconds; \
         name each error with its unit, as '{name}:mas' or '{name}:arcsec'"
    ))
}

/// The columns of `layout` to which a table with the `given` ones may add only nulls, each with why.
/// By itself it would be taken to have the usual unit there, and its comments or its catalog have another.
pub(crate) fn unsure_columns(given: &Schema, layout: &Layout) -> Vec<(usize, Error)> {
    let unsure = layout.motion.columns.iter().filter_map(|(&quantity, &column)| {
        let stored = layout.schema.field(column);
        let ([argument, _, usual], name) = (names_of(quantity), stored.name());
        let (_, field) = given.fields().find(name).filter(|(_, field)| unit_of(field).is_none())?;
        let has_unit = !matches!(quantity, Quantity::Epoch | Quantity::Correlation | Quantity::Direction);
        if let Some(unit) = field.metadata().get(MAY_BE_IN).filter(|_| has_unit) {
            let refusal = invalid!(
                "column '{name}' has no unit, which means {usual}, but a comment of its file speaks of \
                 '{unit:.40}'; add a comment such as `# {name} [{usual}]`, or name it with its unit in \
                 {argument}, as in '{name}:{usual}'"
            );
            return Some((column, refusal));
        }
        let unit = unit_of(stored)?;
        scale_of(quantity, stored).ok().filter(|&scale| scale != 1.0)?;
        let refusal = invalid!(
            "column '{name}' has no unit, which means {usual}, but the catalog has it in '{unit}'; \
             if it is in that too, declare its unit, or name it as '{name}:{unit}' in {argument}"
        );
        Some((column, refusal))
    });
    unsure.collect()
}
