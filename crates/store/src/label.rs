//! Which disk this is, and whose.
//!
//! Both are the *names* of empty files. A name is made atomically, needs no free block, and is out
//! of reach of damage to the files' bytes.

use std::io;

use parking_lot::Mutex;
use skyweave_error::{Error, Result, invalid};

use crate::watchdog::unwritable;
use crate::{ClusterId, Disk, DiskId};

const DISK: &str = "disk-";
const OWNER: &str = "cluster-";
/// The layout of the whole folder.
const FORMAT: &str = "v2-";

pub(crate) struct Label {
    pub(crate) id: DiskId,
    name: String,
    owner: Mutex<Option<String>>,
}

impl Label {
    /// Reads the disk's label, after giving it one if it is new.
    pub(crate) fn read(disk: &dyn Disk) -> Result<Self> {
        let fresh = format!("{DISK}{FORMAT}{}", disk.fresh_id().simple());
        let name = establish(disk, DISK, &fresh)?;
        let id = name[DISK.len()..].strip_prefix(FORMAT).and_then(|id| id.parse().ok());
        let id = id.map(DiskId).ok_or_else(|| {
            invalid!(
                "{} has a newer or older format than this Skyweave reads: its label is `{name}`, not `{DISK}{FORMAT}...`; use the release that wrote it",
                disk.path().display()
            )
        })?;
        Ok(Self { id, name, owner: Mutex::default() })
    }

    pub(crate) fn claim(&self, disk: &dyn Disk, cluster: ClusterId, node: &str) -> Result<()> {
        self.restore(disk)?;
        let wanted = format!("{OWNER}{cluster}-node-{}", escape(node));
        let mut known = self.owner.lock();
        let owner = match &*known {
            Some(owner) => owner,
            None => known.insert(establish(disk, OWNER, &wanted)?),
        };
        if *owner == wanted {
            return Ok(());
        }
        Err(invalid!(
            "{} belongs to `{owner}`, not to node {node} of cluster {cluster}; give this node its own folder or an empty one",
            disk.path().display()
        ))
    }

    /// The names of the disk's files, if this label and no other is among them.
    ///
    /// Another disk can be mounted in the folder at any moment. Since the label and the names come
    /// from one listing, a store never learns of a stranger's files, and so cannot delete them.
    pub(crate) fn list(&self, disk: &dyn Disk) -> io::Result<Vec<String>> {
        let names = disk.list()?;
        if names.iter().filter(|name| name.starts_with(DISK)).eq([&self.name]) {
            return Ok(names);
        }
        Err(io::Error::other("it has been emptied, or has become another disk, while it was open"))
    }

    /// Labels the folder again if it has been emptied, and refuses one that is now another disk.
    pub(crate) fn restore(&self, disk: &dyn Disk) -> Result<()> {
        let owner = self.owner.lock();
        for (kind, name) in [(DISK, Some(&self.name)), (OWNER, owner.as_ref())] {
            if let Some(name) = name
                && disk.stamp(name).is_err()
                && establish(disk, kind, name)? != *name
            {
                return Err(Error::Unavailable(format!(
                    "{} has become another disk while it was open; restart the process",
                    disk.path().display()
                )));
            }
        }
        Ok(())
    }
}

/// The cluster that the disk is labelled for, if any.
pub(crate) fn owner_of(disk: &dyn Disk) -> io::Result<Option<ClusterId>> {
    let cluster = |name: &String| name.strip_prefix(OWNER)?.split('-').next()?.parse().ok();
    Ok(disk.list()?.iter().find_map(cluster).map(ClusterId))
}

/// The one name that begins with `kind`, which is `proposed` if there was none. It is durable.
fn establish(disk: &dyn Disk, kind: &str, proposed: &str) -> Result<String> {
    let find_or_make = || -> io::Result<Vec<String>> {
        let _alone = disk.lock("label.lock")?;
        let mut names = disk.list()?;
        names.retain(|name| name.starts_with(kind));
        if names.is_empty() {
            disk.create(proposed)?.sync()?;
            names.push(proposed.to_owned());
        }
        // A name that is found may be the work of a process that died before it synced.
        disk.sync_folder().map(|()| names)
    };
    let names = find_or_make().map_err(|cause| unwritable(disk.path(), &cause))?;
    let [name] = <[String; 1]>::try_from(names).map_err(|names| {
        invalid!(
            "{} mixes the files of several disks, labelled {names:?}; restore one of them alone",
            disk.path().display()
        )
    })?;
    Ok(name)
}

fn escape(node: &str) -> String {
    node.replace('%', "%25").replace('/', "%2F")
}
