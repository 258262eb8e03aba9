//! Letting batches in only as fast as the slowest stage finishes them.
//!
//! A batch holds places from before its rows are read until its last pair has left. So however far
//! behind the cluster is, the same amount of work is under way, and no stage has a long queue. The
//! rest waits here, where it costs nothing, or better still in its sender, whom each receipt tells
//! [how many to send](Admitted::widening). See journal/0810-one-admission.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_protocol::{Field, Hints, Line, Priority, TIME_TO_STORE, widening};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::WAIT_FOR_A_TURN;
use crate::view::load::{Backlogs, FULL};

/// A batch takes one place, and one more for each time this. So many bytes cost about as much to
/// move and store as the calls and the receipt of a batch do.
const BYTES_PER_PLACE: u64 = 128 << 10;

/// No batch takes more than this part of all the places. Large ones also wait for memory to sort in.
const LARGEST_PART: usize = 32;

/// A user's batches may wait for so many times all the places. Any more are refused at once.
const LONGEST_LINE: usize = 3;

/// A batch that waits for longer is refused, whatever its sender asks.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// A sender who is refused is told to pause for no longer than this.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// A backlog needs a longer line, in which its fields are sorted out. If its senders sent it a few
/// batches at a time, they would drift apart, and its groups would be small.
const TIME_TO_STORE_A_BACKLOG: Duration = Duration::from_secs(4);

/// While a user has a backlog waiting, so many of their live batches may go for each one of it.
const LIVE_PER_BACKLOG: usize = 2;

/// Beyond that, they may hold only this part of the places.
const LEAST_LIVE_PART: usize = 64;

/// The places for batches, and those who wait for them.
pub(crate) struct Admission(Arc<Mutex<Books>>);

struct Books {
    /// Of each pool.
    size: usize,
    /// For each priority, so that loads and backlogs never take the places of live visits.
    pools: [Pool; 2],
    arrivals: u64,
    /// Whether the threads of live batches leave little for the low ones.
    is_full: bool,
}

struct Pool {
    free: usize,
    /// Those who hold places or wait for some.
    users: BTreeMap<Arc<str>, Account>,
}

struct Account {
    held: usize,
    /// The places that the batches in the line are waiting for.
    wanted: usize,
    line: Line<Waiter>,
    /// How many of all its batches are a backlog's.
    backlog: usize,
    /// The sum of the [weights](Admitted::weight) of all its batches.
    weights: f64,
    /// In the low pool, how many places the user's live batches may yet take ahead of this line.
    passes: usize,
}

struct Waiter {
    number: u64,
    places: usize,
    since: Instant,
    is_backlog: bool,
    call: oneshot::Sender<()>,
}

/// A batch's places, until this is dropped.
pub(crate) struct Admitted {
    books: Arc<Mutex<Books>>,
    pool: usize,
    user: Arc<str>,
    places: usize,
    since: Instant,
    is_backlog: bool,
    /// Its places, divided by its sender's window. So each sender's batches weigh the same together.
    weight: f64,
    /// Its number in the line, until it has heard that its turn has come.
    waiting: Option<u64>,
}

impl Admission {
    pub(crate) fn new(size: usize) -> Self {
        let pools = [(); 2].map(|()| Pool { free: size, users: BTreeMap::new() });
        Self(Arc::new(Books { size, pools, arrivals: 0, is_full: false }.into()))
    }

    /// Notes for what part of the time the threads of live batches have lately been awake.
    pub(crate) fn note_load(&self, load: f64) {
        self.0.lock().is_full = load >= FULL;
    }

    /// Whose backlog is here, as `user` sees it.
    pub(crate) fn backlogs(&self, user: &str) -> Backlogs {
        let [_, low] = &self.0.lock().pools;
        match low.users.get(user).filter(|own| own.backlog > 0) {
            Some(_) => Backlogs::Own,
            None if low.users.values().any(|other| other.backlog > 0) => Backlogs::OnlyOthers,
            None => Backlogs::None,
        }
    }

