//! Putting a new file, written from the spare, in the place of a damaged ledger.
//!
//! Nothing is written to the damaged file, so a mending that fails leaves all as it was. The file is
//! kept even after one that succeeds. A sound ledger is never replaced, even if it is old or another
//! store's: a person has put it there, and is told.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use rusqlite::Connection;
use skyweave_error::{Error, Result};
use skyweave_store::{Access, fresh_id};

use super::database::{DURABLE, Database, real_paths};
use super::failure::{Failure, Outcome};
use super::files::{Files, Intent};
use super::writers::checked_head;

impl Files {
    /// Examines the ledger, and mends it if need be. [`Failure::Damage`] says that it could not be
    /// mended, and the inner error that the spare cannot be written.
    pub(super) fn mend_if_damaged(&self, intent: Intent) -> Outcome<Result<()>> {
        self.check_segments_in_place()?;
        let examine = || self.database.with_new_connection(intent, |ledger| self.examine(ledger));
        let (inode, examined) = examine();
        let damage = match examined {
            Err(damage) if self.is_damage(&damage) => damage.of(&self.path),
            other => return other.inspect(|_| self.is_damaged.store(false, Relaxed)),
        };
        let mended = self.mend(inode, intent).and_then(|()| examine().1);
        self.is_damaged.store(mended.is_err(), Relaxed);
        if mended.is_ok() {
            tracing::warn!(%damage, "the ledger was written again from its spare; check the disk");
        }
        mended.map_err(|cause| {
            let remedy = if self.can_load_spare() {
                "The store can still be read. Remove that cause and write again, or else take a back-up"
            } else {
                "Restore a back-up into a new folder"
            };
            let cause = cause.of(&self.path);
            Failure::Damage(Error::unavailable(format!(
                "{damage}. It cannot be mended ({cause}). {remedy}"
            )))
        })
    }

    /// Whether `failure` shows damage. A release with another format writes no spare that this one can load.
    pub(super) fn is_damage(&self, failure: &Failure) -> bool {
        failure.is_damage() || (matches!(failure, Failure::OtherFormat(_)) && self.can_load_spare())
    }

    /// Whether the ledger's file has been deleted from a store that is otherwise whole, and still in its place.
    pub(super) fn is_deleted(&self) -> bool {
        self.path.symlink_metadata().is_err_and(|cause| cause.kind() == io::ErrorKind::NotFound)
            && self.check_segments_in_place().is_ok()
            && self.can_load_spare()
    }

    /// Makes such a file again, just as opening the store would. Every process then follows the new one.
    pub(super) fn make_again(&self) -> Outcome<()> {
        let _held = self.held_lock()?;
        self.check_guard()?;
        let mut opening = self.clone();
        opening.database = Database::open(&self.path, DURABLE)?.into();
        opening.mend_if_damaged(Intent::Write).map(drop)
    }

    fn mend(&self, inode: Option<u64>, intent: Intent) -> Outcome<()> {
        if intent == Intent::Read {
            self.load_spare(Connection::open_in_memory()?)?;
            return Err(Error::unavailable("that is left to the next write or check").into());
        }
        let _held = self.held_lock()?;
        self.check_guard()?;
        let write = |draft: &Path| {
            let owner = |path: &Path| path.metadata().ok().map(|file| file.uid());
            if intent == Intent::Check && owner(draft) != owner(&self.path) {
                return Err(Error::Unavailable("it belongs to another user".into()).into());
            }
            self.load_spare(Connection::open(draft)?)?;
            Ok(set_aside(&self.path).map_err(|cause| Error::writing(&self.path, &cause))?)
        };
        self.database.replace_damaged(inode, write)
    }

    pub(super) fn can_load_spare(&self) -> bool {
        Connection::open_in_memory().is_ok_and(|empty| self.load_spare(empty).is_ok())
    }

    /// Fills an `empty` database from the spare, if the segments vouch that it has every entry.
    pub(super) fn load_spare(&self, mut empty: Connection) -> Outcome<Connection> {
        let unvouched =
            || Error::Unavailable("the segments do not show that its spare has every entry".into());
        let (spare, witness) =
            self.spare.as_ref().zip(self.witness.as_ref()).ok_or_else(unvouched)?;
        // The witness is asked first, for it hears of an entry only once that is in the spare.
        let followed = *witness.last_head.lock();
        let seen = witness.seen()?;
        spare.read_to_mend()?.write_into(&mut empty)?;
        let head = checked_head(&empty, &self.path, &seen).map_err(|_| unvouched())?;
        if seen.notes.is_empty() || followed.is_some_and(|last| last.position > head.position) {
            return Err(unvouched().into());
        }
        Ok(empty)
    }
}

/// Gives the ledger's file a second name, in the folder `ledger.damaged` beside it.
fn set_aside(path: &Path) -> io::Result<()> {
    let [ledger, _] = real_paths(path);
    let folder = ledger.with_extension("damaged");
    if !folder.is_dir() {
        Access::like(&ledger).create_folder(&folder)?;
    }
    let kept = folder.join(format!("{}.sqlite", fresh_id()));
    // Some file systems have no hard links.
    let linked = fs::hard_link(&ledger, &kept).or_else(|_| fs::copy(&ledger, &kept).map(drop));
    linked.inspect_err(|_| _ = fs::remove_file(&kept))?;
    File::open(folder)?.sync_all()
}
