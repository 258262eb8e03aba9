# A cone search beside a change of columns cut new values to the old type

**Found by** an independent tester of the connectors.

**How it showed.** While a batch widened `mag` to doubles, a cone search or an xMatch gave its 19.75 as 19. Beside a reload, new values came under the old unit.

**Cause.** The page read the catalog's columns, then pinned a later version, and cast its rows to the older columns.

**Fix.** The page looks at the columns again once the version is pinned, and begins again if they have changed (`web/src/layouts.rs`). Taking only the types from the answer would have left out new columns, and kept the old roles.

**Test.** `tests/web/test_changing_catalogs.py`. It fails on 5727d02d. Both steps are inside one process, so no proxy can hold the race open. The test widens it with a large upload, and cannot fail by chance on sound code.

**Cost.** One more listing of the catalogs for each catalog in a request.

**Independent check.** Beside 120 changes of columns no value was cut, where 5727d02d gave 73 wrong answers.
