//! Checking etcd's database, which has no checksums, against its log, which has.
//!
//! The log says what was asked for, and not whether it succeeded. It also begins later than the
//! database does. But an append succeeds or fails by the position of the entry before it, so the log
//! shows whether the database lacks an entry, and about how far apart its entries must be.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;

use super::database::Database;
use super::entries::Layout;
use super::replay::{Put, Transaction};
use super::require;

/// Gateways sent several copies of an append. So near the start of a log that has been cut, the first
/// copy that is left may not be the one that succeeded.
const MOST_REQUESTS_BETWEEN_COPIES: u64 = 256;

/// Fails unless `requests`, which are the last that `database` has applied, could have led to it.
pub(super) fn check(database: &Database, requests: &BTreeMap<u64, Transaction>) -> io::Result<()> {
    let layout = Layout::of(&database.keys)?;
    let folded = layout.folded()?;
    let mut first_copies = HashMap::new();
    for (index, request) in requests {
        if let Some(entry) = layout.entry_in(request) {
            first_copies.entry(&entry.key).or_insert(*index);
        }
    }
    let first = requests.keys().next().copied().unwrap_or(0);
    let sure_from = if first == 1 { 1 } else { first + MOST_REQUESTS_BETWEEN_COPIES };
    let is_earlier = |key| first_copies.get(key).is_none_or(|index| *index < sure_from);
    let earlier = layout.entries().filter(|(key, _)| is_earlier(*key));
    let mut head = earlier.map(|(_, (_, position))| *position).max().unwrap_or(0);

    // The first revision that can be tied to a request, and the least and most that it has since
    // risen to. An empty etcd is at revision 1.
    let mut tied = (first == 1).then_some(1);
    let (mut least, mut most) = (1, tied.unwrap_or(u64::MAX));
    for request in requests.values() {
        let Some(entry) = layout.entry_in(request) else {
            least += u64::from(request.tests.is_empty() && request.puts().next().is_some());
            most = most.saturating_add(request.may_write().into());
            continue;
        };
        match database.keys.get(&entry.key) {
            Some(&(_, position)) if position > head => {
                require((least..=most).contains(&(position - 1)), "an entry is out of place")?;
                (head, least, most, tied) = (position, position, position, tied.or(Some(position)));
            }
            Some(_) => {}
            // It may have been deleted since, for the checkpoint covers it.
            None if head < folded => most = most.saturating_add(1),
            None => require(
                !must_have_passed(database, request, entry, head)?,
                "the database lacks an entry that the log has",
            )?,
        }
    }
    require(
        (least..=most).contains(&database.revision),
        "the database is wrong about how much of the log it has",
    )?;

    let puts = requests.values().flat_map(Transaction::puts);
    let asked: HashSet<_> = puts.map(|put| (&put.key, &put.value)).collect();
    let mut later =
        database.keys.iter().filter(|(_, (_, at))| tied.is_some_and(|tied| *at >= tied));
    let is_all_asked = later.all(|(key, (value, _))| asked.contains(&(key, value)));
    require(is_all_asked, "the database has a value that the log lacks")
}

/// Whether the append of `entry` succeeded, given the position of the `head` at the time.
fn must_have_passed(
    database: &Database,
    append: &Transaction,
    entry: &Put,
    head: u64,
) -> io::Result<bool> {
    append.tests.iter().try_fold(true, |has_passed, test| {
        let passes = if test.key == entry.key {
            test.is_met_by(0)?
        } else if test.key.ends_with(b"/head") {
            test.is_met_by(head)?
        } else {
            // A large entry needs its claim, which is given a value when the entry is appended.
            match database.keys.get(&test.key) {
                Some((name, revision)) => !name.is_empty() || test.is_met_by(*revision)?,
                None => false,
            }
        };
        Ok(has_passed && passes)
    })
}
