# A reading of the last changes, and of the tests that they altered

Someone who wrote none of them read the changes to the ledger, the write path and the store from `f4d1fe7d` to `bbd2c46b`.
**The reading found no way to lose a row or to answer wrongly. No limit, timing, workload or seed of a fault test was changed.**
Files that were only moved, and the changed imports of the SQL crate, were not read. [The nights](0380-the-last-check.md) are recorded separately.

## What was suspected, and what was tried

The trials ran on `bbd2c46b`, from scripts that are not in the repository.

| change | the fear | what was found |
|---|---|---|
| A later batch may declare the epoch | A batch that races the declaration gets one receipt at first, and another when it is sent again | 16 threads sent 600 batches of 1 or 12,000 rows to an embedded store, and again to five nodes. Each receipt moved the star exactly from the first declaring version on. Its resend, `receipt()` and `match(batch=)` agreed |
| The same | Another way of declaring it is still ignored | With `evolve`, with `replaces`, in an empty batch and in either part of a load, the star moved. A new or unrecognised column, a number beside a recognised column, and a catalog of `9d90355` were refused with a remedy |
| Crowded cells go to fixed teams | A team is unsafe. Only a load of 32 MiB on 15 nodes or more uses teams, and no night that was played has one | Three million stars in nine square degrees were loaded on 20 nodes. A rack and a node were killed and wiped three times, while visits came. Every star was read each time, and all 113,116 pairs of 68 receipts equalled a k-d tree's. The placement itself was not inspected |
| The same | An old log is replayed with other nodes | By reading, the entries of formats 9 and 10 still place cells without teams |
| Matches decode fewer identities | Rows that share an id or a position are paired twice or not at all, or ties go wrong | 25,381 rows on a lattice shared six ids. Self-matches at three radii equalled a k-d tree, with each pair the right way round. So did 5,000 nearest neighbours, ties included. This was tried embedded and on five nodes |
| A slow node's share goes to another while its call goes on | Both answers are used | By reading, only one of the two is returned |
| Log segments with the same holders share a fetch | A segment that a holder has lost is passed over | By reading, a reply is used only up to its first gap, and the rest is asked for again |
| A query skips a pin if its digest is known | It reads a stale version | By reading, only the check of an unchanging digest is skipped |

The race of the first row found one false `Conflict` in 600 on `4b472544`, for a resent visit of 12,000 rows that had declared its epoch.
Its author had already met that, and `9cad4b9a` fixes it. One clean run of 600 is weak evidence for so rare a fault, so the fix rests also on the reading.

## The tests

| test | change | verdict |
|---|---|---|
| `a_lone_item_leaves_at_once_and_those_behind_it_leave_together` | The second group leaves at 11 ms, and not at 10 | As strict. It still compares exact times, and the longer wait is the design. It stays within the 31 ms of P148 |
| `known_issues/late_epoch_moves_nothing.py` | It became three tests in `test_motion.py` | Stricter |
| `mishaps/tail.rs`, `roster/tests.rs` and `seeds.rs` | A helper, an import and the allocator | As strict |
| `make test` | A script runs the Rust test programs side by side, and the seeds run beside the compiler | As strict, by reading. Every program and the doc tests still run, and any failure fails the target. But the tests with real clusters now share the machine with three other programs |
