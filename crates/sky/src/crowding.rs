//! The density of the rows in a pixel that their survey may cover only in part.
//!
//! All keys have the same area, so n rows divide a pixel's keys into n + 1 gaps, and their density is the
//! number of gaps over the area of the gaps. Among rows that fall at random, a gap of many times the
//! usual size hardly ever occurs. Such a gap is a **hole**: sky that was not observed, which is left out.
//! journal/0532-the-density-of-a-small-field.md has the other ways that were considered.

use std::f64::consts::PI;
use std::ops::RangeInclusive;

use skyweave_error::{Result, invalid};

use crate::probability::{SQUARE_ARCSEC_PER_SQUARE_DEGREE, square_degrees};
use crate::sparse::density_around;
use crate::{Agreement, Angle, Cell, Key, Position};

/// Narrower gaps, as between the detections of one star, say nothing of how far apart stars usually are.
const LEAST_WIDE_GAP_ARCSEC2: f64 = 16.0;

/// A pixel has holes if a gap is over this many times the median of the wide ones. By chance, one gap
/// in 65,000 is.
const MEDIANS_PER_SURE_HOLE: u64 = 16;

/// An edge also leaves many smaller holes. Leaving out the gaps of this size that are chance adds 2%.
const MEDIANS_PER_HOLE: u64 = 8;

/// The median of fewer is too uncertain to tell a hole by.
const FEWEST_WIDE_GAPS: usize = 8;

/// In a pixel with holes, the density is that of so many wide gaps around the place in question.
const WIDE_GAPS_AROUND: usize = 64;

/// A place is part of a crowd if it has so many neighbours. Rows nearer than this may all be one star's.
const FEWEST_NEIGHBOURS: usize = 3;
const NEAREST_NEIGHBOUR_ARCSEC: f64 = 15.0;

/// Neighbours are looked for to twice that distance, and on by the radius that holds so many of the crowd.
const ROWS_WITHIN_REACH: f64 = 32.0;

/// In a pixel with no holes, a cluster is over this many times as dense as the pixel. By chance, hardly
/// any stretch of wide gaps is.
const LEAST_CONTRAST: f64 = 2.0;

/// Most of a cluster's gaps are narrow, so a longer stretch would be mostly the field around it.
const WIDE_GAPS_IN_A_CLUSTER: usize = 8;

/// So few rows have too few gaps to tell holes by, but enough to show how far they are spread.
const ROWS_OF_A_HUDDLE: RangeInclusive<usize> = 4..=50;

/// They are a field of their own if they cover under this part of the pixel. By chance, four rows do so
/// in one pixel of about 150, and more rows far more seldom.
const LARGEST_HUDDLE: f64 = 1.0 / 8.0;

/// A table may be no more than a few tiny fields if one pixel has one in so many of its rows.
const MOST_TINY_FIELDS: u64 = 8;

/// So few rows may not show where their field ends, however far apart they are.
const MOST_ROWS_OF_A_FEW: usize = 12;

/// The detections of one star are two errors apart, by their mean square. These are a little more.
const ERRORS_ACROSS_ONE_STAR: f64 = 3.0;

/// A probability is unknown if it changes by more than this with the size of the field.
const MOST_DOUBT: f64 = 0.25;

/// How far apart some rows are.
#[derive(Clone, Copy, Debug)]
pub struct Spread {
    rows: usize,
    /// The mean square of their separations.
    square_arcsec2: f64,
}

impl Spread {
    /// That of two `keys` or more. A sample stands for many.
    fn of(keys: &[Key]) -> Option<Self> {
        let step = keys.len().div_ceil(*ROWS_OF_A_HUDDLE.end()).max(1);
        let places = Vec::from_iter(keys.iter().step_by(step).map(|&key| place(key)));
        let rows = Some(places.len()).filter(|&rows| rows > 1)?;
        let pairs = (0..rows).flat_map(|one| (0..one).map(move |other| (one, other)));
        let squares =
            pairs.map(|(one, other)| places[one].separation(places[other]).arcsec().powi(2));
        let square_arcsec2 = squares.sum::<f64>() / (rows * (rows - 1) / 2) as f64;
        Some(Self { rows: keys.len(), square_arcsec2 })
    }

    /// A disc's area is π times the mean square of the distances between its points.
    fn square_degrees(self) -> f64 {
        PI * self.square_arcsec2 / SQUARE_ARCSEC_PER_SQUARE_DEGREE
    }

    fn could_be_one_star(self) -> bool {
        self.square_arcsec2 <= NEAREST_NEIGHBOUR_ARCSEC.powi(2)
    }

