//! The member's disk: examining it, keeping it up to date, and finding and mending damage.
//!
//! Each change of the log begins a new *generation*, and whatever must be durable waits for its
//! generation to be saved. All the changes that come during one sync share the next. To Raft, a disk
//! that is full or stuck is only a slow one: the member acknowledges nothing until it works again.

use std::io;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::office::NEVER;
use super::{Core, Member};
use crate::HeritageSummary;
use crate::disk::is_damage;
use crate::files::{
    Changes, Files, Found, Inventory, Label, Progress, STUCK_AFTER, Scope, recover,
};
use crate::log::Log;
use crate::protocol::DiskStatus;
use crate::record::End;
use crate::tenancy::Tenancy;

const RETRY_WRITING_AFTER: Duration = Duration::from_millis(250);
/// A disk that could not be read is tried again, for a quorum may be waiting for it.
const RETRY_READING_AFTER: Duration = Duration::from_secs(3);
const IDLE_AFTER: Duration = Duration::from_millis(200);

const OVERTAKEN: &str = "the old build has run here since the move to this one began. To move again \
    from what the old build has stored, stop all the members, and take the file `label` and the \
    numbered `.log` files out of the folder of every one, also of those that do not say this. But \
    if this build has already served, start this member on an empty folder instead";

#[derive(Default)]
pub(super) struct DiskState {
    /// What the label is to say.
    pub(super) promised: u32,
    pub(super) tenancy: Option<Tenancy>,
    pub(super) is_last_turn: bool,
    pub(super) is_whole: bool,
    inherited: Option<End>,
    pub(super) generation: u64,
    pub(super) progress: Progress,
    pub(super) saved: Saved,
    /// Since when the task that saves has been waiting for the disk.
    busy_since: Option<Instant>,
    /// How long each of the last two saves took.
    last_saves: [Duration; 2],
    /// The label, if the disk is damaged and has not been given up yet.
    damaged: Option<Option<Label>>,
    pub(super) heritage: Option<HeritageSummary>,
    is_failing: bool,
    needs_mending: bool,
    inventory: Option<Inventory>,
}

/// What is known to be on the disk.
#[derive(Clone, Copy, Default)]
pub(super) struct Saved {
    pub(super) generation: u64,
    /// There is none unless the log is whole.
    end: Option<End>,
    promised: u32,
    bytes_put: usize,
}

impl DiskState {
    pub(super) fn is_writable(&self) -> bool {
        !self.is_failing && !self.is_stuck()
    }

    fn is_stuck(&self) -> bool {
        let stalled_since = self.busy_since.map(|at| self.progress.lock().unwrap_or(at).max(at));
        stalled_since.is_some_and(|since| since.elapsed() >= STUCK_AFTER)
    }

    /// How long a save would take. One that was slow and is over does not show the disk to be slow.
    pub(super) fn save_time(&self) -> Duration {
        let so_far = self.busy_since.map_or(Duration::ZERO, |since| since.elapsed());
        let lately = self.last_saves[0].min(self.last_saves[1]);
        if self.is_writable() { so_far.max(lately) } else { NEVER }
    }

    pub(super) fn unsaved_bytes(&self, log: &Log) -> usize {
        log.bytes_put.saturating_sub(self.saved.bytes_put)
    }

    /// The old files count only until the new log is whole.
    pub(super) fn offered_heritage(&self) -> Option<&HeritageSummary> {
        self.heritage.as_ref().filter(|_| self.saved.end.is_none())
    }

    pub(super) fn status(&self, log: &Log) -> DiskStatus {
        let heritage = self.offered_heritage();
        let labelled = self.damaged.iter().flatten().map(|label| label.ledger).next();
        DiskStatus {
            ledger: heritage.map(|old| old.ledger).or(log.ledger).or(labelled),
            end: self.saved.end.or(heritage.map(|old| old.end)),
            end_before_epochs: self.saved.end.map(|end| log.before_epochs(end)),
            has_history: self.damaged.is_some() || heritage.is_some() || log.has_history(),
            is_damaged: self.damaged.is_some(),
            is_writable: self.is_writable(),
            promised: self.saved.promised,
            old_end: self.heritage.as_ref().map(|old| old.end),
            converted: log.base.converted.filter(|_| heritage.is_none()),
        }
    }
}

