# A visit between the parts of a seed spoiled its tallies

**Found by** an independent tester, in release 0.6.

**How it showed.** A first visit with a plain radius came between the parts of a seed. The stored part was then a `Conflict` when it was sent again, and `detections` stayed 0 or null for ever.

**Cause.** A plain radius begins objects without tallies, though the seed's first part had been stored with them.

**Fix.** While a seed is unfinished, a first visit goes by the default rules, and so begins objects with tallies, as it would find them after the seed. From level 2 the ledger voids a visit that was settled before the first part came. A part that was cut before such a visit is told to come again.

**Test.** `test_a_plain_visit_between_the_parts_of_a_seed_keeps_its_tallies` in `tests/test_survey_objects.py`, which fails on 0.6.

**Cost.** None. At level 1, a first part that is committed between a visit's match and its commit still meets the bug.
