//! Counting the pairs of a few dozen neighbouring rows at once, on a flat map of their patch of sky.
//!
//! In a dense field, finding each row's window costs far more than testing what is in it. So the
//! candidates of a whole patch are found once, and each of its rows is tested against all of them
//! with vector instructions. The map's distances have a known error. Only a pair that is surely too
//! far is dropped, and only one that is surely near enough is counted without being measured.

use std::ops::{ControlFlow, Range};

use super::sweep::Sweep;
use crate::reach::Reach;
use crate::window::{Window, X, Y};
use crate::{Angle, Key, Points, Position, with_vectors};

const MOST_PROBES: usize = 64;

/// Every pair of a patch may have to be listed at once, so it has no more candidates than this.
const MOST_CANDIDATES: usize = 1 << 14;

/// Fewer rows than this are quicker one by one.
const LEAST_PROBES: usize = 4;

/// A patch is used only if its area is at most so many times that of all its rows' windows.
const MOST_AREA_PER_WINDOW: f64 = 3.0;

const STERADIANS_PER_KEY: f64 = std::f64::consts::FRAC_PI_3 / (X | Y) as f64;

/// Candidates are tested so many at once.
const LANES: usize = 16;

/// A map that could be further out than this, as near a pole, is not used.
const MOST_ERROR: f64 = 0.05;

/// Some probing rows, and every searched row that may be within the radius of any.
#[derive(Default)]
pub(super) struct Patch {
    /// The probing rows. If it is not `is_mapped`, they are to be joined one by one.
    pub(super) probes: Range<usize>,
    pub(super) is_mapped: bool,
    /// Where those are on the map, whose unit is the radius.
    places: Vec<[f32; 2]>,
    candidates: Vec<u32>,
    /// Where the candidates are, padded with infinities.
    across: Vec<f32>,
    along: Vec<f32>,
    /// The squares of the distances on the map between which a pair must be measured.
    doubtful: Range<f32>,
}

/// The plane of RA and declination around `origin`, scaled to be true there.
#[derive(Clone, Copy)]
struct Map {
    origin: Position,
    per_ra_deg: f64,
    per_dec_deg: f64,
}

impl Map {
    #[inline(always)]
    fn place(self, at: Position) -> [f32; 2] {
        let across = at.ra_deg - self.origin.ra_deg;
        let across = if across.abs() > 180.0 { across - 360_f64.copysign(across) } else { across };
        let along = at.dec_deg - self.origin.dec_deg;
        [(across * self.per_ra_deg) as f32, (along * self.per_dec_deg) as f32]
    }
}

