//! The rows of a small patch of sky, laid out flat in strips, so that many can be compared at once.
//!
//! Distances here are approximate. They only sort the rows into those that are surely within the
//! radius, those that surely are not, and a few in doubt, which the exact test then decides.

use std::ops::{Range, RangeInclusive};

use crate::trigonometry::cosine;
use crate::{Angle, Points, Position, with_vectors};

/// Nearer a pole than this, a degree of RA changes its length too quickly for a flat patch.
pub(super) const MOST_DEC_DEG: f64 = 80.0;

/// The widest radius for which the errors below hold. It is about 200".
pub(super) const MOST_RADIANS: f64 = 1e-3;

/// Both rows are given the probing row's cosine. For each radian of radius, that changes a distance
/// by at most half the tangent of the declination, which is under 3.
const ERROR_PER_RADIAN: f64 = 6.0;

/// This covers taking a small angle for its sine, and the rounding of squares and their sum.
const RELATIVE_ERROR: f64 = 1e-5;

/// Four coordinates are rounded, each by half an epsilon of the largest, and so is a strip's bound.
const ERROR_PER_DEGREE: f32 = 4.0 * f32::EPSILON;

/// So many rows are compared with one, with vector instructions and no branch for a row.
const LANES: usize = 16;

/// Where rows are far apart, strips are this many spacings high, so that few searches touch two.
const SPACINGS_PER_STRIP: f32 = 2.0;

/// Rows in order of their bins. The bins of a strip follow one another, from west to east.
#[derive(Default)]
pub(super) struct Grid {
    /// The RA and declination from which `east` and `north` count their degrees.
    origin: [f64; 2],
    east: Vec<f32>,
    north: Vec<f32>,
    rows: Vec<u32>,
    /// Where the rows of each bin begin.
    starts: Vec<u32>,
    columns: Axis,
    strips: Axis,
    /// Rows that seem nearer than `inner_deg` are pairs, and those beyond `outer_deg` are not.
    inner_deg: f32,
    outer_deg: f32,
    /// The coordinates and bins before they are sorted. They are kept only for their memory.
    unsorted: (Vec<f32>, Vec<f32>, Vec<u32>),
}

/// Equal steps along one coordinate.
#[derive(Clone, Copy, Default)]
struct Axis {
    least: f32,
    steps_per_deg: f32,
    last: u32,
}

impl Axis {
    fn new(span: &RangeInclusive<f32>, step_deg: f32, most_steps: usize) -> Self {
        let last = (((span.end() - span.start()) / step_deg) as usize).min(most_steps) as u32;
        Self { least: *span.start(), steps_per_deg: step_deg.recip(), last }
    }

    /// A greater coordinate never has a lesser step, however it is rounded.
    #[inline(always)]
    fn step(self, degrees: f32) -> u32 {
        // Adding this leaves the nearest whole number in the low bits. A cast is not vectorised.
        const WHOLE: f32 = (1 << 23) as f32;
        let steps = ((degrees - self.least) * self.steps_per_deg).max(0.0).min(self.last as f32);
        (steps + WHOLE).to_bits() - WHOLE.to_bits()
    }
}

/// Where [`LANES`] probing rows are on a grid.
#[derive(Default)]
struct Probes {
    east: [f32; LANES],
    north: [f32; LANES],
    /// The length of a degree of RA.
    narrowing: [f32; LANES],
    /// The first bin to search in the first strip, and the first in the last strip.
    first_bin: [u32; LANES],
    last_strip_bin: [u32; LANES],
    bins_in_a_strip: [u32; LANES],
}

/// How far a search of several rows got.
pub(super) struct Progress {
    /// The first probing row that was not searched for.
    pub(super) end: usize,
    pub(super) candidates: usize,
    /// The pairs that were counted, and not visited.
    pub(super) unlisted: usize,
}

