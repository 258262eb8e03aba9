//! How a catalog's columns change to take a batch, and when they may not.
//!
//! No change may lose a value. Some need no asking, for they only settle what nobody has declared:
//! the type of a column that has had only nulls or only guesses from CSV, a missing unit, and an
//! epoch or a motion that was only recognised by its name.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, TimeUnit};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Amendment, Catalogs, Commit, Fit, Layout, Owner, Seen, Target};

use crate::Noted;
use crate::intake::MOST_COLUMNS;
use crate::mixtures::{becomes_uneven, new_mixture, newly_uneven, unmarked};
use crate::remarks::{add_marks, lasting_marks};
use crate::units::{
    clashing_units, inner_measures_of, joined_position, measure_of, stored_metadata, unit_of,
    unrecorded_unit,
};
use crate::widen::{Leeway, has_large_integer, widens_floats, wider};
use crate::{
    LOST_ZEROS, MAY_BE_IN, NARROW_FLOATS, NUMBERS_AND_WORDS, PADDED_TO, Remarks, Topic,
    columns_by_name, fixed_bytes, is_numeric_text, is_placeholder,
};

/// A query gives each older row a null in a new column, and a null of a fixed size takes all of it.
const MOST_ADDED_BYTES_PER_ROW: usize = 4 << 10;

/// Some columns, and what each has held. Of those beyond `seen`, nothing is known.
#[derive(Clone, Copy)]
pub struct Columns<'a> {
    /// The columns.
    pub layout: &'a Arc<Layout>,
    /// What they have held.
    pub seen: &'a [Seen],
}

impl<'a> From<Owner<'a>> for Columns<'a> {
    fn from(owner: Owner<'a>) -> Self {
        Self { layout: owner.layout, seen: &owner.shapes.seen }
    }
}

impl<'a> Columns<'a> {
    pub(crate) fn get(self, column: usize) -> Column<'a> {
        let field = &self.layout.schema.fields()[column];
        let noted = self.seen.get(column).copied().unwrap_or(Seen::ANYTHING);
        let seen = match field.data_type() {
            DataType::Null => Seen::NOTHING,
            kind if is_newly_noted(kind)
                && noted.has(Seen::VALUE)
                && !noted.has(Seen::INNER_NOTED) =>
            {
                noted.with(Seen::LARGE_INTEGER).with(Seen::INNER_NOTED)
            }
            _ => noted,
        };
        Column { field, seen }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Column<'a> {
    pub(crate) field: &'a FieldRef,
    pub(crate) seen: Seen,
}

impl Column<'_> {
    pub(crate) fn is_empty(self) -> bool {
        !self.seen.has(Seen::VALUE)
    }

    pub(crate) fn is_guessed(self) -> bool {
        !self.seen.has(Seen::DECLARED)
    }

    fn may_be_missing_numbers(self) -> bool {
        let is_guessed_text = self.field.data_type().is_string() && self.is_guessed();
        is_guessed_text && !self.is_empty() && !self.seen.has(Seen::WORD)
    }

    /// Whether its values are integers only because they looked so, and can be kept as text.
    fn may_be_text(self) -> bool {
        matches!(self.field.data_type(), DataType::Int64 | DataType::UInt64)
            && self.is_guessed()
            && !self.has_lost_zeros()
    }

    fn has_lost_zeros(self) -> bool {
        self.field.metadata().contains_key(LOST_ZEROS)
    }
}

/// Whether earlier releases did not look for large integers in a column of this type.
fn is_newly_noted(kind: &DataType) -> bool {
    kind.is_nested() || matches!(kind, DataType::Timestamp(TimeUnit::Microsecond, _))
}

