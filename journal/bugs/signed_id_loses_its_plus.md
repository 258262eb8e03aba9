# An id lost its plus sign

**Found by** the developer who mended [other changed ids](csv_ids_become_floats.md).

**How it showed.** A CSV's ids `+12` and `-13` were stored as the integers 12 and -13.

**Cause.** A plus made text only beside a positive number without one, where two values could become the same. Ids had no rule of their own.

**Fix.** Ids that have a plus are text, whether they are named or found by a usual name. The test then showed a second fault: one `+5` in any column made all of a file's types count as declared,
so a later file's plain ids clashed with that text. Only the column that has the plus now counts so.

**Test.** `test_an_id_keeps_its_plus`, in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**Cost.** None is known.

**Independent check.** The next night's file no longer fitted a catalog that the release had begun with such ids. A catalog whose ids must stay integers now takes them as integers, as it did before.
