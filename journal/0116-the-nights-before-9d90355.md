# The audits and nights that were played before 9d90355

These accounts used to stand in [the list of promises](../tests/promises.md) and in [the guarantees](../docs/concepts/guarantees.md).
Those pages now give only the latest result, so the accounts were moved here as they were written.
The list's own history in git names the bugs that once broke each promise.

## The nights

The check was written by people who wrote none of the fixes, and uses only the public clients. A night has 10 nodes, 5 gateways,
5 members of the ledger and 4 clients, each a process with a network namespace of its own. The clients ingest, retract, drop, save and ask,
through Python, TAP and Flight SQL, and write down every call. Afterwards that record is compared with a k-d tree and with the promises.
A *patient* call allows 30 seconds, and must succeed while no more than a rack and a machine are struck, unless [a drop ends it](#writes-that-a-drop-ends).
To show that the check can fail, the record of night 603 was spoiled in 25 ways, and it caught all 25.
Of the same 25 in night 900 it missed one, a late batch after a drop. That check was made stricter, and nights 900 to 905 were checked again and held. It then caught all 25 in night 950.

The nights were short and the data small. Each had four to ten cores of a machine that was busy with other work, and those cores were seldom idle.
In the nights before 700, the clients mostly rested two or three times as long as they had at `5aa71dc`. From 700 on they have that first load again,
but they rested one and a half times as long in 901, 906, 908, 909, 911, 951 and 952, and twice as long in 912. Night 910 had five nodes.
In the nights marked \*, all processes were scheduled as one group, so that one node's visits could starve another node's queries. In the others each had a group of its own.
Those from 700 on that are so marked were played by the very check that was used at `5aa71dc`, unchanged.

The check is not in this repository, but [the project's own audit](../docs/concepts/guarantees.md#how-it-is-checked) now has its checks, requests and faults, in [the rough nights](#the-rough-nights).
Its [upgrade](../tests/audit/rough/upgrade.py) needs an earlier build, and is played by itself. It lacks the rounds `clocks`, `flapping`, `moved` and `rejoin`, a reading after the losses of `beyond` by the usual clients, and three of the attacks of `hostile`, which have tests of their own.
It reads every version only of the names that its clients contest.

Every night that it played to check this list is here, including those that failed. [Two more](bugs/the_audit_of_thirty_machines.md#two-other-nights-which-failed-too), of `flood` and `slow`, were played beside the audit of 30 machines, and both failed.
Night 840 was played to check [one fix](bugs/large_saves_are_slow_beside_a_cut.md), and is told of there.

| seed | commit | rounds | calls | faults | verdict |
|---|---|---|--:|--:|---|
| 600\* | `5aa71dc` | `proxy`, `power`, `read_only`, `hostile` | 3,321 | 4 | Failed, as it should: this is the build from before the fixes. It gave short tables over HTTP/1.0, lost processes to hostile callers, and gave a retraction a drop's version |
| 601\* | `098faf9` | `disks`, `power`, `blackouts`, `disk_riots` | 2,670 | 11 | Held |
| 602\* | `098faf9` | `old_disks` | 3,034 | 3 | Held |
| 603\* | `098faf9` | `proxy`, `hostile`, `rolling`, `replaced` | 4,906 | 10 | Held |
| 604\* | `098faf9` | `rebuilt`, `drops` | 2,602 | 4 | **Failed.** Two ingests that began after a drop were [left in doubt](bugs/ingest_after_a_drop_is_left_in_doubt.md), which has been mended. A retraction was ended by a drop, as is documented |
| 605\* | `098faf9` | `frozen`, `failed`, `rot`, `power` | 4,458 | 4 | Held |
| 606\* | `098faf9` | `upgrade`, `disks`, `blackouts` | 1,976 | 4 | Held |
| 607\* | `098faf9` | `slow`, `half_cut`, `full`, `one_way` | 5,586 | 4 | Held |
| 608\* | `098faf9` | `swapped`, `old_ledger`, `wipes`, `stalls`, `reshape` | 13,753 | 8 | **Failed.** 13 patient calls failed, all while night 610 or the end of 607 shared its cores. Two reports of late calls were the check's mistake, for it had paused their clients. No answer was wrong |
| 610\* | `098faf9` | `flood` | 3,525 | 2 | **Failed.** 6 patient queries and saves timed out, on cores that it shared with night 608. No answer was wrong |
| 611\* | `b6aef62` | `read_only`, `stuck`, `stuck_syncs`, `stuck_reads` | 4,214 | 4 | Held |
| 612\* | `3f2539a` | `flood` | 3,456 | 1 | **Failed.** 6 patient queries and saves timed out, on cores that were never idle. No answer was wrong |
| 613 | `3f2539a` | `flood` | 4,433 | 3 | Held |
| 614 | `72b86a3` | `proxy`, `wipes`, `hostile`, `drops`, `power`, `old_ledger`, `swapped` | 10,050 | 10 | **Failed.** Four drops were [acknowledged beside a catalog that stayed](bugs/drop_beside_a_new_catalog_drops_nothing.md), which has been mended. The load was stopped before the last two rounds |
| 620 | `0d4d4a4` | `proxy`, `wipes`, `hostile`, `power`, `old_ledger`, `swapped` | 3,687 | 10 | Held |
| 621 | `0d4d4a4` | `read_only`, `stuck`, `frozen`, `failed`, `slow_syncs`, `rot` | 4,329 | 6 | Held |
| 622 | `0d4d4a4` | `slow`, `half_cut`, `full`, `one_way` | 3,479 | 4 | Held |
| 623 | `0d4d4a4` | `flood` | 2,644 | 2 | Held |
| 630 | `0d4d4a4` | `riots`, `disk_riots`, `blackouts`, `crashes`, `stalls`, `reshape`, `rolling`, `replaced` | 6,586 | 24 | Held |
| 631 | `0d4d4a4` | `old_disks` | 537 | 2 | Held |
| 632 | `0d4d4a4` | `upgrade`, `wipes`, `rebuilt` | 2,156 | 5 | Held |
| 633 | `0d4d4a4` | `expiries` | 625 | 2 | Held |
| 634 | `0d4d4a4` | `beyond` | 917 | 4 | Held |
| 700 | `0969a38` | `drops` | 7,372 | 11 | **Failed.** A retraction of a load was [left in doubt](bugs/retraction_is_left_in_doubt.md), which has been mended. No drop was acknowledged falsely. A drop ended 26 writes |
| 701\* | `0969a38` | `flood` | 11,281 | 4 | Held. A drop ended 1 write |
| 702\* | `0969a38` | `slow` | 8,115 | 4 | **Failed.** Four parts of loads [waited for a gateway that hardly ran](bugs/parts_wait_for_a_gateway_that_hardly_runs.md) until their timeouts, which has been mended. A drop ended 13 writes |
| 703 | `0969a38` | `frozen_ledger`, `frozen_all`, `frozen`, `failed`, `rot`, `power` | 15,039 | 7 | Held. A drop ended 7 writes |
| 705 | `0969a38` | `read_only`, `stuck`, `stuck_syncs`, `stuck_reads`, `slow_syncs` | 14,215 | 5 | Held. A drop ended 6 writes |
| 706 | `0969a38` | `proxy`, `wipes`, `hostile`, `old_ledger`, `swapped` | 9,030 | 8 | Held |
| 707 | `0969a38` | `half_cut`, `full`, `one_way`, `outages` | 8,852 | 4 | **Failed.** Beside a rack that was cut off from the other nodes, a save had waited 16 s when a drop ended it. A drop ended 4 writes |
| 708 | `0969a38` | `upgrade`, `wipes`, `rebuilt` | 4,290 | 5 | Held. A drop ended 4 writes |
| 709 | `0969a38` | `expiries` | 6,476 | 7 | Held |
| 702\* | `6aa31af` | `slow` | 8,206 | 4 | Held. A drop ended 4 writes |
| 721 | `6aa31af` | `old_disks` | 3,210 | 2 | Held. A drop ended 1 write |
| 722 | `6aa31af` | `riots`, `disk_riots`, `blackouts`, `crashes`, `stalls`, `reshape`, `replaced`, `rolling` | 32,038 | 30 | Held. A drop ended 12 writes |
| 730 | `7b937b2` | `drops`, `wipes`, `proxy`, `swapped`, `power`, `old_ledger`, `hostile` | 12,398 | 11 | Held. A drop ended 26 writes |
| 800\* | `32c4edf` | `flood` | 4,878 | 3 | **Failed.** 55 patient calls failed, and health did not come within 150 s of the last fault. The machine's load average rose to over 1,000, so [starvation is the likely cause](bugs/crowded_machine_heals_too_slowly.md), but that is not proved. No answer was wrong, and no row was lost. A drop ended 4 writes |
| 801 | `32c4edf` | `slow`, `half_cut`, `one_way`, `full` | 8,929 | 5 | Held. A drop ended 5 writes |
| 802 | `32c4edf` | `read_only`, `stuck`, `stuck_syncs`, `stuck_reads`, `slow_syncs` | 12,563 | 5 | Held. A drop ended 6 writes |
| 804 | `32c4edf` | `frozen_ledger`, `frozen_all`, `frozen`, `failed`, `rot` | 11,382 | 5 | Held. A drop ended 4 writes |
| 805 | `32c4edf` | `expiries` | 5,800 | 4 | Held |
| 806 | `32c4edf` | `beyond` | 5,734 | 5 | Held |
| 807 | `32c4edf` | `crashes`, `stalls`, `riots`, `outages`, `reshape`, `replaced`, `rolling` | 26,938 | 17 | **Failed.** Four statements that grouped millions of rows timed out at 30 s, on cores that were never idle. Like ones took up to 29 s. A save had waited 18 s when a drop ended it. No answer was wrong. A drop ended 20 writes |
| 820 | `f921c0d` | `upgrade`, `wipes`, `rebuilt` | 7,810 | 5 | Held |
| 821 | `f921c0d` | `old_disks` | 2,654 | 1 | Held |
| 822 | `f921c0d` | `flood` | 7,313 | 2 | Held |
| 830 | `18965ba` | `drops`, `wipes`, `proxy`, `swapped`, `power`, `old_ledger`, `hostile` | 12,785 | 10 | Held. A drop ended 31 writes |
| 831 | `18965ba` | `disk_riots`, `blackouts`, `slow`, `half_cut` | 6,050 | 9 | **Failed.** One small match, wider than the margin, timed out at 30 s beside a rack that was cut off from the other nodes. That [has since been mended](bugs/large_saves_are_slow_beside_a_cut.md). No answer was wrong. A drop ended 6 writes |
| 900 | `c0fdcb5` | `drops`, `clocks`, `wipes`, `proxy`, `swapped`, `power`, `old_ledger`, `hostile` | 13,745 | 11 | Held. A drop ended 27 writes |
| 901 | `c0fdcb5` | `read_only`, `stuck`, `stuck_syncs`, `stuck_reads`, `slow_syncs` | 9,852 | 5 | Held. A drop ended 2 writes |
| 902 | `c0fdcb5` | `old_disks` | 1,353 | 1 | Held |
| 903 | `c0fdcb5` | `upgrade`, `wipes`, `rebuilt` | 5,776 | 5 | Held. A drop ended 2 writes |
| 904 | `c0fdcb5` | `expiries` | 4,701 | 4 | Held |
| 905 | `c0fdcb5` | `flood` | 7,014 | 2 | Held |
| 906 | `c0fdcb5` | `flapping`, `moved`, `rejoin`, `stalls`, `reshape`, `replaced` | 22,065 | 8 | **Failed.** A drain did not end within 150 s, and one statement over millions of rows timed out at 30 s with no fault under way. Its cells were of 3,000 rows, and its cores were hardly ever idle. So starvation is the likely cause, but that is not proved. Seven crashes were the check's mistake, for it started a node where it could not listen. The last round was not reached. No answer was wrong. A drop ended 9 writes |
| 907 | `c0fdcb5` | `beyond` | 2,870 | 3 | Held |
| 908 | `c0fdcb5` | `frozen_ledger`, `frozen_all`, `failed`, `rot` | 5,946 | 4 | Held. A drop ended 1 write |
| 909 | `c0fdcb5` | `slow`, `half_cut`, `one_way`, `full` | 5,353 | 4 | **Failed.** Two parts that a drop had overtaken [waited for a slow gateway](bugs/part_beside_a_drop_waits_for_a_slow_gateway.md) until their timeouts, which has been mended. No answer was wrong. A drop ended 1 write |
| 910 | `c0fdcb5` | `disk_riots`, `blackouts`, `rolling`, `crashes` | 4,858 | 20 | Held. A drop ended 1 write |
| 911 | `c0fdcb5` | `moved`, `rejoin`, `replaced`, `moved` | 3,334 | 8 | Held. A drop ended 2 writes |
| 912 | `c0fdcb5` | `flapping`, `riots`, `reshape`, `stalls` | 9,964 | 18 | Held |
| 950 | `dca29ad` | `drops`, `proxy`, `power`, `old_ledger` | 4,100 | 4 | Held. A drop ended 2 writes |
| 951 | `dca29ad` | `frozen_ledger`, `blackouts`, `wipes`, `replaced`, `crashes` | 6,990 | 7 | Held |
| 952 | `dca29ad` | `slow`, `half_cut`, `one_way`, `stalls` | 15,811 | 4 | Held. A drop ended 2 writes |
| 953 | `dca29ad` | `upgrade`, `rebuilt`, `disk_riots` | 6,717 | 17 | Held |

| round | what is done, mostly to a rack and one more machine |
|---|---|
| `crashes`, `outages`, `rolling` | Processes are killed, paused or cut off, or each rack is restarted in turn |
| `riots`, `disk_riots`, `blackouts` | Any number of those at once, also with lost disks. Or every process is killed at once |
| `one_way`, `half_cut`, `slow` | Links are cut in one direction or to one role, or machines are slowed |
| `disks`, `wipes`, `rot` | Disks are wiped, rolled back or damaged, or bits flip under running processes. A member of the ledger is then restarted |
| `power`, `frozen`, `failed` | Real ext4 file systems lose what was not synced, take no write, or answer with errors, under etcd too |
| `frozen_ledger`, `frozen_all` | The disk of the ledger's leader takes no write, and then that of the next leader too. Or all five freeze, and two then lose power |
| `full`, `read_only`, `stuck`, `stuck_syncs`, `stuck_reads`, `slow_syncs` | Disks do that for longer than a patient call waits |
| `stalls`, `expiries`, `old_disks` | Senders are paused in mid-visit, while versions expire or every node in turn goes back to an old disk |
| `beyond` | More nodes and disks are lost than is promised |
| `reshape`, `replaced`, `swapped` | A node joins and one is drained, a replaced machine boots again, or two nodes exchange disks |
| `old_ledger`, `rebuilt`, `upgrade` | The whole ledger goes back in time, senders outlive a cluster that is restored, or a cluster of `5aa71dc` is upgraded |
| `clocks`, `flapping` | The time of day of nodes and gateways jumps, or machines crash again and again just after they start |
| `moved`, `rejoin` | Two nodes exchange addresses and racks, or a drained node comes back with its old disk |
| `flood`, `drops` | Small visits come as fast as they are taken, or names are dropped beside their writes |
| `proxy`, `hostile` | Gateways stop while tables are read over HTTP/1.0, or a stranger and a reader attack every port |

At `5aa71dc`, the same check played 23 longer nights, with about 265,000 calls under 351 faults. It lost acknowledged batches to old disks,
and found that floods and drops made patient calls fail.

### The nights from 1000 on

These 31 came last, and had 114,707 calls under 214 faults. None gave a wrong answer or lost a row. They shared a few cores, so their clients rested longer than at `5aa71dc`, by the factor that is shown.
The record of night 1002 was spoiled in 25 ways. The check missed one, a late batch after a drop, and was made stricter. It then caught all 25, and no earlier verdict changed.
They did not move clocks, or repeat or reorder messages. Beside them, the same tester found [a blocked log that hung queries](bugs/blocked_log_hangs_queries.md), which has been mended.

| seed | commit | rounds | nodes | rests | calls | faults | verdict |
|---|---|---|--:|--:|--:|--:|---|
| 1000 | `4ca8fc2` | `halves`, `live_wipes`, `twice`, `moved`, `rejoin` | 10 | 2.5 | 3,020 | 6 | **Failed,** by the check's own mistake: it started a node at an address that the node did not have. A drain was then refused, and the night broke off with no final readings. No answer was wrong |
| 1001 | `4ca8fc2` | `moved`, `rejoin`, `lost_member`, `flapping`, `few_files` | 10 | 2.5 | 3,687 | 11 | Held |
| 1002 | `4ca8fc2` | `drops`, `wipes`, `proxy`, `swapped`, `power`, `old_ledger`, `hostile` | 10 | 2 | 7,357 | 9 | Held. A drop ended 4 writes |
| 1003 | `4ca8fc2` | `rebuilt`, `replaced`, `disk_riots`, `blackouts`, `stalls` | 10 | 2 | 6,940 | 14 | Held |
| 1004 | `4ca8fc2` | `crashes`, `wipes`, `reshape`, `rejoin` | 45 | 4 | 2,025 | 6 | Held |
| 1005 | `4ca8fc2` | `slow`, `half_cut`, `one_way`, `full` | 10 | 2 | 5,163 | 4 | Held. A drop ended 1 write |
| 1006 | `4ca8fc2` | `stuck`, `read_only`, `frozen_ledger`, `failed`, `rot` | 10 | 2.5 | 7,030 | 5 | Held |
| 1007 | `4ca8fc2` | `beyond` | 10 | 2 | 2,985 | 6 | Held |
| 1008 | `4ca8fc2` | `expiries` | 10 | 2 | 3,043 | 3 | Held |
| 1009 | `4ca8fc2` | `old_disks` | 10 | 2 | 1,135 | 1 | Held |
| 1010 | `4ca8fc2` | `storms` | 5 | 8 | 2,094 | 15 | Held |
| 1011 | `4ca8fc2` | `renamed`, `blackouts` | 5 | 5 | 1,426 | 5 | Held |
| 1020 | `91df4ac` | `storms` | 5 | 4 | 2,082 | 10 | Held |
| 1021 | `91df4ac` | `upgrade`, `wipes`, `flapping`, `rolling` | 10 | 2.5 | 3,075 | 10 | Held. A drop ended 1 write. Upgraded from `5aa71dc` |
| 1022 | `91df4ac` | `renamed`, `storms`, `lost_member`, `halves`, `blackouts` | 5 | 4 | 3,102 | 15 | Held |
| 1023 | `91df4ac` | `one_way`, `half_cut`, `flapping` | 10 | 2.5 | 4,144 | 4 | Held. A drop ended 1 write |
| 1024 | `91df4ac` | `leader_log` | 5 | 5 | 2,673 | 3 | Held. A drop ended 1 write |
| 1025 | `91df4ac` | `flood`, `riots` | 10 | 2 | 5,190 | 11 | Held |
| 1026 | `91df4ac` | `outages`, `disks`, `disk_riots`, `moved` | 10 | 2.5 | 3,915 | 10 | Held. The gateways had their default settings |
| 1027 | `91df4ac` | `stuck_syncs`, `stuck_reads`, `frozen_all`, `power` | 5 | 3 | 3,043 | 4 | Held |
| 1030 | `1a618a2` | `logs`, `drops`, `rebuilt`, `wipes`, `power`, `expiries` | 10 | 2 | 11,875 | 9 | **Failed,** by the check's own mistake: it backed a rebuilt cluster up to the old one's place, which rightly refused. Every other check held |
| 1031 | `1a618a2` | `upgrade`, `old_ledger`, `blackouts`, `stalls` | 10 | 2.5 | 5,774 | 4 | Held. Upgraded from `5aa71dc` |
| 1032 | `1a618a2` | `renamed`, `storms`, `rejoin`, `disk_riots`, `half_cut` | 10 | 3 | 4,136 | 15 | Held |
| 1033 | `1a618a2` | `beyond` | 10 | 3 | 2,570 | 6 | Held |
| 1300 | `7777dbd` | `renamed`, `half_cut`, `one_way`, `replaced` | 10 | 4 | 3,520 | 5 | **Failed.** Under one-way cuts, a save and an ingest had waited 19.5 s and 17.2 s when a drop ended them, and the check allows 15 s. The machine's load average was about 90, but the cause was not found. No answer was wrong |
| 1301 | `7777dbd` | `upgrade`, `old_ledger`, `moved`, `wipes`, `reshape` | 10 | 4 | 2,031 | 7 | Held |
| 1302 | `7777dbd` | `logs`, `drops`, `rebuilt`, `power` | 5 | 4 | 3,205 | 4 | Held |
| 1303 | `f6cf2d5` | `storms` | 5 | 4 | 482 | 1 | Held |
| 1304 | `f6cf2d5` | `beyond` | 10 | 4 | 407 | 1 | Held |
| 1400 | `69ccb62` | `drops`, `wipes`, `rebuilt`, `crashes` | 10 | 3 | 3,817 | 7 | Held. A drop ended 1 write |
| 1401 | `69ccb62` | `one_way`, `half_cut`, `reshape` | 10 | 3 | 3,761 | 3 | Held |

Among the new rounds, `storms` strikes the ledger's members many times over, `renamed` gives their host names to new machines, and `lost_member` uses `--presume-lost`. `logs` and `leader_log` stop the readers of logs, and `live_wipes` empties disks under running nodes.

### Writes that a drop ends

The check of `5aa71dc` calls every patient write that fails a broken promise. That includes a save, or a batch in doubt, whose name is dropped while it is under way.
But P35 forbids such an attempt to take effect after the drop, so it cannot succeed, and the caller has to ask again.
So a night counts as held if each such write named the drop and ended within half its timeout. The table counts them all the same.
In nights 700 to 831 there were 180, and the slowest ended after 14 s.
In nights 900 to 953 there were 49. Those nights allowed each 25 s, which is looser. In nights 950 to 953 the slowest ended after 6 s, and in the others its time was not noted.
Any other failure of a patient write fails its night, whether or not a drop came meanwhile.

### Beside the nights

The same check made three other kinds of trial on `c0fdcb5`. None of them was tried on a falsified record.

- 3,197 answers and 2,423 receipts of an embedded store equalled brute force, at ties, piles and edges. So did 378 answers and 293 receipts of a cluster under ten kills. Some hundreds of other questions were too close to call.
- Sixteen single checks on that cluster held. The results above name most of them.
- Trials that were aimed at the code found two bugs that no night had shown: [wide rows killed nodes](bugs/wide_rows_fetched_together_kill_nodes.md), and [a half cut-off steward stopped healing](bugs/half_cut_steward_stops_healing.md). Both have been mended, which rests on their entries in the journal.

### The rough nights

These are [the project's own](../tests/audit/rough), and were written by someone who wrote none of the fixes. A patient call allows 60 seconds here. Each had four to eight busy cores. All that were played are listed.

| seed | commit | night | calls | verdict |
|---|---|---|--:|---|
| 710 | `0969a38` | mishaps | 3,215 | **Failed.** Two nodes [changed each other's disks](bugs/staging_settled_on_a_strangers_disk.md), which has been mended |
| 711 | `0969a38` | slowness | 6,006 | Held |
| 712 | `0969a38` | mishaps, only the swapped disks | 1,224 | Held. It was played to find out what 710 had changed, and that did not happen again |
| 713 | `0969a38` | stalled senders | 2,261 | Held |
| 714 | `0969a38` | bad disks | 12,332 | Held |
| 715 | `0969a38` | small visits | 4,651 | Held |
| 716 | `0969a38` | links | 12,776 | **Failed.** Nine large saves [timed out](bugs/saves_fail_when_nodes_cannot_reach_each_other.md) beside nodes that could not reach the others. Two queries that allowed it got a partial answer within the promised faults. No answer was wrong |
| 717 | `0969a38` | riots | 9,798 | **Failed.** One patient match timed out while racks were restarted in turn. The machine's load average was about 200, and a like match took under a second without faults. So starvation is the likely cause, but that is not proved |
| 731 | before `390bf33` | links, only the two cuts that had failed in 716 | 2,578 | Held, on a slower build that had the fix for saves and was not yet committed as it stands |
| 716 | `32c4edf` | links, again, unchanged | 10,367 | **Failed.** One large save [timed out](bugs/saves_queue_behind_fetches_that_must_fail.md), which has been mended. One more report was the check's mistake: a denial that follows a lost attempt is rightly in doubt |
| 803 | `32c4edf` | stalled senders, and mishaps, by the command of `make audit` | 7,994 | Held. A first run of four nights on this seed was stopped after two minutes, to free memory, before any had a verdict |
| 810 | `32c4edf` | [upgrade](../tests/audit/rough/upgrade.py), from `5aa71dc` | 5,107 | Held |
| 716 | `f79db1c` | links, a third time, unchanged | 13,854 | **Failed.** One large save timed out twice in a row, which [has since been mended](bugs/large_saves_are_slow_beside_a_cut.md). No answer was wrong |
| 823 | `f921c0d` | links, only the cut from the other nodes | 1,579 | Held. It was played to learn more of that issue, on a less crowded machine, and did not show it |
| 716 | `f3c529f` | links, a fourth time, unchanged, after [the fix](bugs/large_saves_are_slow_beside_a_cut.md) | 13,556 | Held, on a machine that was less busy than when it failed |

### A hundredth of the reference night

P64 and P106 need 400 machines or more, and [those figures](../docs/concepts/performance.md) are of an earlier build. This was run on `32c4edf`, on six busy cores of one machine:
`skyweave bench night --local-nodes 20 --scale 0.01 --seed 811 --kill-rack-at 18`.

It loaded 27 million rows, and sent 1,000 visits with 398,940 detections in 36 s, beside 360 queries. Half-way, the rack of the ledger's leader was killed.
Nothing failed, and no answer was wrong. The slowest visit took 0.74 s, and the slowest field 0.33 s. That says nothing of what grows with the number of machines or of users.

So that a dense field was tried too, a circle of 0.5° in the bulge was loaded at its full density on `f921c0d`: 5.2 million rows on ten nodes.
It took 30 small visits and 15 queries in 30 s. Nothing failed, no answer was wrong, and the slowest query took 0.34 s.

On `4677885`, the same night was played on 100 local nodes, with `--seed 960`. A rack was killed, and none of its 1,000 visits and 360 queries failed or was wrong. The slowest visit took 0.70 s. No node took more than 221 MiB, and no gateway more than 1,005 MiB.

### The simulation

Beyond the seeds of `make test`, the 10,000 from 20000 on all passed on `dca29ad`, and so did the 10,000 from 40000 on `7777dbd`.

## The audit of 30 real machines

On 30 real one-core machines it was of commit `8f72033`, and found no wrong answer and no lost or split batch. **It found that queries do not always go on,
and that healing can be slow.** Many small batches on a few patches of sky make segments faster than such machines merge them: 2.25 million in 26 minutes.
Such senders are now [slowed and refused](../docs/operating/operations.md#small-segments), but **the audit has not been run on real machines since**.

It has been [played twice on one machine](bugs/the_audit_of_thirty_machines.md). **On idle cores, commit `717706a` passed it:** 167,111 calls under 37 faults, with no violation.
The first time, on an earlier build, the machine was so busy with other work that members of the ledger had a tenth of a core.
That play failed. The ledger was twice without a steady leader for a minute or two, and 74 patient calls failed, all in those spells.
No answer was wrong, segments stayed under 630,000, and a wiped rack and node healed in 59 s. On the real machines:

- Two patient matches at 20" timed out at 60 s, and so did a stream. The first came at about a million segments.
- A rack and a node that were wiped healed in 120 s. Then came ten more wipes and roll-backs, and health took 315 s after the last.
- Two of its eight records are incomplete. Every key and every answer was checked, but their final readings were cut short, and 8 saves stayed in doubt.
- Time ran out before its one-way cuts and its loss of all power.

It had 127,069 calls under 7 kills, 7 pauses, 6 cuts, 5 losses of power, 6 wipes and 6 roll-backs, during which 2,957 splits and 28,031 merges began. It checked
22,237 answers, 22,323 batches, 45,107 receipts, 11,744 retractions, 2,829 statements and 1,304 saves. None of the benchmark's 8,250 visits beside it failed or was wrong.
[The journal](0053-millions-of-small-segments.md) has the four runs before it, which failed too, and the design that should end this.
On one machine, the same code passed all 24 nights with seed 51: 99,002 calls under 202 faults.

The counts below are of [an earlier audit](0048-the-final-audit.md), of `21dc8f1`, which had every kind of fault.

| | kill | pause | cut | power off | wipe | roll back | other | calls | splits and merges begun during faults |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| one machine, 24 nights, seed 48 | 45 | 31 | 42 | | 29 | 25 | 30 | 145,662 | 48,268 and 89,273 |
| two clusters of 30 real machines | 8 | 7 | 12 | 7 | 7 | 6 | | 117,092 | 857 and 3,475 |

Each of those blows struck a node, a rack, a gateway, a follower and the ledger's leader, and repairs ran meanwhile. The others are
full disks, flipped bytes, restarts of everything, joins, drains and faults of senders. A further 11,374 calls on real machines
are left out, for that cluster timed out before their record could be completed.

Of two counts, the first is from one machine and the second from the real ones.

| promise | checks | counted | not covered |
|---|---|---|---|
| **1. Exact**, at the poles and across edges, for each `find` and `keep`, and at older versions | `exact`, `matches` | 29,629 + 22,159 answers. 121 + 128 million pairs in receipts | Regions but cones, repeated ids and the radius's very edge are tested only without faults |
| **2. Durable** | `durable`, `exact` | 22,767 + 18,451 batches, of which 5,726 + 5,414 went directly | Disks that lie about a sync. Power is lost only on real machines and in the simulation |
| **3. Fresh**, and versions increase | `fresh`, `ordered` | every answer and receipt above | Clocks jump only in the simulation |
| **4. Never silently short** | `exact`, `marked` | 5,103 + 4,518 refusals. 290 + 158 broken streams. 34 + 15 partial answers, of which **13 came within the promised faults** | That `missing` is no wider than need be: see [`test_faults`](../tests/cluster/test_faults.py) |
| **5. Atomic**, and each error means what it says | `refused`, `settled`, `explicit` | 6,388 + 7,361 ingests in doubt. 1,192 + 796 refused. 718 + 681 senders killed or paused | Messages are repeated only in the simulation. [Late ones](../tests/audit/test_late_attempts.py) are in `make test`. No audit retracts an unfinished load |
| a key has one set of rows and one receipt, by either route | `keys` | 46,696 + 35,565 receipts. 4,176 + 3,531 conflicts | A sender who lies |
| retractions, drops and expiry | `retracted`, `dropped`, `expired` | 10,441 + 8,393 retractions. 1,324 + 1,120 drops. 153 + 0 expiries | That 30 days are kept: only `expire` ends a version here |
| [SQL](../docs/reference/sql.md) and [Flight SQL](../docs/guides/flight-sql.md) answer from one snapshot | `selected` | 3,642 + 3,855 statements | Nine shapes of statement. [Random ones](../tests/random_sql) are in `make test` |
| a [saved result](../docs/guides/saving.md) is whole or absent, and lasts | `saved`, `kept` | 2,204 + 1,655 saves. 853 + 562 attempts in doubt | |
| ingest and queries go on without a rack and a machine | `available`, `live` | 20,906 + 37,667 patient calls, of which 111 timed out. **Not shown to hold** under that load, as said above | One-way cuts are owed no progress. Slow disks are only in the simulation |
| the cluster heals by itself, and upkeep changes no answer | `heals`, and all the above | health within 49 s on one machine, and 94 s on real ones, but for **one of 636 s**. **Not shown to hold** under that load, as said above | Rot that only the scrub finds. A ledger of years |
| a [back-up](../docs/operating/backup.md) is one version | `exact`, `kept` | taken and restored through 2 faults, on one machine | It is restored to an embedded store. Clusters and S3 are in [`tests/backup`](../tests/backup) |
| users are [kept apart](../docs/operating/sharing.md), and a flood refuses nobody else | `private`, `fair`, `secret` | 690 + 612 cancels. On one machine, 2 floods and 918 attempts on others' jobs | That shares are equal |
| a table over [HTTP](../docs/guides/web.md), a [file](../docs/reference/files.md) or a [HATS collection](../docs/guides/hats.md) is whole, or says that it is not | `whole`, `absent`, `laid out`, `served` | on one machine, 657 fetches. A fault struck 103 midway, and 39 of those failed | TLS, proxies, STILTS, JSON, TSV, gzip, partitions and full disks |
