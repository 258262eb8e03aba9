//! Finds a position under a survey's own names, such as `TARGET_RA`, `raStack` or `R.A. (J2000)`.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field, Schema};
use skyweave_batch::{
    ColumnNames, DEGREE, NO_ANGLE, degrees_per_unit, dimension_of, has_twin_names, unit_of,
};

/// The words for RA, and those for declination.
const AXES: [&str; 2] = [
    "ra raj rab radeg rightascension alpha alphawin alphapsf alphamodel xworld xwinworld",
    "dec de decl decj dej decb deb decdeg dedeg declination delta deltawin deltapsf deltamodel \
     yworld ywinworld",
];

/// Words that make a column something else than a position: an error, a motion or an offset.
const OTHER_MEANINGS: &str = "e d n u f q v err error errors unc uncertainty sig sigma std stddev \
    sd rms scatter var variance ivar cov corr chi chisq weight flag flags pm mu motion proper rate \
    dot vel velocity cos off offset shift diff res resid residual sep dist rel min max bin size \
    width range step pix pixel mas arcsec arcmin";

/// Words that make it the position of what its row was seen with or beside.
const OTHER_OWNERS: &str = "field tile plate exp exposure image img frame ccd visit pointing \
    boresight tel telescope cen center centre host cluster group parent neighbor neighbour nearest \
    ref sun moon";

/// Words that leave a pair its row's own position: what the row is, how the position was measured or is
/// written, and which survey or band it is from.
const OWN_MEANINGS: &str = "s obj object objects src source star stars gal galaxy qso target targ \
    tgt cand candidate det detection alert transient event sn dia fiber fibre plug spec phot photo \
    cat catalog catalogue coord coords pos position sky world astrom main best final mean avg ave \
    average median med weighted stack coadd peak psf fit model win centroid corrected input in orig \
    obs observed j b icrs fk eq equ ep epoch deg degs degree degrees decimal h hr hrs hour hours \
    rad radian radians sex sexagesimal str string dr edr opt optical ir nir radio xray uv g r i z \
    gaia hip hipparcos tyc tycho sdss boss wise allwise catwise unwise mass tmass twomass ps \
    panstarrs des desi decals ls legacy hsc kids lsst ztf atlas tic tess kic kepler epic galex \
    lamost apogee galah rave gama ukidss vista vhs vvv nvss first vlass lotss xmm chandra rosat \
    erosita ero swift fermi spitzer hst jwst euclid simbad ned ucac usno";

/// Whether a column of the [only pair](only_pair) is known to be its row's position. Under any other
/// name it may be that of a field or a host, in a table that has none of its own.
pub(super) fn is_rows_own(field: &Field) -> bool {
    let described = words_in(field.metadata().get("description").map_or("", String::as_str));
    let says = |list: &str| list.split(' ').any(|word| described.iter().any(|it| it == word));
    let is_of_a_field = says("pointing boresight")
        || (says("field tile plate exposure image") && says("center centre"));
    let is_declared = field.metadata().contains_key("ucd");
    // `s_ra` is the Virtual Observatory's name for a position, but `ra_s` holds its seconds.
    let is_seconds = words_in(field.name()).iter().skip(1).any(|word| word == "s");
    !is_of_a_field
        && !is_seconds
        && axis_of(field).is_some_and(|(_, rest)| is_declared || mean_own(&rest))
}

/// Whether a position that has these `words` in its name is known to be its row's own.
pub(super) fn mean_own(words: &[String]) -> bool {
    words.iter().all(|word| {
        word.starts_with(char::is_numeric) || OWN_MEANINGS.split(' ').any(|listed| listed == word)
    })
}

/// The names of the table's only position, if any columns with `usual` names are part of it.
pub(super) fn only_pair(schema: &Schema, usual: &[usize]) -> Option<[String; 2]> {
    // If a table marks main positions and yet none was found, the caller must choose among those.
    let is_main = |ucd: &String| ucd.starts_with("pos.eq") && ucd.contains("meta.main");
    if schema.fields().iter().any(|field| field.metadata().get("ucd").is_some_and(is_main)) {
        return None;
    }
    let mut pairs = named_pairs(schema, axis_of);
    let only = pairs.next().filter(|_| pairs.next().is_none())?;
    let pair: [usize; 2] = only.concat().try_into().ok()?;
    let name = |at: usize| schema.field(at).name().clone();
    usual.iter().all(|column| pair.contains(column)).then(|| pair.map(name))
}

/// The columns that are named as RA and as declination, for each name that the two otherwise share.
fn named_pairs(
    schema: &Schema,
    axis_of: fn(&Field) -> Axis,
) -> impl Iterator<Item = [Vec<usize>; 2]> {
    let mut alike = BTreeMap::<_, [Vec<usize>; 2]>::new();
    for (column, field) in schema.fields().iter().enumerate() {
        if let Some((axis, rest)) = axis_of(field) {
            alike.entry(rest).or_default()[axis].push(column);
        }
    }
    alike.into_values().filter(|halves| halves.iter().all(|of| !of.is_empty()))
}

/// The columns that `names` leads to as a position or, if it finds none, the table's only pair.
pub(crate) fn position_in(schema: &Schema, names: &ColumnNames) -> Option<[usize; 2]> {
    let usual = names.positions(schema);
    usual[..].try_into().ok().or_else(|| {
        let [ra, dec] = only_pair(schema, &usual)?.map(|name| schema.index_of(&name).ok());
        Some([ra?, dec?])
    })
}

