//! The figures of the sky and the night, measured with the reference matcher's geometry.

mod night;
mod sky;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{Float64Type, Int64Type};
use skyweave_reference::{Find, Question, Region, Source};
use skyweave_synth::Cone;

const GALACTIC_CENTRE_DEG: (f64, f64) = (266.405, -28.936);
const GALACTIC_POLE_DEG: (f64, f64) = (192.859, 27.128);

#[cfg(test)]
fn cone((ra_deg, dec_deg): (f64, f64), radius_deg: f64) -> Cone {
    Cone::new(ra_deg, dec_deg, radius_deg).unwrap()
}

fn sources(batches: impl IntoIterator<Item = RecordBatch>) -> Vec<Source> {
    let mut sources = Vec::new();
    for batch in batches {
        let id = batch["id"].as_primitive::<Int64Type>();
        let [ra, dec] = ["ra", "dec"].map(|name| batch[name].as_primitive::<Float64Type>());
        let source = |row| Source::new(id.value(row), ra.value(row), dec.value(row));
        sources.extend((0..batch.num_rows()).map(source));
    }
    sources
}

fn cut(rows: &[Source], cone: Cone) -> Vec<Source> {
    let region = Region::Cone { centre_deg: cone.centre_deg(), radius_deg: cone.radius_deg() };
    rows.iter().filter(|row| region.contains(row.ra_deg, row.dec_deg)).cloned().collect()
}

/// The share of `left` that has a partner within five sigmas, and their scatter along one axis.
fn share_and_sigma_arcsec(left: &[Source], right: &[Source], sigma_arcsec: f64) -> (f64, f64) {
    let question = Question::between(left, right, 5.0 * sigma_arcsec);
    let pairs = Question { find: Find::Nearest(1), ..question }.answer();
    let squares: f64 = pairs.iter().filter_map(|pair| pair.sep_arcsec).map(|sep| sep * sep).sum();
    (pairs.len() as f64 / left.len() as f64, (squares / pairs.len() as f64 / 2.0).sqrt())
}

/// A checksum of every value in a batch.
fn fingerprint(batch: &RecordBatch) -> u64 {
    let bytes = batch.columns().iter().flat_map(|column| column.to_data().buffers()[0].to_vec());
    bytes.fold(0, |sum: u64, byte| sum.wrapping_mul(1_000_003).wrapping_add(byte.into()))
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, share: f64) {
    assert!((actual / expected - 1.0).abs() <= share, "{actual} is not near {expected}");
}