    /// Waits for the places of one of `user`'s batches.
    pub(crate) async fn admit(&self, user: Arc<str>, hints: Hints) -> Result<Admitted> {
        let ((call, called), pool) = (oneshot::channel(), hints.priority() as usize);
        let mut admitted = {
            let books = &mut *self.0.lock();
            let (size, Hints { is_backlog, .. }) = (books.size, hints);
            let places = 1 + (hints.bytes / BYTES_PER_PLACE) as usize;
            let places = places.min(size / LARGEST_PART).max(1);
            let line = || Line::new(size / 2);
            let open = || Account {
                held: 0,
                wanted: 0,
                line: line(),
                backlog: 0,
                weights: 0.0,
                passes: size,
            };
            let account = books.pools[pool].users.entry(user.clone()).or_insert_with(open);
            if account.wanted >= size.saturating_mul(LONGEST_LINE) {
                return Err(books.pools[pool].refusal(&user));
            }
            books.arrivals += 1;
            let (number, since) = (books.arrivals, Instant::now());
            let weight = places as f64 / f64::from(hints.window.max(1));
            account.wanted += places;
            account.weights += weight;
            account.backlog += usize::from(is_backlog);
            let waiter = Waiter { number, places, since, is_backlog, call };
            account.line.push(hints.patch.map(Field::of), waiter);
            books.let_in();
            let books = self.0.clone();
            Admitted { books, pool, user, places, since, is_backlog, weight, waiting: Some(number) }
        };
        let patience = hints.may_wait.unwrap_or(WAIT_FOR_A_TURN).min(LONGEST_WAIT);
        if timeout(patience, called).await.is_err() {
            let refusal = self.0.lock().pools[pool].refusal(&admitted.user);
            return Err(refusal);
        }
        admitted.waiting = None;
        Ok(admitted)
    }
}

impl Books {
    /// Live batches get a core before a backlog does. So in an overload, the senders who fell behind
    /// first would get nothing while the rest kept up. Hence, while live batches fill the
    /// gateway, a user's are held to a few places once they have gone past too many of that user's backlog.
    fn let_in(&mut self) {
        let is_full = self.is_full;
        let ([live, low], least) = (&mut self.pools, (self.size / LEAST_LIVE_PART).max(1));
        while low.let_one_in(|_, _| true).is_some() {}
        let has_backlog = |low: &Account| low.line.first().is_some_and(|first| first.is_backlog);
        let is_starving = |low: &Account| is_full && low.passes == 0 && has_backlog(low);
        while let Some((user, places)) = live
            .let_one_in(|user, held| held < least || !low.users.get(user).is_some_and(is_starving))
        {
            if let Some(low) = low.users.get_mut(user).filter(|low| has_backlog(low)) {
                low.passes = low.passes.saturating_sub(places);
            }
        }
    }
}

impl Pool {
    /// Lets in a batch of a user who `may_have_more` than they hold, and gives its user and places.
    ///
    /// A user may have as many places as stay free, so a flood leaves half of them to the others.
    /// The user who has the fewest goes first.
    fn let_one_in(&mut self, may_have_more: impl Fn(&str, usize) -> bool) -> Option<(&str, usize)> {
        let rank = |user: &str, account: &Account| {
            let first = account.line.first().filter(|_| may_have_more(user, account.held))?;
            (account.held + first.places <= self.free).then_some((account.held, first.number))
        };
        let users = self.users.iter_mut();
        let fitting =
            users.filter_map(|(user, account)| Some((rank(user, account)?, user, account)));
        let (_, user, account) = fitting.min_by_key(|(rank, ..)| *rank)?;
        let Waiter { places, call, .. } = account.line.pop()?;
        account.wanted -= places;
        account.held += places;
        self.free -= places;
        // One who no longer listens is being dropped, and so gives the places back.
        let _ = call.send(());
        Some((user, places))
    }

    /// The sender is told to come back when about half of the line has gone.
    fn refusal(&self, user: &str) -> Error {
        metrics::counter!("skyweave_overloads_total").increment(1);
        let first = self.users.get(user).and_then(|account| account.line.first());
        let pause = first.map_or(Duration::ZERO, |first| first.since.elapsed() / 2);
        Error::overloaded_for(
            pause.min(LONGEST_PAUSE),
            "the gateway has too many batches; try again, or send fewer at once",
        )
    }
}

