//! The names of what has been dropped or given up are forgotten in the end, and no attempt gains by it.

use super::*;

const MANY: usize = 40_000;

impl Cluster {
    /// Begins a load, and ends it by a drop or a retraction.
    fn come_and_go(&mut self, catalog: &str, key: &str, is_dropped: bool) -> Entry {
        let part = Some(Part { index: 0, count: 2 });
        let (catalog, segments) = (catalog.to_owned(), Vec::new());
        let commit = Sent { catalog: catalog.clone(), part, segments, ..self.staged(key) };
        self.apply(alone(commit)).unwrap();
        let end = match is_dropped {
            true => Change::Drop(catalog),
            false => Change::Retract { catalog, key: key.into() },
        };
        let end = Entry::change(end, self.0.version());
        self.apply(end.clone()).unwrap();
        end
    }
}

#[test]
fn old_names_and_keys_are_forgotten_and_attempts_from_before_their_end_stay_void() {
    for is_dropped in [true, false] {
        let mut cluster = Cluster::new();
        let lingering = alone(cluster.staged("forgotten"));
        let end = cluster.come_and_go("stars", "forgotten", is_dropped);
        let remembers = |cluster: &Cluster| {
            let checkpoint = Checkpoint::of(&cluster.0).unwrap().state;
            checkpoint.windows(5).any(|bytes| bytes == b"stars")
        };
        assert!(remembers(&cluster));
        let mut recent = cluster.staged("recent");
        for number in 0..MANY {
            if number == MANY - 10_000 {
                recent = cluster.staged("recent");
            }
            cluster.come_and_go(&format!("scratch{number}"), "load", is_dropped);
        }
        assert!(!remembers(&cluster));
        cluster.0 = postcard::from_bytes(&postcard::to_stdvec(&cluster.0).unwrap()).unwrap();
        assert!(cluster.apply(lingering).is_err_and(|refusal| refusal.is_overtaken()));
        assert!(cluster.apply(end).is_err_and(|refusal| refusal.is_overtaken()));
        cluster.apply(alone(recent)).unwrap();
    }
}