impl Member {
    pub(super) async fn examine(&self, files: &mut Files) -> io::Result<()> {
        let refusal = |what: &dyn std::fmt::Display| {
            io::Error::other(format!("{} was left as it is: {what}", self.disk.describe("")))
        };
        let mut found = recover(files).await.map_err(|cause| refusal(&cause))?;
        if let Found::Sound(label, _) | Found::Damaged(Some(label), _) = &found {
            if label.names != self.settings.names {
                let names = label.names.join(",");
                return Err(refusal(&format!("its members are {names}; list just those")));
            } else if label.place != self.settings.place {
                let cause = io::Error::other("it is a copy of another member's");
                found = Found::Damaged(Some(label.clone()), cause);
            }
        }
        let heritage = match &self.settings.heritage {
            Some(heritage) => heritage.examine().await,
            None => Ok(None),
        };
        let heritage = match heritage {
            Ok(heritage) => heritage,
            Err(cause) if !is_damage(&cause) => return Err(refusal(&cause)),
            // Once they have been moved, damage to the old files does not matter.
            Err(_) if matches!(&found, Found::Sound(label, _) if label.is_whole) => None,
            Err(cause) => {
                if matches!(found, Found::Nothing) {
                    found = Found::Damaged(None, cause);
                }
                None
            }
        };
        let mut inherited = heritage.as_ref().map(|old| old.end);
        if let Found::Sound(label, _) | Found::Damaged(Some(label), _) = &found {
            // Some member may hold a conversion that lacks the later entries, and would look newer.
            if inherited.is_some() && inherited != label.inherited {
                return Err(refusal(&OVERTAKEN));
            }
            inherited = label.inherited;
        }
        // A cold start waits to hear what this disk has, even if nothing can be written to it.
        let takes_writes = tokio::select! {
            biased;
            (probed, _) = self.timed(files.probe()) => probed.is_ok(),
            () = self.until_stuck() => false,
        };

        let core = &mut *self.core.lock();
        if core.log().ledger.is_some() {
            // The damaged disk was given up while it was being read again.
            return Ok(());
        }
        let had_said = core.disk.damaged.take().is_some();
        (core.disk.heritage, core.disk.is_failing) = (heritage, !takes_writes);
        core.disk.inherited = inherited;
        match found {
            Found::Nothing => {}
            Found::Damaged(label, cause) => {
                if !had_said {
                    self.warn(&format!("this disk is damaged ({cause}), and will be replaced"));
                }
                core.disk.promised = label.as_ref().map_or(0, |label| label.promised);
                let own = label.as_ref().filter(|label| label.place == self.settings.place);
                core.disk.tenancy = own.and_then(|label| label.tenancy);
                core.disk.damaged = Some(label);
            }
            Found::Sound(label, log) => {
                (core.disk.promised, core.disk.is_whole) = (label.promised, label.is_whole);
                (core.disk.tenancy, core.disk.is_last_turn) = (label.tenancy, label.is_last_turn);
                core.disk.saved.end = label.is_whole.then(|| log.usable_end());
                core.disk.inventory = files.inventory();
                *core.log_mut() = *log;
            }
        }
        core.disk.saved.promised = core.disk.promised;
        Ok(())
    }

    /// Makes this the folder of `ledger`. Unless it is that already, what it holds is given up.
    pub(super) fn adopt(&self, core: &mut Core, ledger: u64) {
        if core.log().ledger != Some(ledger) {
            *core.log_mut() = Log::empty(ledger);
            let disk = &mut core.disk;
            (disk.is_whole, disk.saved.end, disk.damaged) = (false, None, None);
            self.save_soon(core);
        }
    }

    /// Begins a new generation.
    pub(super) fn save_soon(&self, core: &mut Core) {
        core.disk.generation += 1;
        self.unsaved.notify_one();
    }

    /// Waits until every change so far is durable. It gives up if the disk fails or is stuck.
    pub(super) async fn flush(&self) -> Result<(), String> {
        let generation = self.core.lock().disk.generation;
        loop {
            let outcome = self.until(|core| {
                let is_saved = core.disk.saved.generation >= generation;
                (is_saved || !core.disk.is_writable()).then_some(is_saved)
            });
            match timeout(STUCK_AFTER / 4, outcome).await {
                Ok(true) => return Ok(()),
                Ok(false) => return Err("this disk to be writable".into()),
                Err(_) => {}
            }
        }
    }

    pub(super) async fn keep_saving(&self, mut files: Files) -> io::Error {
        let mut examined = Instant::now();
        loop {
            if std::mem::take(&mut files.has_lost_its_tail) {
                self.mend(&mut self.core.lock(), &"its last file is lost");
            }
            let changes = self.take_changes(&mut self.core.lock());
            let (is_damaged, is_failing) = {
                let disk = &self.core.lock().disk;
                (disk.damaged.is_some(), disk.is_failing)
            };
            if let Some((changes, saved)) = changes {
                self.save(&mut files, changes, saved).await;
            } else if is_damaged && examined.elapsed() > RETRY_READING_AFTER {
                if let Err(cause) = self.examine(&mut files).await {
                    return cause;
                }
                examined = Instant::now();
            } else if is_failing {
                sleep(RETRY_WRITING_AFTER).await;
                let (probed, _) = self.timed(files.probe()).await;
                self.core.lock().disk.is_failing = probed.is_err();
            } else if timeout(IDLE_AFTER, self.unsaved.notified()).await.is_err() {
                self.timed(files.note_synced()).await;
            }
        }
    }

