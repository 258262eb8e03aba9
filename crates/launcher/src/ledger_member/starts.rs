//! Which start of each member is the latest, as far as this member knows.
//!
//! Members may disagree about where a host name leads, so an address cannot settle which of two
//! machines speaks for a member. Each start therefore takes a number that is higher than any before
//! it (`recognition.rs`). Members keep the highest number that they have heard of for each name, tell
//! it to each other in every introduction, and store it in their folders.
//!
//! Two rules then hold for every connection between members. It ends once a later start of the peer
//! is known. And it carries nothing while the peer has yet to report all that this member knows, so
//! the news of a start always arrives before any vote or entry that was sent after it.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use uuid::Uuid;

use super::LedgerMember;

const FILE: &str = "member-starts";
const NEXT_FILE: &str = "member-starts.incoming";

/// The number of one start, and a random one that keeps two machines from choosing the same.
/// It is zero for a process that has yet to choose, and for one of an earlier build.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Start(u64, u32);

/// The latest start of each member, by its name.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Latest(BTreeMap<String, Start>);

impl Latest {
    fn of(&self, name: &str) -> Start {
        self.0.get(name).copied().unwrap_or_default()
    }

    fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|(name, start)| self.of(name) >= *start)
    }

    fn take_in(&mut self, other: &Self) {
        for (name, start) in &other.0 {
            self.0.insert(name.clone(), self.of(name).max(*start));
        }
    }
}

/// What a process tells another in an introduction.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Report {
    pub(super) own: Start,
    latest: Latest,
    /// Whether it has started etcd. Until then it has no vote.
    pub(super) is_running: bool,
    /// Whether all that it reports is on its disk.
    pub(super) is_stored: bool,
}

/// What may be done with a connection to another member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Open,
    /// The peer must first be told of a start.
    Held,
    Ended,
}

#[derive(Default)]
struct Known {
    own: Start,
    latest: Latest,
    stored: Latest,
    has_recalled: bool,
    /// The fullest report from the latest process of each of the others.
    reports: HashMap<String, Report>,
}

impl Known {
    /// An earlier build has no `start`. It cannot be told anything, and so is never held.
    fn standing(&self, name: &str, start: Option<Start>) -> Standing {
        let knows_all = |report: &Report| report.latest.covers(&self.latest);
        if self.latest.of(name) > start.unwrap_or_default() {
            Standing::Ended
        } else if start.is_none() || self.reports.get(name).is_some_and(knows_all) {
            Standing::Open
        } else {
            Standing::Held
        }
    }
}

pub(super) struct Starts {
    name: String,
    folder: PathBuf,
    is_running: bool,
    known: watch::Sender<Known>,
    writing: Mutex<()>,
}

impl Starts {
    /// For a member that has yet to start etcd.
    pub(super) fn waiting(member: &LedgerMember) -> Self {
        let (name, folder) = (member.name.clone(), member.dir.clone());
        let known = watch::Sender::new(Known::default());
        Self { name, folder, is_running: false, known, writing: Mutex::default() }
    }

    /// For its front, which goes on from the last `report` of the member.
    pub(super) fn running(member: &LedgerMember, report: Report) -> Self {
        let Report { own, latest, is_stored, .. } = report;
        let stored = if is_stored { latest.clone() } else { Latest::default() };
        let known = watch::Sender::new(Known { own, latest, stored, ..Known::default() });
        Self { is_running: true, known, ..Self::waiting(member) }
    }

    /// Takes in what the folder holds, if it `is_of_this_ledger`: another's numbers could stop our
    /// members. If the file is missing or damaged, the others make up for it. Only the first call counts.
    pub(super) fn recall(&self, is_of_this_ledger: bool) {
        if self.known.borrow().has_recalled {
            return;
        }
        let read = || {
            let bytes = fs::read(self.folder.join(FILE)).ok()?;
            let (sum, json) = bytes.split_at_checked(SHA256_OUTPUT_LEN)?;
            serde_json::from_slice(json).ok().filter(|_| sum == digest(&SHA256, json).as_ref())
        };
        let stored: Latest = is_of_this_ledger.then(read).flatten().unwrap_or_default();
        self.known.send_modify(|known| {
            known.latest.take_in(&stored);
            (known.stored, known.has_recalled) = (stored, true);
        });
    }

    /// A waiting member must report nothing before this returns.
    pub(super) async fn until_recalled(&self) {
        self.until(|known| known.has_recalled).await;
    }

    pub(super) fn report(&self) -> Report {
        let known = self.known.borrow();
        let (own, latest) = (known.own, known.latest.clone());
        Report { own, is_running: self.is_running, is_stored: known.stored.covers(&latest), latest }
    }

    /// Takes in a `report` from a process that goes by this `name`.
    pub(super) fn hear(&self, name: &str, report: &Report) {
        self.known.send_if_modified(|known| {
            let is_news = !known.latest.covers(&report.latest);
            known.latest.take_in(&report.latest);
            // Reports on different connections can overtake each other.
            let is_fuller = known.reports.get(name).is_none_or(|last| {
                last.own < report.own
                    || (last.own == report.own && !last.latest.covers(&report.latest))
            });
            if is_fuller {
                known.reports.insert(name.into(), report.clone());
            }
            is_news || is_fuller
        });
    }