impl Patch {
    /// Moves on to the patch that begins at `row` of `probing`. Returns about how many separations
    /// could have been measured in that time.
    pub(super) fn move_to(
        &mut self,
        row: usize,
        [probing, searched]: [Points<'_>; 2],
        (radius, reach): (Angle, Reach),
        sweep: &mut Sweep<'_>,
    ) -> usize {
        self.probes = row..row + rows_in_first_cell(&probing.keys[row..]);
        self.candidates.clear();
        self.is_mapped = self.map([probing, searched], (radius, reach), sweep).is_some();
        self.candidates.len() * (LANES + self.probes.len()) / (4 * LANES)
    }

    fn map(
        &mut self,
        [probing, searched]: [Points<'_>; 2],
        (radius, reach): (Angle, Reach),
        sweep: &mut Sweep<'_>,
    ) -> Option<()> {
        let keys = &probing.keys[self.probes.clone()];
        let count = self.probes.clone().filter(|&row| probing.is_selected(row)).count();
        let area = keys.last()?.abs_diff(keys[0]) as f64 * STERADIANS_PER_KEY;
        let area_of_windows = count as f64 * (2.0 * radius.radians()).powi(2);
        if count < LEAST_PROBES || area > MOST_AREA_PER_WINDOW * area_of_windows {
            return None;
        }
        let (origin, per_dec_deg) = (probing.position(self.probes.start), 1.0 / radius.degrees());
        let narrowing = crate::trigonometry::cosine(origin.dec_deg);
        let map = Map { origin, per_ra_deg: narrowing * per_dec_deg, per_dec_deg };
        self.places.clear();
        self.places.extend(self.probes.clone().map(|row| map.place(probing.position(row))));
        // The bits of sizes are in the order of the sizes, and those of NaN come last.
        let farthest = self.places.as_flattened().iter().map(|it| it.abs().to_bits()).max()?;
        let extent = f32::from_bits(farthest) + 2.0;

        // Within `extent` of the origin, the cosine of a declination differs from the origin's by no
        // more than that angle. The second term allows for rounding, and the last for taking an angle
        // of up to `MOST_ERROR` for its sine. Each errs towards too much.
        let rounding = 1e-6 * f64::from(extent) + 1e-12 * per_dec_deg;
        let error = f64::from(extent) * radius.radians() / narrowing + rounding + 5e-4;
        let error = Some(error).filter(|&error| error < MOST_ERROR)?;
        self.doubtful = (1.0 + error).powi(-2) as f32..(1.0 - error).powi(-2) as f32;

        let scanned = sweep.scan(reach.around(bounds_of(keys)?)?, &mut |row| {
            if searched.is_selected(row) {
                self.candidates.push(row as u32);
            }
            let is_full = self.candidates.len() > MOST_CANDIDATES;
            if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        scanned.continue_value()?;
        for axis in [&mut self.across, &mut self.along] {
            axis.clear();
            axis.resize(self.candidates.len().next_multiple_of(LANES), f32::INFINITY);
        }
        let places = self.across.iter_mut().zip(&mut self.along);
        for (&row, (across, along)) in self.candidates.iter().zip(places) {
            [*across, *along] = map.place(searched.position(row as usize));
        }
        Some(())
    }

    /// Counts the pairs that are surely within the radius, and visits those that must be measured.
    pub(super) fn count(&self, probing: Points<'_>, mut visit: impl FnMut(usize, usize)) -> usize {
        let Range { start: near, end: far } = self.doubtful;
        let rows =
            self.probes.clone().zip(&self.places).filter(|(row, _)| probing.is_selected(*row));
        let lanes =
            self.across.as_chunks::<LANES>().0.iter().zip(self.along.as_chunks::<LANES>().0);
        with_vectors(
            #[inline(always)]
            move || {
                let mut counted = 0;
                for (row, &[across, along]) in rows {
                    let square =
                        |x: f32, y: f32| (x - across) * (x - across) + (y - along) * (y - along);
                    let (mut sure, mut unsure) = ([0_u32; LANES], [0_u32; LANES]);
                    for (x, y) in lanes.clone() {
                        for lane in 0..LANES {
                            let square = square(x[lane], y[lane]);
                            sure[lane] += u32::from(square < near);
                            unsure[lane] += u32::from(square <= far);
                        }
                    }
                    let sure: u32 = sure.iter().sum();
                    counted += sure as usize;
                    if sure == unsure.iter().sum() {
                        continue;
                    }
                    for ((x, y), partners) in lanes.clone().zip(self.candidates.chunks(LANES)) {
                        let is_doubtful = |lane: usize| {
                            let square = square(x[lane], y[lane]);
                            (near <= square) & (square <= far)
                        };
                        if (0..LANES).fold(false, |any, lane| any | is_doubtful(lane)) {
                            let doubtful = (0..partners.len()).filter(|&lane| is_doubtful(lane));
                            doubtful.for_each(|lane| visit(row, partners[lane] as usize));
                        }
                    }
                }
                counted
            },
        )
    }
}

/// How many of the first `keys` are in the largest cell that has no more than [`MOST_PROBES`] of them.
fn rows_in_first_cell(keys: &[Key]) -> usize {
    let differing = keys.get(MOST_PROBES).map_or(Key::MAX, |beyond| beyond ^ keys[0]);
    let shift = ((differing | 1).ilog2() & !1).min((X | Y).count_ones());
    keys.iter().take(MOST_PROBES).take_while(|&key| (key ^ keys[0]) >> shift == 0).count()
}

/// The smallest window that has all of `keys`, which are in one face.
fn bounds_of(keys: &[Key]) -> Option<Window> {
    let face = keys.first()? & !(X | Y);
    let along = |axis: Key| keys.iter().map(move |key| key & axis);
    Some(Window {
        low: face | along(X).min()? | along(Y).min()?,
        high: face | along(X).max()? | along(Y).max()?,
    })
}
