# A later sexagesimal batch became hours

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** A catalog began with `187:42:21` and `unit="deg"`. A later `010:41:04` without it was stored at 160 degrees.

**The cause.** A catalog remembered hours and radians, but not sexagesimal degrees.

**The fix.** It remembers those too, and refuses a later sexagesimal RA whose unit nobody has stated. A catalog that an earlier release began has no such note.

**Its test** is `test_a_catalog_remembers_that_its_sexagesimal_ras_were_degrees` in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**The cost.** None is known.

**Independent check.** A tester found that the note holds across a decimal batch, evolve, replaces and the parts of a load. If the catalog began with decimals and its second batch was sexagesimal degrees, a third batch of 010:41:04 was still stored at 160 degrees. That has [its own entry](sexagesimal_degrees_of_a_second_batch_are_forgotten.md).
