//! Sines and arcsines that give the same bits on every machine.
//!
//! A platform's own functions may differ in the last place, and then two replicas could disagree
//! about a pair at the very edge of the radius. These use only operations that IEEE 754 defines
//! exactly, which Rust never fuses or reorders.

/// The Taylor coefficients of `(sin x - x) / x³` in powers of `x²`. The first term left out is
/// largest at a right angle, where it is 1.3e-18.
const SINE_TERMS: [f64; 10] = {
    let mut terms = [0.0; 10];
    let (mut term, mut index) = (1.0, 0);
    while index < terms.len() {
        term /= -(((2 * index + 2) * (2 * index + 3)) as f64);
        terms[index] = term;
        index += 1;
    }
    terms
};

/// Below this many radians (103"), two terms of a series are exact: the next is under 5e-21 of it.
pub(crate) const SMALL: f64 = 5e-4;

#[inline]
fn sine_series(degrees: f64, terms: &[f64]) -> f64 {
    let x = degrees.to_radians();
    let square = x * x;
    x + x * square * terms.iter().rev().fold(0.0, |sum, term| sum * square + term)
}

/// The sine of an angle of at most 90 degrees either way.
#[inline]
pub(crate) fn sine(degrees: f64) -> f64 {
    if degrees.abs() < SMALL.to_degrees() { sine_of_small(degrees) } else { sine_of_any(degrees) }
}

/// The same for an angle that is [`SMALL`].
#[inline]
pub(crate) fn sine_of_small(degrees: f64) -> f64 {
    sine_series(degrees, &SINE_TERMS[..2])
}

/// The same with no short cut, and so with no branch.
#[inline]
pub(crate) fn sine_of_any(degrees: f64) -> f64 {
    sine_series(degrees, &SINE_TERMS)
}

/// The cosine of an angle of at most 180 degrees either way. It is exactly 0 at a pole.
#[inline]
pub(crate) fn cosine(degrees: f64) -> f64 {
    sine_of_any(90.0 - degrees.abs())
}

/// The arcsine, in radians, of a sine that is not negative but may have been rounded past 1.
#[inline]
pub(crate) fn arcsine(sine: f64) -> f64 {
    if sine < SMALL { arcsine_of_small(sine) } else { libm::asin(sine.min(1.0)) }
}

/// The same for a sine that is [`SMALL`].
#[inline]
pub(crate) fn arcsine_of_small(sine: f64) -> f64 {
    let square = sine * sine;
    sine + sine * square * (1.0 / 6.0 + square * (3.0 / 40.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_the_platform_to_the_last_places() {
        for step in 0..=100_000 {
            let degrees = 90.0 * (f64::from(step) / 1e5).powi(4);
            let expected = degrees.to_radians().sin();
            assert!((sine(degrees) - expected).abs() <= 5e-16 * expected, "{degrees}");
            assert!((cosine(degrees) - degrees.to_radians().cos()).abs() <= 5e-16, "{degrees}");
            assert!((arcsine(expected) - expected.asin()).abs() <= 5e-16 * expected, "{degrees}");
        }
    }
}