impl Admitted {
    /// How many more batches this one's sender should have under way, now that it is stored. What the
    /// user has too few or too many here is divided among all their batches. So one sender with a whole
    /// camera is told to send it all at once, and each of 189 senders only a little more.
    ///
    /// While the user has a backlog, each sender is led towards an equal part, whatever window it has
    /// now. Those who are behind keep their parts of the live places. If the others got those, some of a
    /// flood would always keep up, and fill the threads of live visits.
    /// See journal/1042-a-flood-that-kept-up.md.
    pub(crate) fn widening(&self) -> f32 {
        let books = self.books.lock();
        let account = books.pools[self.pool].users.get(&self.user);
        let Some(Account { held, wanted, weights, .. }) = account else { return 0.0 };
        let present = (held + wanted) as f32;
        // However slow they are, enough stay to fill the user's places, for fewer would each cost more.
        let (time, fewest, most) = match self.is_backlog {
            true => (TIME_TO_STORE_A_BACKLOG, 0.75, 2.0),
            false => (TIME_TO_STORE, 0.5, 1.0),
        };
        let (in_time, size) =
            (present * time.div_duration_f32(self.since.elapsed()), books.size as f32);
        let [_, low] = &books.pools;
        let part = match low.users.get(&self.user).filter(|own| own.backlog > 0) {
            Some(_) if self.pool == Priority::Low as usize => {
                self.weight / weights.max(self.weight)
            }
            Some(behind) => self.weight / (weights + behind.weights).max(self.weight),
            None => self.places as f64 / f64::from(present),
        } as f32;
        widening(self.places as f32, part * in_time.clamp(fewest * size, most * size))
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        let books = &mut *self.books.lock();
        let pool = &mut books.pools[self.pool];
        let Some(account) = pool.users.get_mut(&self.user) else { return };
        account.weights -= self.weight;
        account.backlog -= usize::from(self.is_backlog);
        match self.waiting.and_then(|number| account.line.remove(|other| other.number == number)) {
            Some(_) => account.wanted -= self.places,
            None => {
                account.held -= self.places;
                account.passes = books.size.min(account.passes + LIVE_PER_BACKLOG * self.places);
                pool.free += self.places;
            }
        }
        if account.held + account.wanted == 0 {
            pool.users.remove(&self.user);
        }
        books.let_in();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::{BoxFuture, join_all};
    use skyweave_sky::Cell;
    use tokio::task::coop::unconstrained;
    use tokio::time::sleep;

    use super::*;

    type Asked<'a> = BoxFuture<'a, Result<Admitted>>;

    /// Those of `count` batches that are let in at once, and those that wait.
    fn ask<'a>(
        admission: &'a Admission,
        user: &str,
        (count, bytes): (usize, u64),
    ) -> (Vec<Admitted>, Vec<Asked<'a>>) {
        ask_with(admission, user, (count, Hints { bytes, ..Hints::default() }))
    }

