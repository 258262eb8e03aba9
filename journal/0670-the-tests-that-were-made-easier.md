# The verdict on each test that was made easier

Each was put back as it had been, on today's design, and run. **None had hidden a bug.** Those marked as wrong could not stand as they were written, and were replaced.
A change to a fault test needs a check by someone who did not write it, and these changes have had none yet.

| test | what had changed | the old form today | what it is now |
|---|---|---|---|
| the floor for "groups held up" | `d754054d` lowered it from 25 to 20 | In 200 seeds that always hold an entry, 46 held a group. That suggests about 100 in the test's 3,300 | 25 again |
| `test_damaged_blocks.py`: rows | `13f1995c` went from 100,000 over a degree to 20,000 in one cell | **Wrong.** It waits for three packs, but a square degree lies in two cells, which make five | 100,000 rows in one cell |
| its wait | `13f1995c` and `f606a310` | The second undid the first | Unchanged |
| its column of ids | `2a66c4b6` damaged magnitudes in its place, since ids are no longer compressed | Passes, once the byte is found by its value | Ids, magnitudes and positions |
| its mending | `a8cf37d1` accepted three sound copies on any nodes | Passes | Stricter than at first: each of the three nodes has exactly one sound copy, and no other node has any |
| its file's time | `a8cf37d1` touched the file after undoing the flip | Passes, but often a minute later. Every copy has been found damaged, and repair began only after the scrub's rest of a minute | The case of ids leaves the time alone. The other two touch it, to save two minutes |
| the direct visit in `test_match_tables.py` | `bd3bb05d` kept only the north pole | **Wrong.** Its 3,100 rows are rightly relayed, for they are under 250 for each order. So were 4,100, and 4,600 went straight | 5,300 rows at both poles, the seam and the corners |
| `mishaps/tail.rs` | `fd48831a` moved the rows off a district's edge | Every answer and every count of fetched rows holds. **One assertion was wrong:** a log segment belongs to the district of one of its rows, drawn at random, so two visits may be flushed apart | Both places. Each cell gets exactly one segment for each district that had a log segment |
| the simulation's held entries | `c4d7e059` and `b86cd2a7` let no filing or resend overtake one | Passes. In 200 seeds a filing overtook in 103, and a resend in 54 | Sixty more seeds let them overtake. The old seeds still do not, so that the copies of their held entries are judged |
| `outlast_leaders` | It waits for the victim before last to vote | **Wrong.** Without the wait, a third member is down by chance, which is not promised | It is also played with the last victim certainly still down at each blow, and returning during the election. The old form met that only by chance |
| the move's loss of power | A disk's delay of 30 ms and a step of 29, for 5 and 4 | Passes | Both |
| `test_a_receipt_has_the_batchs_pairs` | It accepts `check` in place of `commit` | With several gateways, a second may rightly find the batch stored | A new test has one gateway. It demands `commit` of a new batch, and `check` with no `commit` of a repeat |
| `security/connections.rs` | It built the caller's settings itself | Passes | It also uses the real settings of a gateway, a node and a sender. It fails if `mutual_client` verifies nothing |
| `check_failover` | It rests for 2.6 s before it strikes | See below | Three hundred more seeds strike at once |

## Striking the leader without a rest

With no rest, 2 of 1,100 seeds waited longer than half a second: 539 and 848 ms. A member sets the pace of its elections by the round trips that it has lately measured, and cannot know at once that a slow spell has ended.
To forget sooner would [depose leaders on a crowded machine](0151-the-members-tests-under-load.md). P157 excepts an overloaded network, so the system was left as it is.

But the rest also excused every seed whose network had not been slow. The new seeds allow half a second, and beyond that only what is left of 2.6 s since the last message that took longer than a tick.

## What it costs

The cluster's simulation has 120 more seeds, of which sixty are for [the queue for objects](0672-fixes-that-had-no-test.md), and the members' has 300 more. The direct visit takes about 40 s on a busy machine, and the damaged ids up to 70 s.
