//! The embedded store: a gateway, a node and a ledger in one process, over one folder.
//!
//! Several processes may have the folder open at once. They are then simply several gateways.
//! Unless it is served, nothing runs in the background: a batch now and then waits for a flush and for merges, and
//! garbage is deleted by whichever process writes to the store, or opens it alone.

mod clock;
mod closing;
mod collector;
mod home;
mod ledger_check;
mod old_digests;
mod old_packs;
mod presence;
mod purged;
mod store_lock;
mod surroundings;
mod tidying;
mod unclaimed;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_gateway::{Gateway, Limits, Settings, Upkeep};
use skyweave_ledger::{EmbeddedLog, Guard, Ledger, Position, State, Version};
use skyweave_node::StorageNode;
use skyweave_protocol::{Connect, Health, Service};
use skyweave_runtime::Workers;
use skyweave_sky::TilingPolicy;
use skyweave_store::{Access, Anchor, Epoch, Scratch, SegmentId, Store, create_folder, hard_links};
use skyweave_upgrade::UpgradingLog;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use self::clock::Clock;
use self::collector::Collector;
use self::home::Standing;
use self::ledger_check::LedgerCheck;
pub use self::store_lock::StoreLock;
use self::surroundings::Local;
use self::tidying::Tidying;

const NODE: &str = "embedded";
const LEDGER_FILE: &str = "ledger.sqlite";
const SEGMENTS_FOLDER: &str = "segments";

/// Fails if `folder` certainly holds no store.
pub fn require_embedded(folder: &Path) -> Result<()> {
    let ledger = folder.join(LEDGER_FILE);
    if [EmbeddedLog::spare_of(&ledger), ledger]
        .iter()
        .all(|file| matches!(file.try_exists(), Ok(false)))
    {
        return Err(Error::NotFound(format!(
            "there is no store in {}; check the path, or ingest a catalog to make one",
            folder.display()
        )));
    }
    Ok(())
}

/// Opens the store in `folder`, which is made if need be. It is in use until the lock is dropped,
/// and until any commit that was under way then has ended.
pub async fn open_embedded(
    folder: &Path,
    tiling: TilingPolicy,
) -> Result<(Arc<Gateway>, Arc<StoreLock>)> {
    let Opened { gateway, lock, .. } = open(folder, tiling, Limits::EMBEDDED, Purpose::Use).await?;
    Ok((gateway, lock))
}

/// Makes a store in an empty `folder`, which no other process will open, and which will be deleted
/// when this one is done with it. Nothing is synced, so a slow disk holds nothing up.
pub async fn open_temporary(folder: &Path) -> Result<(Arc<Gateway>, Arc<StoreLock>)> {
    let make = |folder: &Path| {
        std::fs::create_dir_all(folder).map_err(|cause| Error::writing(folder, &cause))
    };
    on_disk(&folder.join(SEGMENTS_FOLDER), make).await?;
    let Opened { gateway, lock, .. } =
        open(folder, TilingPolicy::default(), Limits::EMBEDDED, Purpose::Temporary).await?;
    Ok((gateway, lock))
}

/// As [`open_embedded`], for a store whose users must share it as they would a gateway.
/// Its files are checked in the background, as a node's are, so that `health` can vouch for them.
pub async fn open_embedded_with(
    folder: &Path,
    tiling: TilingPolicy,
    limits: Limits,
) -> Result<(Arc<Gateway>, Arc<StoreLock>)> {
    let Opened { gateway, lock, node, ledger_check, .. } =
        open(folder, tiling, limits, Purpose::Serve).await?;
    tokio::spawn(async move { ledger_check.keep_running().await });
    tokio::spawn(async move { node.keep_scrubbing().await });
    Ok((gateway, lock))
}

