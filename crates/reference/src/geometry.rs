//! Positions as unit vectors, and the angle between two of them.

pub(crate) type Vector = [f64; 3];

/// The angle between two positions, each given as (RA, Dec) in degrees.
pub fn separation_arcsec(a_deg: (f64, f64), b_deg: (f64, f64)) -> f64 {
    angle_arcsec(unit_vector(a_deg), unit_vector(b_deg))
}

pub(crate) fn unit_vector((ra_deg, dec_deg): (f64, f64)) -> Vector {
    let (sin_ra, cos_ra) = ra_deg.rem_euclid(360.0).to_radians().sin_cos();
    let (sin_dec, cos_dec) = dec_deg.to_radians().sin_cos();
    [cos_dec * cos_ra, cos_dec * sin_ra, sin_dec]
}

/// The sine keeps small angles accurate and the cosine right angles, so this is good everywhere.
pub(crate) fn angle_arcsec(a: Vector, b: Vector) -> f64 {
    let normal = cross(a, b);
    dot(normal, normal).sqrt().atan2(dot(a, b)).to_degrees() * 3600.0
}

pub(crate) fn dot(a: Vector, b: Vector) -> f64 {
    a[0] * b[0] + a[1] * b[1] + a[2] * b[2]
}

pub(crate) fn cross(a: Vector, b: Vector) -> Vector {
    [a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]]
}

pub(crate) fn minus(a: Vector, b: Vector) -> Vector {
    [a[0] - b[0], a[1] - b[1], a[2] - b[2]]
}
