# What a store and a back-up may delete

**The problem.** Three losses had one cause: something was deleted because nothing was known against it. [A listing had failed](bugs/older_copy_deletes_batches_if_a_listing_fails.md),
[a replacement had not been read](bugs/originals_are_deleted_though_their_merge_is_damaged.md), or [the ledger was a copy's](bugs/reading_a_linked_copy_ruins_the_store.md).

**The rule.** Rows go only on proof that they are not needed, or that a sound replacement exists. These are the calls in `store`, `cluster`, `backup` and the embedded log that remove, empty or replace something.
They were found by searching the source.

| what goes | where | the proof |
|---|---|---|
| The originals of a flush or a merge | `steward/collecting.rs`, `needed_alone` in `embedded.rs` | A copy of each replacement has just passed its checksums |
| A pack that the ledger does not keep | `store/sweep.rs` | It is behind the fence, and was listed together with the disk's own label. In an embedded store the witness has been read and agrees, every live segment's pack has been found, and the folder is the home |
| The same, if it is unsigned, or the segments have no proof that the ledger is theirs | `embedded/unclaimed.rs` | There is none, so it is only moved |
| A second copy of a segment, or a pack that is rewritten | `store/sweep.rs` | The other copy was read from the device, or the new pack was checked as it was copied and then synced |
| The packs of a staging | `Store::discard` | The ledger refused their entry |
| A draft | `store/packs.rs`, `store/hard_links.rs`, `backup/place.rs` | This call made it, and never published it |
| An old or unclaimed label | `store/label.rs` | The new one is durable, or a listing that succeeded shows no owner and no pack |
| An older note of the last entry | `ledger/witness.rs` | The log has that entry, and the newer note exists |
| Entries and an older checkpoint | `ledger/embedded.rs` | A newer checkpoint is committed in the same transaction |
| A hard link to the ledger | `ledger/embedded/database.rs` | Its copy is synced, and nobody is using the file |
| The contents of `lock` | `store_lock.rs` | Nobody has the store open. It holds no data |
| A file of a back-up | `backup/place.rs` | Its replacement is synced, and has the checksum that is in its name. Nothing else is ever removed |

These are the calls in `consensus` and `launcher`, which have the files of the ledger's members.

| what goes | where | the proof |
|---|---|---|
| The oldest files of a log | `keep_deleting` in `consensus/files/mod.rs` | A durable label has given them up, for a committed checkpoint in the later files covers them. A failed listing deletes nothing |
| A sound log that is being replaced | `supersede` | The new log and its label are durable. On a full disk the old one goes first, when a quorum has the checkpoint that covers it |
| A damaged or unfinished log | `save` | The member has begun to copy a running ledger, and that disk already counted as lost |
| Half a copy, or a spare file | `discard_from` | It lies beyond the end of the log, and no label names it |
| A file whose first write failed | `append`, `write_new` in `disk/folder.rs` | This process made it, and nothing in it was acknowledged |
| The contents of a file that is made again | `Spares::take` | Its number is above that of every file with a record, all of which were read at the start |
| The end of a closed file | `shorten` | The next file is synced, and says where this one ends |
| The label, and `probe` | `relabel`, `probe` | The new label is synced first. The probe holds no data |
| etcd's folders | `ledger_member/etcd_files/mod.rs` | There is none, so [they are now only moved](bugs/move_trusts_damage_that_two_members_share.md) |
| The folders of a local cluster | `discard` in `local_cluster/mod.rs` | `up` made them, it never saw them ready, and [no node has a pack](bugs/cluster_up_discards_a_cluster_with_rows.md) |

**A lead that is left.** SQLite finds a journal by its path. If two stores' folders are swapped while one process waits for its ledger's lock and the other is in the middle of a commit, the first might undo that commit into its own file. We did not try to bring that about.

**What was not chosen.** To read every live segment before each sweep would make each opening as slow as `health --store`. Damage to a segment that has replaced nothing is made no worse by a sweep.
