# A visit to wide objects was refused for pairs that it did not have

**Found by** an independent tester, in release 0.6.

**How it showed.** A batch with 320,298 pairs was refused as having over four million, because its objects had 2 kB of their own columns.

**Cause.** Every candidate was fetched with all its columns, so a pair counted as one for each 128 bytes. Only the objects that gain a detection need those columns.

**Fix.** Pairs are counted as pairs. If they pass 512 MiB, the search begins again with only the ids, positions and tallies. The other columns are then fetched by id, for the objects that change. Those may have up to 512 MiB, and the manual and the refusal now say so.

**Test.** `test_wide_objects_keep_their_columns_though_their_pairs_would_not_fit` in `tests/test_survey_objects.py`, which fails on 0.6.

**Cost.** None for a visit that was taken before. One that was refused now pays for the abandoned search and for a search by id.

**Not chosen.** To fetch by id always would be simpler, but would add a search to every visit of a seeded survey.
