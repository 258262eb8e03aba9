//! Keeping the gateway within its one budget, by ending the largest queries of whoever holds most.
//!
//! What is short stops being handed out. But a query that has begun must be given its next piece,
//! so only ending some brings the memory down again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use skyweave_error::Error;
use skyweave_protocol::User;
use skyweave_store::budget;

use super::{Desk, Ticket};

const TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(50);

/// Pieces can arrive at some gigabytes a second.
const TIME_BETWEEN_LOOKS_WHILE_TIGHT: Duration = Duration::from_millis(10);

/// To end a query that was charged less should gain nothing. If the budget is spent all the same,
/// then some charge is wrong, and no query is spared.
const LEAST_SHED_BYTES: usize = 1 << 20;

/// What a query holds counts so many times over once its reader has kept it waiting for so long. One
/// that is being read will soon give its memory back, and would only be sent again if it were ended.
const BLAME_FOR_STALLING: usize = 3;
const STALL: Duration = Duration::from_millis(500);

impl Desk {
    pub(crate) async fn keep_within_budget(&self) {
        loop {
            // With no query to end, there is nothing to wake for.
            if self.tickets.lock().iter().all(|ticket| ticket.strong_count() == 0) {
                self.newly_listed.notified().await;
            }
            let pause = if budget::is_tight() {
                TIME_BETWEEN_LOOKS_WHILE_TIGHT
            } else {
                TIME_BETWEEN_LOOKS
            };
            tokio::time::sleep(pause).await;
            if budget::is_short() {
                let least_bytes = if budget::is_spent() { 0 } else { LEAST_SHED_BYTES };
                self.shed(budget::excess_bytes(), least_bytes);
            }
        }
    }

    /// Ends queries that together hold `bytes`, if there are so many that each hold `least_bytes`.
    fn shed(&self, mut bytes: usize, least_bytes: usize) {
        let mut by_user: BTreeMap<User, Vec<(usize, Arc<Ticket>)>> = BTreeMap::new();
        for ticket in self.tickets(None) {
            let held = ticket.likely_bytes();
            let is_stalled = ticket.reader.waited() > STALL;
            if ticket.describe().is_none() {
                // It has been ended already, and its memory is on its way back.
                bytes = bytes.saturating_sub(ticket.held_bytes());
            } else if held >= least_bytes {
                let blame = if is_stalled { BLAME_FOR_STALLING * held } else { held };
                by_user.entry(ticket.user.clone()).or_default().push((blame, ticket));
            }
        }
        by_user.values_mut().for_each(|queries| queries.sort_by_key(|(blame, _)| *blame));
        let total = |queries: &[(usize, _)]| queries.iter().map(|(blame, _)| blame).sum::<usize>();
        while bytes > 0
            && let Some(greediest) = by_user.values_mut().max_by_key(|queries| total(queries))
            && let Some((_, ticket)) = greediest.pop()
        {
            let held = ticket.likely_bytes();
            let reason = Error::overloaded(format!(
                "the gateway is short of memory, and user {} holds most of it; try again, read faster, or send fewer queries at once",
                ticket.user
            ));
            if ticket.end_with(reason) == Ok(true) {
                metrics::counter!("skyweave_overloads_total").increment(1);
                bytes = bytes.saturating_sub(held);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use skyweave_protocol::{Run, Want};
    use skyweave_query::{Query, Source};
    use skyweave_sky::Radius;

    use super::*;
    use crate::Limits;

    fn issue(desk: &Desk, user: &str) -> Arc<Ticket> {
        let query = Query::all_pairs(Source::Upload(0), Source::Upload(0), Radius::ZERO);
        desk.issue(&Run { user: user.into(), ..Run::new(query, Want::Rows) })
    }

    #[tokio::test]
    async fn a_statement_is_blamed_for_the_pieces_that_it_has_taken_from_its_streams() {
        let desk = Desk::new(Limits::default());
        let [union, search] = ["ada", "vera"].map(|user| issue(&desk, user));
        for _ in 0..30 {
            drop(union.window(16 << 20).room(0).await);
        }
        let _piece = search.window(16 << 20).room(0).await;
        desk.shed(1, LEAST_SHED_BYTES);
        assert_eq!([union, search].map(|ticket| ticket.describe().is_some()), [false, true]);
    }

    #[test]
    fn the_largest_queries_of_whoever_holds_most_are_ended_and_no_more_than_it_takes() {
        let desk = Desk::new(Limits::default());
        let begin = |(user, mib): (&str, usize)| {
            let ticket = issue(&desk, user);
            (ticket.hold_plan(mib << 20).unwrap(), ticket)
        };
        let queries = [("ada", 10), ("ada", 20), ("ada", 15), ("vera", 30), ("bob", 0)].map(begin);
        let running = || queries.each_ref().map(|(_, ticket)| ticket.describe().is_some());
        desk.shed(5 << 20, LEAST_SHED_BYTES);
        assert_eq!(running(), [true, false, true, true, true]);
        desk.shed(5 << 20, LEAST_SHED_BYTES);
        assert_eq!(running(), [true, false, true, true, true], "the last has yet to let go");
        desk.shed(usize::MAX, LEAST_SHED_BYTES);
        assert_eq!(running(), [false, false, false, false, true]);
        desk.shed(usize::MAX, 0);
        assert_eq!(running(), [false; 5]);
    }
}
