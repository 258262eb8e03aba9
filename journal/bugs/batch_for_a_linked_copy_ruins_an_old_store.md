# A batch for a linked copy ruined a store of an earlier release

**Found by** a developer, as what [an earlier fix](linked_copy_still_ruins_a_renamed_store.md) had left.

**How it showed.** A store of 5727d02d whose `segments` was a symbolic link was copied with `cp -r`. After one batch for the copy, the original no longer opened.

**Cause.** Earlier releases did not note a store's home, so the first folder to be written to became it.

**Fix.** A copy has the same bytes, but not the same age. The original's folder existed when its last entry was written, and a copy's was made later. Such a folder takes no write until a person says that it is the only one (`is_later_than_its_link` in `cluster/src/embedded/home.rs`).
To ask that of every linked store would have stopped them all at the upgrade.

**Test.** `test_a_linked_copy_of_an_earlier_releases_store_takes_no_batch`, in `tests/embedded/test_copies.py`.

**Cost.** One more empty file. A linked store that was moved by copying since its last write is refused once, and is told the remedy.

**What cannot be told.** On a file system that keeps no times of birth, or once `chown` or the like has touched the linked part since the copying, nothing sets the two apart.
