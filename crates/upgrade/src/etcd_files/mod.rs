//! Reading the files of a member from when the ledger ran on etcd 3.4, so that it can move over.
//!
//! This is the only code that knows that format. It never alters or deletes those files, but sets
//! them aside once this member serves in the new ledger. `database.rs` reads etcd's keys,
//! `agreement.rs` checks them against etcd's log, `replay.rs` brings them up to the end of that, and
//! `entries.rs` finds Skyweave's log among them.

mod agreement;
mod bolt;
mod database;
mod entries;
mod log;
mod replay;
mod snapshot;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use skyweave_consensus::{End, Heritage, HeritageSummary, Stretch};

use self::database::Database;
use self::entries::Layout;

const LOG: &str = "member/wal";
const SNAPSHOTS: &str = "member/snap";

/// The data that etcd ran on.
const DATA: &str = "etcd";
/// The data from before a member took a copy of the others', which was kept until that had served.
const PREVIOUS: &str = "etcd.previous";
/// A copy that was not yet in place.
const INCOMING: &str = "etcd.incoming";
/// Whatever was being deleted.
const OUTGOING: &str = "etcd.outgoing";
/// Where they all go after the move. Their database has no checksums, so nothing can prove that the
/// copy which was moved lacked nothing. Only a person deletes them.
const SET_ASIDE: &str = "before-the-move";

/// What a member of the ledger inherits from etcd.
#[derive(Clone)]
pub struct EtcdFiles {
    folder: PathBuf,
    name: String,
}

impl EtcdFiles {
    /// Those in the folder of the member called `name`, if there are any.
    pub fn new(folder: &Path, name: &str) -> Self {
        Self { folder: folder.to_owned(), name: name.to_owned() }
    }

    async fn blocking<T: Send + 'static>(&self, work: fn(&Self) -> io::Result<T>) -> io::Result<T> {
        let files = self.clone();
        tokio::task::spawn_blocking(move || work(&files)).await.map_err(io::Error::other)?
    }

    fn read(&self) -> io::Result<Option<(HeritageSummary, Stretch)>> {
        let (data, previous) = (self.folder.join(DATA), self.folder.join(PREVIOUS));
        let mut log = log::Summary::default();
        let is_log_sound = !data.join(LOG).try_exists()? || log.read(&data.join(LOG)).is_ok();
        // A copy whose log is damaged may have served. The previous data would then be an old disk
        // that passes for a good one, and it is safer to tell the others of the damage.
        let is_unused_copy = is_log_sound && !log.has_entries() && previous.try_exists()?;
        drop(log);
        match self.read_from(&data) {
            Ok(None) | Err(_) if is_unused_copy => self.read_from(&previous),
            read => read,
        }
    }

    fn read_from(&self, data: &Path) -> io::Result<Option<(HeritageSummary, Stretch)>> {
        if !data.join(LOG).try_exists()? {
            return Ok(None);
        }
        let (mut log, snapshots) = (log::Summary::default(), data.join(SNAPSHOTS));
        log.read(&data.join(LOG))?;
        let end = log.end();
        // Term 1 holds only the list of founders: no leader was ever elected.
        let Some(writer) = log.identity.filter(|_| end.term > 1) else { return Ok(None) };
        let base = snapshot::find(&snapshots, &log.bases())?;
        // etcd may have stopped between receiving a leader's database and moving it into place.
        let received = snapshots.join(format!("{:016x}.snap.db", base.index));
        let mut database = Database::read(&snapshots.join("db"))?;
        if database.applied_index < base.index && received.try_exists()? {
            database = Database::read(&received)?;
        }
        let applied = database.applied_index;
        require(
            (base.index..=end.index).contains(&applied),
            "the database and the log do not meet",
        )?;
        let me = database.members.iter().find(|listed| listed.name == self.name);
        require(me.is_none_or(|me| me.id == writer.member), "it is a copy of another member's")?;

        let mut later = log.requests.split_off(&(applied + 1));
        let own = log.requests.split_off(&log.applied_from).into_iter();
        agreement::check(&database, &own.map(|(index, (_, request))| (index, request)).collect())?;

        let mut replay = |database: &mut Database, first: u64, last: u64| {
            (first..=last).try_for_each(|index| {
                let request = later.remove(&index).map(|(_, request)| request);
                database.apply(request.ok_or_else(|| damage("an entry of the log is missing"))?)
            })
        };
        // Beyond what is known to be committed, sound members may differ.
        let committed = log.committed_index.clamp(applied, end.index);
        replay(&mut database, applied + 1, committed)?;
        let digests = database.digests();
        replay(&mut database, committed + 1, end.index)?;
        let end = End { term: end.term, index: end.index };
        let summary = HeritageSummary { ledger: writer.ledger, end, digests };
        Ok(Some((summary, Layout::of(&database.keys)?.stretch()?)))
    }

    /// [`DATA`] goes last, so that after a crash no older folder is read in its place.
    fn set_aside(&self) -> io::Result<()> {
        let aside = self.folder.join(SET_ASIDE);
        for name in [OUTGOING, INCOMING, PREVIOUS, DATA] {
            if !self.folder.join(name).try_exists()? {
                continue;
            }
            fs::create_dir_all(&aside)?;
            // Old files may have been put back since an earlier move.
            let mut target = aside.join(name);
            while target.try_exists()? {
                target.as_mut_os_string().push(".again");
            }
            fs::rename(self.folder.join(name), target)?;
            File::open(&aside)?.sync_all()?;
            File::open(&self.folder)?.sync_all()?;
        }
        Ok(())
    }
}

#[async_trait]
impl Heritage for EtcdFiles {
    async fn examine(&self) -> io::Result<Option<HeritageSummary>> {
        self.blocking(|files| Ok(files.read()?.map(|(summary, _)| summary))).await
    }

    async fn load(&self) -> io::Result<Stretch> {
        let read = self.blocking(Self::read).await?;
        read.map(|(_, stretch)| stretch).ok_or_else(|| damage("etcd's files have gone"))
    }

    async fn retire(&self) -> io::Result<()> {
        self.blocking(Self::set_aside).await
    }
}

fn require(holds: bool, otherwise: &str) -> io::Result<()> {
    holds.then_some(()).ok_or_else(|| damage(otherwise))
}

fn damage(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what)
}

#[cfg(test)]
mod tests;
