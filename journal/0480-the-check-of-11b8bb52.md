# The check of every promise, on `5cef2920` and `11b8bb52`

Someone who wrote none of the code read the changes to the ledger, the write path and the store since `3bea1808`. They recorded what clients sent and got while processes failed, and checked that against [the promises](../tests/promises.md).
**No stored row was lost, and no night showed a wrong answer.** Of 45 nights, 44 held, and one broke down for a reason outside Skyweave.
The trials found one bug, which was fixed afterwards: [a CSV can lose its first row](bugs/first_row_taken_for_a_header.md).

## The nights

Each was played once, by `python -m tests.audit.whole --seed SEED --nights NIGHT`, with a development build and its data in memory. Other work kept the load average of the 32 cores between 50 and 480.
`11b8bb52` has four commits more than `5cef2920`. They change how a flush commits, what a client does after a refusal, a rule for CSV, and the simulation. There was time for only four nights on it.

| build | night | seed | calls | faults | longest wait for health (s) | result |
|---|---|--:|--:|--:|--:|---|
| `c1da266c` | `damage and change` | 480001 | 8,979 | 13 | 5 | held |
| `c1da266c` | `direct: drops` | 480001 | 2,210 | 6 | 0 | held |
| `c1da266c` | `direct: three racks` | 480001 | 3,665 | 16 | 2 | held |
| `c1da266c` | `failing disks` | 480001 | 7,439 | 8 | 0 | held |
| `c1da266c` | `floods` | 480001 | 3,323 | 2 | 0 | held |
| `c1da266c` | `full disks` | 480001 | 15,608 | 8 | 0 | held |
| `c1da266c` | `one fault upon another` | 480001 | 1,192 | 3 | 0 | held |
| `c1da266c` | `partitions 1` | 480001 | 14,894 | 10 | 12 | held |
| `c1da266c` | `partitions 2` | 480001 | 15,476 | 10 | 5 | held |
| `c1da266c` | `partitions 3` | 480001 | 12,308 | 9 | 6 | held |
| `c1da266c` | `rough: mishaps` | 480001 | 4,656 | 3 | 2 | held |
| `c1da266c` | `rough: slowness` | 480001 | 6,714 | 4 | 0 | held |
| `c1da266c` | `rough: stalled senders` | 480001 | 463 | 2 | 1 | held |
| `c1da266c` | `staging` | 480001 | 31,778 | 2 | 59 | held |
| `c1da266c` | `strangers` | 480001 | 3,022 | 2 | 0 | held |
| `5cef2920` | `back-ups` | 480101 | 1,481 | 2 | 1 | held |
| `5cef2920` | `changes` | 480101 | 1,160 | 8 | 3 | held |
| `5cef2920` | `crowds and cuts` | 480101 | 18,942 | 6 | 5 | held |
| `5cef2920` | `crowds` | 480101 | 16,773 | 9 | 4 | held |
| `5cef2920` | `damage and change` | 480101 | 8,062 | 13 | 5 | held |
| `5cef2920` | `direct: five racks` | 480101 | 764 | 7 | 0 | **broke down** |
| `5cef2920` | `direct: pods` | 480101 | 4,631 | 15 | 1 | held |
| `5cef2920` | `empty disks` | 480101 | 5,566 | 10 | 4 | held |
| `5cef2920` | `expiry` | 480101 | 1,900 | 3 | 4 | held |
| `5cef2920` | `failing disks` | 480101 | 7,841 | 8 | 0 | held |
| `5cef2920` | `floods` | 480101 | 3,221 | 2 | 0 | held |
| `5cef2920` | `old disks` | 480101 | 6,957 | 10 | 3 | held |
| `5cef2920` | `one fault upon another` | 480101 | 1,385 | 3 | 0 | held |
| `5cef2920` | `outages` | 480101 | 5,299 | 11 | 0 | held |
| `5cef2920` | `rough: mishaps` | 480101 | 3,726 | 3 | 1 | held |
| `5cef2920` | `survey and cuts` | 480101 | 14,360 | 6 | 5 | held |
| `5cef2920` | `survey` | 480101 | 15,027 | 9 | 4 | held |
| `5cef2920` | `full disks` | 480121 | 15,166 | 8 | 0 | held |
| `5cef2920` | `partitions 2` | 480121 | 17,690 | 10 | 6 | held |
| `5cef2920` | `partitions 3` | 480121 | 12,638 | 9 | 6 | held |
| `5cef2920` | `rough: slowness` | 480121 | 7,383 | 4 | 5 | held |
| `5cef2920` | `rough: stalled senders` | 480121 | 4,008 | 2 | 60 | held |
| `5cef2920` | `direct: drops` | 480111 | 2,941 | 6 | 0 | held |
| `5cef2920` | `direct: five racks` | 480111 | 3,910 | 17 | 4 | held |
| `5cef2920` | `direct: roll back every role` | 480111 | 1,863 | 6 | 0 | held |
| `5cef2920` | `direct: three racks` | 480111 | 3,140 | 16 | 4 | held |
| `11b8bb52` | `changes` | 480201 | 1,208 | 8 | 4 | held |
| `11b8bb52` | `crowds` | 480201 | 15,642 | 9 | 4 | held |
| `11b8bb52` | `direct: five racks` | 480201 | 3,422 | 17 | 5 | held |
| `11b8bb52` | `survey` | 480201 | 16,212 | 9 | 4 | held |

