//! Who gets the next free core: the user who would be least ahead once their next job were done.
//!
//! This is fair queueing, with jobs for packets. In the long run, busy users get equal time. In the
//! short run a small job goes before a large one, whoever's they are, and its user pays afterwards.
//!
//! Some work cannot be cut into short turns. Once it has kept others waiting, it goes into **overtime**: it
//! goes on as a thread among threads, and its core is given to the next. No user has more under way
//! than there are cores, so long work holds up only its own user.

use std::collections::BTreeMap;
use std::time::Duration;

use skyweave_protocol::User;

/// No job counts as larger than this. So nobody gets further ahead of another who waits, and a
/// user's large jobs take turns.
const LARGE: Duration = Duration::from_secs(1);

/// Each time that every core has worked this long, half of what each job has had is forgotten.
const HALF_LIFE_FOR_JOBS: Duration = Duration::from_secs(16);

/// Work in overtime still holds its memory, so there is no more than this for each core.
const MOST_OVERTIME_PER_CORE: usize = 8;

/// Less than this is forgotten altogether.
const NEGLIGIBLE: Duration = Duration::from_millis(1);

/// Whose turn it would be.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Asker {
    /// Whose turns the work takes.
    pub user: User,
    /// Tells that user's queries and loads apart.
    pub job: u64,
    /// How long its plan says that it takes, on all nodes together. One that has had more than this
    /// here, or has no plan, is as large as what it has had.
    pub expected_time: Duration,
}

/// A place in the queue. Earlier ones are less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place(u64);

/// The queue for some cores. Each who waits leaves a `Bell`, by which to be told of their turn.
pub(crate) struct Turns<Bell> {
    cores: u32,
    /// How many turns have begun.
    begun: u64,
    /// Whose each core is, and how many turns had begun before.
    running: BTreeMap<Place, (User, u64)>,
    overtime: BTreeMap<Place, User>,
    last_place: Place,
    waiting: BTreeMap<Asker, BTreeMap<Place, Bell>>,
    /// How much more each user has had than one who comes now.
    leads: BTreeMap<User, Duration>,
    jobs: Tally,
}

impl<Bell> Turns<Bell> {
    pub(crate) fn new(cores: u32) -> Self {
        Self {
            cores,
            begun: 0,
            running: BTreeMap::new(),
            overtime: BTreeMap::new(),
            last_place: Place(0),
            waiting: BTreeMap::new(),
            leads: BTreeMap::new(),
            jobs: Tally::new(HALF_LIFE_FOR_JOBS * cores),
        }
    }

    pub(crate) fn join(&mut self, asker: &Asker, bell: Bell) -> Place {
        self.last_place.0 += 1;
        self.waiting.entry(asker.clone()).or_default().insert(self.last_place, bell);
        self.last_place
    }

    /// Gives a core to whoever is next, if there is one of each.
    pub(crate) fn call_next(&mut self) -> Option<Bell> {
        let cores = self.cores as usize;
        if self.running.len() >= cores {
            return None;
        }
        let mut under_way: BTreeMap<&User, usize> = BTreeMap::new();
        for user in self.running.values().map(|(user, _)| user).chain(self.overtime.values()) {
            *under_way.entry(user).or_default() += 1;
        }
        let may_begin = |asker: &Asker| under_way.get(&asker.user).is_none_or(|&own| own < cores);
        let claims = self.waiting.iter().filter(|(asker, _)| may_begin(asker));
        let claims = claims.filter_map(|(asker, places)| {
            let size = asker.expected_time.max(self.jobs.of(asker)).min(LARGE);
            let lead = self.leads.get(&asker.user).copied().unwrap_or_default();
            Some((lead + size, *places.keys().next()?, asker))
        });
        let (finish, place, asker) = claims.min()?;
        // Everybody who waits is at least this far ahead, so it no longer sets any of them apart.
        let common = finish.saturating_sub(LARGE);
        self.leads.values_mut().for_each(|lead| *lead = lead.saturating_sub(common));
        self.leads.retain(|_, lead| !lead.is_zero());
        self.running.insert(place, (asker.user.clone(), self.begun));
        self.begun += 1;
        self.remove(&asker.clone(), place)
    }

    /// How many turns have begun so far.
    pub(crate) fn begun(&self) -> u64 {
        self.begun
    }

