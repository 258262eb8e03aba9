//! Times three join kernels on one core, on a cell of 500,000 rows, and checks that they agree.

use std::time::Instant;

use skyweave_error::Result;
use skyweave_sky::join::pairs_within;
use skyweave_sky::join::rivals::{Zones, tree_over};
use skyweave_sky::{Angle, Points, Position};

const ROWS: usize = 500_000;

struct Sorted(Vec<u64>, Vec<f64>, Vec<f64>);

impl Sorted {
    fn new(mut positions: Vec<Position>) -> Self {
        positions.sort_by_cached_key(|position| position.key());
        let column = |value: fn(Position) -> f64| positions.iter().copied().map(value).collect();
        Self(
            positions.iter().map(|at| at.key()).collect(),
            column(Position::ra_deg),
            column(Position::dec_deg),
        )
    }

    fn points(&self) -> Points<'_> {
        Points { keys: &self.0, ra_deg: &self.1, dec_deg: &self.2, selected: None }
    }
}

/// The result of `work`, and the median of seven timings in milliseconds.
fn timed<T>(work: impl Fn() -> T) -> (T, f64) {
    let once = |_| {
        let start = Instant::now();
        std::hint::black_box(work());
        start.elapsed().as_secs_f64() * 1e3
    };
    let mut times: Vec<f64> = (0..7).map(once).collect();
    times.sort_by(f64::total_cmp);
    (work(), times[3])
}

fn main() -> Result<()> {
    let mut state = 1_u64;
    let mut uniform = move || {
        state =
            state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 11) as f64 / (1_u64 << 53) as f64
    };
    println!(
        "| rows/deg² | dec | probes | radius | pairs | windows | zones: sort + sweep | tree: build + search |"
    );
    for (density, dec, probes, arcsec) in [
        (5e3, -29.0, 175_000, 1.0),
        (5e3, 65.0, 175_000, 1.0),
        (5e6, -29.0, 175_000, 1.0),
        (5e6, 65.0, 175_000, 1.0),
        (5e6, -29.0, 2_000, 1.0),
        (1e5, -29.0, 175_000, 30.0),
    ] {
        let side = (ROWS as f64 / density).sqrt();
        let stretch = 1.0 / f64::cos(f64::to_radians(dec));
        let anywhere =
            |x: f64, y: f64| Position::new(200.0 + side * x * stretch, dec + side * (y - 0.5));
        let stored: Vec<_> =
            (0..ROWS).map(|_| anywhere(uniform(), uniform())).collect::<Result<_>>()?;
        let probe = |row: usize| match (row % 10, uniform(), uniform()) {
            (0..7, x, y) => Position::new(
                stored[row].ra_deg() + (x - 0.5) * stretch / 3600.0,
                stored[row].dec_deg() + (y - 0.5) / 3600.0,
            ),
            (_, x, y) => anywhere(x, y),
        };
        let probing = Sorted::new((0..probes).map(probe).collect::<Result<_>>()?);
        let (stored, radius) = (Sorted::new(stored), Angle::from_arcsec(arcsec));
        let (probing, stored) = (probing.points(), stored.points());

        let (windows, windows_ms) =
            timed(|| pairs_within(probing, stored, radius, usize::MAX, |_, _| true));
        let height = Angle::from_arcsec(arcsec * 1.001);
        let ((left, right), sort_ms) =
            timed(|| (Zones::new(probing, height), Zones::new(stored, height)));
        let (zones, sweep_ms) = timed(|| left.pairs(&right, radius));
        let (search, build_ms) = timed(|| tree_over(stored));
        let (tree, search_ms) = timed(|| search(probing, radius));
        let pairs = windows.probing.len();
        assert_eq!([zones.probing.len(), tree.probing.len()], [pairs; 2]);
        println!(
            "| {density} | {dec} | {probes} | {arcsec}\" | {pairs} | {windows_ms:.2} | {sort_ms:.1} + {sweep_ms:.2} | {build_ms:.0} + {search_ms:.2} |"
        );
    }
    Ok(())
}
