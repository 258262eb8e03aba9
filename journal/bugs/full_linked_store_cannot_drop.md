# A renamed store on a full disk could not make room

**Found by** an independent tester of the fixes to the embedded store.

**How it showed.** Its `segments` linked to a full disk, and it refused `drop` and `expire`. Our own fix had caused this.

**Cause.** Each entry first had to write `segments/home`.

**Fix.** A renamed store is still the home, and a failure to write that file refuses nothing.

**Test.** `test_a_renamed_store_can_make_room_though_its_segments_link_to_a_full_disk`, in `tests/embedded/test_copies.py`.

**Cost.** None.
