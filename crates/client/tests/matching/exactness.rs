//! Every kind of match is exact, however its rows were cut.

use std::f64::consts::TAU;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::{Config, RngSeed};
use skyweave_client::{
    Angle, Batch, Call, Cell, Find, Keep, Match, Position, Query, Radius, Region, Source,
    TilingPolicy,
};
use skyweave_reference::{Method, Question};

use crate::ask::{Ask, KEEPS, nearest, sources};
use crate::places::{TRAPS, at, degrees, position, radius_arcsec, walk};
use crate::stars::{Star, field, numbered, table};
use crate::store::{Store, claims, read};

/// Tiny cells, and margins on either side of once and twice the radius.
fn policy(radius_arcsec: f64) -> impl Strategy<Value = TilingPolicy> {
    let radii = select(&[0.0, 0.01, 0.999_999, 1.0, 1.0, 1.5, 1.999_999, 2.0, 2.0][..]);
    let margin = prop_oneof![
        8 => radii.prop_map(move |radii| (radii * radius_arcsec).min(3600.0)),
        1 => select(&[10.0, 3600.0][..]),
    ];
    let shallowest_order = prop_oneof![Just(0), 0..=29_u8];
    (select(&[2, 5, 20, 500_000][..]), shallowest_order, margin).prop_map(
        |(rows_per_cell, shallowest_order, margin)| TilingPolicy {
            rows_per_cell,
            shallowest_order,
            margin: Radius::from_arcsec(margin).unwrap(),
        },
    )
}

/// A radius, two catalogs, and three ways to cut them.
fn scene() -> impl Strategy<Value = (f64, [Vec<Star>; 2], Vec<TilingPolicy>)> {
    radius_arcsec().prop_flat_map(|arcsec| (Just(arcsec), field(arcsec), vec(policy(arcsec), 3)))
}

/// Every find with every keep, between two catalogs and within one.
fn every_kind(radius_arcsec: f64) -> impl Iterator<Item = Ask> {
    [Find::All, nearest(1), nearest(3), Find::Mutual].into_iter().flat_map(move |find| {
        KEEPS.into_iter().flat_map(move |keep| {
            [false, true].map(|is_self| Ask { is_self, ..Ask::new(radius_arcsec, find, keep) })
        })
    })
}

/// A region of each shape in turn, whose boundary runs through the stars around `centre`.
fn region(shape: usize, centre: Position, radius_arcsec: f64) -> Region {
    let arcsec = 2.0 * radius_arcsec + 1e-3;
    let (ra, dec) = degrees(centre);
    match shape % 4 {
        0 => Region::cone(centre, Angle::from_arcsec(radius_arcsec)),
        1 => Region::rectangle([ra, ra + 200.0], [(dec - arcsec / 3600.0).max(-90.0), 90.0]),
        2 => Region::polygon(&[0.0, 2.0, 4.0].map(|bearing| walk(centre, arcsec, bearing))),
        _ => {
            let order = (2e5 / arcsec).log2() as u8;
            Region::moc([Cell::containing(centre.key(), order).keys()])
        }
    }
    .unwrap()
}

/// Turns the sky about the axis through RA 0 on the equator.
fn rotated(stars: &[Star], radians: f64) -> Vec<Star> {
    let turn = |star: &Star| {
        let (ra, dec) = degrees(star.position);
        let ((y, x), (z, out)) = (ra.to_radians().sin_cos(), dec.to_radians().sin_cos());
        let (x, y, (sine, cosine)) = (out * x, out * y, radians.sin_cos());
        let (y, z) = (y * cosine - z * sine, y * sine + z * cosine);
        let position = at(y.atan2(x).to_degrees(), z.atan2(x.hypot(y)).to_degrees());
        Star { position, ..star.clone() }
    };
    stars.iter().map(turn).collect()
}

