//! Which disk this is, and whose.
//!
//! Both are the *names* of empty files. A name is made atomically, needs no free block, and is out
//! of reach of damage to the files' bytes.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use parking_lot::Mutex;
use skyweave_error::{Error, Result, invalid};

use crate::watchdog::unwritable;
use crate::{ClusterId, Disk, DiskId};

const DISK: &str = "disk-";
const OWNER: &str = "cluster-";
/// How a disk's label begins, which says what layout the whole folder has.
const FORMAT: &str = "disk-v4-";
/// The same for folders that have only packs of earlier formats. They are read as they are.
const FORMER_FORMATS: [&str; 2] = ["disk-v2-", "disk-v3-"];
const LOCK: &str = "label.lock";

pub(crate) struct Label {
    pub(crate) id: DiskId,
    name: String,
    former_names: [String; 2],
    owner: Mutex<Option<String>>,
}

impl Label {
    /// Reads the disk's label, after giving it one if it is new.
    pub(crate) fn read(disk: &dyn Disk) -> Result<Self> {
        let fresh = format!("{FORMAT}{}", disk.fresh_id().simple());
        let name = establish(disk, DISK, &fresh)?;
        let id = name.strip_prefix(FORMAT).and_then(|id| id.parse().ok());
        let id = id.map(DiskId).ok_or_else(|| {
            invalid!(
                "{} has a newer or older format than this Skyweave reads: its label is `{name}`, not `{FORMAT}...`; use the release that wrote it",
                disk.path().display()
            )
        })?;
        let former_names = FORMER_FORMATS.map(|former| name.replacen(FORMAT, former, 1));
        Ok(Self { id, name, former_names, owner: Mutex::default() })
    }

    /// Makes releases that cannot read today's packs refuse the folder, before it gets the first.
    pub(crate) fn raise_format(&self, disk: &dyn Disk) -> io::Result<()> {
        let raise = |former_name: &str| {
            disk.stamp(former_name)?;
            let _alone = disk.lock(LOCK)?;
            disk.create(&self.name)?.sync()?;
            disk.sync_folder()?;
            disk.remove(former_name)?;
            disk.sync_folder()
        };
        self.former_names.iter().try_for_each(|former_name| match raise(former_name) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
            raised => raised,
        })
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

    pub(crate) fn is_claimed(&self, disk: &dyn Disk) -> Result<bool> {
        let look = || owner_of(disk).map_err(|cause| unwritable(disk.path(), &cause));
        Ok(self.owner.lock().is_some() || look()?.is_some())
    }

    /// The names of the disk's files, if this label and no other is among them.
    ///
    /// Another disk can be mounted in the folder at any moment. Since the label and the names come
    /// from one listing, a store never learns of a stranger's files, and so cannot delete them.
    pub(crate) fn list(&self, disk: &dyn Disk) -> io::Result<Vec<String>> {
        let names = disk.list()?;
        let owner = self.owner.lock();
        let is_our_owner = |found: &String| owner.as_ref().is_none_or(|ours| found == ours);
        if labels_among(&names, DISK).iter().eq([&self.name])
            && labels_among(&names, OWNER).iter().all(is_our_owner)
        {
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
                && (kind == OWNER || self.former_names.iter().all(|name| disk.stamp(name).is_err()))
                && establish(disk, kind, name)? != *name
            {
                return Err(Error::unavailable(format!(
                    "{} has become another disk while it was open; restart the process",
                    disk.path().display()
                )));
            }
        }
        Ok(())
    }
}

/// Takes the id from a disk that has no owner and no rows. No ledger knows that id, and every
/// machine that was made from the same image has it too.
pub(crate) fn forget_unclaimed_id(disk: &dyn Disk) -> io::Result<()> {
    let _alone = disk.lock(LOCK)?;
    let names = disk.list()?;
    if names.iter().any(|name| is_sign_of_use(name)) {
        return Ok(());
    }
    let is_id = |name: &&String| name.starts_with(FORMAT) || id_in_former(name).is_some();
    names.iter().filter(is_id).try_for_each(|name| disk.remove(name))?;
    disk.sync_folder()
}

/// Whether a file of this `name` shows that a disk has an owner or rows.
pub(crate) fn is_sign_of_use(name: &str) -> bool {
    name.starts_with(OWNER) || name.ends_with(".pack")
}

/// The cluster that the disk is labelled for, if any.
pub(crate) fn owner_of(disk: &dyn Disk) -> io::Result<Option<ClusterId>> {
    let cluster = |name: &String| name.strip_prefix(OWNER)?.split('-').next()?.parse().ok();
    Ok(disk.list()?.iter().find_map(cluster).map(ClusterId))
}

fn id_in_former(label: &str) -> Option<&str> {
    FORMER_FORMATS.iter().find_map(|former| label.strip_prefix(former))
}

/// The `names` that begin with `kind`. A label of a former format counts as the one that it will
/// become, for a process may have been stopped while it had both.
fn labels_among(names: &[String], kind: &str) -> Vec<String> {
    let raised = |name: &String| {
        id_in_former(name).map_or_else(|| name.clone(), |id| format!("{FORMAT}{id}"))
    };
    let labels = names.iter().filter(|name| name.starts_with(kind)).map(raised);
    Vec::from_iter(BTreeSet::from_iter(labels))
}

/// The one name that begins with `kind`, which is `proposed` if there was none. It is durable.
fn establish(disk: &dyn Disk, kind: &str, proposed: &str) -> Result<String> {
    let find_or_make = || -> io::Result<Vec<String>> {
        let _alone = disk.lock(LOCK)?;
        let files = disk.list()?;
        let mut names = labels_among(&files, kind);
        // No pack is written until the labels are durable, and a disk that fails its syncs may still be read.
        let is_durable = !names.is_empty() && files.iter().any(|file| file.ends_with(".pack"));
        if names.is_empty() {
            disk.create(proposed)?.sync()?;
            names.push(proposed.to_owned());
        }
        // A name that is found may be the work of a process that died before it synced.
        match disk.sync_folder() {
            Err(cause) if !is_durable => Err(cause),
            _ => Ok(names),
        }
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
