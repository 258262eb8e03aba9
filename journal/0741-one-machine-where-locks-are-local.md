# One machine at a time, where locks are local

## The problem

All of an embedded store's sharing rests on file locks. NFS with `nolock`, Lustre with `localflock` and sshfs grant every lock, but show it to no other machine. Two machines would each believe that they had the store alone.
Both would write to SQLite's file, and each would sweep the other's uncommitted packs. The manual invites this, for Dask's workers open the store by its path. We found it by reading.

## The options

| option | what is wrong with it |
|---|---|
| Refuse such a mount | It breaks everybody who uses one from a single machine, which is safe and common: a home folder, a container's shared folder |
| Bind the store to the first machine for good | A batch job runs on another machine each day |
| Test the locks: see whether another machine's file is locked | An unlocked file is either that of a killed process or of a live one whose locks are local. So every crash, even on a local disk, would need a person |
| Leases with a heartbeat | Nothing runs in the background of an embedded store, and a paused process would wake as a second writer |
| **Each user leaves a file that names the reach of its locks** | Chosen |

## The rule

**Users may share a store only if their locks have the same reach.** The reach is `shared`, unless the table of mounts shows that locks may be local. Then it is this boot of this machine, and this mount.
A user makes its file and then lists the folder, so of two who come at once at least one leaves.

Our first thought was that only those with local locks need a file. But the commonest set-up is a head node that exports its own disk. Its user has perfect locks, which the workers cannot see. So everybody leaves a file. It is empty, and is not synced.

## What it costs, and what is not shown

After a kill on such a mount, other machines are refused until the store is opened again where it ran, or the file is deleted. The message names the file. We chose that over guessing that the user has gone.

A file system that we do not know, and that keeps its locks local, passes for shared. A folder whose listings are cached, as sshfs's are for 20 s, can hide a user who came just before.
The tests give processes their own host name, boot id and table of mounts. We have not run this on a real NFS server.
