# An epoch that only a later batch declares moves nothing in its receipt

**This is open,** and breaks P169 of [the promises](../docs/promises.md). [The page on motions](../docs/motion.md) describes what happens for now.

**Found by** an independent review. A catalog's first batch had a column `ref_epoch`, and a later one came with `epoch="ref_epoch"`.
Its receipt lacked the pair with a star that had moved, although the docstrings said that a batch with an epoch is matched at it. `at_epoch="left"` is the way to ask for that pair.

**Cause.** A receipt moves rows by default only if the catalog's first batch declared an epoch or a motion. The check of a later batch compares only the names of the columns.

**What failed.** Refusing every such batch in `check_fits` broke a right use. If a catalog took its epoch from a file's header, a later batch may give `epoch` as a number in place of its own header's.

**What was not tried.** The gateway could set `at_epoch` to `"left"` in the matches of such a batch before it records them, or refuse just the batches that ask for a match with moving rows.
