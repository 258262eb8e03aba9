//! A member's folder: examining what etcd left there, and replacing it with a copy.
//!
//! We read etcd's files ourselves, since etcd tells nothing about them until it has voted.

mod bolt;
mod database;
mod log;
mod snapshot;

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use skyweave_error::{Error, Result};

use self::database::Database;
pub(super) use self::database::Digests;
pub(super) use self::log::{Identity, Position};

const LOG: &str = "member/wal";
const SNAPSHOTS: &str = "member/snap";

/// What a disk was found to hold. Nothing on it can tell whether it is old.
pub(super) enum Contents {
    Nothing,
    Damaged(io::Error),
    Intact(Position, Digests),
}

pub(super) struct Disk {
    folder: PathBuf,
}

impl Disk {
    pub(super) fn at(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).map_err(|cause| Error::writing(folder, &cause))?;
        Ok(Self { folder: folder.to_owned() })
    }

    pub(super) fn data(&self) -> PathBuf {
        self.folder.join("etcd")
    }

    /// Where a copy grows until it is whole.
    fn incoming(&self) -> PathBuf {
        self.folder.join("etcd.incoming")
    }

    /// Which ledger the disk belongs to, if that can be told, and what it holds.
    pub(super) fn examine(&self) -> (Option<u64>, Contents) {
        let mut log = log::Summary::default();
        let contents = self.read(&mut log).unwrap_or_else(Contents::Damaged);
        let ledger = log.identity.map(|identity| identity.ledger);
        (ledger.filter(|_| !matches!(contents, Contents::Nothing)), contents)
    }

    fn read(&self, log: &mut log::Summary) -> io::Result<Contents> {
        let (data, snapshots) = (self.data(), self.data().join(SNAPSHOTS));
        if !data.join(LOG).try_exists()? {
            return Ok(Contents::Nothing);
        }
        log.read(&data.join(LOG))?;
        // Term 1 holds only the list of founders: no leader was ever elected.
        if log.end().term <= 1 {
            return Ok(Contents::Nothing);
        }
        let base = log.base();
        snapshot::verify(&snapshots, base)?;
        // etcd may have stopped between receiving a leader's database and moving it into place.
        let received = snapshots.join(format!("{:016x}.snap.db", base.index));
        let mut database = Database::read(&snapshots.join("db"))?;
        if database.applied_index < base.index && received.exists() {
            database = Database::read(&received)?;
        }
        let agree = (base.index..=log.end().index).contains(&database.applied_index);
        require(agree, "the database and the log do not meet")?;
        Ok(Contents::Intact(log.end(), database.digests))
    }

    pub(super) fn wipe(&self) -> Result<()> {
        self.discard().map_err(|cause| Error::writing(&self.folder, &cause))
    }

    /// The rename keeps a crash from leaving half of the files.
    fn discard(&self) -> io::Result<()> {
        let outgoing = self.folder.join("etcd.outgoing");
        unless_absent(fs::remove_dir_all(&outgoing))?;
        unless_absent(fs::rename(self.data(), &outgoing))?;
        unless_absent(fs::remove_dir_all(&outgoing))
    }

    /// An empty file for another member's database. The disk is as it was until [`Self::adopt`].
    pub(super) fn receive(&self) -> io::Result<File> {
        unless_absent(fs::remove_dir_all(self.incoming()))?;
        // Like etcd's own folders, these are for their owner alone.
        for part in [LOG, SNAPSHOTS] {
            DirBuilder::new().recursive(true).mode(0o700).create(self.incoming().join(part))?;
        }
        File::create(self.incoming().join(SNAPSHOTS).join("db"))
    }

    /// Gives the received database the files of a member that has applied just what it has, the last
    /// of it in `term`.
    pub(super) fn complete(
        &self,
        identity: Identity,
        members: &[etcd_client::Member],
        term: u64,
    ) -> io::Result<()> {
        let incoming = self.incoming();
        let database = Database::read(&incoming.join(SNAPSHOTS).join("db"))?;
        let position = Position { term, index: database.applied_index };
        snapshot::create(&incoming.join(SNAPSHOTS), position, members, &database.etcd_version)?;
        log::create(&incoming.join(LOG), identity, position)?;
        for part in ["member/snap/db", SNAPSHOTS, LOG, "member", "."] {
            File::open(incoming.join(part))?.sync_all()?;
        }
        Ok(())
    }

    /// Puts the completed copy in place of what the disk held.
    pub(super) fn adopt(&self) -> Result<()> {
        let adopt = || {
            self.discard()?;
            fs::rename(self.incoming(), self.data())?;
            File::open(&self.folder)?.sync_all()
        };
        adopt().map_err(|cause| Error::writing(&self.folder, &cause))
    }
}

fn require(holds: bool, otherwise: &str) -> io::Result<()> {
    holds.then_some(()).ok_or_else(|| damage(otherwise))
}

fn damage(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what)
}

fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|cause| if cause.kind() == ErrorKind::NotFound { Ok(()) } else { Err(cause) })
}
