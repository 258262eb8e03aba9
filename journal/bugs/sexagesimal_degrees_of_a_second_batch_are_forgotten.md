# A catalog forgets that its second batch was in sexagesimal degrees

**Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](later_sexagesimal_batch_becomes_hours.md), and the release has it too.

**How it showed.** If a catalog began with decimal degrees, and then took sexagesimal degrees with `unit`, a later `010:41:04` without `unit` is read as hours.

**Cause.** A catalog's position kept the labels of its first batch, whatever came later.

**Fix.** It takes the note of sexagesimal degrees from any batch or part, just as another column takes a unit that it lacked. A catalog that began with `unit="hour"` or `"rad"` keeps that note instead, and goes on reading a sexagesimal RA as hours.

At first a gateway that was a moment behind still let the third batch in, which the test showed on a cluster in one run of three. A sexagesimal batch with no stated unit is now always judged by the latest columns.

**Test.** `test_a_catalog_remembers_the_sexagesimal_degrees_of_any_batch` in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**Cost.** That batch changes the catalog's columns once, so it takes the relayed route. So does every sexagesimal batch with no stated unit, and it costs one more call to the ledger.

**Independent check.** In seven orders of decimal and sexagesimal batches in an embedded store, a batch with no unit was refused just when an earlier one had sexagesimal degrees.
