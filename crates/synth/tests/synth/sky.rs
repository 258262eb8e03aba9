//! The catalogs have the promised figures, and the same rows however they are made.

use arrow::compute::concat_batches;
use skyweave_synth::Catalog::{Infrared, Optical};
use skyweave_synth::{BATCH_ROWS, Sky, schema};

use super::*;

#[test]
fn the_totals_follow_the_scale() {
    for scale in [1.0, 0.1, 1e-5] {
        let sky = Sky::new(1, scale).unwrap();
        assert_near(sky.whole(Optical).candidates() as f64, 2e9 * scale, 0.02);
        assert_near(sky.whole(Infrared).candidates() as f64, 7e8 * scale, 0.02);
    }
}

#[test]
fn the_density_integrates_to_the_total() {
    let (sky, points) = (Sky::new(1, 0.5).unwrap(), 200_000);
    let spiral = (0..points).map(|point| {
        let sin_dec = (2.0 * f64::from(point) + 1.0) / f64::from(points) - 1.0;
        sky.rows_per_deg2(Infrared, f64::from(point) * 137.507_764, sin_dec.asin().to_degrees())
    });
    let integral = spiral.sum::<f64>() / f64::from(points) * 41_253.0;
    assert_near(integral, sky.whole(Infrared).candidates() as f64, 0.005);
}

#[test]
fn patches_run_from_five_thousand_to_five_million_rows_a_square_degree() {
    let sky = Sky::new(2, 1.0).unwrap();
    for (centre, radius_deg, per_deg2) in
        [(GALACTIC_POLE_DEG, 1.5, 5e3), (GALACTIC_CENTRE_DEG, 0.05, 5e6)]
    {
        let patch = cone(centre, radius_deg);
        let rows = sources(sky.patch(Optical, patch).batches()).len();
        assert_near(rows as f64 / patch.area_deg2(), per_deg2, 0.02);
        assert_near(sky.rows_per_deg2(Optical, centre.0, centre.1), per_deg2, 0.01);
    }
}

#[test]
fn a_cluster_stands_out_from_a_sparse_sky() {
    let sky = Sky::new(2, 1.0).unwrap();
    let density = |(ra_deg, dec_deg)| sky.rows_per_deg2(Optical, ra_deg, dec_deg);
    let grid = (0..600 * 600).map(|at| (f64::from(at % 600), f64::from(at / 600)));
    let near_pole = grid.map(|(east, north)| (160.0 + east / 10.0, north / 10.0));
    let peak = near_pole.max_by(|&a, &b| density(a).total_cmp(&density(b))).unwrap();
    assert!(density(peak) > 2e5 && density((peak.0, peak.1 + 1.0)) < 1e4);
    let core = cone(peak, 0.02);
    let rows = sources(sky.patch(Optical, core).batches()).len();
    assert_near(rows as f64 / core.area_deg2(), density(peak), 0.2);
}

#[test]
fn seven_infrared_rows_in_ten_are_counterparts() {
    for (scale, centre, radius_deg) in [(1.0, (0.0, 90.0), 1.5), (1e-4, (0.0, 0.0), 180.0)] {
        let (sky, patch) = (Sky::new(3, scale).unwrap(), cone(centre, radius_deg));
        let [infrared, optical] =
            [Infrared, Optical].map(|catalog| sources(sky.patch(catalog, patch).batches()));
        let (share, sigma_arcsec) = share_and_sigma_arcsec(&infrared, &optical, 0.3);
        assert_near(share, 0.7, 0.02);
        assert_near(sigma_arcsec, 0.3, 0.03);
    }
}

#[test]
fn equal_parts_make_up_the_whole() {
    let selection = Sky::new(4, 2e-4).unwrap().whole(Infrared);
    let batches: Vec<_> = selection.batches().collect();
    assert!(batches.iter().all(|batch| batch.num_rows() <= BATCH_ROWS));
    let parts: Vec<_> = (0..401).flat_map(|index| selection.part(index, 401).unwrap()).collect();
    let share = selection.candidates() as usize / 401;
    assert!(parts.iter().all(|part| (share..=share + 1).contains(&part.num_rows())));
    let join = |batches| concat_batches(&schema(), batches).unwrap();
    assert!(join(&parts) == join(&batches));
}

#[test]
fn ids_are_unique_and_positions_in_range() {
    let sky = Sky::new(4, 1e-4).unwrap();
    let rows = [Optical, Infrared].map(|catalog| sources(sky.whole(catalog).batches())).concat();
    assert!(rows.is_sorted_by(|a, b| a.id < b.id));
    assert!(rows.iter().all(|row| (0.0..360.0).contains(&row.ra_deg) && row.dec_deg.abs() <= 90.0));
}

#[test]
fn a_patch_is_the_same_cone_cut_from_the_whole_sky() {
    let sky = Sky::new(5, 5e-4).unwrap();
    for catalog in [Optical, Infrared] {
        let whole = sources(sky.whole(catalog).batches());
        for (centre, radius_deg) in
            [((0.0, 90.0), 5.0), ((10.0, -88.0), 6.0), ((359.0, 0.0), 9.0), ((266.0, -29.0), 0.7)]
        {
            let patch = cone(centre, radius_deg);
            let rows = sources(sky.patch(catalog, patch).batches());
            assert!(!rows.is_empty() && rows == cut(&whole, patch), "{patch:?}");
        }
    }
}

#[test]
fn a_patch_has_the_counterparts_that_scatter_in_from_another_tile() {
    // The equator is an edge of every tile that touches it.
    let (sky, centre) = (Sky::new(5, 1.0).unwrap(), (282.5, 0.0));
    let around = sources(sky.patch(Infrared, cone(centre, 0.2)).batches());
    let on_edge = around.iter().filter(|row| row.dec_deg.abs() < 0.3 / 3600.0);
    assert!(on_edge.clone().count() > 5);
    for row in on_edge {
        let pinhole = cone((row.ra_deg, row.dec_deg), 1e-7);
        assert_eq!(sources(sky.patch(Infrared, pinhole).batches()), std::slice::from_ref(row));
    }
}

#[test]
fn a_thinner_sky_has_some_of_the_same_rows_and_another_seed_none() {
    let patch = cone(GALACTIC_POLE_DEG, 0.5);
    let rows =
        |seed, scale| sources(Sky::new(seed, scale).unwrap().patch(Optical, patch).batches());
    let full = rows(6, 1.0);
    assert!(rows(6, 0.1).iter().all(|row| full.contains(row)));
    assert!(!rows(7, 0.1).iter().any(|row| full.contains(row)));
}

#[test]
fn the_bits_of_a_sky_never_change() {
    let sky = Sky::new(1, 1e-5).unwrap();
    let first = |catalog| fingerprint(&sky.whole(catalog).batches().next().unwrap());
    assert_eq!([first(Optical), first(Infrared)], [17149373723085734419, 3464185033951518545]);
}

#[test]
fn impossible_settings_are_refused() {
    assert!([0.0, 1.5, f64::NAN].iter().all(|&scale| Sky::new(1, scale).is_err()));
    assert!(Cone::new(0.0, 91.0, 1.0).is_err() && Cone::new(0.0, 0.0, f64::NAN).is_err());
    assert!(Sky::new(1, 1.0).unwrap().whole(Optical).part(3, 3).is_err());
}
