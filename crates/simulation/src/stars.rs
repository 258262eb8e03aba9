//! Rows that crowd around the corners of cells, and their passage into Arrow and back.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch};
use arrow::datatypes::{Float64Type, Int64Type};
use futures::stream::{self, StreamExt};
use skyweave_batch::ColumnNames;
use skyweave_protocol::{Heading, Rows};
use skyweave_reference::{Claim, Id, Source};
use skyweave_sky::{Cell, Position, TilingPolicy};

use crate::dice::Dice;
use crate::extras::Extra;

/// Where faces meet, where right ascension wraps, and where the projection changes.
const AWKWARD_DEG: [(f64, f64); 4] = [(0.0, 0.0), (45.0, 89.99), (90.0, 41.8103), (359.999, -30.0)];

const CORNERS_PER_FIELD: usize = 12;

pub(crate) struct Stars {
    fields: Vec<Vec<Position>>,
    margin_arcsec: f64,
    ids: AtomicI64,
}

impl Stars {
    pub(crate) fn draw(dice: &Dice, tiling: TilingPolicy) -> Self {
        let field = |_| {
            let anywhere = (dice.within(0.0..360.0), dice.within(-80.0..80.0));
            let (ra_deg, dec_deg) = if dice.one_in(2) { dice.pick(&AWKWARD_DEG) } else { anywhere };
            let centre = Position::new(ra_deg, dec_deg).expect("a field is on the sky");
            let deepest = tiling.deepest_order();
            // The centre of a cell is a corner of its children, and of all that they split into.
            let corner = |_| {
                let near = scatter(dice, centre, 100.0 * tiling.margin.angle().arcsec());
                Cell::containing(near.key(), dice.within(deepest - 4..deepest)).centre()
            };
            (0..CORNERS_PER_FIELD).map(corner).chain([centre]).collect()
        };
        let fields = (0..dice.within(2..5)).map(field).collect();
        Self { fields, margin_arcsec: tiling.margin.angle().arcsec(), ids: AtomicI64::new(0) }
    }

    /// New rows in one field or, less often, in all.
    pub(crate) fn visit(&self, dice: &Dice, count: usize) -> Vec<Source> {
        let corners = if dice.one_in(4) { self.fields.concat() } else { dice.pick(&self.fields) };
        self.around(dice, &corners, count)
    }

    /// New rows, each near one of `corners`.
    pub(crate) fn around(&self, dice: &Dice, corners: &[Position], count: usize) -> Vec<Source> {
        let row = |_| {
            let at = scatter(dice, dice.pick(corners), 2.0 * self.margin_arcsec);
            // Ids follow neither the order of the batches nor that of the rows.
            let id = self.ids.fetch_add(1, Relaxed) * 7919 % 1_000_003;
            Source::new(id, at.ra_deg(), at.dec_deg())
        };
        (0..count).map(row).collect()
    }

    /// A few new rows in the small patch that the detector with this `number` sees.
    pub(crate) fn of_detector(&self, dice: &Dice, number: usize) -> Vec<Source> {
        let corners = self.fields.concat();
        self.around(dice, &[corners[number % corners.len()]], 3)
    }

    pub(crate) fn corner(&self, dice: &Dice) -> Position {
        dice.pick(&dice.pick(&self.fields))
    }
}

fn scatter(dice: &Dice, centre: Position, arcsec: f64) -> Position {
    let [east_deg, north_deg] = [(); 2].map(|()| dice.within(-arcsec..arcsec) / 3600.0);
    let ra_deg = centre.ra_deg() + east_deg / centre.dec_deg().to_radians().cos();
    // Going past a pole comes down its other side.
    let (ra_deg, dec_deg) = match centre.dec_deg() + north_deg {
        beyond @ 90.0.. => (ra_deg + 180.0, 180.0 - beyond),
        dec_deg => (ra_deg, dec_deg),
    };
    Position::new(ra_deg.rem_euclid(360.0), dec_deg).expect("a star is on the sky")
}

pub(crate) fn position(row: &Source) -> Position {
    Position::new(row.ra_deg, row.dec_deg).expect("a star is on the sky")
}

pub(crate) fn id(row: &Source) -> i64 {
    match row.id {
        Id::Integer(id) => id as i64,
        Id::Text(_) => unreachable!("every id is a number"),
    }
}

pub(crate) fn table(rows: &[Source], extras: &[Extra]) -> Rows {
    let degrees =
        |of: fn(&Source) -> f64| Arc::new(Float64Array::from_iter_values(rows.iter().map(of)));
    let usual = [
        ("id", Arc::new(Int64Array::from_iter_values(rows.iter().map(id))) as ArrayRef),
        ("ra", degrees(|row| row.ra_deg)),
        ("dec", degrees(|row| row.dec_deg)),
    ];
    let usual = usual.into_iter().map(|(name, column)| (name.to_owned(), column));
    let extras = extras.iter().map(|extra| extra.column(rows.iter().map(id)));
    rows_of(usual.chain(extras))
}

pub(crate) fn table_of_ids(ids: &[i64]) -> Rows {
    rows_of([("id".into(), Arc::new(Int64Array::from(ids.to_vec())) as ArrayRef)].into_iter())
}

pub(crate) fn table_of_pairs(pairs: impl Iterator<Item = (i64, i64)>) -> Rows {
    let (gone, kept): (Vec<_>, Vec<_>) = pairs.unzip();
    let column = |(name, ids): (&str, Vec<i64>)| {
        (name.to_owned(), Arc::new(Int64Array::from(ids)) as ArrayRef)
    };
    rows_of([("duplicate", gone), ("kept", kept)].into_iter().map(column))
}

fn rows_of(columns: impl Iterator<Item = (String, ArrayRef)>) -> Rows {
    let batch = RecordBatch::try_from_iter(columns).expect("the columns are of one length");
    let heading = Heading { schema: batch.schema(), names: ColumnNames::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

/// The rows of an answer. A row that a search has found is put as a left row with no partner.
pub(crate) fn claims(batches: &[RecordBatch]) -> Vec<Claim> {
    let claim = |batch: &RecordBatch, row: usize| {
        let valid = |name| batch.column_by_name(name).filter(|column| column.is_valid(row));
        let id = |column: &ArrayRef| Id::from(column.as_primitive::<Int64Type>().value(row));
        Claim {
            left_id: id(batch.column(0)),
            right_id: valid("right_id").map(id),
            sep_arcsec: valid("sep_arcsec").map(|of| of.as_primitive::<Float64Type>().value(row)),
        }
    };
    let of_batch = |batch| (0..RecordBatch::num_rows(batch)).map(move |row| claim(batch, row));
    batches.iter().flat_map(of_batch).collect()
}
