# A result reads the same twice

**The problem.** The order in which the nodes answer decides which rows a bare `LIMIT` takes, how ties are broken, and the last bits of a sum. Each such answer is right. But a `Result` was computed
for each reading, so the sample that someone plotted was not the one that they then wrote or saved. [The bug's entry](bugs/result_differs_when_read_again.md) has the test.

Only the last option was built.

| option | verdict |
|---|---|
| Merge the pieces in the order of their cells | Not enough. A node cuts a piece by time, and a merge or a split changes the pieces of one version |
| Break every tie by all the columns, and sum exactly | `LIMIT 10` would read the whole catalog, and every aggregate and window of floats would need code of our own |
| Keep a digest of the first reading, and refuse a different one | It would refuse most second readings of an `avg` |
| Keep the rows on the gateway | A gateway keeps nothing, so that any can take over |
| **Keep the rows in the client** | Chosen |

The planner already knew which parts may vary, and now says so when a statement is prepared. The client keeps the first whole reading of such a statement, and later readings, counts and saves use those rows.

**What it did not cover,** until [a later decision](0650-a-large-result-reads-the-same-twice.md). An answer of over 64 MiB is not kept, since streaming promises little memory. A save that comes before any reading computes rows of its own, and so does one of over 1,000 columns.
A Flight SQL ticket that is read twice is two runs. In those cases, save the answer and read the saved table.
