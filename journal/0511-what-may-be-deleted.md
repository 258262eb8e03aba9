# What a store and a back-up may delete

**The problem.** Three losses had one cause: something was deleted because nothing was known against it. [A listing had failed](bug-older_copy_deletes_batches_if_a_listing_fails.md),
[a replacement had not been read](bug-originals_are_deleted_though_their_merge_is_damaged.md), or [the ledger was a copy's](bug-reading_a_linked_copy_ruins_the_store.md).

**The rule.** Rows go only on proof that they are not needed, or that a sound replacement exists. These are the calls in `store`, `cluster`, `backup` and the embedded log that remove, empty or replace something.
They were found by searching the source. The files of the ledger's members are not covered here.

| what goes | where | the proof |
|---|---|---|
| The originals of a flush or a merge | `steward/collecting.rs`, `needed_alone` in `embedded.rs` | A copy of each replacement has just passed its checksums |
| A pack that the ledger does not keep | `store/sweep.rs` | It is behind the fence, and was listed together with the disk's own label. In an embedded store the witness has been read and agrees, every live segment's pack has been found, and the folder is the home |
| The same, under a ledger that has no writers | `embedded/unclaimed.rs` | There is none, so it is only moved |
| A second copy of a segment, or a pack that is rewritten | `store/sweep.rs` | The other copy was read from the device, or the new pack was checked as it was copied and then synced |
| The packs of a staging | `Store::discard` | The ledger refused their entry |
| A draft | `store/packs.rs`, `embedded/hard_links.rs`, `backup/place.rs` | This call made it, and never published it |
| An old or unclaimed label | `store/label.rs` | The new one is durable, or a listing that succeeded shows no owner and no pack |
| An older note of the last entry | `ledger/witness.rs` | The log has that entry, and the newer note exists |
| Entries and an older checkpoint | `ledger/embedded.rs` | A newer checkpoint is committed in the same transaction |
| A hard link to the ledger | `embedded/hard_links.rs` | Its copy is synced, and nobody has either store open |
| The contents of `lock` | `store_lock.rs` | Nobody has the store open. It holds no data |
| A file of a back-up | `backup/place.rs` | Its replacement is synced, and has the checksum that is in its name. Nothing else is ever removed |

**What was not chosen.** To read every live segment before each sweep would make each opening as slow as `health --store`. Damage to a segment that has replaced nothing is made no worse by a sweep.
