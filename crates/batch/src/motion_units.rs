//! The unit of a column of errors, motions, radii or epochs. [`unit_for`] alone gives one that is not
//! declared, and a sender settles a doubt by naming the column with its unit, as in `ra_error:mas`.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{GIVE_A_YEAR, Layout};
use skyweave_sky::Quantity;

use crate::declared::names_of;
use crate::labels::{without_side, words_in};
use crate::topics::{angle_called, is_in, is_yearly, spaced};
use crate::{ColumnNames, Declared, Purpose, Remarks, Topic, scale_of, unit_of};

/// What the Gaia archive and VizieR call the errors of Gaia's positions, which are in mas.
const GAIAS_ERRORS: &str = "ra_error dec_error e_ra_icrs e_de_icrs";

/// Other columns that show a table to come from there.
const GAIAS_COLUMNS: &str = "source_id solution_id designation ref_epoch parallax parallax_error \
    pmra_error ra_dec_corr ruwe phot_g_mean_mag bp_rp ra_icrs";

/// SDSS has errors in arcseconds under Rubin's names. None is this small, and all of Rubin's degrees are.
const LEAST_GROUND_ERROR_ARCSEC: f64 = 1e-3;

/// The unit in which `field` is read as this `quantity`: the one that it declares, or else the one that
/// ends its name, or else the usual one. A column in doubt gets none, until `argument` states it.
pub fn unit_for(quantity: Quantity, argument: &str, field: &Field) -> Result<String> {
    if let Some(unit) = unit_of(field).map(String::from).or_else(|| named_unit(quantity, field)) {
        return Ok(unit);
    }
    let (name, [.., usual]) = (field.name(), names_of(quantity));
    let is_days = |word: &String| is_in("d day days", word) || word.ends_with("jd");
    if quantity == Quantity::Epoch && words_in(name).iter().any(is_days) {
        return Err(invalid!(
            "column '{name}' is named as if it counted days; {GIVE_A_YEAR}, or name it as '{name}:yr' if it has those"
        ));
    }
    let doubts = other_units(quantity, field);
    let Some(doubt) = doubts.first() else { return Ok(usual.into()) };
    let units = doubts.iter().flat_map(|doubt| match doubt {
        Topic::SmallAngles => &["mas", "uas", "arcmin"][..],
        Topic::Rates => &["arcsec/yr", "deg/yr"],
        _ => &["deg", "rad"],
    });
    let choices =
        Vec::from_iter(units.filter(|it| **it != usual).map(|it| format!("'{name}:{it}'")));
    Err(invalid!(
        "column '{name}' has no unit, and its name, a comment or its source speaks of {}; name it \
         with its unit in {argument}, such as {} or '{name}:{usual}', whichever it is in",
        doubt.name(),
        choices.join(", ")
    ))
}

/// The same column, declared to be in `unit`.
pub fn in_unit(field: &Field, unit: &str) -> Field {
    let mut field = field.clone();
    field.metadata_mut().insert("unit".into(), unit.into());
    field
}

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
                .filter(|unit| is_new && unit != names_of(quantity)[2])
                .map(|unit| (whole.as_str(), unit)),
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

/// The unit of `quantity` that ends the name of a column which declares none, as in `err_mas` and `pmra (arcsec/yr)`.
pub fn named_unit(quantity: Quantity, field: &Field) -> Option<String> {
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
    scale_of(quantity, &in_unit(field, &unit)).is_ok().then_some(unit)
}

/// The kinds of unit, besides the usual one of `quantity`, that a column is in or may be in. A unit
/// that is somewhere in its name, as in `errmas` or `mas_error`, counts as a remark.
pub fn other_units(quantity: Quantity, field: &Field) -> Vec<Topic> {
    use {Quantity::*, Topic::*};
    let symbols = [("°", " deg "), ("''", " arcsec "), ("\"", " arcsec "), ("″", " arcsec ")];
    let symbols = symbols.into_iter().chain([("'", " arcmin "), ("′", " arcmin ")]);
    let name = symbols.fold(field.name().to_lowercase(), |name, (old, new)| name.replace(old, new));
    let (words, has) =
        (words_in(&name), |parts: &str| parts.split(' ').any(|it| name.contains(it)));
    let has_angle =
        |angles| words.iter().filter_map(|it| angle_called(it)).any(|it| is_in(angles, it));
    let has_mas =
        ["mass", "mask", "sigmas"].iter().fold(name.clone(), |name, it| name.replace(it, ""));
    // By itself, as in `petroRad`, this stands for a radius.
    let ends_in_radians = name.ends_with("rad") && has("err sig unc radius");
    let named = match quantity {
        Epoch | Correlation => return Vec::new(),
        PmEast | PmNorth | PmErrorEast | PmErrorNorth => {
            let is_other = has("arcs asyr uas deg cy cent day")
                || has_angle("uas arcsec arcmin rad")
                || words.iter().skip(1).any(|word| is_in("as s sec", word));
            vec![(Rates, is_other && !has("masyr"))]
        }
        Direction => vec![(Radians, name.ends_with("rad"))],
        Error | ErrorEast | ErrorNorth | Major | Minor => vec![
            (
                ErrorsInDegrees,
                has("deg radian") || name.ends_with("_rad") || has("(rad [rad") || ends_in_radians,
            ),
            (
                SmallAngles,
                has_mas.contains("mas") || has("uas arcm") || has_angle("mas uas arcmin"),
            ),
        ],
    };
    if unit_of(field).is_some() {
        // Half a degree is more than any of the small angles.
        let kind = |scale| if scale < 1800.0 { named[named.len() - 1].0 } else { named[0].0 };
        return Vec::from_iter(scale_of(quantity, field).ok().filter(|it| *it != 1.0).map(kind));
    }
    let remarked = Vec::from_iter(Remarks::of_column(field).topics_for(field));
    let doubts =
        named.into_iter().filter(|(topic, is_named)| *is_named || remarked.contains(topic));
    doubts.map(|(topic, _)| topic).collect()
}