    /// Frees the cores of whichever of the first `count` turns have not ended.
    pub(crate) fn begin_overtime(&mut self, count: u64) {
        let room = MOST_OVERTIME_PER_CORE * self.cores as usize - self.overtime.len();
        let overdue = self.running.extract_if(.., |_, (_, before)| *before < count).take(room);
        self.overtime.extend(overdue.map(|(place, (user, _))| (place, user)));
    }

    /// Gives up a place or, if its turn has come, the core on which it has `spent` so long.
    pub(crate) fn leave(&mut self, asker: &Asker, place: Place, spent: Duration) {
        if self.remove(asker, place).is_some() {
            return;
        }
        self.running.remove(&place);
        self.overtime.remove(&place);
        self.jobs.add(asker, spent);
        *self.leads.entry(asker.user.clone()).or_default() += spent;
        if self.running.is_empty() && self.waiting.is_empty() {
            self.leads.clear();
        }
    }

    fn remove(&mut self, asker: &Asker, place: Place) -> Option<Bell> {
        let places = self.waiting.get_mut(asker)?;
        let bell = places.remove(&place);
        if places.is_empty() {
            self.waiting.remove(asker);
        }
        bell
    }
}

/// How much each job has had lately.
struct Tally {
    spent: BTreeMap<Asker, Duration>,
    half_life: Duration,
    spent_since_fading: Duration,
}

impl Tally {
    fn new(half_life: Duration) -> Self {
        Self { spent: BTreeMap::new(), half_life, spent_since_fading: Duration::ZERO }
    }

    fn of(&self, job: &Asker) -> Duration {
        self.spent.get(job).copied().unwrap_or_default()
    }