    /// Every write of the task that saves passes through here, for any may find the disk stuck.
    async fn timed<T>(&self, work: impl Future<Output = T>) -> (T, Duration) {
        let began = Instant::now();
        self.core.lock().disk.busy_since = Some(began);
        let outcome = work.await;
        self.core.lock().disk.busy_since = None;
        (outcome, began.elapsed())
    }

    async fn until_stuck(&self) {
        while !self.core.lock().disk.is_stuck() {
            sleep(STUCK_AFTER / 4).await;
        }
    }

    fn take_changes(&self, core: &mut Core) -> Option<(Changes, Saved)> {
        let DiskState { promised, is_whole, inherited, generation, needs_mending, .. } = core.disk;
        if generation == core.disk.saved.generation {
            return None;
        }
        let DiskState { tenancy, is_last_turn, .. } = core.disk;
        let log = core.log_mut();
        let (names, place) = (self.settings.names.clone(), self.settings.place);
        let label = Label {
            ledger: log.ledger?,
            names,
            place,
            promised,
            tenancy,
            is_whole,
            inherited,
            base: log.base.clone(),
            is_last_turn,
        };
        let (scope, after) = match log.unsaved_from {
            // All that precedes the checkpoint is committed already, so nothing waits for it here.
            from if from <= log.base.mark.index && is_whole && log.lacks_its_checkpoint() => {
                (Scope::Label, u64::MAX)
            }
            from if from <= log.base.mark.index => (Scope::Replacing, 0),
            _ if needs_mending => (Scope::Mending, 0),
            from => (Scope::Later, from - 1),
        };
        let slots = log.slots_after(after).cloned().collect();
        let end = is_whole.then(|| log.usable_end());
        let saved = Saved { generation, promised, end, bytes_put: log.bytes_put };
        if scope != Scope::Label {
            log.unsaved_from = log.last().index + 1;
        }
        core.disk.needs_mending = false;
        Some((Changes { label, slots, scope }, saved))
    }

    async fn save(&self, files: &mut Files, changes: Changes, saved: Saved) {
        let (ledger, scope) = (changes.label.ledger, changes.scope);
        let first = changes.slots.first().map_or(u64::MAX, |slot| slot.mark.index);
        let (outcome, took) = self.timed(files.save(changes)).await;
        {
            let core = &mut *self.core.lock();
            let was_failing = core.disk.is_failing;
            // A label that has not changed is not written, and so shows nothing about the disk.
            core.disk.is_failing = outcome.is_err() || (was_failing && scope == Scope::Label);
            core.disk.last_saves = [took, core.disk.last_saves[0]];
            core.disk.inventory = files.inventory();
            match &outcome {
                Ok(()) => {
                    let end = saved.end.filter(|_| core.log().ledger == Some(ledger));
                    core.disk.saved = Saved { end, ..saved };
                    if was_failing && !core.disk.is_failing {
                        self.say("the disk takes writes again");
                    } else if scope == Scope::Mending {
                        self.say("the damaged files have been written again");
                    }
                }
                Err(cause) => {
                    let unsaved_from = &mut core.log_mut().unsaved_from;
                    match scope {
                        Scope::Later => *unsaved_from = first.min(*unsaved_from),
                        Scope::Replacing => *unsaved_from = 0,
                        Scope::Mending => core.disk.needs_mending = true,
                        Scope::Label => {}
                    }
                    if !was_failing {
                        let folder = self.disk.describe("");
                        self.warn(&format!(
                            "cannot write to {folder} ({cause}); this member stops until it can"
                        ));
                    }
                }
            }
            if core.running().is_none() {
                self.changed.notify_waiters();
            }
        }
        self.stirred.notify_one();
        if outcome.is_err() && scope == Scope::Mending {
            // Each try takes all the room that is left for a moment, and others may need that.
            sleep(self.settings.tuning.scrub_every).await;
        } else if outcome.is_err() {
            sleep(RETRY_WRITING_AFTER).await;
        }
    }

    /// Reads the files back in turn. The whole log is in memory too, so damage is mended from there.
    pub(super) async fn keep_scrubbing(&self) {
        for turn in 0.. {
            sleep(self.settings.tuning.scrub_every).await;
            let Some(inventory) = self.core.lock().disk.inventory.clone() else { continue };
            let Some(extent) =
                inventory.extents.iter().cycle().nth(turn % inventory.extents.len().max(1))
            else {
                continue;
            };
            let checked = inventory.check(&*self.disk, *extent).await;
            let Some(cause) = checked.err().filter(is_damage) else { continue };
            // A save that is under way may have deleted the file on purpose.
            let _ = self.flush().await;
            let core = &mut *self.core.lock();
            let is_kept =
                core.disk.inventory.as_ref().is_some_and(|now| now.has_kept(&inventory, *extent));
            if is_kept && core.disk.is_writable() && !planted!(NeverMends) {
                self.mend(core, &cause);
            }
        }
    }

    fn mend(&self, core: &mut Core, cause: &dyn std::fmt::Display) {
        self.warn(&format!("this disk is damaged ({cause}), and is being mended"));
        core.disk.needs_mending = true;
        self.save_soon(core);
    }
}
