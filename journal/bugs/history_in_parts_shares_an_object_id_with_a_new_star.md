# A new object got an id that a history's first part had

**Found by** an independent tester, in release 0.6.

**How it showed.** A history was loaded in parts, and the first had 32-bit `object_id`s. A visit's new object then got one of those ids, so a light curve had two stars.

**Cause.** The highest id is noted only for a column of 64-bit integers. A part with no note was taken to have no higher id than the others.

**Fix.** A load's highest id is known only if every part's is. Once it has a part with no note, the gateway sends none for the later parts, so the whole load counts as rows without objects, just as a single such batch does. A first visit or seed is refused while that load is unfinished, and if one slips in, the load's further parts are refused. This needs no new rule in the ledger.

**Test.** `test_no_object_is_founded_beside_a_history_whose_first_ids_were_not_noted` in `tests/test_survey_objects.py`, which fails on 0.6.

**Cost.** Such a history must be loaded again with 64-bit ids.

**Not chosen.** To note narrow ids too would make the ledger take a catalog of 32-bit ids for one with objects, though merges cannot be shown in such a column.