    fn ask_with<'a>(
        admission: &'a Admission,
        user: &str,
        (count, hints): (usize, Hints),
    ) -> (Vec<Admitted>, Vec<Asked<'a>>) {
        let (mut admitted, mut waiting) = (Vec::new(), Vec::new());
        for _ in 0..count {
            let asked = admission.admit(user.into(), hints);
            let mut asked = unconstrained(asked).boxed();
            match asked.as_mut().now_or_never() {
                Some(place) => admitted.push(place.unwrap()),
                None => waiting.push(asked),
            }
        }
        (admitted, waiting)
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_leaves_half_of_the_places_and_large_batches_take_more() {
        let admission = Admission::new(256);
        let flood = ask(&admission, "ada", (300, 0));
        assert_eq!(flood.0.len(), 128);
        let large = ask(&admission, "ben", (20, u64::MAX));
        assert_eq!(large.0.len(), 8);
        assert_eq!(ask(&admission, "vera", (1, 0)).0.len(), 1);
        drop((flood, large));
        let pool = &admission.0.lock().pools[0];
        assert_eq!((pool.free, pool.users.len()), (256, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn live_batches_do_not_starve_their_own_users_backlog() {
        let (admission, backlog) =
            (Admission::new(256), Hints { is_backlog: true, ..Hints::default() });
        let (mut under_way, _waiting) = ask_with(&admission, "ada", (300, backlog));
        let let_in = |user| ask(&admission, user, (100, 0)).0.len();
        admission.note_load(1.0);
        assert_eq!(["ada"; 4].map(let_in), [100, 100, 56, 4]);
        assert_eq!(let_in("ben"), 100);
        let seen = ["ada", "ben"].map(|user| admission.backlogs(user));
        assert_eq!(seen, [Backlogs::Own, Backlogs::OnlyOthers]);
        under_way.truncate(128 - 20);
        assert_eq!(["ada"; 2].map(let_in), [40, 4]);
        admission.note_load(0.5);
        assert_eq!(let_in("ada"), 100);
    }

    #[tokio::test(start_paused = true)]
    async fn senders_are_told_to_fill_the_gateway_unless_their_batches_are_slow() {
        for (batches, took_ms, in_all) in [
            (4, 10, 126.0),
            (128, 10, 64.0),
            (512, 10, -128.0),
            (256, 1400, -64.0),
            (128, 9000, 0.0),
        ] {
            let admission = Admission::new(256);
            let (admitted, _waiting) = ask(&admission, "ada", (batches, 0));
            sleep(Duration::from_millis(took_ms)).await;
            assert_eq!((admitted[0].widening() * batches as f32).round(), in_all);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_senders_of_a_backlog_are_led_to_equal_windows() {
        let admission = Admission::new(256);
        let send = |window: u16| {
            let hints = Hints { is_backlog: true, window, ..Hints::default() };
            ask_with(&admission, "ada", (window.into(), hints))
        };
        let (narrow, wide) = (send(4), send(508));
        sleep(Duration::from_millis(10)).await;
        let in_all = [(narrow.0[0].widening(), 4.0), (wide.0[0].widening(), 508.0)];
        assert_eq!(in_all.map(|(each, window)| (each * window).round()), [126.0, -126.0]);
    }

    #[tokio::test(start_paused = true)]
    async fn senders_who_keep_up_do_not_get_the_places_of_those_who_have_fallen_behind() {
        let admission = Admission::new(256);
        let send = |user, senders: usize, is_backlog| {
            let hints = Hints { is_backlog, window: 8, ..Hints::default() };
            ask_with(&admission, user, (8 * senders, hints))
        };
        let live = send("ada", 8, false);
        sleep(Duration::from_millis(10)).await;
        let _anothers = send("ben", 56, true);
        assert_eq!(live.0[0].widening(), 1.5);
        let _own = send("ada", 56, true);
        assert_eq!(live.0[0].widening(), -0.25);
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_is_let_in_field_by_field() {
        let (admission, order) = (Admission::new(8), Mutex::new(Vec::new()));
        let (ahead, _) = ask(&admission, "ada", (4, 0));
        let send = async |face: u64| {
            let hints = Hints { patch: Cell::new(0, face).ok(), ..Hints::default() };
            let _admitted = admission.admit("ada".into(), hints).await.unwrap();
            order.lock().push(face);
            sleep(Duration::from_millis(10)).await;
        };
        tokio::join!(join_all([0, 1, 2].repeat(4).into_iter().map(send)), async { drop(ahead) });
        assert_eq!(order.into_inner(), [[0; 4], [1; 4], [2; 4]].concat());
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_that_cannot_wait_is_told_when_to_come_back() {
        let admission = Admission::new(8);
        let (_admitted, mut waiting) = ask(&admission, "ada", (4 + 8 * LONGEST_LINE, 0));
        sleep(Duration::from_millis(600)).await;
        let pause = |ended: Result<Admitted>| ended.err().unwrap().retry_after();
        let one_more = admission.admit("ada".into(), Hints::default()).now_or_never();
        assert_eq!(pause(one_more.unwrap()), Duration::from_millis(300));
        assert_eq!(pause(waiting.remove(0).await), Duration::from_millis(500));
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_waits_a_second_for_a_place_or_at_most_ten_if_its_sender_asks() {
        let admission = Admission::new(8);
        let ahead = ask(&admission, "ada", (4, 0));
        for (may_wait, seconds) in [(None, 1), (Some(Duration::from_secs(60)), 10)] {
            let (hints, began) = (Hints { may_wait, ..Hints::default() }, Instant::now());
            assert!(admission.admit("ada".into(), hints).await.is_err());
            assert_eq!(began.elapsed(), Duration::from_secs(seconds));
        }
        let free_at_the_last_moment = async {
            sleep(Duration::from_millis(990)).await;
            drop(ahead);
        };
        let admitted = admission.admit("ada".into(), Hints::default());
        assert!(tokio::join!(admitted, free_at_the_last_moment).0.is_ok());
    }
}
