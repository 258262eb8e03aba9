//! How many optical rows there are per square degree: a halo, a disc, a bulge and clusters.
//!
//! The shape is the same for every seed. Its constants make the whole sky 2 billion rows.

use std::sync::LazyLock;

use libm::exp;

use crate::draws::{Draws, Purpose};
use crate::sphere::{Cone, Position, Vector, dot};

const POLE_PER_DEG2: f64 = 5_000.0;
/// At the centre. It falls by a factor of e² towards the anticentre.
const DISC_PER_DEG2: f64 = 720_000.0;
const DISC_HEIGHT_RAD: f64 = 0.07;
/// With the disc and the halo, 5 million at the centre.
const BULGE_PER_DEG2: f64 = 4_260_000.0;
/// Gaussian sigmas of 6 degrees along the plane and 4 across it.
const BULGE_SIGMAS_RAD: (f64, f64) = (0.105, 0.07);
const CLUSTER_COUNT: u64 = 100;

/// The ICRS directions of the galactic centre, of longitude 90 and of the north galactic pole.
const AXES: [Vector; 3] = [
    [-0.054_875_560_4, -0.873_437_090_2, -0.483_835_015_5],
    [0.494_109_427_9, -0.444_829_630_0, 0.746_982_244_5],
    [-0.867_666_149_0, -0.198_076_373_4, 0.455_983_776_2],
];

/// A crowd that fades to nothing at the edge of its cone.
#[derive(Clone, Copy)]
pub(crate) struct Cluster {
    pub(crate) cone: Cone,
    peak_per_deg2: f64,
}

pub(crate) static CLUSTERS: LazyLock<Vec<Cluster>> = LazyLock::new(|| {
    let cluster = |index| {
        let mut draws = Draws::at(0, Purpose::Clusters, [index, 0]);
        let latitude_deg = draws.between(-80.0, 80.0) * draws.unit();
        let centre = from_galactic(draws.between(0.0, 360.0), latitude_deg);
        let cone = Cone::around(centre, draws.between(0.1, 0.5));
        Cluster { cone, peak_per_deg2: draws.between(3e5, 3e6) }
    };
    (0..CLUSTER_COUNT).map(cluster).collect()
});

/// The density at scale 1. `clusters` must include all that reach `position`.
pub(crate) fn rows_per_deg2(position: Position, clusters: &[Cluster]) -> f64 {
    let vector = position.vector();
    let [x, y, z] = AXES.map(|axis| dot(axis, vector));
    let halo = POLE_PER_DEG2 / (0.25 + 0.75 * z.abs());
    let disc = DISC_PER_DEG2 * exp(x - 1.0 - z.abs() / DISC_HEIGHT_RAD);
    let (along, across) = (y / BULGE_SIGMAS_RAD.0, z / BULGE_SIGMAS_RAD.1);
    let bulge = BULGE_PER_DEG2 * x.max(0.0) * exp(-(along * along + across * across) / 2.0);
    let crowds = clusters.iter().map(|cluster| {
        let depth = (1.0 - cluster.cone.share_inside(vector)).max(0.0);
        cluster.peak_per_deg2 * (depth * depth) * (depth * depth)
    });
    halo + disc + bulge + crowds.sum::<f64>()
}

pub(crate) fn from_galactic(longitude_deg: f64, latitude_deg: f64) -> Position {
    let galactic = Position::new(longitude_deg, latitude_deg).vector();
    Position::towards([0, 1, 2].map(|column| dot(AXES.map(|axis| axis[column]), galactic)))
}