/// The health of the store in `folder`. Nothing checks its files in the background, so this reads them all.
pub async fn examine_embedded(folder: &Path) -> Result<Health> {
    require_embedded(folder)?;
    let Opened { gateway, lock: _lock, store, .. } =
        open(folder, TilingPolicy::default(), Limits::EMBEDDED, Purpose::Examine).await?;
    let scrub = |store: Arc<Store>| on_disk(folder, move |_| Ok(store.scrub()));
    while scrub(store.clone()).await? > 0 {}
    // The gateway may find further files, but other processes have only just written those.
    let unchecked_bytes = store.usage().unchecked_bytes;
    let mut health = gateway.health().await?;
    health.nodes.iter_mut().for_each(|node| node.usage.unchecked_bytes = unchecked_bytes);
    Ok(health)
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Use,
    /// As for use, but the store is tidied in the background.
    Serve,
    /// The store may be damaged, so it is not tidied.
    Examine,
    Temporary,
}

struct Opened {
    gateway: Arc<Gateway>,
    lock: Arc<StoreLock>,
    node: Arc<StorageNode>,
    store: Arc<Store>,
    ledger_check: Arc<LedgerCheck>,
}

async fn open(
    folder: &Path,
    tiling: TilingPolicy,
    limits: Limits,
    purpose: Purpose,
) -> Result<Opened> {
    let folder = std::path::absolute(folder).map_err(|cause| Error::writing(folder, &cause))?;
    let segments = folder.join(SEGMENTS_FOLDER);
    check_has_its_segments(&folder).await?;
    let (anchor, access, lock, is_alone) = lock_store(&folder).await?;
    let is_temporary = purpose == Purpose::Temporary;
    let is_home = is_temporary || on_disk(&folder, home::enter).await? == Standing::Home;

    let is_copy = on_disk(&folder, |folder| Ok(home::is_copy(folder))).await?;

    let workers = Workers::default();
    let open_store = move |path: &Path| match purpose {
        Purpose::Temporary => Store::open_temporary(path),
        _ => Store::open_embedded(path, access),
    };
    let store = Arc::new(on_disk(&segments, open_store).await?);
    let no_other: Connect =
        Arc::new(|_| Err(Error::Unavailable("an embedded store has no other copy".into())));
    let spill = Scratch::new(&segments, 0);
    let node = StorageNode::new(NODE, NODE, store.clone(), spill, workers.clone(), no_other, None);
    let strays = Arc::new(OnceLock::<Vec<String>>::new());
    let (its_folder, its_strays) = (folder.clone(), strays.clone());
    // A store that may be a linked copy becomes the home of its segments only by being written to.
    let claim: Guard = Arc::new(move || {
        home::claim(&its_folder)?;
        its_strays.get().map_or(Ok(()), |files| unclaimed::set_aside(&its_folder, files, access))
    });
    let (witness, its_lock) = ((store.clone(), anchor), lock.clone());
    let open_log = move |path: &Path| match purpose {
        Purpose::Temporary => EmbeddedLog::open_temporary(path),
        _ => EmbeddedLog::open_for_store(
            path,
            witness,
            &its_lock,
            (!is_home).then_some(claim),
            is_copy,
        ),
    };
    let log = Arc::new(on_disk(&folder.join(LEDGER_FILE), open_log).await?);
    let only = node.clone();
    let connect: Connect = Arc::new(move |_| Ok(only.clone()));
    let is_doubted = is_alone && !recognise(&folder, &log, &store, connect.clone()).await?;
    let upgrading = Arc::new(UpgradingLog::new(log.clone()));
    let ledger = Ledger::new(upgrading.clone());
    let state = read_if_own(&ledger, &store, &folder).await?;
    let (its_store, its_state) = (store.clone(), state.clone());
    let found =
        on_disk(&folder, move |_| Ok(unclaimed::find(&its_store, &its_state, is_doubted))).await?;
    let strays = strays.get_or_init(|| found).clone();
    if is_home {
        on_disk(&folder, move |folder| unclaimed::set_aside(folder, &strays, access)).await?;
    }
    let (its_store, its_state) = (store.clone(), state.clone());
    let is_half_copied =
        move |folder: &Path| Ok(unclaimed::may_be_half_copied(folder, &its_store, &its_state));
    let tidies = is_alone
        && is_home
        && matches!(purpose, Purpose::Use | Purpose::Serve)
        && state.cluster.is_some()
        && !(is_copy && (log.is_damaged() || on_disk(&folder, is_half_copied).await?))
        && !on_disk(&folder.join(LEDGER_FILE), |path| Ok(hard_links::would_change_hands(path)))
            .await?;

    let settings = Settings {
        name: NODE.to_owned(),
        nodes: vec![NODE.to_owned()],
        tiling,
        // A store does not know how long it has been closed, so versions stay until told to go.
        upkeep: Upkeep { keep_versions: Duration::MAX, ..Upkeep::default() },
        // Its callers are this process's own threads, which have nowhere else to go.
        most_batches: Semaphore::MAX_PERMITS,
        limits,
        accepts_weaker_promise: true,
        direct: None,
    };
    let scratch = Scratch::new(&folder, Gateway::SCRATCH_MEMORY_BYTES);
    let gateway = Gateway::new(ledger, connect, scratch, workers, settings);
    let (its_lock, version) = (lock.clone(), state.version());
    let opening = on_disk(&folder, move |_| Ok(its_lock.opening(version, is_alone))).await?;
    let shown_in = Arc::downgrade(&lock);
    let ledger_check = Arc::new(LedgerCheck::new(log.clone()));
    let (its_lock, its_state) = (shown_in.clone(), state.clone());
    let look_around = move |folder: &Path| {
        let clock = Clock::new((!is_temporary).then(|| folder.to_owned()));
        Ok(Arc::new(Local::new(folder.to_owned(), clock, its_lock, &its_state)))
    };
    gateway.embed(opening, on_disk(&folder, look_around).await?, move |epoch, is_held| {
        if let Some(lock) = shown_in.upgrade() {
            lock.show_lease(epoch, is_held);
        }
    });
    if is_alone {
        let tidied = match (tidies, upgrading.is_upgraded()) {
            (false, _) => Ok(()),
            (true, true) => tidy(&folder, &gateway, store.clone(), log.clone(), lock.clone()).await,
            // To tidy it would shut out the earlier release, whose programs may still be using it.
            (true, false) => {
                let (store, log, state) = (store.clone(), log.clone(), state.clone());
                on_disk(&folder, move |_| confirm_ledger(&store, &log, &state)).await
            }
        };
        if let Err(error) = tidied {
            tracing::warn!(%error, "cannot tidy the store");
        }
        if let Err(error) = note_digest_if_old(&folder, &log, state, access).await {
            tracing::warn!(%error, "cannot note what the store holds");
        }
        lock.share().await?;
    }
    let now = gateway.keeper().known_state().calendar.now;
    let (its_store, its_lock) = (store.clone(), lock.clone());
    let collector = on_disk(&folder, move |_| Ok(Collector::new(its_store, log, &its_lock, now)));
    let keeper = gateway.keeper().clone();
    let tidying = Tidying::new(folder.clone(), keeper, collector.await?, ledger_check.clone());
    match purpose {
        Purpose::Serve => gateway.be_hosted_by(tidying.in_background()),
        _ => gateway.be_hosted_by(tidying),
    }
    Ok(Opened { gateway, lock, node, store, ledger_check })
}