/// What kinds of value `values` has.
pub(crate) fn seen_in(values: &ArrayRef) -> Seen {
    if values.logical_null_count() == values.len() {
        return Seen::NOTHING;
    }
    let texts = values.as_string_opt::<i32>();
    let is_no_number = |text: &str| text.parse::<f64>().is_err() && !is_placeholder(text);
    let kinds = [
        (Seen::LARGE_INTEGER, has_large_integer(values, None)),
        (
            Seen::WORD,
            texts.is_some_and(|texts| texts.iter().flatten().any(|it| !is_placeholder(it))),
        ),
        (Seen::NO_NUMBER, texts.is_some_and(|texts| texts.iter().flatten().any(is_no_number))),
        (Seen::INNER_NOTED, is_newly_noted(values.data_type())),
    ];
    let found = kinds.into_iter().filter_map(|(kind, is_there)| is_there.then_some(kind));
    found.fold(Seen::VALUE.with(Seen::DECLARED), Seen::with)
}

/// The type that a catalog's column needs if it is to take `theirs`, unless that is not allowed.
pub(crate) fn joined_type(
    ours: Column<'_>,
    theirs: Column<'_>,
    is_asked: bool,
) -> Option<DataType> {
    let (known, given) = (ours.field.data_type(), theirs.field.data_type());
    if known == given || (theirs.is_empty() && !known.is_null()) {
        return Some(known.clone());
    }
    if ours.is_empty() {
        return Some(given.clone());
    }
    // Numbers would then be compared as text, only because one file had nothing but `---` for them.
    if ours.may_be_missing_numbers() || theirs.may_be_missing_numbers() {
        return None;
    }
    // An extension gives the stored values a meaning that another type would not have.
    let is_plain = [ours, theirs].iter().all(|of| of.field.extension_type_name().is_none());
    // Names such as `1.1` are read as doubles until one like `1.10` comes. A whole one may have been
    // written as `2` or as `2.0`.
    let are_names = || known.is_floating() && ours.seen.has_only_fractions();
    if (known.is_string() && theirs.may_be_text())
        || (given.is_string() && (ours.may_be_text() || are_names()) && is_plain)
    {
        return Some(DataType::Utf8);
    }
    let is_float_again = ours.seen.has(Seen::NULL_FLOAT)
        && given.is_floating()
        && matches!(known, DataType::Int64 | DataType::UInt64);
    let is_asked = is_plain && (is_asked || ours.is_guessed() || is_float_again);
    let are_small = [ours, theirs].map(|column| !column.seen.has(Seen::LARGE_INTEGER));
    wider(known, given, Leeway { is_asked, are_small })
}

/// Why `theirs` cannot join `ours`, for which [`joined_type`] has found no type.
pub(crate) fn other_type(ours: Column<'_>, theirs: Column<'_>, is_asked: bool) -> Error {
    let (name, known, given) =
        (ours.field.name(), ours.field.data_type(), theirs.field.data_type());
    let remedy = match joined_type(ours, theirs, true) {
        Some(_) if !is_asked => "convert it, or pass evolve=True (or --evolve)",
        None if known.is_floating() && given.is_string() && crate::names_an_id(name) => {
            "its earlier names were read as numbers, so convert it, or send them all to a new catalog with as_text set to the column"
        }
        None if ours.has_lost_zeros() && given.is_string() => {
            "its earlier codes were read as numbers and lost their leading zeros, so send them all to a new catalog with as_text set to the column"
        }
        _ if is_asked => {
            "no type is sure to hold the values of both, so convert it, or use a new catalog"
        }
        _ => "convert it, or use a new catalog",
    };
    invalid!("column '{name}' is {given}, but the catalog's is {known}; {remedy}")
}