proptest! {
    #![proptest_config(Config {
        cases: 48,
        max_shrink_iters: 16,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    })]

    #[test]
    fn every_kind_of_match_of_stored_catalogs_is_exact((arcsec, [left, right], policies) in scene()) {
        let store = Store::with(policies[0], [&left, &right]);
        for ask in every_kind(arcsec) {
            ask.check(&store.sky, [&left, &right]);
        }
    }

    #[test]
    fn uploads_regions_and_conditions_are_exact(
        (arcsec, [left, right], policies) in scene(),
        choices in vec((any::<[bool; 2]>(), option::of(0..1000_usize), [option::of(4..6_i64), option::of(4..6_i64)]), 24),
    ) {
        let mut store = Store::with(policies[0], [&left, &right]);
        store.reopen(policies[1]);
        for (ask, (is_uploaded, shape, mag_below)) in every_kind(arcsec).zip(choices) {
            let region = shape.map(|shape| region(shape, left[shape / 4 % left.len()].position, arcsec));
            Ask { is_uploaded, region, mag_below, ..ask }.check(&store.sky, [&left, &right]);
        }
    }

    #[test]
    fn batches_cut_under_different_tilings_are_exact_at_every_version(
        (arcsec, [left, right], policies) in scene(),
    ) {
        let mut store = Store::new(policies[0]);
        let mut snapshots = Vec::new();
        for (third, policy) in policies.into_iter().enumerate() {
            store.reopen(policy);
            let [new_left, new_right] = [&left, &right].map(|all| &all[third * all.len() / 3..(third + 1) * all.len() / 3]);
            store.ingest("left", table(new_left));
            let version = store.ingest("right", table(new_right)).version;
            snapshots.push((version, [&left, &right].map(|all| &all[..(third + 1) * all.len() / 3])));
        }
        for (turn, ask) in every_kind(arcsec).enumerate() {
            let (version, catalogs) = snapshots[turn % 5 % 3];
            Ask { at: Some(version), ..ask }.check(&store.sky, catalogs);
        }
    }

    #[test]
    fn receipts_have_each_pair_once_and_never_change((arcsec, [left, right], policies) in scene()) {
        let mut store = Store::new(policies[0]);
        store.ingest("right", table(&right));
        let matches = ["right", "left"].map(|name| Match::all_pairs(name, Radius::from_arcsec(arcsec).unwrap()));
        let mut receipts = Vec::new();
        for (visit, policy) in left.chunks(left.len().div_ceil(3)).zip(policies) {
            store.reopen(policy);
            let batch = Batch { matches: matches.clone().into(), ..Batch::new("left", table(visit)) };
            receipts.push(store.sky.ingest(batch, Call::default())?);
        }
        store.ingest("right", table(&right));

        let (mut with_right, mut with_left) = (Vec::new(), Vec::new());
        for receipt in receipts {
            let again = store.sky.receipt("left", &receipt.key, Call::default())?.unwrap();
            for (index, all) in [&mut with_right, &mut with_left].into_iter().enumerate() {
                let [first, second] = [&receipt, &again].map(|receipt| {
                    let mut claims = claims(receipt.matches[index].batches.as_ref().unwrap());
                    claims.sort_by_cached_key(ToString::to_string);
                    claims
                });
                prop_assert_eq!(&first, &second);
                all.extend(first);
            }
        }
        // A receipt has the new row on the left, where a self-match has the smaller id.
        for claim in &mut with_left {
            let right_id = claim.right_id.as_mut().unwrap();
            if *right_id < claim.left_id {
                std::mem::swap(right_id, &mut claim.left_id);
            }
        }
        let (left, right) = (sources(&left), sources(&right));
        let between = Question { method: Method::BruteForce, ..Question::between(&left, &right, arcsec) };
        for report in [between.check(&with_right), Question { right: None, ..between }.check(&with_left)] {
            prop_assert!(report.is_correct(), "{report}");
        }
    }

    #[test]
    fn a_reported_separation_is_the_least_radius_that_finds_its_pair(
        (arcsec, [left, right], policies) in scene(),
    ) {
        let store = Store::with(policies[0], [&left, &right]);
        let ask = |arcsec| Ask::new(arcsec, Find::All, Keep::Matched).check(&store.sky, [&left, &right]);
        let pairs = ask(arcsec);
        for pair in pairs.iter().step_by(pairs.len() / 4 + 1) {
            let reported = pair.1.unwrap().1;
            prop_assert!(ask(reported).contains(pair));
            prop_assert!(reported == 0.0 || !ask(reported.next_down()).contains(pair));
        }
    }

    #[test]
    fn the_pairs_do_not_change_with_the_tiling_the_margin_or_a_rotation(
        (arcsec, [left, right], policies) in scene(), radians in 0.0..TAU,
    ) {
        // Rotating rounds, so the radius keeps clear of the pairs that were put at its very edge.
        let ask = Ask::new(0.987 * arcsec + 1e-6, Find::All, Keep::Left);
        let pairs = |policy, catalogs: [&[Star]; 2]| ask.rows(&Store::with(policy, catalogs).sky, catalogs);
        let first = pairs(policies[0], [&left, &right]);
        prop_assert_eq!(&first, &pairs(policies[1], [&left, &right]));
        let turned = pairs(policies[2], [&rotated(&left, radians), &rotated(&right, radians)]);
        let [first, turned] = [first, turned].map(|rows| {
            rows.into_iter().map(|(left, partner)| (left, partner.map(|(right, _)| right))).collect::<Vec<_>>()
        });
        prop_assert_eq!(first, turned);
    }

    #[test]
    fn a_search_has_each_row_of_its_region_once((arcsec, [left, _], policies) in scene()) {
        let store = Store::new(policies[0]);
        store.ingest("left", table(&left));
        for shape in 0..4 {
            let region = region(shape, left[0].position, arcsec);
            let inside = left.iter().filter(|star| region.contains(star.position.key(), star.position));
            let expected: Vec<_> = inside.map(|star| star.serial).collect();
            let query = Query { region: Some(region), ..Query::search(Source::Catalog("left".into())) };
            let batches = read(&store.sky.query(query, Vec::new(), Call::default())?);
            let serials = batches.iter().flat_map(|batch| batch["serial"].as_primitive::<Int64Type>().values());
            let mut found: Vec<_> = serials.copied().collect();
            found.sort_unstable();
            prop_assert_eq!(found, expected);
        }
    }

    #[test]
    fn a_rival_twice_the_radius_away_still_takes_a_mutual_partner(
        (arcsec, policy) in (0.1..3600.0).prop_flat_map(|arcsec| (Just(arcsec), policy(arcsec))),
        centre in position(),
    ) {
        // The rival is the nearer, and the row at the centre is often in another cell.
        for turn in 0..4 {
            let along = |radii: f64| walk(centre, radii * arcsec, 0.3 + f64::from(turn) * TAU / 4.0);
            let (left, right) = (numbered([centre, along(1.97)]), numbered([along(0.99)]));
            let store = Store::new(TilingPolicy { shallowest_order: 29, ..policy });
            store.ingest("left", table(&left));
            let ask = Ask { is_uploaded: [false, true], ..Ask::new(arcsec, Find::Mutual, Keep::Unmatched) };
            prop_assert_eq!(ask.check(&store.sky, [&left, &right]), [(0, None)]);
        }
    }
}

#[test]
fn the_cones_that_trap_other_libraries_lose_no_pair() {
    for (ra, dec, arcsec) in TRAPS {
        let arcsec = arcsec.min(3600.0);
        let rim = (0..720).map(|turn| {
            let share = if turn % 2 == 0 { 1.0 - 1e-7 } else { 1.0 + 1e-7 };
            walk(at(ra, dec), share * arcsec, f64::from(turn) * TAU / 720.0)
        });
        let (left, right) = (numbered([at(ra, dec)]), numbered(rim));
        for (shallowest_order, margin) in [(8, 0.0), (12, 1.0), (12, arcsec)] {
            let margin = Radius::from_arcsec(margin).unwrap();
            let policy = TilingPolicy { shallowest_order, margin, ..TilingPolicy::default() };
            let store = Store::with(policy, [&left, &right]);
            let ask = Ask::new(arcsec, Find::All, Keep::Matched);
            assert_eq!(ask.check(&store.sky, [&left, &right]).len(), 360);
        }
    }
}