impl Grid {
    /// Lays out `rows` of `points` in place of whatever it had. They lie within a few degrees of `origin`.
    #[inline(always)]
    pub(super) fn fill(
        &mut self,
        points: Points<'_>,
        rows: &[u32],
        origin: Position,
        radius: Angle,
    ) {
        self.origin = [origin.ra_deg, origin.dec_deg];
        let (east, north, bins) = &mut self.unsorted;
        east.resize(rows.len(), 0.0);
        north.resize(rows.len(), 0.0);
        for ((east, north), &row) in east.iter_mut().zip(north.iter_mut()).zip(rows) {
            (*east, *north) = flatten(self.origin, points.position(row as usize));
        }

        let spans = [span(east), span(north)];
        let largest = spans.iter().fold(0.0, |most, of| of.end().max(-of.start()).max(most));
        let relative = RELATIVE_ERROR + ERROR_PER_RADIAN * radius.radians();
        let radius_deg = radius.degrees() as f32;
        // The last term keeps the squares of a tiny radius from vanishing.
        let error = radius_deg * relative as f32 + ERROR_PER_DEGREE * largest + 1e-12;
        (self.inner_deg, self.outer_deg) = ((radius_deg - error).max(0.0), radius_deg + error);

        let [width, height] = [0, 1].map(|of| spans[of].end() - spans[of].start() + self.outer_deg);
        let area_per_row = width * height / rows.len().max(1) as f32;
        let strip_deg = (SPACINGS_PER_STRIP * area_per_row.sqrt()).max(2.0 * self.outer_deg);
        let strips = Axis::new(&spans[1], strip_deg, rows.len());
        let most_columns = rows.len() / (strips.last as usize + 1);
        let columns = Axis::new(&spans[0], 2.0 * area_per_row / strip_deg, most_columns);
        (self.columns, self.strips) = (columns, strips);

        bins.resize(rows.len(), 0);
        for ((bin, &east), &north) in bins.iter_mut().zip(&*east).zip(&*north) {
            *bin = strips.step(north) * (columns.last + 1) + columns.step(east);
        }
        self.sort(rows);
    }

    /// A counting sort, which leaves `starts` as it should be.
    #[inline(always)]
    fn sort(&mut self, rows: &[u32]) {
        let (east, north, bins) = &self.unsorted;
        self.starts.clear();
        self.starts.resize(((self.strips.last + 1) * (self.columns.last + 1)) as usize + 2, 0);
        let starts = &mut self.starts[..];
        bins.iter().for_each(|&bin| starts[bin as usize + 2] += 1);
        let mut sum = 0;
        for start in starts.iter_mut() {
            sum += *start;
            *start = sum;
        }
        // The last rows are followed by enough others to fill the lanes.
        let length = rows.len() + LANES;
        self.east.resize(length, 0.0);
        self.north.resize(length, 0.0);
        self.rows.resize(length, 0);
        let sorted =
            (&mut self.east[..length], &mut self.north[..length], &mut self.rows[..length]);
        for (((&bin, &east), &north), &row) in bins.iter().zip(east).zip(north).zip(rows) {
            let next = &mut starts[bin as usize + 1];
            let place = *next as usize;
            *next += 1;
            (sorted.0[place], sorted.1[place], sorted.2[place]) = (east, north, row);
        }
    }

    /// Counts the sure pairs of one of the `rows` after another, and visits the candidates that are
    /// in doubt, until those are `enough`.
    pub(super) fn count(
        &self,
        probing: Points<'_>,
        rows: Range<usize>,
        enough: usize,
        mut visit: impl FnMut(usize, usize),
    ) -> Progress {
        with_vectors(
            #[inline(always)]
            || {
                let (mut row, mut candidates, mut unlisted) = (rows.start, 0, 0);
                let mut probes = Probes::default();
                while row < rows.end && candidates < enough {
                    let lane = (row - rows.start) % LANES;
                    if lane == 0 {
                        probes = self.locate(probing, row..rows.end);
                    }
                    if probing.is_selected(row) {
                        unlisted += self.search(&probes, lane, |partner| {
                            candidates += 1;
                            visit(row, partner);
                        });
                    }
                    row += 1;
                }
                Progress { end: row, candidates, unlisted }
            },
        )
    }

