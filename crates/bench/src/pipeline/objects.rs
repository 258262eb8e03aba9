//! Checking object ids against a replay of the batches in the order of their versions.

use std::collections::{HashMap, HashSet};

use arrow::array::RecordBatch;
use arrow::datatypes::Int64Type;
use skyweave_client::Receipt;
use skyweave_error::{Error, Result};
use skyweave_reference::separation_arcsec;
use skyweave_synth::Spot;

use crate::bench::VISIT_RADIUS_ARCSEC;
use crate::digest::column;

/// The object of each of a batch's `spots`, as its receipt has it.
pub(super) fn objects_in(receipt: &Receipt, spots: &[Spot]) -> Result<Option<Vec<i64>>> {
    let rows = receipt.objects.as_ref().and_then(|objects| objects.rows.as_ref());
    rows.map(|rows| objects_of(std::slice::from_ref(rows), spots)).transpose()
}

/// The same, from `tables` of ids and objects.
pub(super) fn objects_of(tables: &[RecordBatch], spots: &[Spot]) -> Result<Vec<i64>> {
    let mut by_id = HashMap::new();
    for table in tables {
        let [ids, objects] = ["id", "object_id"].map(|name| column::<Int64Type>(table, name));
        by_id.extend(ids?.iter().copied().zip(objects?.iter().copied()));
    }
    let objects = spots.iter().map(|spot| by_id.get(&spot.id).copied());
    objects.collect::<Option<_>>().ok_or_else(|| Error::internal("a row came without its object"))
}

/// One object of a replay.
struct Object {
    /// Its RA and its declination in degrees.
    position: (f64, f64),
    detections: u32,
    /// Its id, once a receipt has given that.
    id: Option<i64>,
}

/// The objects of one field so far.
pub(super) struct Replay {
    /// Whether an object moves to the mean of its detections.
    are_means: bool,
    /// Oldest first.
    objects: Vec<Object>,
    /// The places of those in each [cube](cube_of).
    by_cube: HashMap<[i32; 3], Vec<usize>>,
}

fn vector_of((ra_deg, dec_deg): (f64, f64)) -> [f64; 3] {
    let ((sin_ra, cos_ra), (sin_dec, cos_dec)) =
        (ra_deg.to_radians().sin_cos(), dec_deg.to_radians().sin_cos());
    [cos_dec * cos_ra, cos_dec * sin_ra, sin_dec]
}

/// The cube of a grid that has `position`, once it is shifted by so many radii along each axis.
/// A cube is far wider than the radius, so most shifts lead to the same one.
fn cube_of(position: (f64, f64), shifts: [f64; 3]) -> [i32; 3] {
    const RADII_PER_CUBE: f64 = 16.0;
    let (radius, vector) = ((VISIT_RADIUS_ARCSEC / 3600.0).to_radians(), vector_of(position));
    [0, 1, 2].map(|axis| ((vector[axis] / radius + shifts[axis]) / RADII_PER_CUBE).floor() as i32)
}

impl Replay {
    pub(super) fn new(are_means: bool) -> Self {
        Self { are_means, objects: Vec::new(), by_cube: HashMap::new() }
    }

    /// Each object within the radius of `position`, with its separation.
    fn near(&self, position: (f64, f64)) -> impl Iterator<Item = (f64, usize)> {
        let [least, most] = [-1.01, 1.01].map(|shift| cube_of(position, [shift; 3]));
        let along = move |axis: usize| least[axis]..=most[axis];
        let cubes = along(0)
            .flat_map(move |x| along(1).flat_map(move |y| along(2).map(move |z| [x, y, z])));
        let objects = cubes.filter_map(|cube| self.by_cube.get(&cube)).flatten();
        let apart = move |&at: &usize| (separation_arcsec(position, self.objects[at].position), at);
        objects.map(apart).filter(|(arcsec, _)| *arcsec <= VISIT_RADIUS_ARCSEC)
    }

    /// Moves the object at this place to its mean with one more detection.
    fn add_detection(&mut self, at: usize, position: (f64, f64)) {
        let object = &mut self.objects[at];
        let (old, new, weight) =
            (vector_of(object.position), vector_of(position), object.detections);
        let [x, y, z] = [0, 1, 2].map(|axis| f64::from(weight) * old[axis] + new[axis]);
        self.by_cube.entry(cube_of(object.position, [0.0; 3])).or_default().retain(|&it| it != at);
        object.position =
            (y.atan2(x).to_degrees().rem_euclid(360.0), z.atan2(x.hypot(y)).to_degrees());
        object.detections += 1;
        self.by_cube.entry(cube_of(object.position, [0.0; 3])).or_default().push(at);
    }

    /// Takes the next batch, which has these `rows` and may have been `given` objects.
    /// Says which ids it founded, unless a row has another object than it should.
    pub(super) fn take(&mut self, rows: &[Spot], given: &[i64]) -> Option<Vec<i64>> {
        let position = |row: usize| (rows[row].ra_deg, rows[row].dec_deg);
        let pairs_of = |row| self.near(position(row)).map(move |(arcsec, at)| (arcsec, at, row));
        let mut pairs = Vec::from_iter((0..rows.len()).flat_map(pairs_of));
        pairs.sort_by(|a, b| a.0.total_cmp(&b.0).then((a.1, a.2).cmp(&(b.1, b.2))));
        let (mut is_paired, mut taken, mut is_right) =
            (vec![false; rows.len()], HashSet::new(), true);
        for (_, at, row) in pairs {
            if !is_paired[row] && taken.insert(at) {
                is_paired[row] = true;
                if let Some(&id) = given.get(row) {
                    is_right &= *self.objects[at].id.get_or_insert(id) == id;
                }
                if self.are_means {
                    self.add_detection(at, position(row));
                }
            }
        }
        let first_new = self.objects.len();
        for row in (0..rows.len()).filter(|&row| !is_paired[row]) {
            let (position, id) = (position(row), given.get(row).copied());
            self.by_cube.entry(cube_of(position, [0.0; 3])).or_default().push(self.objects.len());
            self.objects.push(Object { position, detections: 1, id });
        }
        is_right.then(|| self.objects[first_new..].iter().filter_map(|object| object.id).collect())
    }
}
