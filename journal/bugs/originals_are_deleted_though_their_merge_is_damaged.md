# The sound originals of a damaged file were deleted

**Found by** an independent tester of the embedded store.

**How it showed.** One bit rotted in a file that thirty small batches had been flushed into. The next opening, even that of `health --store`, deleted the thirty sound files.

**Cause.** A replacement counted as seen if its pack's directory could be read, or even if reading that gave an error. No column was read. A cluster's steward did the same.

**Fix.** Originals go only once a copy of each replacement has been read whole and has passed its checksums (`steward/collecting.rs`), in a cluster too.
An embedded sweep also counts a file that gives an error as missing (`Store::cannot_show`). `health --store` no longer tidies at all.

**Test.** `test_the_originals_of_a_damaged_flush_are_kept`, in `tests/embedded/test_evidence.py`.

**Cost.** One copy of each flushed or merged segment is read once more, 8 MiB at a time. In a cluster that is about a minute after it was written.

**What remains.** That read may come from the kernel's cache. Damage to the device beneath it counts only once a scrub has found it.

**Independent check.** A tester damaged the head, the tail and a block of a flushed file, then reopened the store, tried back-ups and sent 360 more batches. No original was deleted, and all 400 batches were read once the file was put right.
