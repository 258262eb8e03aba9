# An independent check of the new ledger, grouped batches and old keys

The ledger, the write path and the records of batches had all been rebuilt. Someone who wrote none of that read the ledger's last changes, and then recorded what clients
sent and got while processes failed. **On `eb729e7`, no row was lost and no answer was wrong. Two nights failed, one on a query that timed out and one on slow healing.**

## New nights

No night sent crowds of batches that share a commit, asked for a `Match`, or was built to age its keys. [The nights of crowds](../tests/audit/crowds) do.
Three senders each submit 48 batches of four rows at a time. Five repeat earlier keys, one has other rows under a used key, two are twins, and about eight have a timeout of 0.3 s.
Keys are random, so each must be looked up. Every batch asks for four tables, with radii of 2" to 200", and each table is compared with a k-d tree at the batch's version.
A follower runs throughout, and a reader counts rows at new and old versions. The checker caught all six falsehoods that were put into one record by hand. No test repeats that yet.

In `crowds.replaced`, a member is replaced while its old machine runs on, and the network is cut each way round. Then two disks are wiped, and four members start cold with the old address.

## Results on `eb729e7`

The machine has 32 cores, and other work kept its load average between 75 and 300. An old key is one that was sent again over 2,048 versions later.

| night | seed | calls | faults | batches | old keys | result |
|---|--:|--:|--:|--:|--:|---|
| `crowds` | 190812 | 16,138 | 9 | 13,490 | 976 | held |
| `crowds` | 190823 | 17,426 | 9 | 14,638 | 1,090 | held |
| `crowds and cuts` | 190812 | 16,302 | 6 | 13,449 | 946 | held |
| `crowds and cuts` | 190823 | 17,680 | 6 | 14,843 | 1,103 | held |
| `crowds.replaced` | 190824 | | | 5,658 | 197 | held |
| `replaced_machine` | | | | | | held |
| `outages` | 190822 | 4,477 | 11 | | | held |
| `old disks` | 190822 | 8,003 | 10 | | | held |
| `empty disks` | 190822 | 5,868 | 10 | | | held |
| `changes` | 190822 | 1,065 | 8 | | | held |
| `direct: five racks` | 190822 | 4,177 | 17 | | | held |
| `partitions 1` | 190821 | 14,537 | 10 | | | **failed** |
| `partitions 2` | 190821 | | | | | not finished |
| `damage and change` | 190822 | 9,346 | 3 | | | **failed** |

In `partitions 1`, an SQL statement that joins by distance timed out after 60 s. It began seven seconds before a rack was cut off, which promise P60 covers.
The middle call under that cut took 0.12 s, but five others took over 30 s. The load average was 300, so starvation is likely, but that is not proved. The night was not played again.

The load average passed 2,000 during the last two nights, and gateways warned hundreds of times of slow disks. In `damage and change`, health did not return within 120 s
of a drain, so the night ended after 3 of its 12 faults. It also failed on a drain in [the check before](0115-the-check-after-9d90355.md), and still needs a trial on a quiet machine.
`partitions 2` was stopped for lack of time, and its record was not checked.

A first trial of `crowds` on `bfb49ff` ended early, because [`submit` raised a timeout itself](bugs/submit_raises_a_timeout.md). The senders now record such an error as the batch's answer.

## What reading found

No fork, lost entry, early vote or endless cold start was found in the members' plans, joins and cold starts, their record of replaced machines, following, or the move from etcd.
The move's checks were compared with the transactions of the old build, for trimmed entries, compaction and a log whose beginning has been cut. They appear to accept such files.
But no archive has a trimmed entry or a log of several files, as every long-lived cluster does. If the checks wrongly refused all five disks, the members would wait and delete nothing.

| tests | beside those from before |
|---|---|
| the members' tests, the move's tests of damage, and the audit's faults | As strict, but for the next two rows |
| `outlast_leaders` | Slightly weaker. It waits for the victim before last to vote, where it used not to wait. The promise has always counted a returning member as down |
| `a_returning_member_does_not_copy_a_damaged_log` | It can hardly fail, as [the review](0077-the-review-of-the-ledger.md) says |
| `test_a_member_that_returns_again_and_again_keeps_no_old_data` | Its bound of 10 MiB could no longer fail once files began small. It has been lowered |
| the move's power failures, with a disk delay of 30 ms and a step of 29, for 5 and 4 | As strict for each disk, since every call is still interrupted. It tries fewer orders among members that act a few milliseconds apart |
| `test_doubt.py`, and the simulation's `holdups.rs` and `requests.rs` | As strict |

Some tests can fail by chance on a busy machine. `Members::append` and `outlast_leaders` allow no append to fail, though the client gives up after five seconds.
`catches_up_before_it_votes` spins with no limit, so a member that never ran would hang it.

## Not checked

The later commit `53a4558`, which slows elections after starvation, was read but not played. Nor were full or failing disks, loss of power, expiry, back-ups, floods, strangers,
the rough nights, the web's night, or a real move from etcd.

## Does the new code ask more of a disk?

The nights that failed on healing shared one disk with a dozen other clusters and a full build, and had thousands of threads waiting for it. So we counted the syncs of one night,
`empty disks`, with its folders in memory. The nodes of `9d90355` made 44,825 for 4,945 calls, and those of `eb729e7` made 22,686 for 4,750. The new members made about 10,400, and etcd's were not counted.
Both nights held. So the nodes sync half as often as they did, which speaks against the new code as the cause of the waits for the disk.

One thing points the other way, and is not explained. A full run of the tests on `71741a2`, with no other work on the machine, passed every night, but its load average peaked at 2,502.
A run before these changes peaked at 224. The host was also twice as busy. The eight ordinary nights by themselves then passed again, `damage and change` among them, and peaked at 101.
So the peak is probably in the starved nights. A node starts a thread for each use of its disk, and once had about 1,400 waiting across those clusters. What they wait in has not been looked at.
