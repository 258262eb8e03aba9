//! Giving each detection of a group its object, just as if its batches came one after another.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array, UInt64Array};
use arrow::datatypes::{Float64Type, UInt64Type};
use skyweave_error::{Result, invalid};
use skyweave_ledger::Layout;
use skyweave_sky::{Cell, Key, Position, Radius};
use skyweave_store::nameless;

use crate::sort;

/// The candidates of a group are all in memory at once, at some 60 bytes each.
const MOST_CANDIDATES: usize = 4_000_000;

/// Refuses more pairs of a detection and an object than can be settled in memory.
pub fn check_candidates(count: usize) -> Result<()> {
    if count > MOST_CANDIDATES {
        return Err(invalid!(
            "the rows have over {MOST_CANDIDATES} pairs with objects; give associate a smaller radius, or send smaller batches"
        ));
    }
    Ok(())
}

/// A stored object that is within the radius of a detection.
pub struct Candidate {
    /// The detection's row in the log segment.
    pub row: u32,
    /// The object's id.
    pub object: i64,
    /// Where the object is.
    pub position: Position,
}

/// What became of the detections of a log segment. New objects have
/// [negative numbers](skyweave_ledger::ObjectNumbers) in the place of ids.
pub struct Settlement {
    /// The object of each row.
    pub objects: ArrayRef,
    /// The log segment of the new objects. Those that one batch founded are a batch in it.
    pub founded: RecordBatch,
    /// How many objects each batch founded.
    pub founded_counts: Vec<u32>,
}

/// Settles the rows of `log` a batch at a time. Pairs are taken by separation, then by the object's
/// age, then by the detection's place, and each is accepted if both its ends are free. Every
/// detection that is left over founds an object, which the later batches see.
pub fn settle(
    log: &RecordBatch,
    layout: &Layout,
    radius: Radius,
    mut stored: Vec<Candidate>,
) -> Result<Settlement> {
    let [keys, places, batches] = [layout.key(), layout.place(), layout.version()]
        .map(|column| log.column(column).as_primitive::<UInt64Type>().values());
    let [ra, dec] = [layout.ra, layout.dec]
        .map(|column| log.column(column).as_primitive::<Float64Type>().values());
    let position = |row: usize| Position::new(ra[row], dec[row]);
    let mut by_age = Vec::from_iter(0..log.num_rows());
    by_age.sort_unstable_by_key(|&row| (batches[row], places[row]));
    stored.sort_unstable_by_key(|candidate| candidate.row);

    let (mut objects, mut founders) = (vec![0_i64; by_age.len()], BTreeSet::<(Key, usize)>::new());
    // For each new object, oldest first, its place in its batch and the number of that.
    let (mut origins, mut founded_counts) = (Vec::<[u64; 2]>::new(), Vec::new());
    for batch in by_age.chunk_by(|&a, &b| batches[a] == batches[b]) {
        let mut pairs = Vec::new();
        for &row in batch {
            let here = position(row)?;
            let later = &stored[stored.partition_point(|other| (other.row as usize) < row)..];
            let own = later.iter().take_while(|other| other.row as usize == row);
            pairs.extend(own.map(|old| (here.separation(old.position).arcsec(), old.object, row)));
            let around = (!founders.is_empty()).then(|| Cell::point(keys[row]));
            for cell in around.into_iter().flat_map(|point| point.surroundings(radius.angle())) {
                for &(_, founder) in founders.range((cell.keys().start, 0)..(cell.keys().end, 0)) {
                    let separation = here.separation(position(founder)?);
                    if separation <= radius.angle() {
                        pairs.push((separation.arcsec(), objects[founder], row));
                    }
                }
            }
            check_candidates(pairs.len())?;
        }
        let tie = |&(_, object, row): &(f64, i64, usize)| (object < 0, object.abs(), places[row]);
        pairs.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then_with(|| tie(a).cmp(&tie(b))));
        let mut taken = HashSet::new();
        for (_, object, row) in pairs {
            if objects[row] == 0 && taken.insert(object) {
                objects[row] = object;
            }
        }
        let (number, mut count) = (origins.last().map_or(0, |[_, last]| last + 1), 0_u32);
        for &row in batch {
            if objects[row] == 0 {
                founders.insert((keys[row], row));
                objects[row] = -(founders.len() as i64);
                origins.push([count.into(), number]);
                count += 1;
            }
        }
        founded_counts.push(count);
    }

    let rows = UInt32Array::from_iter_values(founders.iter().map(|&(_, row)| row as u32));
    let origins =
        founders.iter().map(|&(_, row)| origins[objects[row].unsigned_abs() as usize - 1]);
    let origins = [0, 1].map(|at| UInt64Array::from_iter_values(origins.clone().map(|of| of[at])));
    let objects: ArrayRef = Arc::new(Int64Array::from(objects));
    let mut founded = vec![sort::arrange(&objects, &rows)?];
    for column in [layout.ra, layout.dec, layout.key()] {
        founded.push(sort::arrange(log.column(column), &rows)?);
    }
    founded.extend(origins.map(|column| Arc::new(column) as ArrayRef));
    Ok(Settlement { objects, founded: nameless(founded)?, founded_counts })
}