/// Has the segments accept a refreshed mirror's ledger. Says whether they have positive proof that
/// the ledger lacks none of their batches. Nobody else may have the store open.
async fn recognise(
    folder: &Path,
    log: &EmbeddedLog,
    store: &Arc<Store>,
    node: Connect,
) -> Result<bool> {
    let seen = log.marks_seen().await?;
    let unsure = seen.iter().filter(|(_, is_sure)| !is_sure).map(|(mark, _)| *mark);
    let proven = old_digests::proven(folder, unsure.collect(), node).await?;
    if log.lacks_only_tidying(proven.clone()).await? && has_all_segments(folder, store).await? {
        on_disk(folder, purged::forget).await?;
        log.forget_lacking_tidying(proven.clone()).await?;
    }
    Ok(!seen.is_empty() && seen.iter().all(|(mark, is_sure)| *is_sure || proven.contains(mark)))
}

/// `state` is the latest, but for tidying.
async fn note_digest_if_old(
    folder: &Path,
    log: &EmbeddedLog,
    state: State,
    access: Access,
) -> Result<()> {
    match log.marks_seen().await?[..] {
        [(mark, false)] => {
            on_disk(folder, move |folder| old_digests::note(folder, mark, &state, access)).await
        }
        _ => Ok(()),
    }
}

