# Searching for 32 rows in step made the join slower

**The problem.** Finding candidates is about 30% of the stored join, at some 40 ns for each probing row. Each search waits for the last, and branches on what it finds.

**What we tried.** The windows of 32 rows were worked out with vector instructions. Then 32 binary searches took their steps together, and up to two candidates of each row were kept with no branch.
A second variant also touched the keys that the next 32 rows would search. Both gave the same candidates in the same order. The code is on the branch `sweep-in-step-trial`.

Whole queries seemed at first to gain a tenth, but that was the busy machine's noise. So we timed `pairs_within` alone, on 40 copies of 200,000 searched rows, so that each began cold.
These are nanoseconds for each probing row, in two rounds.

| searched rows for each probing row | side of the field, and radius | one row at a time | in step | in step, touching ahead |
|--:|---|--:|--:|--:|
| 3 | 10°, 1" | 52, 44 | 69, 62 | 65, 61 |
| 3 | 2°, 1" | 69, 62 | 84, 150 | 82, 73 |
| 1 | 2°, 1" | 63, 58 | 73, 66 | 73, 59 |
| 30 | 2°, 1" | 140, 146 | 216, 195 | 212, 182 |
| 3 | 0.4°, 1" | 135, 132 | 146, 128 | 146, 123 |
| 200 | 0.4°, 1" | 809, 790 | **526, 534** | **529, 507** |

**We kept the old sweep.** Our likely mistake was the count of steps: the old search usually ends after one comparison of eight neighbouring keys, where a binary search takes seven steps.
Searching in step wins only where every search misses the cache, at 200 rows to one. Such matches mostly go through `rows_near`, where it was not tried.

The rest of the stored join is spread out: about a fifth for copying and first touching memory, mostly the answer's, an eighth for measuring pairs, and 7% for checksums.
No one of these would give the factor of two that is missing.