    /// The rows per square degree, if their field ends where they do.
    pub fn density(self) -> f64 {
        (self.rows - 1) as f64 / self.square_degrees()
    }

    /// Succeeds if it hardly matters to a left row where the field ends. Its `p_any` is `measured`,
    /// or else `if_tiny`, and its likeliest candidate has this `agreement`.
    pub fn check_is_harmless(
        self,
        agreement: Agreement,
        measured: f64,
        if_tiny: f64,
    ) -> Result<()> {
        let is_one_star = self.square_arcsec2 <= ERRORS_ACROSS_ONE_STAR.powi(2) * agreement.area;
        if is_one_star || measured - if_tiny <= MOST_DOUBT {
            return Ok(());
        }
        Err(invalid!(
            "the prior cannot measure a density, because the right table's rows are too few or too close together to show how much sky was observed: a probability is {measured:.2} if {} of them are all that their pixel has, and {if_tiny:.2} if their field ends where they do; give the density yourself, as the right rows per square degree of the field",
            self.rows
        ))
    }
}

/// How the rows of one pixel are spread.
pub struct Crowding {
    /// The pixel's first key, those of its rows in order, and its end.
    edges: Vec<Key>,
    /// The edges at which wide gaps begin.
    wide: Vec<usize>,
    has_holes: bool,
    /// The density of the rows, if they are few and all close together.
    huddle: Option<f64>,
    /// That of a larger pixel, if they are few and part of a sparse catalog.
    sparse: Option<f64>,
}

impl Crowding {
    /// A table with more rows is taken for a survey, and never for [tiny fields](Self::tiny_field).
    const MOST_ROWS_OF_TINY_FIELDS: u64 = 4000;

    /// That of the rows with these `keys`, which are all in `pixel`. If they are few, it may `count`
    /// the rows of the pixels that contain this one, as far as the `coarsest_order`.
    pub fn of(
        pixel: Cell,
        keys: impl IntoIterator<Item = Key>,
        coarsest_order: u8,
        count: impl FnMut(Cell) -> Result<Option<u64>>,
    ) -> Result<Self> {
        let ends = pixel.keys();
        let mut edges = Vec::from_iter([ends.start].into_iter().chain(keys).chain([ends.end]));
        edges.sort();
        let key_arcsec2 = square_degrees(Cell::DEEPEST_ORDER) * SQUARE_ARCSEC_PER_SQUARE_DEGREE;
        let least = (LEAST_WIDE_GAP_ARCSEC2 / key_arcsec2) as u64;
        let wide =
            (0..edges.len() - 1).filter(|&gap| edges[gap + 1] - edges[gap] > least).collect();
        let huddle = density_of_huddle(pixel, &edges[1..edges.len() - 1]);
        let mut crowding = Self { edges, wide, has_holes: false, huddle, sparse: None };
        crowding.has_holes = !crowding.holes(&crowding.wide, MEDIANS_PER_SURE_HOLE).is_empty();
        if !crowding.has_holes && huddle.is_none() {
            let rows = crowding.edges.len() as u64 - 2;
            crowding.sparse = density_around((pixel, rows), coarsest_order, count)?;
        }
        Ok(crowding)
    }

    /// The spread of the rows, if they may be a field that is too small to be measured.
    ///
    /// By themselves they look just like a sparse survey's, or like one star's detections. But a
    /// survey has many pixels, and so its table would have far more than these `table_rows`.
    pub fn tiny_field(&self, table_rows: u64) -> Option<Spread> {
        let keys = &self.edges[1..self.edges.len() - 1];
        let most_rows = Self::MOST_ROWS_OF_TINY_FIELDS.min(MOST_TINY_FIELDS * keys.len() as u64);
        let spread =
            (self.huddle.is_none() && table_rows <= most_rows).then(|| Spread::of(keys))??;
        (spread.rows <= MOST_ROWS_OF_A_FEW || spread.could_be_one_star()).then_some(spread)
    }

    /// The rows per square degree around `key`.
    pub fn density_at(&self, key: Key) -> f64 {
        if let Some(density) = self.huddle.or(self.sparse) {
            return density;
        }
        let gaps = self.edges.len() - 1;
        let mean = density(gaps, self.edges[gaps] - self.edges[0]);
        let (local, is_near_holes) = self.around(key, WIDE_GAPS_AROUND);
        if self.has_holes {
            // A lone star shows that the sky around it is sparse, and not unobserved.
            if !is_near_holes || self.is_in_a_crowd(key, local, 0.0) { local } else { mean }
        } else if local > LEAST_CONTRAST * mean && self.is_in_a_crowd(key, local, mean) {
            self.around(key, WIDE_GAPS_IN_A_CLUSTER).0.max(mean)
        } else {
            mean
        }
    }

