# An epoch that only a later batch declared moved nothing in its receipt

**Fixed.** It broke P169 of [the promises](../../tests/promises.md).

**Found by** an independent review. A catalog's first batch had a column `ref_epoch`, and a later one came with `epoch="ref_epoch"`.
Its receipt lacked the pair with a star that had moved, although the docstrings said that a batch with an epoch is matched at it.

**Cause.** One flag of the catalog, set by its first batch, meant two things: that receipts move rows, and that every row's epoch had been checked.
The check of a later batch compared only the names of the columns. So two first batches that raced could disagree as well. If the one with `epoch` lost, its receipt moved nothing.
If it won, the other's rows went unchecked into a catalog that claimed to have checked them, and a row with no epoch was silently matched with stars that had not moved.

**Options.**

- Refusing every such batch in `check_fits` broke a right use. If a catalog took its epoch from a file's header, a later batch may give `epoch` as a number in place of its own header's.
- The gateway could set `at_epoch` to `"left"` in the batch's matches. We did not build that. `match(batch=key)` does not read the recorded matches, so it would differ from the receipt.
  The batch's epochs would not be checked before it was stored, and the direct route and the race would each need a patch too.
- Chosen: the declaration changes the catalog's layout, as a unit does that a column had lacked. Layouts have versions, so earlier receipts stay as they were, and every route already handles a batch that changes one.

The flag is now two. `is_declared` is set by any batch, and `was_always_declared` only by the first. Without the second, a match still checks the rows that it reads.
A batch that was not checked, and loses the race to create its catalog to one that was, is told to come again, which the client does by itself.
A key that was stored before any epoch was declared, and is sent again with one, is a `Conflict`, for its receipt could not move anything.

Our first version judged that by the layout that the batch was stored with, and its own test then failed once with a false `Conflict`. By our reading, a gateway that had not yet heard of the
declaration had routed a direct visit, which so kept the older layout. A repeat is now judged by the catalog's layout at the batch's version, which is also what its receipt goes by.