/// Refuses a batch that would put a catalog's `known` radii in doubt, for every visit that is matched by
/// them would then be refused.
pub(crate) fn check_radii_stay_usable(known: &Field, joined: &Field) -> Result<()> {
    let (name, doubts) = (known.name(), |field| other_units(Quantity::Error, field));
    let is_radius = |word: &String| is_in("radius radii rad size diameter", word);
    if known == joined || unit_of(joined).is_some() || !words_in(name).iter().any(is_radius) {
        return Ok(());
    }
    let Some(doubt) = doubts(joined).pop().filter(|_| doubts(known).is_empty()) else {
        return Ok(());
    };
    Err(invalid!(
        "column '{name}' has no unit, and a comment or its source speaks of {}, but the catalog's is read as \
         arcseconds; if it is in those too, declare that or remove the comment. Or pass evolve=True \
         (or --evolve), after which a match by it must name its unit, as in '{name}:arcsec'",
        doubt.name()
    ))
}

/// The survey whose errors have this column's name and are not in arcseconds, with their unit.
pub(crate) fn survey_of(field: &Field, table: &Schema) -> Option<(&'static str, &'static str)> {
    let plain = |field: &Field| without_side(field.name()).1.to_lowercase();
    let name = Some(field).filter(|it| unit_of(it).is_none()).map(plain)?;
    if is_in("raerr decerr", name.trim_start_matches("coord_")) {
        return Some(("Rubin", "deg"));
    }
    let is_gaias = || table.fields().iter().any(|field| is_in(GAIAS_COLUMNS, &plain(field)));
    (is_in(GAIAS_ERRORS, &name) && is_gaias()).then_some(("Gaia", "mas"))
}

/// A column of `table` with the doubt that a survey's name for its errors casts, so that this outlasts
/// that name and the other columns.
pub fn with_doubt_of_survey(field: &Field, table: &Schema) -> Field {
    let mut field = field.clone();
    if let Some((_, unit)) = survey_of(&field, table) {
        Remarks::of(&format!("errors in {unit}")).mark(&mut field);
    }
    field
}

/// A column to which a table may add only nulls, and values that are not `below` some limit.
#[derive(Clone)]
pub(crate) struct Unsure {
    pub(crate) column: usize,
    pub(crate) below: Option<f64>,
    pub(crate) refusal: Error,
}

/// Those of `layout` for a table with the `given` columns: their unit is in doubt, or is not their catalog's.
pub(crate) fn unsure_columns(given: &Schema, layout: &Layout, is_new: bool) -> Vec<Unsure> {
    let unsure = layout.motion.columns.iter().filter_map(|(&quantity, &column)| {
        let stored = layout.schema.field(column);
        let ([argument, _, usual], name) = (names_of(quantity), stored.name());
        let (_, field) = given.fields().find(name).filter(|(_, field)| unit_of(field).is_none())?;
        let unsure = |refusal| Some(Unsure { column, below: None, refusal });
        let own = match unit_for(quantity, argument, field) {
            Ok(unit) => scale_of(quantity, &in_unit(field, &unit)).ok()?,
            Err(refusal) => return unsure(refusal),
        };
        if let Some(unit) = unit_of(stored) {
            scale_of(quantity, stored).ok().filter(|&known| known != own && known != 1.0)?;
            return unsure(invalid!(
                "column '{name}' has no unit, which means {usual}, but the catalog has it in '{unit}'; \
                 if it is in that too, declare its unit, or name it as '{name}:{unit}' in {argument}"
            ));
        }
        let (survey, unit) = survey_of(field, given).filter(|_| is_new)?;
        let refusal = invalid!(
            "column '{name}' has no unit, and {survey}'s column of that name is in {unit}, not in arcseconds; \
             name each error with its unit, as '{name}:{unit}' or '{name}:arcsec'"
        );
        Some(Unsure { column, below: (unit == "deg").then_some(LEAST_GROUND_ERROR_ARCSEC), refusal })
    });
    unsure.collect()
}