    /// Places the first [`LANES`] of `rows`. If they are fewer, the last is repeated.
    #[inline(always)]
    fn locate(&self, probing: Points<'_>, rows: Range<usize>) -> Probes {
        let (mut ra_deg, mut dec_deg) = ([0.0; LANES], [0.0; LANES]);
        for (some, all) in [(&mut ra_deg, probing.ra_deg), (&mut dec_deg, probing.dec_deg)] {
            let padded = || std::array::from_fn(|lane| all[(rows.start + lane).min(rows.end - 1)]);
            *some = all[rows.clone()].first_chunk().copied().unwrap_or_else(padded);
        }
        let (columns, strips, outer) = (self.columns, self.strips, self.outer_deg);
        let mut probes = Probes::default();
        for lane in 0..LANES {
            let position = Position { ra_deg: ra_deg[lane], dec_deg: dec_deg[lane] };
            let (east, north) = flatten(self.origin, position);
            let narrowing = cosine(position.dec_deg) as f32;
            let across = outer / narrowing;
            let (first, last) = (columns.step(east - across), columns.step(east + across));
            (probes.east[lane], probes.north[lane], probes.narrowing[lane]) =
                (east, north, narrowing);
            probes.first_bin[lane] = strips.step(north - outer) * (columns.last + 1) + first;
            probes.last_strip_bin[lane] = strips.step(north + outer) * (columns.last + 1) + first;
            probes.bins_in_a_strip[lane] = last + 1 - first;
        }
        probes
    }

    /// Gives the number of sure pairs of one of `probes`, and visits its candidates that are in doubt.
    #[inline(always)]
    fn search(&self, probes: &Probes, lane: usize, mut visit: impl FnMut(usize)) -> usize {
        let (east, north, narrowing) =
            (probes.east[lane], probes.north[lane], probes.narrowing[lane]);
        let (outer, inner) = (self.outer_deg * self.outer_deg, self.inner_deg * self.inner_deg);
        let (mut bin, mut counted) = (probes.first_bin[lane], 0);
        while bin <= probes.last_strip_bin[lane] {
            let mut start = self.starts[bin as usize] as usize;
            let end = self.starts[(bin + probes.bins_in_a_strip[lane]) as usize] as usize;
            while start < end {
                let (easts, norths) = (lanes(&self.east, start), lanes(&self.north, start));
                let mut squares = [0.0; LANES];
                for lane in 0..LANES {
                    let (across, along) = ((easts[lane] - east) * narrowing, norths[lane] - north);
                    squares[lane] = across * across + along * along;
                }
                let possible = below(&squares, outer) & ((1 << (end - start).min(LANES)) - 1);
                let sure = below(&squares, inner) & possible;
                counted += sure.count_ones() as usize;
                let mut in_doubt = possible & !sure;
                while in_doubt != 0 {
                    visit(self.rows[start + in_doubt.trailing_zeros() as usize] as usize);
                    in_doubt &= in_doubt - 1;
                }
                start += LANES;
            }
            bin += self.columns.last + 1;
        }
        counted
    }
}

/// A bit for each of `values` that is less than `limit`.
#[inline(always)]
fn below(values: &[f32; LANES], limit: f32) -> u32 {
    // The product gathers the lowest bit of each byte. Shifting each bit into place is not vectorised.
    let mut bytes = [0; LANES];
    for lane in 0..LANES {
        bytes[lane] = u8::from(values[lane] < limit);
    }
    let bytes = u128::from_le_bytes(std::hint::black_box(bytes));
    let gather = |half: u128| ((half as u64).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u32;
    gather(bytes) | gather(bytes >> 64) << 8
}

#[inline(always)]
fn lanes<T>(values: &[T], start: usize) -> &[T; LANES] {
    &values[start..].as_chunks().0[0]
}

/// The degrees of RA and of declination from `origin` to `position`, the shorter way round.
#[inline(always)]
fn flatten(origin: [f64; 2], position: Position) -> (f32, f32) {
    let east = position.ra_deg - origin[0];
    let turn = if east.abs() > 180.0 { 360_f64.copysign(east) } else { 0.0 };
    ((east - turn) as f32, (position.dec_deg - origin[1]) as f32)
}

/// From the least to the greatest of `values` and zero.
#[inline(always)]
fn span(values: &[f32]) -> RangeInclusive<f32> {
    // The bits of floats of one sign are in the order of their sizes, and integers are vectorised.
    let (mut below, mut above) = ((-0_f32).to_bits(), 0);
    for value in values {
        (below, above) = (below.max(value.to_bits()), above.max(value.to_bits() as i32));
    }
    f32::from_bits(below)..=f32::from_bits(above as u32)
}