/// Every two columns that are named as a position.
pub(crate) fn named_positions(schema: &Schema) -> Vec<[usize; 2]> {
    let mut pairs = Vec::from_iter(position_in(schema, &ColumnNames::default()));
    pairs.extend(named_pairs(schema, axis_of_any).map(|[ra, dec]| [ra[0], dec[0]]));
    pairs
}

/// Every two columns that a reader of the table may take for a position, or be told to. If none are
/// named as one, those are any neighbours that could hold such angles.
pub(crate) fn possible_positions(schema: &Schema) -> Vec<[usize; 2]> {
    let mut pairs = named_positions(schema);
    if pairs.is_empty() {
        let may_be_half = |&column: &usize| {
            let (field, name) = (schema.field(column), schema.field(column).name().to_lowercase());
            // To this, an `h` is a time.
            let is_angle = |_| {
                dimension_of(field)
                    .is_some_and(|it| it.size >= 1.0 && it.powers.keys().eq([DEGREE]))
            };
            let may_be_bare =
                field.data_type().is_floating() && !field.metadata().contains_key(NO_ANGLE);
            name.starts_with("ra")
                || name.starts_with("de")
                || unit_of(field).map_or(may_be_bare, is_angle)
        };
        let halves = Vec::from_iter((0..schema.fields().len()).filter(may_be_half));
        pairs.extend(halves.windows(2).map(|pair| [pair[0], pair[1]]));
    }
    pairs.sort_unstable();
    pairs.dedup();
    pairs
}

/// Whether a column is named as RA (0) or as declination (1), and the other words of its name.
type Axis = Option<(usize, Vec<String>)>;

fn is_in(list: &str, word: &String) -> bool {
    list.split(' ').any(|listed| listed == word)
}

/// The axis of a column that may be its row's own position.
fn axis_of(field: &Field) -> Axis {
    axis_of_any(field).filter(|(_, rest)| !rest.iter().any(|word| is_in(OTHER_OWNERS, word)))
}

/// The same for the position of anything.
fn axis_of_any(field: &Field) -> Axis {
    let axis = |word: &String| AXES.iter().position(|list| is_in(list, word));
    let (axes, rest): (Vec<_>, Vec<_>) =
        words_in(field.name()).into_iter().partition(|word| axis(word).is_some());
    let [word] = &axes[..] else { return None };
    let is_position =
        |ucd: &String| ["pos.eq.ra", "pos.eq.dec"].contains(&ucd.trim_end_matches(";meta.main"));
    let is_other = rest.iter().any(|word| is_in(OTHER_MEANINGS, word))
        // Alone, these are as likely to be the parameters of a fit.
        || (rest.is_empty() && is_in("alpha delta", word))
        || field.metadata().get("ucd").is_some_and(|ucd| !is_position(ucd))
        || unit_of(field).is_some_and(|unit| unit.contains(['/', '-']))
        || degrees_per_unit(field).is_some_and(|degrees| degrees < 1.0);
    axis(word).filter(|_| !is_other).map(|axis| (axis, rest))
}

/// The words of a name, in lower case. A capital after a small letter starts one, as a digit does.
pub(crate) fn words_in(name: &str) -> Vec<String> {
    let (mut spaced, mut last) = (String::new(), ' ');
    for letter in name.replace("R.A", "RA").chars() {
        if (letter.is_uppercase() && last.is_lowercase())
            || letter.is_numeric() != last.is_numeric()
        {
            spaced.push(' ');
        }
        spaced.push(if letter.is_alphanumeric() { letter.to_ascii_lowercase() } else { ' ' });
        last = letter;
    }
    let spaced = spaced.replace("right ascension", "rightascension").replace(" world", "world");
    // The two halves may differ in these, as `ra_hms` and `dec_dms` do.
    let is_form = |word: &&str| ["hms", "dms", "hh", "dd", "mm", "ss"].contains(word);
    spaced.split_whitespace().filter(|word| !is_form(word)).map(str::to_owned).collect()
}

/// Whether these are the names of a table's columns, among which is a position.
pub(crate) fn names_a_position(names: &[impl AsRef<str>]) -> bool {
    position_among(names).is_some()
}

/// The same where there may be several, such as one in text and one in degrees.
pub(crate) fn names_any_position(names: &[impl AsRef<str>]) -> bool {
    let fields = names.iter().map(|name| Field::new(name.as_ref().trim(), DataType::Float64, true));
    names_a_position(names) || has_twin_names(&Schema::new(Vec::from_iter(fields)))
}

/// Where RA and declination are among the names of a table's columns.
pub(crate) fn position_among(names: &[impl AsRef<str>]) -> Option<[usize; 2]> {
    let fields = names.iter().map(|name| Field::new(name.as_ref().trim(), DataType::Float64, true));
    position_in(&Schema::new(Vec::from_iter(fields)), &ColumnNames::default())
}

/// How many of RA and declination a table may hold, to judge generously by its names and units.
pub(crate) fn count_axes(schema: &Schema) -> usize {
    let units = schema.fields().iter().filter_map(|field| unit_of(field));
    let is_angle =
        |unit: &&str| ["deg", "rad"].iter().any(|word| unit.to_lowercase().starts_with(word));
    if has_twin_names(schema)
        || only_pair(schema, &[]).is_some()
        || units.filter(is_angle).count() >= 2
    {
        return 2;
    }
    ColumnNames::default().positions(schema).len()
}
