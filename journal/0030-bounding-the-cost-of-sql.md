# Bounding the cost of SQL

## The problem

An audit showed that any reader could take a server down with a short statement. 900 constants of 250 bytes
took a gateway past 4 GiB in 1.5 s. So did a string of 1 MB in a join. A `median` over a wide frame kept a
core busy long after its deadline, and one for each core stopped all SQL on that gateway.

The cause is the same each time. DataFusion works on 8,192 rows at once, tells its pool only of what it keeps,
and stops only between batches. What it spends is the rows times the cost of a row, which the reader chooses.

## The options

- **More limits on the text.** 900 columns are honest for a wide catalog, and no text shows a value's length.
- **One batch size for each statement, chosen in planning.** The ledger does not know the longest value in a
  catalog. Assuming the worst would slow every statement that has a name in it.
- **Weighing each batch as it comes.** This was chosen, and the other two were not built. The longest value
  is one pass over the offsets. No function on offer makes a value much longer than it is given, so the
  longest inputs bound every value in an expression.

The gates are put in as a plan begins to run, so the optimiser, `EXPLAIN` and the encoding of stages know
nothing of them. A cost is in bytes and in steps, and not in time, so a piece is the same on every node.

Three things needed more than a gate. A filter gathers its slices into large batches again, unless its batch
size is one. A join fixes its batch size before it has seen a row, so its held side and the first batch of
the other are read for it. And a window works on all of its rows at once, so it can only be refused.

## Figures

Peak MiB of the largest server. "Before" is the growth during a test in `tests/sharing/test_costly_sql.py`,
or the audit's peak, on 32 cores. "After" is the whole process, which believes that it has one core. Those
statements ran one after another, so a figure includes what the last left resident. Idle is about 230.

| statement | before | after |
|---|--:|--:|
| 900 constants, on nodes | 2,200 | 650 |
| the same on the gateway | over 4,000 | 365 |
| 1 MB strings in a cross join | 2,800 | 345 |
| 60 functions of text after a hash join | over 4,000 | 360 |
| a subquery's long value in each row | over 4,000 | 365 |
| 300 distinct counts, now refused | 2,500 | 695 |
| a long string in a condition on pairs | 2,000 | 390 |

Ordinary statements on 4 million rows, in one binary with the gates off and on. Milliseconds are the median
of 21, taken alternately on a busy machine.

| statement | off | on |
|---|--:|--:|
| a histogram of separations | 119 | 116 |
| a download | 155 | 161 |
| the best 5,000 | 235 | 239 |
| a join on ids | 158 | 166 |
| a rank | 280 | 293 |

## What we had wrong

- We took the holes to be in SQL. A plain `match` sized its pieces by the mean row, so one long value with
  2,500 partners overflowed Arrow's offsets. It now halves the side that has the long values.
- A window's results looked like eight bytes a row. With many partitions each is an array of its own, and a
  sliding variance keeps a state for each row of its frame. Forty of those took 2.2 GiB.
- The first gate before a join refused a table of three long strings, which is why it now looks at a batch.
- A statement that stayed busy for 5 s after its deadline was not running at all. Planning is cubic in the
  windows and their keys: 48 windows of seven keys took 18 s. Within the new limit the worst found took 1.7 s.
- Pieces that were handed back empty made the gateway expect small ones, and ask for many at once. One test
  grew by 1,072 MiB before that was put right.

`lead(...) IGNORE NULLS` is quadratic, and neither that clause nor a window's `FILTER` can be seen in the
physical plan. Both are refused. What is still open is in [Security](../docs/operating/security.md#not-covered).