/// Our column in the type `kind`, with the unit of `theirs` or the doubts about that, if it had none.
pub(crate) fn joined_field(
    ours: Column<'_>,
    theirs: &Field,
    kind: DataType,
    may_mix: bool,
) -> Result<FieldRef> {
    let name = ours.field.name();
    if let Some([new, known]) = clashing_units(theirs, ours.field) {
        return Err(invalid!(
            "column '{name}' is in '{new}', but the catalog's is in '{known}'; convert it, or use a new catalog"
        ));
    }
    let mixture = new_mixture(ours, theirs, &kind).filter(|_| may_mix);
    let may_be_first_codes = !ours.field.data_type().is_string() || ours.may_be_missing_numbers();
    let padding = theirs.metadata().get(PADDED_TO).filter(|_| may_be_first_codes);
    let is_narrow = |own: &Field| widens_floats(own.data_type(), &kind);
    let theirs_has = |key| theirs.metadata().contains_key(key);
    let marks = [
        (
            NARROW_FLOATS,
            theirs_has(NARROW_FLOATS)
                || is_narrow(theirs)
                || !ours.is_empty() && is_narrow(ours.field),
        ),
        (LOST_ZEROS, theirs_has(LOST_ZEROS) && kind.is_integer()),
    ];
    let is_new =
        |(key, is_due): &(&str, bool)| *is_due && !ours.field.metadata().contains_key(*key);
    let new_marks = Vec::from_iter(marks.into_iter().filter(is_new));
    let is_unheard = |topic: &Topic| !Remarks::marked_on(ours.field).has(*topic);
    let is_open = unit_of(ours.field).is_none()
        && theirs.metadata().get(MAY_BE_IN) != ours.field.metadata().get(MAY_BE_IN);
    let doubts = Vec::from_iter(
        is_open.then(|| lasting_marks(theirs)).into_iter().flatten().filter(is_unheard),
    );
    if unrecorded_unit(theirs, ours.field).or(mixture).is_none()
        && doubts.is_empty()
        && padding.is_none()
        && new_marks.is_empty()
        && kind == *ours.field.data_type()
    {
        return Ok(ours.field.clone());
    }
    let mut metadata = ours.field.metadata().clone();
    metadata.extend(mixture.map(|word| (NUMBERS_AND_WORDS.into(), word.into())));
    metadata.extend(new_marks.into_iter().map(|(key, _)| (key.into(), String::new())));
    metadata.extend(padding.map(|width| (PADDED_TO.into(), width.clone())));
    if ours.is_empty() {
        metadata.retain(|key, _| !key.starts_with("ARROW:extension:"));
        metadata.extend(stored_metadata(theirs));
    } else if let Some(unit) = measure_of(theirs).filter(|_| measure_of(ours.field).is_none()) {
        // Plain integers do not become the periods of pandas.
        if unit_of(theirs) != Some(unit) {
            return Err(invalid!(
                "column '{name}' is in '{unit}', but the catalog's has plain numbers; convert it, or use a new catalog"
            ));
        }
        metadata.insert("unit".into(), unit.into());
    }
    for (key, unit) in inner_measures_of(theirs) {
        metadata.entry(key).or_insert_with(|| unit.into());
    }
    let mut joined = Field::new(name, kind, true).with_metadata(metadata);
    add_marks(doubts, &mut joined);
    Ok(Arc::new(joined))
}

/// Refuses a table that has other columns than `layout`, unless it `may_differ` and has the roles.
pub(crate) fn check_names(given: &Schema, layout: &Layout, may_differ: bool) -> Result<()> {
    let remedy = || {
        let names = layout.column_names();
        format!(
            "send the catalog's columns ({names}), pass evolve=True (or --evolve) to let them differ, or use a new catalog"
        )
    };
    let (stored, found) = (columns_by_name(&layout.schema), columns_by_name(given));
    let extra = given.fields().iter().find(|field| !stored.contains_key(field.name().as_str()));
    if let Some(extra) = extra.filter(|_| !may_differ) {
        return Err(invalid!("the catalog has no column '{}'; {}", extra.name(), remedy()));
    }
    let roles = [layout.id, layout.ra, layout.dec];
    for (column, field) in layout.schema.fields().iter().enumerate() {
        match field.name().as_str() {
            name if found.contains_key(name) => {}
            name if roles.contains(&column) => {
                return Err(invalid!(
                    "the table has no column '{name}'; send the catalog's columns ({}), of which every batch needs the id and the position",
                    layout.column_names()
                ));
            }
            _ if may_differ => {}
            name => return Err(invalid!("the table has no column '{name}'; {}", remedy())),
        }
    }
    Ok(())
}