/// Takes the locks of the store in `folder`, and says whether this process has it alone.
async fn lock_store(folder: &Path) -> Result<(Anchor, Access, Arc<StoreLock>, bool)> {
    // The anchor comes first, so the ledger's first look at it shows that all the parts are of one store.
    let take = |folder: &Path| {
        let segments = folder.join(SEGMENTS_FOLDER);
        create_folder(folder)?;
        create_folder(&segments)?;
        let (anchor, access) = (Anchor::open(&segments)?, Access::like(&folder.join(LEDGER_FILE)));
        let lock = Arc::new(StoreLock::open(&segments, &folder.join("lock"), access)?);
        let is_alone = lock.try_alone();
        if is_alone {
            lock.announce(folder, access, true)?;
            lock.end_opening()?;
            // Locks that a snapshot shares only put off tidying, so a store on a full disk goes on.
            let locks = ["lock.users", "lock"].map(|name| folder.join(name));
            let mut locks = locks.iter().filter(|path| !hard_links::would_change_hands(path));
            if let Err(error) = locks.try_for_each(|path| hard_links::part(path)) {
                tracing::warn!(%error, "cannot part the store's locks from its snapshots'");
            }
        }
        Ok((anchor, access, lock, is_alone))
    };
    let mut is_last_try = false;
    loop {
        let (anchor, access, lock, is_alone) = on_disk(folder, take).await?;
        if !is_alone {
            lock.share().await?;
            let shared = lock.clone();
            on_disk(folder, move |folder| shared.announce(folder, access, false)).await?;
        }
        // Whoever parts a store from its snapshots holds the locks of them all, and then replaces its own.
        let held = lock.clone();
        let is_own = move |folder: &Path| {
            Ok(held.is_in_place() && !hard_links::is_linked(&folder.join("lock")))
        };
        if std::mem::replace(&mut is_last_try, true) || on_disk(folder, is_own).await? {
            return Ok((anchor, access, lock, is_alone));
        }
    }
}

/// Does `work` at `path` on a thread of its own, so that whoever opens the store can give up. It may
/// have to wait for a slow disk, or for a lock that a paused process holds.
async fn on_disk<T: Send + 'static>(
    path: &Path,
    work: impl FnOnce(&Path) -> Result<T> + Send + 'static,
) -> Result<T> {
    let path = path.to_owned();
    spawn_blocking(move || work(&path)).await.map_err(Error::internal)?
}

/// Refuses a store whose folder of segments has gone, as when its disk is not mounted. Nothing may be
/// made in its place, for that would be hidden once the right one is back, or be in its way.
async fn check_has_its_segments(folder: &Path) -> Result<()> {
    let is_blank = |folder: &Path| {
        let segments = folder.join(SEGMENTS_FOLDER);
        Ok(folder.join(LEDGER_FILE).exists()
            && Store::is_blank(&segments).map_err(|cause| unreadable(&segments, &cause))?)
    };
    // Another process may be making the store. It labels the folder before its node joins.
    if on_disk(folder, is_blank).await?
        && read_unwitnessed(folder).await?.members.iter().len() > 0
        && on_disk(folder, is_blank).await?
    {
        return Err(without_segments(folder));
    }
    Ok(())
}

fn without_segments(folder: &Path) -> Error {
    Error::unavailable(format!(
        "{0}/{SEGMENTS_FOLDER} has none of the files that were stored under {0}/{LEDGER_FILE}; mount its disk or put it back, or else restore a back-up into a new folder",
        folder.display()
    ))
}

fn unreadable(path: &Path, cause: &std::io::Error) -> Error {
    let path = path.display();
    Error::unavailable(format!("cannot read {path} ({cause}); check its permissions and the disk"))
}

async fn read_unwitnessed(folder: &Path) -> Result<State> {
    let log = on_disk(&folder.join(LEDGER_FILE), EmbeddedLog::open).await?;
    UpgradingLog::ledger(Arc::new(log)).latest().await
}

/// Whether the ledger in `folder` has come with its segments, as it does when a mirror is refreshed.
/// One that was copied by itself may name those that the store has since merged and deleted.
async fn has_all_segments(folder: &Path, store: &Arc<Store>) -> Result<bool> {
    let (state, store) = (read_unwitnessed(folder).await?, store.clone());
    on_disk(folder, move |_| Ok(first_missing(&store, &state).is_none())).await
}

