# SQL on cells

## The problem

A cross-match in SQL is a join with no equality, which DataFusion runs by trying every pair. And a histogram
of pairs should not send the pairs anywhere. Both had to keep the promises that `match` already has.

## What was chosen

**Each leaf of the plan is an ordinary query.** A join on distance is rewritten, after DataFusion has pushed
the filters down, into a table that is a `Query` with a `Join`. So units, pieces, failover, fair turns and
`save` are the same code for both. We did not try letting `datafusion-distributed` cut the plan into stages:
a partition that fails half-way has already passed rows on, and a piece has not.

**What sits above a leaf runs on each piece.** A filter, a projection, a partial aggregate, a top-k or a limit
is encoded and sent with the query. The node builds its 16 MiB as always, and runs the stage over that. If the
stage makes the rows much wider, the node hands the units back in halves. Guessing the width from the schema
was the other way, and text has no width.

**The radius is the last float that passes.** `distance(...) * 3600 < 1` is evaluated, as written, in a binary
search over the bits of the separation. No algebra is done on it, so there is no rounding to argue about.

**Other conditions on a pair are tested in the match.** As a filter above it they would be right for an inner
join only. `NOT EXISTS (... AND b.mag < a.mag)` has to know whether any partner passes.

**Any other side is fed as an upload.** That one path gives uploads, saved results, moved positions and
three-way matches. It is slow beside a match of two catalogs, for the rows cross the gateway.

**Nothing spills.** DataFusion's spill files have no checksums, so a bad disk could change an answer. A sort
that does not fit is refused.

## Figures

Three nodes and a gateway on one busy machine of 32 cores, with a load average of 27 and then 47. A patch of
the bulge at full density: 7.6 million rows against 2.7 million, and 5,018,608 pairs within 1". Seconds are
the median of five, in each of two runs. Bytes are all that the nodes sent.

| question | seconds | bytes |
|---|---|---|
| `match`: ids and separations | 0.16, 0.13 | 121 MB |
| the same in SQL | 0.19, 0.21 | 121 MB |
| ids only, in SQL | 0.14, 0.13 | 81 MB |
| counting the `match` | 0.09, 0.07 | 0.3 MB |
| `count(*)` | 0.09, 0.11 | 0.3 MB |
| a histogram of separations in 50 bins | 0.15, 0.14 | 0.6 MB |
| the same, kept on the gateway by a huge `LIMIT` | 0.60, 0.40 | 161 MB |
| counting a three-way match | 1.7, 2.5 | 568 MB |
| a cone of 133 rows, by `search` | 0.020, 0.010 | 13 kB |
| the same in SQL | 0.009, 0.014 | 13 kB |

SQL computes a selected separation a second time, from four columns of positions. That is the likely cause of
the gap in the second row, and it was left.

## Hostile statements

[Conditions](0012-how-much-sql-a-condition-gets.md) were made safe by quoting nearly every word, which a whole
statement cannot bear. Here the parser has a budget of steps, the syntax has limits on depth and on the uses
of a `WITH`, and the plan is weighed as if every column were written out. Of fifteen statements built to be
near the limits, the slowest took 0.54 s. We had guessed that the parser would report running out of steps. It
took that for a cue to read the words another way and reported something else, so the budget is now checked
after it returns.

A grammar of senseless statements, with odd uploads, ran 113,000 of them in six minutes of one core.

- Six made DataFusion panic, in two places: grouping by a struct with no fields, and a division by zero in
  casting a constant. Each was caught and refused, and they are still there.
- One kept a core busy for over two minutes. It was not the SQL. The upload had runs inside views of lists,
  which Arrow was casting, as it would for an ingest too. Runs are now taken only as a whole column.

## What it leaves

A long string in an upload can be copied into thousands of rows by a join before any pool hears of it. Tables
are joined in the order written. Estimates know nothing of values, so a join may be refused that would have fitted.
