//! Crowds with some 10^11 candidates. A match that enumerated them would never finish.

use std::iter::repeat_n;

use skyweave_client::{Call, Find, Keep, Position, TilingPolicy};

use crate::ask::{Ask, nearest};
use crate::places::{at, walk};
use crate::stars::{Star, disc, numbered};
use crate::store::{Row, Store};

const ROWS: u32 = 300_000;

struct Crowds {
    store: Store,
    left: Vec<Star>,
    right: Vec<Star>,
}

impl Crowds {
    fn new(left: impl Iterator<Item = Position>, right: impl Iterator<Item = Position>) -> Self {
        let (left, right) = (numbered(left), numbered(right));
        let store = Store::with(TilingPolicy::default(), [&left, &right]);
        for catalog in store.sky.catalogs(Call::default()).unwrap() {
            assert!(catalog.margin_rows <= 3 * catalog.rows, "{catalog:?}");
        }
        Self { store, left, right }
    }

    fn rows(&self, ask: &Ask) -> Vec<Row> {
        ask.rows(&self.store.sky, [&self.left, &self.right])
    }

    /// Checks the pairs of the answer, where `partners` are those of each left row.
    fn expect(&self, ask: &Ask, partners: impl Fn(i64) -> Vec<i64>) {
        let found = self.rows(ask).into_iter().map(|(left, partner)| (left, partner.unwrap().0));
        let of_row = |left| partners(left).into_iter().map(move |right| (left, right));
        assert!(found.eq((0..ROWS.into()).flat_map(of_row)), "{ask:?}");
    }

    /// Checks what must hold when every right row is equally near every left row.
    fn expect_ties_to_go_to_the_smallest_ids(&self, arcsec: f64) {
        let ask = |find| Ask::new(arcsec, find, Keep::Matched);
        self.expect(&ask(nearest(2)), |_| vec![0, 1]);
        self.expect(&ask(Find::Mutual), |left| if left == 0 { vec![0] } else { Vec::new() });
        self.expect(&Ask { is_self: true, ..ask(nearest(1)) }, |left| vec![(left == 0).into()]);
        assert_eq!(self.rows(&Ask::new(arcsec, Find::All, Keep::Unmatched)), []);
    }
}

fn pile(position: Position) -> impl Iterator<Item = Position> {
    repeat_n(position, ROWS as usize)
}

#[test]
fn two_piles_on_the_corner_of_four_faces() {
    Crowds::new(pile(at(45.0, 0.0)), pile(at(45.0, 0.0)))
        .expect_ties_to_go_to_the_smallest_ids(1.0);
}

#[test]
fn two_piles_at_a_pole_with_every_ra() {
    let pole = || (0..ROWS).map(|row| at(f64::from(row) * 0.77, 90.0));
    Crowds::new(pole(), pole()).expect_ties_to_go_to_the_smallest_ids(0.0);
}

#[test]
fn two_piles_just_out_of_reach() {
    let (here, there) = (at(10.0, 20.0), walk(at(10.0, 20.0), 1.0, 1.0));
    let (crowds, apart) = (Crowds::new(pile(here), pile(there)), here.separation(there).arcsec());
    for find in [Find::All, nearest(3), Find::Mutual] {
        let rows = crowds.rows(&Ask::new(apart.next_down(), find, Keep::Left));
        assert!(rows.into_iter().eq((0..ROWS.into()).map(|left| (left, None))), "{find:?}");
    }
    crowds.expect_ties_to_go_to_the_smallest_ids(apart);
}

#[test]
fn a_crowd_within_a_milliarcsecond() {
    let crowd = || disc(at(0.0, -30.0), 5e-4, ROWS);
    let crowds = Crowds::new(crowd(), crowd());
    for (arcsec, find) in [(1.0, nearest(1)), (1.0, Find::Mutual), (1e-7, Find::All)] {
        crowds.expect(&Ask::new(arcsec, find, Keep::Left), |left| vec![left]);
    }
}

#[test]
fn two_crowds_far_apart_within_a_wide_radius() {
    // The first row of each stands out towards the other crowd, and so is everybody's nearest.
    let along = |arcsec| walk(at(200.0, 50.0), arcsec, 0.7);
    let crowd =
        |scout, centre| [along(scout)].into_iter().chain(disc(along(centre), 1.0, ROWS - 1));
    let crowds = Crowds::new(crowd(1.02, 0.0), crowd(98.98, 100.0));
    let ask = |find| Ask::new(3600.0, find, Keep::Matched);
    crowds.expect(&ask(nearest(1)), |_| vec![0]);
    crowds.expect(&ask(Find::Mutual), |left| if left == 0 { vec![0] } else { Vec::new() });
    assert_eq!(crowds.rows(&Ask::new(3600.0, Find::All, Keep::Unmatched)), []);
}

#[test]
fn a_pile_at_the_centre_of_a_ring() {
    let ring = (0..ROWS).map(|row| at(f64::from(row) * 360.0 / f64::from(ROWS), 89.9995));
    let crowds = Crowds::new(pile(at(0.0, 90.0)), ring);
    crowds.expect(&Ask::new(2.0, nearest(1), Keep::Matched), |_| vec![0]);
}
