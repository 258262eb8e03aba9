# What the last read found

## The problem

The audits and the simulation had gone quiet, so I expected a read of the whole tree to find blemishes. It found some thirty
ways to get a wrong answer or lose data. None was in the geometry, the join or a cluster's replication. Nearly all were
where no generator went.

| where | the worst | why no check had met it |
|---|---|---|
| SQL | `a IS DISTINCT FROM b AND c` and `flags >> 3 & 1` were grouped wrongly. `ORDER BY` could sort by another expression of the same name. `OVER (w ORDER BY …)`, `TABLESAMPLE` and `count(b.*)` were read, and then planned as something else. `ifnull` made a float of an unsigned id | Random statements bracket and name everything, and use only what we meant to offer |
| the embedded store | A commit that outlived its store's closing landed after the next opener had swept its rows, and its key then gave a receipt | The audits run on clusters, and the tests of killing never left a thread alive |
| the ledger | The lingering parts of a retracted load could make it whole after all | Nothing gave up a load while all its parts were in doubt |
| Python | A stream that a failed call had begun was taken again, and its remainder stored as the whole | |
| commands | `--save` into a temporary store. An output that overwrote an input named by a pattern. A pattern on both sides was not a self-match | Each option was tested, but not with the others |
| back-ups | A copy of a store's folder could replace the original's manifest | |

## What was chosen

For SQL there were three ways: mend each fault in the parser or the planner, state it as a difference, or refuse the statement.
Where the right answer took a few lines, it is given. Most of the rest are refused, with a remedy.
What other databases also do, such as comparing a 32-bit float with a constant, is [stated](../docs/reference/sql.md).

That was a list of what is known to be wrong, and the parser takes far more than we had tried. The first 730 statements written
against it found a dozen faults, and there were more. It is now [a list of the forms that are allowed](0052-only-known-sql-is-allowed.md).

## Tests that could not fail

About 110 deliberate breaks were made, and 18 went unnoticed by the tests nearest to them. Fifteen of those were among 59 in the ledger, the store,
the sky and the sharing of work. All but two are now caught. Those two touch only speed, and a limit that another test pins.

Two tests had been passing by winning a race. One filled a link with zeros, and was written before [the wire narrowed them](../crates/wire/src/narrow.rs).
The other copied a disk as soon as it had sent `SIGSTOP`, while threads were still deleting files.

## Left

- Deleting an embedded store's `lock` file during a commit's own sync, and opening the store just then, could lose that batch.
  Since mended: [the folder of segments is locked too](../crates/embedded/src/store_lock.rs).
- A loader that is still running when its load is retracted begins it again. It must be stopped first.
- Retracted loads are remembered for ever, by a key each, and a restore forgets them.
