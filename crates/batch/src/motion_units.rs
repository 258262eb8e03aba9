//! Columns of motions and errors that declare no unit: when that leaves a doubt, and how a sender
//! settles it by naming the column with its unit, as in `ra_error:mas`.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Layout;
use skyweave_sky::Quantity;

use crate::declared::names_of;
use crate::topics::{angle_called, is_yearly, spaced};
use crate::{ColumnNames, Declared, Purpose, Remarks, Topic, scale_of, unit_of};

/// What the Gaia archive and VizieR call the errors of Gaia's positions, which are in mas.
const GAIAS_ERRORS: &str = "ra_error dec_error e_RA_ICRS e_DE_ICRS";

/// Other columns that show a table to come from there.
const GAIAS_COLUMNS: &str = "source_id solution_id designation ref_epoch parallax parallax_error \
    pmra_error ra_dec_corr ruwe phot_g_mean_mag bp_rp RA_ICRS";

/// The `given` columns with the units that `names` states, and the names without them, if it states any.
/// A new table's column states one by its own name too. A catalog has kept that of its first batch.
pub(crate) fn with_stated_units(
    given: &Schema,
    names: &ColumnNames,
    purpose: Purpose<'_>,
) -> Option<(Schema, ColumnNames)> {
    let is_new = matches!(purpose, Purpose::Create(_) | Purpose::Upload(_));
    let mut stated = None;
    for (&quantity, declared) in &names.motion.0 {
        let Declared::Column(whole) = declared else { continue };
        let named = match given.fields().find(whole) {
            Some((_, field)) => named_unit(quantity, field)
                .filter(|&(_, scale)| is_new && scale != 1.0)
                .map(|(unit, _)| (whole.as_str(), unit)),
            None => whole.rsplit_once(':').map(|(name, unit)| (name, unit.to_owned())),
        };
        if let Some((name, unit)) = named
            && let Some((column, _)) = given.fields().find(name)
        {
            let (fields, names) =
                stated.get_or_insert_with(|| (given.fields().to_vec(), names.clone()));
            Arc::make_mut(&mut fields[column]).metadata_mut().insert("unit".into(), unit);
            names.motion.0.insert(quantity, Declared::Column(name.into()));
        }
    }
    stated
        .map(|(fields, names)| (Schema::new_with_metadata(fields, given.metadata().clone()), names))
}

/// The unit that ends the name of a column which declares none, as in `err_mas` and `pmra (arcsec/yr)`,
/// and what converts that to the unit of `quantity`.
fn named_unit(quantity: Quantity, field: &Field) -> Option<(String, f64)> {
    let name = Some(spaced(field.name())).filter(|_| unit_of(field).is_none())?;
    let words = Vec::from_iter(name.split_whitespace().filter(|word| *word != ","));
    let at = words.iter().rposition(|word| angle_called(word).is_some())?;
    let unit = match (angle_called(words[at])?, &words[at + 1..]) {
        // An `err_rad` may as well be an error's radius.
        (_, []) if words[at] == "rad" => return None,
        (angle, []) => angle.to_owned(),
        (angle, rest @ ([_] | [_, _])) if is_yearly(rest)? => format!("{angle}/yr"),
        _ => return None,
    };
    let labelled = field.clone().with_metadata([("unit".into(), unit.clone())].into());
    Some((unit, scale_of(quantity, &labelled).ok()?))
}

/// What the remarks on a column of this `quantity` speak of, if that may be its unit. A unit that is
/// somewhere in its name, as in `errmas` or `mas_error`, counts as a remark.
fn remarked_unit(quantity: Quantity, field: &Field) -> Option<Topic> {
    use Quantity::*;
    let name = field.name().to_lowercase();
    let is_named = |units: &[&str]| units.iter().any(|unit| name.contains(unit));
    let (topics, is_in_name): (&[Topic], _) = match quantity {
        Epoch | Correlation => return None,
        PmEast | PmNorth | PmErrorEast | PmErrorNorth => (
            &[Topic::Rates],
            is_named(&["arcs", "asyr", "uas", "\"/", "/cy", "cent"]) && !is_named(&["masyr"]),
        ),
        Direction => (&[Topic::Radians], name.ends_with("rad")),
        Error | ErrorEast | ErrorNorth | Major | Minor
            if is_named(&["deg"]) || name.ends_with("_rad") =>
        {
            (&[Topic::ErrorsInDegrees], true)
        }
        Error | ErrorEast | ErrorNorth | Major | Minor => {
            let has_mas = name.replace("mass", "").replace("sigmas", "").contains("mas");
            (&[Topic::SmallAngles, Topic::ErrorsInDegrees], has_mas || is_named(&["uas", "arcmin"]))
        }
    };
    let remarked = Remarks::of_column(field).topics_for(field).find(|topic| topics.contains(topic));
    remarked.or(is_in_name.then_some(topics[0]))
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
        if let Some((_, scale)) = named_unit(quantity, field) {
            if scale_of(quantity, stored).is_ok_and(|known| known == scale || known == 1.0)
            {
                return None;
            }
        } else if let Some(topic) = remarked_unit(quantity, field) {
            let refusal = invalid!(
                "column '{name}' has no unit, which means {usual}, but its name, a comment or a \
                 description speaks of {}; name it with its unit in {argument}, as in '{name}:{usual}'",
                topic.name()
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