fn first_missing(store: &Store, state: &State) -> Option<SegmentId> {
    let live: Vec<_> = state.catalogs.segments().map(|(_, segment)| segment.id).collect();
    store.cannot_show(&live).first().copied()
}

/// The ledger's state, unless the segments were stored under another ledger. Every later step,
/// from labelling them to sweeping them, rests on this.
async fn read_if_own(ledger: &Ledger, store: &Store, folder: &Path) -> Result<State> {
    // A ledger is named before its segments are labelled, and they before any is stored. Another
    // process may be doing all that now, so they are looked at in the opposite order.
    let (has_packs, owner) = (store.usage().stored_bytes > 0, store.owner()?);
    let state = ledger.latest().await?;
    let has_some = || {
        let kept = Vec::from_iter(kept_by(&state));
        store.cannot_show(&kept).len() < kept.len()
    };
    let is_own = if owner.is_some() { owner == state.cluster } else { !has_packs || has_some() };
    if !is_own {
        return Err(Error::unavailable(format!(
            "the segments in {0} were not stored under {0}/{LEDGER_FILE}, so they were left as they \
             are; put back the ledger that belongs with them",
            folder.display()
        )));
    }
    // A cluster would fill a new disk from its other nodes, but here there are none.
    let is_new_disk = state.members.iter().any(|(_, member)| member.disk != store.disk());
    if is_new_disk && state.catalogs.segments().next().is_some() && !has_some() {
        return Err(without_segments(folder));
    }
    check_not_left_behind(ledger, store, &state, folder).await.map(|()| state)
}

/// Refuses a copy of the segments that the ledger has gone on without, such as one that lies under the
/// mount point of their disk. It would take batches that are hidden once the right one is back.
///
/// Neither sign is enough alone. After a kill the segments may not have heard of the last entry, and
/// those that have lost a file are still the right ones. So only the files of later entries count.
async fn check_not_left_behind(
    ledger: &Ledger,
    store: &Store,
    state: &State,
    folder: &Path,
) -> Result<()> {
    let is_behind = || match store.read_highest_position()? {
        0 => Ok::<_, Error>(store.files().is_empty()),
        seen => Ok(seen < state.position.0),
    };
    let lacks_a_later_file = async || {
        let (mut missing, files) =
            (store.cannot_show(&Vec::from_iter(live_in(state))), store.files());
        missing.retain(|segment| !files.iter().any(|file| file.span.contains(segment)));
        if missing.is_empty() {
            return Ok::<_, Error>(false);
        }
        let seen = Position(store.read_highest_position()?).min(state.position);
        let known = ledger.replay_to(seen).await?.as_ref().map(live_in).unwrap_or_default();
        Ok(missing.iter().any(|segment| !known.contains(segment)))
    };
    // Another process may delete what `state` names meanwhile, but it first tells the segments of a later one.
    if is_behind()? && lacks_a_later_file().await? && is_behind()? {
        return Err(Error::unavailable(format!(
            "{0}/{SEGMENTS_FOLDER} is older than {0}/{LEDGER_FILE}, and lacks files that were stored under it; \
             mount its disk, or copy in the .pack files of the folder that was in its place. \
             If they are lost for good, delete {0}/{SEGMENTS_FOLDER}/highest-position to read the rest",
            folder.display()
        )));
    }
    Ok(())
}

