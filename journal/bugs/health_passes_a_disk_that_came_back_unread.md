# A disk that went away and came back counted as checked

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `health_passes_a_disk_that_came_back_unread`, a running node's folder is moved away, damaged and moved back.
`health --check` passed at once. The loss of a rack and a node, which a healthy cluster must survive, then lost rows.

**Cause.** Only the packs that were found at opening were marked as unchecked. Those that a later listing found were trusted.

**Fix.** Whatever file the process did not write itself is unchecked until a scrub has read it, whenever it turns up (`Notes::found`).
The same goes for a pack that a scrub gave up on because it could not be opened, and that can be read again later.

**Tests.** `a_disk_that_goes_away_and_comes_back_is_unchecked_until_it_has_been_read` in `crates/store/tests/store/damage.rs`, and
`a_pack_that_the_scrub_could_not_open_is_unchecked_once_it_can_be_read` in `faults.rs` beside it.

**Cost.** The cluster is not healthy until such a disk has been read through, at 200 MB/s.

**Independent check.** The script passes, and the test fails when the fix is taken out. One way was left: when the scrub itself found an unreadable pack readable again, the pack counted as checked before its columns had been read. It no longer does (`a_pack_that_was_unreadable_is_unchecked_until_the_scrub_has_reached_its_end`).
