//! A night has the promised schedule, and its detections are of its sky.

use std::collections::HashSet;
use std::time::Duration;

use skyweave_reference::separation_arcsec;
use skyweave_synth::Catalog::Optical;
use skyweave_synth::{Night, Pointing, Sky, Visit};

use super::*;

#[cfg(test)]
fn night(seed: u64, scale: f64, number: u16) -> Night {
    Night::new(Sky::new(seed, scale).unwrap(), number)
}

fn runs(visits: &[Visit], pointing: Pointing) -> Vec<&[Visit]> {
    let all = visits.chunk_by(|a, b| a.pointing == b.pointing);
    all.filter(|run| run[0].pointing == pointing).collect()
}

#[test]
fn every_night_has_the_same_sizes_and_pace() {
    for seed in 0..5 {
        let visits = night(seed, 1.0, 3).visits().unwrap();
        let mut rows: Vec<f64> = visits.iter().map(|visit| visit.rows as f64).collect();
        rows.sort_by(f64::total_cmp);
        assert_eq!(rows.len(), 1000);
        assert_near(rows.iter().sum(), 40e6, 0.01);
        for (rank, expected) in [(499, 14e3), (989, 250e3), (999, 400e3)] {
            assert_near(rows[rank], expected, 0.03);
        }
        for (index, visit) in (0..).zip(&visits) {
            assert_eq!(visit.send_offset, Duration::from_millis(36 * index));
            assert_near(visit.field.area_deg2(), 10.0, 0.001);
        }
    }
}

#[test]
fn three_runs_stare_at_a_sparse_field_and_one_crosses_the_bulge() {
    for (seed, visit_count) in (0..30).zip([100, 1000, 10_000].into_iter().cycle()) {
        let night = Night { visit_count, ..night(seed, 1.0, 0) };
        let visits = night.visits().unwrap();
        let density = |visit: &Visit| {
            let (ra_deg, dec_deg) = visit.field.centre_deg();
            night.sky.rows_per_deg2(Optical, ra_deg, dec_deg)
        };
        let [sparse, bulge] = [Pointing::SparseRun, Pointing::BulgeRun].map(|of| runs(&visits, of));
        let lengths: Vec<_> = sparse.iter().chain(&bulge).map(|run| run.len()).collect();
        assert_eq!(lengths, [6, 6, 6, 12].map(|percent| visits.len() * percent / 100));
        assert!(sparse.concat().iter().all(|visit| visit.field == sparse[0][0].field));
        assert!(density(&sparse[0][0]) < 8e3);
        assert!(bulge[0].iter().all(|visit| density(visit) > 5e5 && visit.rows > 50_000));
    }
}

#[test]
fn nine_detections_in_ten_are_of_different_optical_sources() {
    let night = night(1, 1.0, 0);
    let visits = night.visits().unwrap();
    let visit = &runs(&visits, Pointing::SparseRun)[0][0];
    let detections = sources([visit.detections()]);
    let optical = sources(night.sky.patch(Optical, visit.field).batches());
    let (share, sigma_arcsec) = share_and_sigma_arcsec(&detections, &optical, 0.1);
    assert_near(share, 0.9, 0.015);
    assert_near(sigma_arcsec, 0.1, 0.02);
    assert!(Question::within(&detections, 0.5).answer().len() < 5);
}

#[test]
fn the_largest_visit_fills_its_field() {
    let visits = night(1, 1.0, 0).visits().unwrap();
    let visit = visits.iter().max_by_key(|visit| visit.rows).unwrap();
    let (detections, centre) = (sources([visit.detections()]), visit.field.centre_deg());
    let within = |radius_deg| cut(&detections, cone(centre, radius_deg)).len();
    assert_eq!(within(visit.field.radius_deg() + 0.9 / 3600.0), visit.rows);
    assert_near(within(visit.field.radius_deg() / 2.0) as f64, visit.rows as f64 / 4.0, 0.15);
}

#[test]
fn keys_and_ids_are_unique_across_nights_even_when_fields_are_empty() {
    let nights = (0..3).map(|number| Night { visit_count: 50, ..night(1, 1e-6, number) });
    let visits: Vec<_> = nights
        .flat_map(|night| Night { detection_scale: 1e-3, ..night }.visits().unwrap())
        .collect();
    assert_eq!(visits.iter().map(|visit| &visit.key).collect::<HashSet<_>>().len(), 150);
    let ids: HashSet<_> =
        sources(visits.iter().map(Visit::detections)).into_iter().map(|row| row.id).collect();
    assert_eq!(ids.len(), visits.iter().map(|visit| visit.rows).sum::<usize>());
    assert_near(ids.len() as f64, 150.0 * 40.0, 0.05);
}

#[test]
fn a_night_confined_to_a_patch_detects_that_patch() {
    for radius_deg in [0.3, 2.5] {
        let patch = cone(GALACTIC_POLE_DEG, radius_deg);
        let night = Night { visit_count: 10, patch: Some(patch), ..night(2, 1.0, 0) };
        let visits = night.visits().unwrap();
        for Visit { field, .. } in &visits {
            let offset_deg = separation_arcsec(field.centre_deg(), GALACTIC_POLE_DEG) / 3600.0;
            assert!(offset_deg + field.radius_deg() < radius_deg + 1e-9);
        }
        let detections = sources(visits.iter().map(Visit::detections));
        assert_near(detections.len() as f64, 40e3 * patch.area_deg2().min(10.0), 0.1);
        let optical = sources(night.sky.patch(Optical, patch).batches());
        assert_near(share_and_sigma_arcsec(&detections, &optical, 0.1).0, 0.9, 0.015);
    }
}

#[test]
fn the_bits_of_a_visit_never_change() {
    assert_eq!(
        fingerprint(&night(1, 0.01, 2).visits().unwrap()[500].detections()),
        4459711424295892216
    );
}

#[test]
fn impossible_settings_are_refused() {
    assert!(Night { visit_count: 0, ..night(1, 1.0, 0) }.visits().is_err());
    assert!(Night { detection_scale: f64::NAN, ..night(1, 1.0, 0) }.visits().is_err());
}

#[test]
fn no_field_is_visited_on_two_nights() {
    let fields = |number| {
        let visits = Night::new(Sky::new(7, 1.0).unwrap(), number).visits().unwrap();
        visits.into_iter().map(|visit| visit.field).collect::<Vec<_>>()
    };
    let (first, second) = (fields(3), fields(4));
    assert!(first.iter().all(|field| !second.contains(field)));
}