/// With no other process here, whatever is staged and not committed never will be.
async fn tidy(
    folder: &Path,
    gateway: &Arc<Gateway>,
    store: Arc<Store>,
    log: Arc<EmbeddedLog>,
    lock: Arc<StoreLock>,
) -> Result<()> {
    let look = |folder: &Path| {
        hard_links::remove_drafts(&folder.join(LEDGER_FILE));
        hard_links::remove_drafts(&folder.join(purged::FILE));
        Ok(purged::read(folder))
    };
    let noted = on_disk(folder, look).await?;
    let mut purged = noted;
    log.set_tidying(true);
    let tidied = gateway.keeper().tidy_alone(&mut purged).await;
    log.set_tidying(false);
    let is_recorded = tidied.is_ok();
    let state = match tidied {
        Ok(state) => state,
        Err(error) => {
            tracing::warn!(%error, "cannot merge, or note what is garbage");
            gateway.keeper().latest_state().await?
        }
    };
    let abandoned = CancellationToken::new();
    let _when_dropped = abandoned.clone().drop_guard();
    let sweep = move || {
        // If the caller gives up, others must still stay out until the sweep has stopped.
        let _alone = lock;
        let kept = if is_recorded { kept_by(&state) } else { needed_alone(&store, state.clone()) };
        let removal = Some(state.catalogs.last_removal_by(purged)).filter(|&last| last > noted);
        let removal = removal.unwrap_or_default();
        sweep(&store, &log, &state, &kept, (Epoch(u64::MAX), removal), &abandoned)?;
        // A sweep passes over a pack that it cannot rewrite, and keeps the originals of a doubted merge.
        Ok::<_, Error>(
            removal == Version(0) || store.is_rid_of_all_but(&live_in(&state), removal.0),
        )
    };
    let is_rid = spawn_blocking(sweep).await.map_err(Error::internal)??;
    if is_recorded
        && is_rid
        && purged != noted
        && let Err(error) = on_disk(folder, move |folder| purged::note(folder, purged)).await
    {
        tracing::warn!(%error, "cannot note which retracted rows have gone");
    }
    Ok(())
}

/// What a store that nobody else has open needs, even though its ledger keeps more. On a disk that
/// is quite full, the ledger cannot let go of anything until some room has been made.
fn needed_alone(store: &Store, mut state: State) -> BTreeSet<SegmentId> {
    state.calendar.fence = Epoch(u64::MAX);
    if state.replacements_to_see().into_iter().flatten().all(|segment| store.has(segment.id)) {
        return live_in(&state);
    }
    kept_by(&state)
}

/// Deletes what was written before `fence` and is not `kept`, with every dead byte that may be of
/// rows which were removed by version `purged`. Once it is `abandoned`, this stops after the current pack.
fn sweep(
    store: &Store,
    log: &EmbeddedLog,
    state: &State,
    kept: &BTreeSet<SegmentId>,
    (fence, purged): (Epoch, Version),
    abandoned: &CancellationToken,
) -> Result<()> {
    // An earlier ledger needs what is about to go, so none may ever be accepted again.
    confirm_ledger(store, log, state)?;
    store.sweep_with_rests([fence; 2], kept, purged.0, |_| !abandoned.is_cancelled()).map(drop)
}

/// Has the segments remember that they belong to this `log`, which has reached `state`.
fn confirm_ledger(store: &Store, log: &EmbeddedLog, state: &State) -> Result<()> {
    // A ledger that names what is not here may be that of a copy of this store, which has since gone
    // its own way. It would then take for garbage all that this one has been given.
    if let Some(segment) = first_missing(store, state) {
        return Err(Error::unavailable(format!(
            "segment {segment} is missing or damaged, so nothing is deleted"
        )));
    }
    log.confirm_to_store()?;
    store.keep_position(state.position.0)
}

fn live_in(state: &State) -> BTreeSet<SegmentId> {
    state.catalogs.segments().map(|(_, segment)| segment.id).collect()
}

