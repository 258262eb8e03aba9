# A pack that was written to during its scrub counted as checked

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `scrub_passes_a_file_that_changed_under_it`, the start of a pack is overwritten when the scrub is past it.
`health --check` passed with the damage unread, and the loss of two more nodes then lost rows.

**Cause.** A scrub reads a large pack in steps. It noticed the change, but went on from where it was, and marked the whole pack as checked at the end.

**Fix.** The note that a scrub has begun is kept with everything else that is known of the file, and is forgotten with it when the file
changes or goes. Only a scrub that still finds that note may mark the pack. Otherwise the next pass reads it from its start.

**Test.** `a_pack_that_is_written_to_during_its_scrub_is_read_again_from_its_start` in `crates/store/tests/store/damage.rs`.

**Cost.** None.

**Independent check.** The script passes, and the test fails when the fix is taken out. A write that leaves the file's size and time as they were is still not noticed until the next pass, like any rot.