    fn add(&mut self, job: &Asker, spent: Duration) {
        *self.spent.entry(job.clone()).or_default() += spent;
        self.spent_since_fading += spent;
        if self.spent_since_fading >= self.half_life {
            self.spent_since_fading = Duration::ZERO;
            self.spent.values_mut().for_each(|spent| *spent /= 2);
            self.spent.retain(|_, spent| *spent >= NEGLIGIBLE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One core, and requests that each take so many milliseconds.
    struct Scene {
        turns: Turns<usize>,
        requests: Vec<(Asker, Place, u64)>,
    }

    impl Scene {
        fn new() -> Self {
            Self { turns: Turns::new(1), requests: Vec::new() }
        }

        /// For a job that has no plan.
        fn ask(&mut self, user: &str, job: u64, count: usize, each_ms: u64) {
            self.plan(user, job, 0, count, each_ms);
        }

        fn plan(&mut self, user: &str, job: u64, expected_ms: u64, count: usize, each_ms: u64) {
            let expected_time = Duration::from_millis(expected_ms);
            for _ in 0..count {
                let asker = Asker { user: user.into(), job, expected_time };
                let place = self.turns.join(&asker, self.requests.len());
                self.requests.push((asker, place, each_ms));
            }
        }

        /// The users and jobs of the next requests to be served.
        fn serve(&mut self, count: usize) -> String {
            let mut served = Vec::new();
            while served.len() < count
                && let Some(next) = self.turns.call_next()
            {
                assert_eq!(self.turns.call_next(), None, "there is one core");
                let (asker @ Asker { user, job, .. }, place, ms) = &self.requests[next];
                self.turns.leave(asker, *place, Duration::from_millis(*ms));
                served.push(format!("{user}{job}"));
            }
            served.join(" ")
        }
    }

    #[test]
    fn five_hundred_requests_of_one_user_delay_another_by_one() {
        let mut scene = Scene::new();
        (0..500).for_each(|job| scene.ask("a", job, 1, 50));
        scene.serve(1);
        scene.ask("b", 0, 3, 10);
        assert_eq!(scene.serve(4), "b0 b0 b0 a1");
    }

    #[test]
    fn users_share_time_and_not_requests() {
        let mut scene = Scene::new();
        scene.ask("a", 0, 100, 90);
        scene.ask("b", 0, 1000, 10);
        assert!((45..=55).contains(&scene.serve(500).matches('a').count()));
    }

    #[test]
    fn an_hour_of_having_the_core_alone_is_forgotten_in_seconds() {
        let mut scene = Scene::new();
        scene.ask("a", 0, 36_100, 100);
        scene.serve(36_000);
        scene.ask("b", 0, 100, 100);
        assert!(scene.serve(30).contains('a'));
    }

    #[test]
    fn a_small_job_does_not_wait_for_its_users_huge_one() {
        let mut scene = Scene::new();
        scene.ask("a", 1, 100, 10);
        scene.serve(10);
        scene.ask("a", 2, 2, 10);
        assert_eq!(scene.serve(5), "a2 a2 a1 a1 a1");
    }

    #[test]
    fn a_small_job_does_not_wait_for_others_to_catch_up_with_its_user() {
        let mut scene = Scene::new();
        scene.plan("a", 1, 5000, 9, 200);
        scene.plan("b", 1, 5000, 9, 60);
        assert_eq!(scene.serve(2), "a1 b1");
        scene.ask("a", 2, 2, 10);
        assert_eq!(scene.serve(3), "a2 a2 b1");
    }

    #[test]
    fn a_flood_of_small_jobs_gets_no_more_than_its_share() {
        let mut scene = Scene::new();
        (0..1000).for_each(|job| scene.plan("a", job, 10, 1, 10));
        scene.plan("b", 0, 10_000, 1000, 10);
        assert!(scene.serve(101).contains('b'), "it is never more than a second ahead");
        assert!((245..=255).contains(&scene.serve(500).matches('a').count()));
    }

    #[test]
    fn a_job_that_is_nearly_done_does_not_wait_for_each_larger_one_to_have_had_as_much() {
        let mut scene = Scene::new();
        scene.plan("a", 0, 200, 6, 20);
        scene.serve(4);
        (1..50).for_each(|job| scene.plan("a", job, 600, 3, 20));
        assert_eq!(scene.serve(3), "a0 a0 a1");
    }

    #[test]
    fn a_job_that_outgrows_its_plan_gives_way() {
        let mut scene = Scene::new();
        scene.plan("a", 0, 1, 100, 20);
        scene.plan("a", 1, 30, 1, 30);
        assert_eq!(scene.serve(4), "a0 a0 a1 a0");
    }

    #[test]
    fn a_users_large_jobs_take_turns() {
        let mut scene = Scene::new();
        scene.plan("a", 0, 90_000, 1, 10);
        scene.plan("a", 1, 60_000, 2, 10);
        assert_eq!(scene.serve(3), "a0 a1 a1");
    }

    #[test]
    fn a_lead_is_forgotten_when_nobody_waits() {
        let mut scene = Scene::new();
        (0..200).for_each(|job| scene.plan("a", job, 10, 1, 10));
        scene.serve(200);
        scene.plan("b", 0, 100, 10, 10);
        scene.plan("a", 0, 10, 1, 10);
        assert_eq!(scene.serve(1), "a0");
    }

    #[test]
    fn long_work_in_overtime_holds_up_only_its_own_user() {
        let mut scene = Scene::new();
        scene.ask("a", 0, 2, 10);
        assert_eq!(scene.turns.call_next(), Some(0));
        scene.ask("b", 0, 2, 10);
        scene.turns.begin_overtime(0);
        assert_eq!(scene.serve(9), "");
        scene.turns.begin_overtime(1);
        assert_eq!(scene.serve(9), "b0 b0");
        scene.turns.leave(&scene.requests[0].0, scene.requests[0].1, Duration::ZERO);
        assert_eq!(scene.serve(9), "a0");
    }

    #[test]
    fn only_so_much_work_goes_into_overtime() {
        let mut scene = Scene::new();
        (0..100).for_each(|user| scene.ask(&user.to_string(), 0, 1, 10));
        let begun = std::iter::from_fn(|| {
            scene.turns.begin_overtime(u64::MAX);
            scene.turns.call_next()
        });
        assert_eq!(begun.count(), MOST_OVERTIME_PER_CORE + 1);
    }

    #[test]
    fn a_request_that_has_left_takes_no_turn_and_frees_no_core() {
        let mut scene = Scene::new();
        (0..3).for_each(|job| scene.ask("a", job, 1, 10));
        scene.turns.leave(&scene.requests[1].0, scene.requests[1].1, Duration::ZERO);
        assert_eq!(scene.serve(3), "a0 a2");
    }
}