/// `layout` with these `fields`, if that is within the limits. It is the very same if they are.
pub(crate) fn with_fields(layout: &Arc<Layout>, fields: Vec<FieldRef>) -> Result<Arc<Layout>> {
    let old = layout.schema.fields();
    if fields[..] == old[..] {
        return Ok(layout.clone());
    }
    for (column, field) in fields.iter().enumerate() {
        let before = old.get(column).map_or(0, |old| fixed_bytes(old.data_type()));
        if fixed_bytes(field.data_type()) > before + MOST_ADDED_BYTES_PER_ROW {
            return Err(invalid!(
                "column '{}' would add over {} KiB to every row that the catalog has, even as a null; send it as a list or as binary of any length",
                field.name(),
                MOST_ADDED_BYTES_PER_ROW >> 10
            ));
        }
    }
    if fields.len() > MOST_COLUMNS.max(old.len()) {
        return Err(invalid!("the catalog would have over {MOST_COLUMNS} columns; leave some out"));
    }
    let schema = Arc::new(Schema::new(fields));
    crate::heading::check_changed_heading(old, &schema)?;
    Ok(Arc::new(Layout { schema, ..Layout::clone(layout) }))
}

/// The columns that hold both `ours` and `theirs`, and what they will then have held.
fn join(
    ours: Columns<'_>,
    theirs: Columns<'_>,
    is_asked: bool,
) -> Result<(Arc<Layout>, Vec<Seen>)> {
    let (layout, given) = (ours.layout, theirs.layout);
    let marked = |column: usize, field: &FieldRef, seen: &[Seen]| {
        newly_uneven(Column { field, seen: seen[column] }).filter(|_| column != layout.id)
    };
    if layout == given {
        let seen = |column| ours.get(column).seen.with(theirs.get(column).seen);
        let seen = Vec::from_iter((0..layout.key()).map(seen));
        if (0..layout.key()).all(|at| marked(at, &layout.schema.fields()[at], &seen).is_none()) {
            return Ok((layout.clone(), seen));
        }
    }
    check_names(&given.schema, layout, is_asked)?;
    if layout.margin != given.margin
        || layout.role_names() != given.role_names()
        || layout.motion_names() != given.motion_names()
        || layout.motion.was_always_declared && !given.motion.was_always_declared
    {
        return Err(Error::Unavailable(
            "the catalog was begun meanwhile with another margin, id, position or motion; send the batch again".into(),
        ));
    }
    let mut found = columns_by_name(&given.schema);
    let (mut fields, mut seen) = (Vec::new(), Vec::<Seen>::new());
    for column in 0..layout.key() {
        let ours = ours.get(column);
        let theirs = found.remove(ours.field.name().as_str()).map(|column| theirs.get(column));
        seen.push(ours.seen.with(theirs.map_or(Seen::NOTHING, |theirs| theirs.seen)));
        if ours.is_empty()
            && ours.field.data_type().is_floating()
            && theirs.is_some_and(|it| !it.is_empty() && it.field.data_type().is_integer())
        {
            seen[column] = seen[column].with(Seen::NULL_FLOAT);
        }
        let is_position = column == layout.ra || column == layout.dec;
        fields.push(match theirs.filter(|of| !of.is_empty() || ours.field.data_type().is_null()) {
            None => ours.field.clone(),
            Some(theirs) if is_position => joined_position(ours.field, theirs.field),
            Some(theirs) => {
                let kind = joined_type(ours, theirs, is_asked);
                joined_field(
                    ours,
                    theirs.field,
                    kind.ok_or_else(|| other_type(ours, theirs, is_asked))?,
                    column != layout.id
                        && (seen[column].has(Seen::NO_NUMBER) || ours.may_be_missing_numbers()),
                )?
            }
        });
        if theirs.into_iter().chain([ours]).any(|it| becomes_uneven(it, &fields[column])) {
            seen[column] = seen[column].with(Seen::UNEVEN);
        }
        // A batch has our marks too, unless its sender has said that the column is text.
        let is_text = |it: Column<'_>| !it.is_guessed() && !is_numeric_text(it.field);
        if is_numeric_text(&fields[column]) && theirs.is_some_and(is_text) {
            fields[column] = unmarked(&fields[column]);
        } else if let Some(field) = marked(column, &fields[column], &seen) {
            fields[column] = field;
        }
    }
    let mut added = Vec::from_iter(found.into_values());
    added.sort_unstable();
    fields.extend(added.iter().map(|&column| theirs.get(column).field.clone()));
    seen.extend(added.iter().map(|&column| theirs.get(column).seen));
    let mut joined = with_fields(layout, fields)?;
    if given.motion.is_declared && !joined.motion.is_declared {
        Arc::make_mut(&mut joined).motion.is_declared = true;
    }
    Ok((joined, seen))
}