fn kept_by(state: &State) -> BTreeSet<SegmentId> {
    state.kept().map(|(_, segment)| segment).collect()
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
    use futures::stream::{self, StreamExt, TryStreamExt};
    use skyweave_ledger::Change;
    use skyweave_protocol::{Heading, Ingest, Moment, Receipt, Rows, Run, Service, Want};
    use skyweave_query::{Query, Source};
    use tokio::time::sleep;

    use super::*;

    const MOMENT: Duration = Duration::from_millis(5);

    async fn send_a_star(gateway: Arc<Gateway>, key: &str) -> Result<Receipt> {
        gateway.ingest(Ingest::new("stars", key), a_star()).await?.gather().await
    }

    fn a_star() -> Rows {
        let degrees = Arc::new(Float64Array::from(vec![1.0])) as ArrayRef;
        let ids = Arc::new(Int64Array::from(vec![1])) as ArrayRef;
        let columns = [("id", ids), ("ra", degrees.clone()), ("dec", degrees)];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let heading = Heading { schema: batch.schema(), names: Default::default() };
        Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
    }

    async fn count_stars(gateway: Arc<Gateway>) -> Result<u64> {
        let search = Run::new(Query::search(Source::Catalog("stars".into())), Want::Rows);
        let replies = gateway.run(search, Vec::new()).await?;
        replies.try_fold(0, async |rows, reply| Ok(rows + reply.rows)).await
    }

    #[tokio::test]
    async fn a_store_that_stays_open_frees_what_no_query_of_any_user_may_need() {
        let folder = tempfile::tempdir().unwrap();
        let open = async || open_embedded(folder.path(), TilingPolicy::default()).await.unwrap();
        let ((gateway, _lock), mut keys) = (open().await, 0..);
        // It collects about every thirty batches, so this gives the fewest and most of the last 35.
        let mut files_after_more_batches = async || {
            let mut counts = Vec::new();
            for key in keys.by_ref().take(150) {
                send_a_star(gateway.clone(), &format!("{key}")).await.unwrap();
                pass_a_second().await;
                counts.push(folder.path().join(SEGMENTS_FOLDER).read_dir().unwrap().count());
            }
            counts[115..].sort_unstable();
            (counts[115], counts[149])
        };
        // Each flush leaves one more live file, so the peak is higher after 600 batches.
        let are_few = |(least, most)| assert!(least < 80 && most < 100, "{least} to {most} files");
        assert!(files_after_more_batches().await.1 < 80);

        let (other, _its_lock) = open().await;
        assert!(files_after_more_batches().await.1 < 80);

        for (reader, stars) in [(other, 300), (gateway.clone(), 600)] {
            let search = Run::new(Query::search(Source::Catalog("stars".into())), Want::Rows);
            let unread = reader.run(search, Vec::new()).await.unwrap();
            assert!(files_after_more_batches().await.0 > 150);
            let rows = unread.try_fold(0, async |rows, reply| Ok(rows + reply.rows));
            assert_eq!(rows.await, Ok(stars));
            are_few(files_after_more_batches().await);
        }
        assert_eq!(count_stars(gateway.clone()).await, Ok(900));
    }

    #[tokio::test]
    async fn a_store_that_stays_open_is_under_80_files_again_after_each_long_query() {
        let folder = tempfile::tempdir().unwrap();
        let open = async || open_embedded(folder.path(), TilingPolicy::default()).await.unwrap();
        let ((gateway, _lock), mut keys) = (open().await, 0..);
        let mut files_after_more_batches = async || {
            for key in keys.by_ref().take(150) {
                send_a_star(gateway.clone(), &format!("{key}")).await.unwrap();
                pass_a_second().await;
            }
            folder.path().join(SEGMENTS_FOLDER).read_dir().unwrap().count()
        };
        let is_few = |files| assert!(files < 80, "{files} files");
        is_few(files_after_more_batches().await);

        let (other, _its_lock) = open().await;
        for (reader, stars) in [(other, 150), (gateway.clone(), 450)] {
            let search = Run::new(Query::search(Source::Catalog("stars".into())), Want::Rows);
            let unread = reader.run(search, Vec::new()).await.unwrap();
            assert!(files_after_more_batches().await > 150);
            let rows = unread.try_fold(0, async |rows, reply| Ok(rows + reply.rows));
            assert_eq!(rows.await, Ok(stars));
            is_few(files_after_more_batches().await);
        }
        assert_eq!(count_stars(gateway.clone()).await, Ok(750));
    }

    #[tokio::test]
    async fn a_batch_is_stored_however_much_another_user_collects_while_it_is_read() {
        let folder = tempfile::tempdir().unwrap();
        let open = async || open_embedded(folder.path(), TilingPolicy::default()).await.unwrap();
        let ((slow, _lock), (other, _its_lock)) = (open().await, open().await);
        send_a_star(slow.clone(), "first").await.unwrap();
        let (Rows { heading, batches }, known) = (a_star(), slow.keeper().known_state());
        let collect_past_it = async move {
            let keeper = other.keeper().clone();
            for key in
                (0..1000).take_while(|_| keeper.known_state().calendar.fence <= known.calendar.now)
            {
                send_a_star(other.clone(), &format!("{key}")).await.unwrap();
                pass_a_second().await;
            }
            assert!(keeper.known_state().calendar.fence > known.calendar.now);
            batches
        };
        let (send, sent) = tokio::sync::oneshot::channel();
        let (ask, asked) = tokio::sync::oneshot::channel();
        let batches = stream::once(async move {
            ask.send(()).unwrap();
            sent.await.unwrap()
        });
        let rows = Rows { heading, batches: batches.flatten().boxed() };
        let feed = async {
            asked.await.unwrap();
            let _ = send.send(collect_past_it.await);
        };
        let (stored, ()) = tokio::join!(slow.ingest(Ingest::new("stars", "slow"), rows), feed);
        assert_eq!(stored.unwrap().gather().await.unwrap().rows, 1);
    }

    async fn pass_a_second() {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(1)).await;
        tokio::time::resume();
    }

    #[tokio::test]
    async fn an_attempt_is_taken_by_whoever_shares_its_store_or_opens_it_next_but_not_by_an_older_copy()
     {
        let folder = tempfile::tempdir().unwrap();
        let open = async || open_embedded(folder.path(), TilingPolicy::default()).await.unwrap();
        let expire = async |gateway: Arc<Gateway>, as_of| {
            gateway.change(Change::Expire(Version(0)), as_of).await
        };
        let (first, second) = (open().await, open().await);
        send_a_star(first.0.clone(), "a").await.unwrap();
        let heard = first.0.clone().now().await.unwrap();
        expire(second.0.clone(), heard).await.unwrap();
        drop((first, second));

        let (next, _lock) = open().await;
        expire(next.clone(), heard).await.unwrap();
        // Had the first opening reached version 2, this would be an older copy that has caught up.
        let version = send_a_star(next.clone(), "b").await.unwrap().version;
        assert!(expire(next, Moment { version, ..heard }).await.unwrap_err().is_overtaken());
    }

    #[tokio::test]
    async fn a_commit_that_lands_after_its_store_was_closed_and_opened_again_keeps_its_rows() {
        let folder = tempfile::tempdir().unwrap();
        let open = async || open_embedded(folder.path(), TilingPolicy::default()).await.unwrap();
        let (gateway, lock) = open().await;
        send_a_star(gateway.clone(), "early").await.unwrap();

        // Another writer holds the commit up, as a slow disk would.
        let writer = rusqlite::Connection::open(folder.path().join(LEDGER_FILE)).unwrap();
        writer.execute_batch("BEGIN IMMEDIATE").unwrap();
        let committing = async {
            while Arc::strong_count(&lock) == 1 {
                sleep(MOMENT).await;
            }
        };
        tokio::select! {
            sent = send_a_star(gateway, "late") => panic!("it never held the lock: {sent:?}"),
            () = committing => drop(lock),
        }

        let (gateway, _lock) = open().await;
        drop(writer);
        while gateway.clone().receipt("stars".into(), "late".into()).await.unwrap().is_none() {
            sleep(MOMENT).await;
        }
        assert_eq!(count_stars(gateway).await, Ok(2));
    }

    #[tokio::test]
    async fn a_commit_keeps_its_rows_though_the_lock_file_is_deleted_and_the_store_opened_again() {
        let folder = tempfile::tempdir().unwrap();
        let open = async || open_embedded(folder.path(), TilingPolicy::default()).await.unwrap();
        let (gateway, lock) = open().await;
        send_a_star(gateway.clone(), "early").await.unwrap();

        let writer = rusqlite::Connection::open(folder.path().join(LEDGER_FILE)).unwrap();
        writer.execute_batch("BEGIN IMMEDIATE").unwrap();
        let meddling = async {
            while Arc::strong_count(&lock) == 1 {
                sleep(MOMENT).await;
            }
            std::fs::remove_file(folder.path().join("lock")).unwrap();
            let opened = open().await;
            drop(writer);
            opened
        };
        let (sent, (other, _lock)) = tokio::join!(send_a_star(gateway, "late"), meddling);
        sent.unwrap();
        assert_eq!(count_stars(other).await, Ok(2));
    }
}