    /// Gives this process a number above any that is known for its name, unless it has the highest.
    ///
    /// Any higher number would be safe. Following the clock also passes a number that an earlier
    /// process told to only one member before it died, and which would stop this one when it spread.
    pub(super) fn take_a_number(&self) {
        self.known.send_modify(|known| {
            let latest = known.latest.of(&self.name);
            if known.own < latest || known.own == Start::default() {
                let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |age| age.as_millis() as u64);
                known.own = Start(now.max(latest.0 + 1), Uuid::new_v4().as_fields().0);
                known.latest.0.insert(self.name.clone(), known.own);
            }
        });
    }

    pub(super) fn standing(&self, name: &str, start: Option<Start>) -> Standing {
        self.known.borrow().standing(name, start)
    }

    /// Returns once connections to this `start` of the member called `name` may carry nothing more.
    pub(super) async fn until_not_open(&self, name: &str, start: Option<Start>) {
        self.until(|known| known.standing(name, start) != Standing::Open).await;
    }

    /// Returns once they need be held no longer.
    pub(super) async fn until_not_held(&self, name: &str, start: Option<Start>) {
        self.until(|known| known.standing(name, start) != Standing::Held).await;
    }

    /// Whether a later start of this very member is known.
    pub(super) fn is_replaced(&self) -> bool {
        let known = self.known.borrow();
        known.own < known.latest.of(&self.name)
    }

    /// Keeps storing what this member hears, until it hears that it has been replaced.
    pub(super) async fn store_until_replaced(self: &Arc<Self>) {
        let mut changes = self.known.subscribe();
        while !self.is_replaced() {
            if !self.report().is_stored {
                let starts = self.clone();
                // What cannot be written now is tried again at the next change.
                tokio::task::spawn_blocking(move || starts.store());
            }
            let _ = changes.changed().await;
        }
    }

    /// Like [`Self::store`], on another thread. The write goes on if nobody waits for it.
    pub(super) async fn store_soon(self: &Arc<Self>) -> io::Result<()> {
        if self.report().is_stored {
            return Ok(());
        }
        let starts = self.clone();
        tokio::task::spawn_blocking(move || starts.store()).await?
    }

    /// Makes what is known durable. It blocks.
    pub(super) fn store(&self) -> io::Result<()> {
        let _alone = self.writing.lock();
        let Report { latest, is_stored: false, .. } = self.report() else { return Ok(()) };
        let json = serde_json::to_vec(&latest)?;
        let mut file = File::create(self.folder.join(NEXT_FILE))?;
        file.write_all(&[digest(&SHA256, &json).as_ref(), &json].concat())?;
        file.sync_all()?;
        fs::rename(self.folder.join(NEXT_FILE), self.folder.join(FILE))?;
        File::open(&self.folder)?.sync_all()?;
        self.known.send_modify(|known| known.stored = latest);
        Ok(())
    }

    async fn until(&self, holds: impl Fn(&Known) -> bool) {
        let _ = self.known.subscribe().wait_for(holds).await;
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::Standing::{Ended, Held, Open};
    use super::*;

    fn started(name: &str, folder: &Path) -> Starts {
        let (name, folder) = (name.into(), folder.into());
        let known = watch::Sender::new(Known::default());
        let starts = Starts { name, folder, is_running: true, known, writing: Mutex::default() };
        starts.recall(true);
        starts.take_a_number();
        starts
    }

    fn tell(from: &Starts, to: &Starts) {
        to.hear(&from.name, &from.report());
    }

    fn standing(of: &Starts, at: &Starts) -> Standing {
        at.standing(&of.name, Some(of.report().own))
    }

    #[test]
    fn a_peer_is_held_until_it_reports_the_new_start_and_by_then_it_has_dropped_the_old_one() {
        let folder = tempfile::tempdir().unwrap();
        let [a, b, old, new] = ["a", "b", "e", "e"].map(|name| started(name, folder.path()));
        for (from, to) in [(&old, &a), (&a, &b), (&b, &a), (&a, &b), (&a, &old), (&old, &a)] {
            tell(from, to);
        }
        assert_eq!([standing(&a, &b), standing(&old, &a)], [Open, Open]);
        let slow_report = a.report();
        // The new machine's clock is far behind, so it must go by what it is told.
        new.known.send_modify(|known| *known = Known::default());
        b.known.send_modify(|known| known.latest.0.extend([("e".into(), Start(1 << 60, 0))]));
        tell(&b, &new);
        new.take_a_number();
        tell(&new, &b);
        assert!(!new.is_replaced() && new.report().own > Start(1 << 60, u32::MAX));
        assert_eq!([standing(&a, &b), standing(&old, &a)], [Held, Open]);
        tell(&b, &a);
        assert_eq!([standing(&a, &b), standing(&old, &a)], [Held, Ended]);
        tell(&a, &b);
        b.hear("a", &slow_report);
        assert_eq!([standing(&a, &b), b.standing("e", None)], [Open, Ended]);
        tell(&a, &old);
        assert!(old.is_replaced());
    }

    #[test]
    fn a_restarted_member_remembers_what_it_stored_and_believes_no_damaged_file() {
        let folder = tempfile::tempdir().unwrap();
        let [b, e] = ["b", "e"].map(|name| started(name, folder.path()));
        tell(&e, &b);
        assert!(!b.report().is_stored);
        b.store().unwrap();
        assert!(b.report().is_stored);
        let recalled = || started("b", folder.path()).report().latest.of("e");
        assert!(recalled() == e.report().own);
        let mut bytes = fs::read(folder.path().join(FILE)).unwrap();
        *bytes.iter_mut().rfind(|byte| byte.is_ascii_digit()).unwrap() ^= 1;
        fs::write(folder.path().join(FILE), bytes).unwrap();
        assert!(recalled() == Start::default());
    }
}
