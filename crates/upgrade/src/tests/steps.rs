//! An upgrade gives the same state however it is interrupted, and whoever else is using the log.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Checkpoint, Entry, Ledger, Log, Position, State, Stretch, WriteError};

use super::recorded::Recorded;
use crate::UpgradingLog;
use crate::replay::{as_old, convert, is_new, read_checkpoint};

/// A log in memory, as one process sees it. That process dies once it has taken so many steps.
struct Process {
    log: Arc<Mutex<Stretch>>,
    steps_left: AtomicUsize,
}

impl Process {
    /// A call takes one step before it does its `work`, and one after.
    async fn call<T>(&self, work: impl FnOnce(&mut Stretch) -> T) -> Result<T> {
        let step = async || {
            tokio::task::yield_now().await;
            let stepped = self.steps_left.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1));
            stepped.map_err(|_| Error::unavailable("it has died"))
        };
        step().await?;
        let done = work(&mut self.log.lock().unwrap());
        step().await.map(|_| done)
    }
}

fn head(log: &Stretch) -> Position {
    log.entries.last().map(|(position, _)| *position).unwrap_or_default()
}

fn push(log: &mut Stretch, entry: Vec<u8>) -> Position {
    log.entries.push((Position(head(log).0 + 2), entry));
    head(log)
}

#[async_trait]
impl Log for Process {
    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        Ok(self.call(|log| push(log, entry)).await?)
    }

    async fn pin(&self) -> Result<Position> {
        self.call(|log| head(log)).await
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        let read = |log: &mut Stretch| {
            let checkpoint = log.checkpoint.clone().filter(|_| after.0 == 0 && through.0 > 0);
            let start = checkpoint.as_ref().map_or(after, |checkpoint| checkpoint.position);
            let entries = log.entries.iter().filter(|(at, _)| start < *at && *at <= through);
            Stretch { checkpoint, entries: entries.cloned().collect() }
        };
        self.call(read).await
    }

    async fn fold(&self, new: Checkpoint) -> Result<()> {
        let fold = |log: &mut Stretch| {
            log.checkpoint.take_if(|old| old.position < new.position);
            log.checkpoint.get_or_insert(new);
        };
        self.call(fold).await
    }

    async fn absent_members(&self) -> Vec<String> {
        Vec::new()
    }
}

/// The log of an earlier release, and what its state must become.
struct Site {
    log: Arc<Mutex<Stretch>>,
    /// Its last entries, which it has yet to append.
    later: Vec<(Position, Vec<u8>)>,
    expected: State,
}

impl Site {
    fn new(entries_held_back: usize) -> Self {
        let recorded = Recorded::all().remove(0);
        let expected = convert(&read_checkpoint(&recorded.checkpoint()).unwrap()).unwrap();
        let mut entries = Vec::from_iter(recorded.entries.into_iter().map(|of| (of.0, of.1)));
        let later = entries.split_off(entries.len() - entries_held_back);
        Self { log: Arc::new(Mutex::new(Stretch { checkpoint: None, entries })), later, expected }
    }

    fn process(&self, steps: usize) -> Ledger {
        UpgradingLog::ledger(Arc::new(Process { log: self.log.clone(), steps_left: steps.into() }))
    }

    fn assert_expected(&self, mut state: State) {
        let bytes = |state| Checkpoint::of(state).unwrap().state;
        state.position = self.expected.position;
        assert!(bytes(&state) == bytes(&self.expected));
    }

    /// Without the old rules, the log now gives that state.
    async fn assert_upgraded(&self) {
        let log = Process { log: self.log.clone(), steps_left: usize::MAX.into() };
        self.assert_expected(Ledger::new(Arc::new(log)).latest().await.unwrap());
    }
}

fn nothing() -> Entry {
    Entry::Waits(Vec::new())
}