    /// The density in the stretch of so many `wide_gaps` around `key`, and whether that has holes.
    fn around(&self, key: Key, wide_gaps: usize) -> (f64, bool) {
        let before = self.wide.partition_point(|&gap| self.edges[gap] <= key);
        let end = (before + wide_gaps / 2).max(wide_gaps).min(self.wide.len());
        let around = &self.wide[end.saturating_sub(wide_gaps)..end];
        let first = around.first().map_or(0, |&gap| gap);
        let last = around.last().map_or(self.edges.len() - 1, |gap| gap + 1);
        let holes = self.holes(if self.has_holes { around } else { &[] }, MEDIANS_PER_HOLE);
        let keys = self.edges[last] - self.edges[first] - holes.iter().sum::<u64>();
        (density(last - first - holes.len(), keys), !holes.is_empty())
    }

    /// Whether `key` has neighbours on the sky, as it would even in a corner of a field of this
    /// `density`, and far more than a `background` of that density would give it.
    fn is_in_a_crowd(&self, key: Key, density: f64, background: f64) -> bool {
        let reach_arcsec =
            (ROWS_WITHIN_REACH * SQUARE_ARCSEC_PER_SQUARE_DEGREE / (PI * density)).sqrt();
        let [nearest, farthest] =
            [NEAREST_NEIGHBOUR_ARCSEC, 2.0 * NEAREST_NEIGHBOUR_ARCSEC + reach_arcsec]
                .map(Angle::from_arcsec);
        let (here, rows) = (place(key), &self.edges[1..self.edges.len() - 1]);
        // Those whose keys are near are likeliest, so the search goes outwards.
        let (before, after) = rows.split_at(rows.partition_point(|&other| other < key));
        let steps = 0..before.len().max(after.len());
        let outwards =
            steps.flat_map(|step| [before.iter().nth_back(step), after.get(step)]).flatten();
        let mut neighbours =
            outwards.filter(|&&other| (nearest..farthest).contains(&place(other).separation(here)));
        let ring_arcsec2 = PI * (farthest.arcsec().powi(2) - nearest.arcsec().powi(2));
        let by_chance =
            LEAST_CONTRAST * background * ring_arcsec2 / SQUARE_ARCSEC_PER_SQUARE_DEGREE;
        neighbours.nth(by_chance as usize + FEWEST_NEIGHBOURS - 1).is_some()
    }

    /// The sizes of those `wide` gaps that are over so many `medians` of them.
    fn holes(&self, wide: &[usize], medians: u64) -> Vec<u64> {
        if wide.len() < FEWEST_WIDE_GAPS {
            return Vec::new();
        }
        let mut sizes =
            Vec::from_iter(wide.iter().map(|&gap| self.edges[gap + 1] - self.edges[gap]));
        let median = *sizes.select_nth_unstable(wide.len() / 2).1;
        sizes.retain(|&size| size > medians * median);
        sizes
    }
}

/// So many `gaps` per square degree of so many `keys`.
fn density(gaps: usize, keys: u64) -> f64 {
    gaps as f64 / (keys as f64 * square_degrees(Cell::DEEPEST_ORDER))
}

fn density_of_huddle(pixel: Cell, keys: &[Key]) -> Option<f64> {
    let spread = ROWS_OF_A_HUDDLE.contains(&keys.len()).then(|| Spread::of(keys))??;
    let is_huddle = !spread.could_be_one_star()
        && spread.square_degrees() < LARGEST_HUDDLE * square_degrees(pixel.order())
        && count_stars(keys, spread) >= *ROWS_OF_A_HUDDLE.start();
    is_huddle.then(|| spread.density())
}

/// A row that is close to an earlier star, even for rows of this `spread`, is another detection of it.
fn count_stars(keys: &[Key], spread: Spread) -> usize {
    let close =
        Angle::from_arcsec(NEAREST_NEIGHBOUR_ARCSEC.min(spread.square_arcsec2.sqrt() / 4.0));
    let mut stars = Vec::<Position>::new();
    for here in keys.iter().map(|&key| place(key)) {
        if stars.iter().all(|star| star.separation(here) > close) {
            stars.push(here);
        }
    }
    stars.len()
}

fn place(key: Key) -> Position {
    Cell::containing(key, Cell::DEEPEST_ORDER).centre()
}
