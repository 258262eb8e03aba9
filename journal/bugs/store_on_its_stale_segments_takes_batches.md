# A store on an old copy of its segments took batches

**Found by** an independent tester of earlier fixes. It was a hole in [an earlier fix](store_without_its_segments_takes_batches.md), and the release has it too.

**How it showed.** The disk of an embedded store's `segments` was not mounted, and an old copy lay under the mount point. The store acknowledged batches into that copy. Once the disk was back they were hidden, searches failed, and sending them again stored nothing.

**Cause.** The segments checked that the ledger was not behind them, but nothing checked that they were not behind the ledger. A folder with the right label passed.

**Fix.** A store refuses to open if its segments have not heard of the ledger's last entry and also lack a file of an entry that they have not heard of (`check_not_left_behind`, in `crates/cluster/src/embedded.rs`).
Neither sign would do alone. A kill or a loss of power leaves the segments an entry or more behind, and a store that has only lost a file must go on serving its other catalogs.
We also thought of opening such a store only for reading. But a greeting tells the segments the ledger's position, so the second opening would have seen nothing wrong.

**What cannot be told.** A copy that still has every file is the same bytes as segments that were moved there on purpose, so it takes batches. When the other folder is back, that one is now refused, and the message says to copy the missing files in. No resend is taken for a repeat meanwhile.

**Tests.** `test_a_store_refuses_an_old_copy_of_its_segments` and the three after it, in `tests/embedded/test_evidence.py`.

**Cost.** A copy that was taken while the store was written to, with its ledger last, is now refused instead of failing only some queries. The message says how to read the rest.

**Independent check.** Our first form counted any missing file. A tester removed an old pack and then killed writers, and about one kill in six had the whole store refused.
The ledger is now replayed as far as the segments have heard, and a file that it named by then does not count.