#[tokio::test]
async fn reading_writes_nothing_and_follows_an_earlier_release_that_goes_on() {
    let site = Site::new(100);
    let (reader, before) = (site.process(usize::MAX), site.log.lock().unwrap().clone());
    reader.latest().await.unwrap();
    assert!(*site.log.lock().unwrap() == before);
    for some in site.later.chunks(30) {
        site.log.lock().unwrap().entries.extend_from_slice(some);
        assert_eq!(reader.latest().await.unwrap().position, some[some.len() - 1].0);
    }
    site.assert_expected(reader.known());
}

#[tokio::test]
async fn a_process_may_die_at_any_step_and_proposes_nothing_before_the_checkpoint() {
    for steps in 0.. {
        let site = Site::new(0);
        let outcome = site.process(steps).propose(&nothing()).await;
        let Stretch { checkpoint, entries } = site.log.lock().unwrap().clone();
        let is_proposed = entries.iter().any(|(_, bytes)| *bytes == nothing().encode().unwrap());
        assert!(checkpoint.is_some() || !is_proposed);
        assert!(!(is_proposed && matches!(outcome, Err(WriteError::Refused(_)))));

        site.assert_expected(site.process(usize::MAX).latest().await.unwrap());
        site.assert_expected(site.process(usize::MAX).propose(&nothing()).await.unwrap().1);
        site.assert_upgraded().await;
        if outcome.is_ok() {
            return assert!(steps > 10);
        }
    }
}

#[tokio::test]
async fn processes_that_race_agree_even_if_they_last_read_the_log_at_different_places() {
    let site = Site::new(40);
    let mut racers = Vec::new();
    for some in site.later.chunks(10) {
        racers.push(site.process(usize::MAX));
        racers[racers.len() - 1].latest().await.unwrap();
        site.log.lock().unwrap().entries.extend_from_slice(some);
    }
    let race = |racer: Ledger| {
        tokio::spawn(async move {
            // Another's checkpoint may leave the first proposal in doubt.
            let _ = racer.propose(&nothing()).await;
            racer.propose(&nothing()).await.unwrap().1
        })
    };
    for racer in Vec::from_iter(racers.into_iter().map(race)) {
        site.assert_expected(racer.await.unwrap());
    }
    site.assert_upgraded().await;
}

#[tokio::test]
async fn what_an_earlier_release_appends_after_the_marker_does_nothing() {
    for steps in [6, usize::MAX] {
        let mut site = Site::new(100);
        let early = site.process(usize::MAX);
        site.expected = early.latest().await.unwrap();
        let upgrader = site.process(steps);
        let _ = upgrader.propose(&nothing()).await;
        {
            let mut log = site.log.lock().unwrap();
            assert!(is_new(&log.entries.last().unwrap().1));
            assert_eq!(log.checkpoint.is_some(), steps == usize::MAX);
            site.later.iter().for_each(|(_, bytes)| _ = push(&mut log, bytes.clone()));
        }
        let others = [early, site.process(usize::MAX)];
        for ledger in others.iter().chain((steps == usize::MAX).then_some(&upgrader)) {
            site.assert_expected(ledger.latest().await.unwrap());
        }
    }
}

#[tokio::test]
async fn a_damaged_old_entry_is_refused_and_never_passed_over() {
    for byte in [0, 3] {
        let site = Site::new(0);
        site.log.lock().unwrap().entries[50].1[byte] ^= 1;
        let ledger = site.process(usize::MAX);
        assert!(ledger.latest().await.unwrap_err().to_string().contains("fails its checksum"));
        assert!(ledger.propose(&nothing()).await.is_err());
        assert!(site.log.lock().unwrap().checkpoint.is_none());
    }
}

#[tokio::test]
async fn a_checkpoint_is_never_stored_without_a_marker() {
    let site = Site::new(0);
    let ledger = site.process(usize::MAX);
    ledger.fold(Checkpoint::of(&ledger.latest().await.unwrap()).unwrap()).await.unwrap();
    assert!(as_old(&site.log.lock().unwrap().entries.last().unwrap().1).is_none());
    site.assert_upgraded().await;
}