## The night that broke down

It reported 23 violations, of which 21 were answers that differed from the checker's. A sender that the night had paused was gone when it was to be woken, so the night ended before it had settled its doubts.

- **The answers were right.** Two batches were in doubt, and each fits a version that no receipt claims: 149 and 160. With those two added to the record, all 21 answers pass.
- **A hang-up signal most likely ended the sender.** The shell that had started the night in the background ended during that pause. A trial with two `sleep` processes did the same: the paused one died of SIGHUP, and the other lived. The kernel had logged no crash.

The same night was then played with new seeds on both builds. The nights of seed 480111 had one more assertion, which would have given a dead sender's exit code.

## Trials of the changes

All ran on `5cef2920`.

| what might go wrong | trial | result |
|---|---|---|
| A node fetches too few rows of another's segment, or reads too few strips | On 15 nodes, a load of 1.1 million rows split a crowded field. Receipts, searches, groups and many kinds of match were compared with an embedded store, and twelve also with a k-d tree. That was repeated with a rack and a node wiped, and after healing. | All 189 answers were equal. |
| A receipt sees the objects of a later batch of its group | 400 racing batches founded 171 objects, in 24 groups. Each version's objects, each receipt, its resend and `match(batch=)` were compared with a replay, before and after all nodes and gateways were killed. | All were equal. |
| An epoch that is read only once goes wrong under a filter | Catalogs with one epoch for each batch were matched at three kinds of epoch, by radius and by sigma, against a k-d tree. | All 72 were equal. One null among 60,000 like epochs was refused. |
| Buckets part equal keys | 33 sorts, groups and joins of 1.3 million rows, with nulls, NaNs, both zeros and one very common key, were compared with DuckDB. | An embedded store agreed on all. A gateway with 96 MiB agreed on 31. It refused a sort with a `LIMIT` of 900,000 and a `count(DISTINCT)` of the whole table, as L32 allows. The message advises adding a `LIMIT` even to the first. |

A wrong guess cost two runs of the first trial: a batch of 900,000 rows counts as a visit, and so moves no cell to other nodes. The counter of fetched rows showed that.
The trial did not look at which nodes the cells got, so it shows only that a cluster large enough for teams answers rightly.

The 28 tests that open what earlier releases stored passed on `5cef2920`.

## Tests and promises that were rewritten

| what | verdict |
|---|---|
| The versions in `ledger/tests/state.rs`, and the simulation's history | Stricter. They expect one version for a batch and its objects, and two new checks fail on a second one. |
| The test of a degree's error, whose guard went from over 100,000 partners to exactly 50,702 | As strict. The guard is on the expected answer, and astropy gives 50,702 too. |
| The simulation's held-up entry, which now holds a resend of its batch too | As strict, by reading. The resend made the entry void, so its copies were never judged. No limit changed. That story no longer has a resend that overtakes. |
| A pause after each refusal, a group that leaves at 11 ms and not 10, and 340,000 bytes and not 330,000 for warming | As strict. Each is still exact, for a design that changed. |
| Four scripts of known issues that were removed | Ordinary tests replace them. One came back in a narrower form, for `SELECT DISTINCT`. |
| P148, which had been given a wait of 50 to 400 ms | **That softened it.** Its words are back, it is marked as broken, and the wait is L54. |

## Not checked

No seeds of the simulation were run. Nobody played the web's night, an upgrade under load, the replacement of a member of the ledger, or the rough and direct nights that the table lacks.
`partitions 1`, `staging` and `strangers` ran only on `c1da266c`. The nights do not time visits, so they say nothing of [the camera's waits under faults](0412-the-camera-under-faults.md).

## After the last change to the ledger

Another independent checker read `f9addaf4`, and played the survey, crowds, changes and direct nights on it with seed 490301. They recorded 37,226 calls under 43 faults, with no violation.
A night that replaces a member, with seed 490302, had 9,021 batches and none either. Seeds 200,000 to 209,999 of the cluster's simulation passed on the same code.
