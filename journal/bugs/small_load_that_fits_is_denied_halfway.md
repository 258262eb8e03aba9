# A small load that fitted its quota was denied halfway

**Found by** an independent tester of the core.

**How it showed.** With 3 MiB of room, the first of two parts of 40 kB took a space to 10.9 of its 10 MiB. The second was `Denied`, and so was every other batch.

**Cause.** An unfinished load counted as a table, and so for 4 MiB at least, but its first part needed only its own room.

**Fix.** The least that a catalog counts for now covers its oldest unfinished load too. A further load still counts as a table, for every gateway keeps its columns, and its first part now needs that room.

**Test.** `one_load_needs_only_its_own_room_beside_its_table_and_a_further_one_that_of_a_table`, in `crates/ledger/tests/state/quotas.rs`.

**Cost.** A second load at once is refused at its start, and not halfway, if it has under 4 MiB of room. Old entries are judged as before.
