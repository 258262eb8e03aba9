# The last leads, and the real files again

Independent checks had left five leads with no test. Four were faults, and each now has a test that failed before its fix.

| lead | what was found | what was done |
|---|---|---|
| A batch with a radius of over 10 degrees, matched with its own catalog | It was stored, and only its pairs were refused. The check before the commit read only the stored rows | The gateway checks the batch's own radii too, by the match's own conditions. Such a batch no longer goes straight to the nodes, for they do not make that check |
| A first load in parts, after a seed | It was worse than the lead said. The first part hid the seeded objects' grants, so its own sender was denied the second | Seeded objects now come before a load as the source of a name's ownership |
| A member on the old release after `upgrade finish` | It goes on serving, because a member reads no entry | `health` fails, and lists it under `outdated_ledger_members` |
| An old `authority.pem` | The error said to try again | It now gives the remedy. It is still `Unavailable`, because only one gateway may have the wrong certificate |
| `health --check` passes with a dead node | That happens once its copies have been made again | Left as it is |

The old member could have been made to exit, as an old node does. But it does no harm until the next upgrade, and a member that exits costs the ledger one of its two spare votes.

The manual defines healthy as able to lose a rack and one more machine without losing a row, and a repaired cluster is. A large cluster often has some node dead,
so a check that failed for that would stop every rolling restart. `health` lists the node as `down`, and an alarm keeps firing. The manual now says so beside the definition.

## Real files

We counted [as before](0700-free-text-only-casts-doubts.md#real-files), with the files that the same eight packages ship. That gave 795 distinct files this time, with slightly different endings and sources.
No build of release 0.5 was at hand, so the comparison is with 09233db1. [The last count against 0.5](0880-what-a-link-or-a-copy-hides.md#real-files) was made shortly before that commit,
and about 140 lines of `batch` and `formats` changed in between. Those are not covered by either count.

| call | the same in both | refused by both | newly refused | newly read | read otherwise |
|---|--:|--:|--:|--:|--:|
| `SELECT *`: all the rows, as CSV | 490 | 305 | 0 | 0 | 0 |
| a match with no options: the number of rows | 236 | 559 | 0 | 0 | 0 |

Sixteen files seemed at first to have gained a row or two. Those lines were comments, which carry a doubt about the source's unit or frame into a CSV. Without them, the output is the same.
The answer of NED's that release 0.5 matched is still refused for its mention of B1950, with the remedy.

| lines of Rust | release 0.5 | now | change |
|---|--:|--:|--:|
| `crates/formats/src` | 16,025 | 17,476 | +1,451 |
| `crates/formats`, with its tests | 16,907 | 18,356 | +1,449 |

So the crate has not shrunk. It has also gained features since that release, such as reading only some partitions of a HATS catalog.

## The scripts of the bugs of release 0.5

Of the 44 scripts for lost data, wrong answers, leaks and needless refusals, 42 pass as they are. The other two start `examples/from_kafka.py`, which `skyweave kafka consume` has replaced.
They pass when they start that instead, with no alert missing.