/// How `commit`, whose values are as `noted`, fits `catalogs` as they are now.
pub fn fit(
    catalogs: &Catalogs,
    (name, target): (&str, &Target),
    commit: &Commit,
    noted: &Noted,
    is_asked: bool,
) -> Result<Fit> {
    let (key, seen) = (&commit.key, &noted.columns[..]);
    let batch = Columns { layout: catalogs.layout_of(name, target)?, seen };
    let (layout, seen) = match catalogs.columns_to_fit(name, key) {
        Some((owner, _)) => join(owner.into(), batch, is_asked)?,
        None => (batch.layout.clone(), seen.to_vec()),
    };
    let amendment = |old: Columns<'_>, layout: &Arc<Layout>, seen: &[Seen]| {
        let layout = (layout != old.layout).then(|| layout.clone());
        let is_news = |(column, seen): (usize, &Seen)| old.get(column).seen != *seen;
        (layout.is_some() || seen.iter().enumerate().any(is_news))
            .then(|| Amendment { layout, seen: seen.into() })
    };
    let catalog =
        catalogs.get(name).map(|of| Columns { layout: &of.layout, seen: &of.shapes.seen });
    let extremes = noted.news(catalogs, (name, batch.layout), commit)?;
    let (judged_at, highest_object) = (catalogs.version, noted.highest_object);
    let mut fit = Fit { judged_at, extremes, highest_object, ..Fit::default() };
    match catalogs.load(name, key) {
        Some(load) => {
            let old = Columns { layout: &load.layout, seen: &load.shapes.seen };
            fit.load = amendment(old, &layout, &seen);
            // The highest object of a load is known only if that of every part is.
            if load.has_unnoted_objects() {
                catalogs.check_history_is_noted(name, Some(key))?;
                fit.highest_object = None;
            } else if layout.column_of_objects().is_some()
                && highest_object.is_none()
                && commit.fingerprint.rows > 0
            {
                return Err(Error::unavailable(format!(
                    "another part has given load '{key}' a column of objects meanwhile; send this one again"
                )));
            }
        }
        // The load of a whole batch matters only if it is to become the catalog.
        None if commit.part.is_none() && catalog.is_some() => {}
        None => {
            let layout = (layout != *batch.layout).then(|| layout.clone());
            fit.load = Some(Amendment { layout, seen: seen[..].into() });
        }
    }
    if let Some(catalog) = catalog {
        // A load that has begun may finish, whichever columns others have added meanwhile.
        let joined = join(catalog, Columns { layout: &layout, seen: &seen }, true);
        let (layout, seen) = joined.map_err(|refusal| {
            invalid!(
                "catalog '{name}' has changed since load '{key}' began, so that load cannot finish ({refusal}); retract it, and then send all its parts again"
            )
        })?;
        fit.catalog = amendment(catalog, &layout, &seen);
    }
    Ok(fit)
}
