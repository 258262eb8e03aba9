//! Plans for clusters that are large enough to have pods.

use skyweave_ledger::Change;

use super::*;

fn cells() -> impl Iterator<Item = Cell> {
    (0..12_288).map(|index| Cell::new(5, index).unwrap())
}

fn bytes(cell: Cell) -> u64 {
    if (cell.index() / 4).is_multiple_of(7) { 40_000 } else { 1000 }
}

fn loaded(racks: &[usize]) -> Scene {
    let mut scene = Scene::in_racks(racks.iter().zip(0..).flat_map(|(&size, of)| vec![of; size]));
    // The announcement is too small to pass for a load that is still under way.
    scene.apply(Entry::Place(cells().map(|of| (of, bytes(of) / 4)).collect()));
    for size in [1000, 40_000] {
        scene.commit(cells().filter(|&cell| bytes(cell) == size), size);
    }
    scene
}

impl Scene {
    /// Rearranges until there is nothing more to do, which must come soon.
    fn settle(&mut self) {
        for _ in 0..20 {
            let decisions = rearrange(self, Mood::Calm);
            if decisions.is_empty() {
                return assert!(self.own().all(|nodes| self.state.members.is_safe(nodes)));
            }
            decisions.into_iter().for_each(|decision| self.apply(Entry::decide(0, decision)));
        }
        panic!("cells never stop moving");
    }

    fn own(&self) -> impl Iterator<Item = &Nodes> {
        cells().map(|cell| self.state.placement.nodes(cell).unwrap())
    }

    fn fullest_over_mean(&self) -> f64 {
        let mut weights = Weights::default();
        weights.catch_up(&self.state, &self.upkeep);
        let fill = board::Board::new(self, &weights).fill;
        let all = || self.state.members.serving().map(|node| fill.of(node));
        (all().max().unwrap() * all().count() as u64) as f64 / all().sum::<u64>() as f64
    }

    fn cells_across_pods(&self) -> usize {
        self.own().filter(|nodes| !self.state.members.pods().hold_together(nodes)).count()
    }
}

#[test]
fn cells_end_up_even_and_each_in_one_pod_as_a_cluster_grows_and_drains() {
    let mut scene = loaded(&[7; 5]);
    for joining in [6, 1, 19, 40] {
        scene.join((0..joining).map(|node| node % 6));
        scene.settle();
        assert!(scene.fullest_over_mean() < 1.2 && scene.cells_across_pods() == 0, "{joining}");
    }
    for leaving in [0..3, 3..30, 60..85] {
        for node in leaving {
            scene.apply(Entry::change(Change::Drain(node.to_string()), Version(0)));
        }
        scene.settle();
        assert!(scene.fullest_over_mean() < 1.2 && scene.cells_across_pods() == 0);
    }
}

#[test]
fn even_bytes_come_before_pods_when_racks_do_not_divide_evenly() {
    let mut scene = loaded(&[22, 22, 17]);
    assert!(scene.fullest_over_mean() > 1.25);
    scene.settle();
    assert!(scene.fullest_over_mean() < 1.25 && scene.cells_across_pods() < 12_288 / 10);
}

#[test]
fn a_lost_node_is_stood_in_for_within_its_pod() {
    let mut scene = loaded(&[12; 5]);
    scene.silence(&[0], 200);
    let (mends, pods) = (repair(&scene), scene.state.members.pods());
    assert!(!mends.is_empty() && mends.iter().all(|mend| pods.hold_together(&mend.wanted)));
}
