# A batch of 2 MB took a gateway past 4 GiB

**Found by** an independent tester of sharing.

**How it showed.** The batch lacked the cutouts that the items of its catalog's list had, and the gateway made a null
for each.

**Cause.** A list's items were weighed by the type that was sent, and not by the catalog's.

**Fix.** They are weighed as they will be stored, so the limits of 256 MiB for an Arrow batch and 8 MiB for a row apply
before any memory is taken. See [0530](../0530-old-rows-are-weighed-before-they-are-converted.md).

**Test.** In `tests/sharing/test_swollen_lists.py`, `test_a_batch_is_weighed_with_the_fields_that_it_lacks`.

**Cost.** Such a table must be sent in smaller Arrow batches.

**Independent check.** An independent tester sent the same batch as lists of lists, as lists inside a structure, as large lists and as maps, and to a catalog whose cutouts were arrays of a fixed size. Each was refused within 0.1 s, and no server passed 54 MiB.
