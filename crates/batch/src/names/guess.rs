//! Chooses a table's position when neither half is named: by its UCDs first, and then by its names.

use std::cell::RefCell;

use arrow::datatypes::{DataType, Fields, Schema};

use super::{Name, Role};
use crate::frames::{OTHER_FRAME, implied_frame, says_icrs};
use crate::heading_bytes;
use crate::labels::{Standing, unit_in_name};
use crate::types::stored_type;
use crate::units::unit_of;

/// Each try passes every column, and a name can be spelled in thousands of ways.
const MOST_TRIES: usize = 16;

/// The columns of RA and declination.
type Pair = [usize; 2];

/// No thread keeps a larger heading than this.
const LARGEST_KEPT_BYTES: usize = 64 << 10;

thread_local! {
    static LAST_GUESS: RefCell<Option<(Fields, [Option<usize>; 2])>> = const { RefCell::new(None) };
}

/// The [`position`] among the columns of `schema`. A sender asks several times for each batch, and
/// all its batches have the same columns, so the last answer is kept.
pub(super) fn position_in(schema: &Schema) -> [Option<usize>; 2] {
    LAST_GUESS.with_borrow_mut(|last| match last {
        Some((fields, pair)) if fields == schema.fields() => *pair,
        _ => {
            let pair = position(&Name::each_in(schema));
            *last = (heading_bytes(schema) <= LARGEST_KEPT_BYTES)
                .then(|| (schema.fields().clone(), pair));
            pair
        }
    })
}

/// RA and declination, as far as they can be found. They are never guessed apart, for a table may
/// have several pairs of them.
fn position(all: &[Name<'_>]) -> [Option<usize>; 2] {
    if let pair @ [Some(_), Some(_)] = [Role::Ra, Role::Dec].map(|role| role.exported(all)) {
        return pair;
    }
    if all.iter().any(|name| name.declared == Some((Role::Ra, Standing::Main))) {
        // VizieR's main position is often sexagesimal or B1950, with a computed one beside it.
        let main = marked(Standing::Main, all);
        let pair = main.filter(|&pair| is_ready(pair, all)).or_else(|| stand_in(all)).or(main);
        return pair.map_or([None; 2], |pair| pair.map(Some));
    }
    let named = by_name(all);
    let pair = match named {
        [Some(ra), Some(dec)] if !is_incidental(&all[ra]) => twin_in_degrees([ra, dec], all),
        _ => marked(Standing::Plain, all),
    };
    pair.map_or(named, |pair| pair.map(Some))
}

fn by_name(all: &[Name<'_>]) -> [Option<usize>; 2] {
    let likeliest = |role: Role| role.candidates(all).first().copied();
    match usual_pairs(all, |_| true).next().map(|[ra, _]| ra).or_else(|| likeliest(Role::Ra)) {
        Some(ra) => [Some(ra), Role::Dec.companion(ra, all)],
        None => [None, likeliest(Role::Dec)],
    }
}

/// The pairs that have usual names and an RA that `is_wanted`, with the likeliest first.
fn usual_pairs(
    all: &[Name<'_>],
    is_wanted: impl Fn(&Name<'_>) -> bool,
) -> impl Iterator<Item = Pair> {
    let wanted = Role::Ra.candidates(all).into_iter().filter(move |&ra| is_wanted(&all[ra]));
    wanted.take(MOST_TRIES).filter_map(|ra| Some([ra, Role::Dec.partner(ra, all)?]))
}

/// The only pair whose UCDs give it this standing or, of several, the one with the likeliest name.
fn marked(standing: Standing, all: &[Name<'_>]) -> Option<Pair> {
    let Some(ra) = Role::Ra.only_marked(standing, all) else {
        return usual_pairs(all, |name| name.declared == Some((Role::Ra, standing))).next();
    };
    Some([ra, Role::Dec.only_marked(standing, all).or_else(|| Role::Dec.partner(ra, all))?])
}

/// A pair whose name says that it is the position in ICRS degrees.
fn stand_in(all: &[Name<'_>]) -> Option<Pair> {
    let says_so = |name: &Name<'_>| {
        let is_computed = name.given.starts_with('_');
        !is_incidental(name)
            && (is_computed || says_icrs(name.given) || name.plain.ends_with("deg"))
    };
    usual_pairs(all, says_so).find(|&pair| is_ready(pair, all))
}

/// An `ra` that needs an `ra_deg` beside it may be in hours, and a `RAJ2000` that needs a
/// `_RAJ2000` is sexagesimal.
fn twin_in_degrees([ra, dec]: Pair, all: &[Name<'_>]) -> Option<Pair> {
    let is_text = is_text(&all[ra]);
    let is_twin = |name: &Name<'_>| match name.plain.strip_prefix(&all[ra].plain) {
        Some("deg" | "degs" | "degrees") => is_text || unit_of(all[ra].field).is_none(),
        Some("") => is_text,
        _ => false,
    };
    let twins = (0..all.len()).filter(|&column| is_twin(&all[column])).take(MOST_TRIES);
    let mut pairs = twins.map(|twin| [twin, Role::Dec.partner(twin, all).unwrap_or(dec)]);
    pairs.find(|&pair| is_ready(pair, all))
}

/// Whether nothing in the table's heading stands in the way of using `pair`.
fn is_ready(pair: Pair, all: &[Name<'_>]) -> bool {
    let is_sound = |name: &Name<'_>| {
        !is_text(name)
            && !name.field.metadata().contains_key(OTHER_FRAME)
            && implied_frame(name.field).is_none()
    };
    pair.iter().all(|&column| is_sound(&all[column]))
        && unit_in_name(pair.map(|column| all[column].field)).is_none()
}

fn is_text(name: &Name<'_>) -> bool {
    stored_type(name.field.data_type()) == Some(DataType::Utf8)
}

fn is_incidental(name: &Name<'_>) -> bool {
    name.declared.is_some_and(|(_, standing)| standing == Standing::Incidental)
}
