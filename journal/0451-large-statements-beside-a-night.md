# Large statements beside a night, and with little memory

A statement now [uses several cores](0450-large-statements-in-buckets.md), so we asked what that costs the visits, and whether it needs more memory.

## Beside a night

Ten local nodes, five gateways and the ledger shared six cores, with their files mostly in memory. Other work kept the machine's 32 cores at a load of 55 to 94. The scale was 0.03.
The statement joined 14.8 million saved pairs to 60 and 21 million rows. Four different nights of 1,000 visits were played in turn, and in two of them the join ran again and again.

| night | joins | p50 | p99 |
|---|---|--:|--:|
| 0 | none | 10.1 ms | 26.3 ms |
| 1 | seven, of 6.3 to 10.3 s | 14.8 ms | 63.6 ms |
| 2 | none | 15.2 ms | 38.1 ms |
| 3 | six, of 6.6 to 10.4 s | 17.6 ms | 40.5 ms |

Alone, the join took 5.4 s, where it [had taken 26.7](0341-large-statements-on-a-release-build.md). Every run gave the mean that a join on distance gives, no visit failed or was wrong, and no server passed 1,387 MiB.
The aims of 30 s and 3 GiB are met. That the night keeps its p99 is **not shown**: one pair differs by 6%, the other by 2.4 times, and the two nights alone differ by 45%. That needs a quiet machine.

## With little memory

`python -m tests.random_sql --cluster --working-memory 2 --seeds 0..600` gives a statement 0.7 MiB. No answer was wrong. Before the buckets, 19 statements were refused for want of memory. Now 11 of those 19 are, and no others.
Several have a window, which cannot use the disk. We did not find the operator at fault in each.
With `--richer --seeds 1000..1800`, none was wrong and one was refused for want of memory. We did not count how many spilled.

## The size of the code

`crates/sql` had 10,303 lines of Rust at `9d90355`, and has 11,608. `query/src/pace`, which has the buckets, went from 1,054 to about 2,000.
The [single binder of names](0085-one-rule-for-names.md), which would delete over a thousand, is still not built.
