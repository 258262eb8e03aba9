# A pile of rows costs the square of their number, but is bounded

**Found by** the developers of [matching by sigma](../0340-sigma-in-a-dense-field.md) and of [groups](../0206-groups-in-rounds.md). Nobody had checked its memory, or that it stops.

**What was tried.** Two catalogs had all their rows at one position, with log-normal errors. Each question timed out after 4 s in an embedded store on six cores, in a barely optimised build.
The table has the processor time that all cores spent after that, and the process's peak memory so far, which includes the ingest.

| question | 100,000 rows each | 2 million rows each |
|---|---|---|
| nearest, by sigma | 1.2 s, 323 MiB | 6.7 s, 1,009 MiB |
| mutual, by sigma | 1.9 s, 334 MiB | 6.4 s, 1,081 MiB |
| best, by a prior | 0.6 s, 689 MiB | 1.5 s, 1,915 MiB |
| groups | 0.0 s, 746 MiB | 0.2 s, 1,915 MiB |

**Verdict.** Each core ends the piece that it is on, and holds at most one left row's candidates. So this is a limit of speed, which motion.md states, and nothing was changed.

**Test.** `test_work_on_a_pile_that_gives_few_rows_takes_little_memory_and_ends_with_its_caller`, in `tests/sharing/test_stopping.py`.
