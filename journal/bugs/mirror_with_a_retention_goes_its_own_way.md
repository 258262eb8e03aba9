# Reading a mirror ran its retention

**Found by** an independent tester.

**How it showed.** A search of a mirror retracted a batch that had come of age, under a number that the original had given to another change. The next refresh was refused.

**Cause.** Every call to an embedded store ran its retentions.

**Fix.** A store [knows that it is a copy](../1122-a-copy-knows-that-it-is-one.md), and retracts nothing until it has been changed.

**Test.** `test_a_mirror_leaves_its_retention_to_its_original` in `tests/embedded/test_copies_that_go_on.py`.

**Cost.** None.
