# Testing the storage core against the release

This round rewrote how batches are published, how old ledgers are read, how entries and messages are encoded, and how an embedded ledger is mended.
This is the check by somebody who wrote none of that, and who read the authors' entries only afterwards.

## What was found

**A query could spoil a mirror that was being refreshed.** `cp` cuts `ledger.sqlite` to nothing and then fills it. A query in that moment took the file for damaged.
It either gave the empty file new tables, in the middle of the copy, or replaced it from the old spare, so that the rest of the copy went into a file that was set aside.
The mirror was then refused, often with "Restore a back-up". With a reader in a loop, 7 of 145 refreshes ended so, and 0 of 85 with release 0.5, whose changelog promises that this does not happen.

The missing rule is that **a read leaves a damaged ledger as it is**. It is answered from the spare, by the path that a full disk already used. A write, an opening or a check mends the file.

| option | why not |
|---|---|
| Mend only a file that has not changed for a while | A copy over a network can stall for longer than any wait that a query could bear |
| Say that nobody may have the mirror open | The manual advises that already, but the release forgave it |
| **Let reads use the spare** | Chosen. Each read of a damaged store loads the whole spare until something mends it, which is slow but right |

The first fix looked whether the file was empty, and then went on as before. 3 of 120 refreshes were still spoilt, most likely by a cut just after that look, so a read now never makes tables at all. After that, none of 240 was spoilt.

A served mirror's own check, or a process that opens the mirror, can still fall into the moment of a copy. That was so in the release too.

The manual also said that a store which you may not write is converted in memory. Such a store cannot be opened at all, by either release, for its lock must be written. The sentence is gone.

## What was covered, and held

| what | how | result |
|---|---|---|
| Single calls | Random runs of 500 or 600 calls: repeats, conflicts, parts, `replaces`, `evolve`, objects, saves, renames, shares, quotas, drops and expiry. The release played all of each run, and this build took over halfway. There were 8 runs on embedded stores and 4 on clusters, two of which were killed before the upgrade | Every version, receipt, row and error message was the same |
| Back-ups | Those stores' back-ups, restored by either build, and a place that the release began | The same |
| Key files | 5,200 batches by the release. Then repeats, replacements and retractions of filed keys, after an upgrade and after a restore by either build | The same, but for the announced leap of object ids |
| Groups and objects | 30 threads racing for the same keys at three gateways, with a node or a gateway killed every 3 s | 7,847 receipts agreed with the stored rows and with later look-ups |
| The upgrade of a cluster | Killed under load, then three first starts killed, then the release started on it again | Nothing lost, and `health` passed |
| The spare | Three processes on a store of the release, with kills, and with either file cut, zeroed or flipped about once a second | 11,343 receipts agreed, through 21 mendings |
| Folders | Mirrors, hard-linked snapshots, linked ledgers, unwritable files, copies made file by file, and a process of the release beside this build | As the release, or as announced |
| The split of the cluster crate | Each function was compared with the release's, token by token | No step was lost |
| The new encoding | Every type that is written in one form and read in another | None differs in its frames |

Not covered: direct visits under faults, drains and joins, S3, and packs that release 0.2 wrote, whose checks were only read.

Two wrong guesses: that a group, which now has one target for all its batches, could mix two layouts (a shape is one layout, and only saved results are renamed), and that a decision whose `since` now defaults to 0 could be void for ever (all that name copies set it).

## The fault tests that changed

None has a looser limit, a smaller workload or other seeds.

| test | change | verdict |
|---|---|---|
| The simulation's checkers, history and hold-ups | They follow the new entries. Each batch is still a step, and each log segment another | As strict. `seeds.rs` is untouched. Five planted bugs whose planting was rewritten were each caught at seed 0, with the right promise |
| `gateway/tests/mishaps` | Moved, with the new entries and one more method of a node. `create_by_hand` now gives a fit, where it relied on a rule of format 9 | As strict. The same entries are held up, doubted and lost |
| `ledger/tests/state.rs` | The new entries. Two moves now name the copies that they confirmed, as a steward's do. The doubted group has a repeat in it, and must give the typed cause | As strict, or more |
| Its four cases of formats 9 and 11 | Moved to `upgrade/src/tests/old_rules.rs` | All four are there |
| `ledger/tests/memory.rs`, `logs/replicated_*` | The new entries | As strict |
| `embedded/test_mending.py` | Two tests that a process which is behind fails became one: it must answer rightly with the spare, and fail with an old one. A mending need not write a checkpoint, but a later fold must. One advice changed | As strict. That the writer still answers when the spare is old as well is no longer asked, for that is two faults |
| `embedded/test_wrong_ledger.py`, `cli/tests/commands/failures.rs` | A misfiled checkpoint must be mended, and refused without a spare. Both files are ruined to get the error | As strict |
| `cluster/test_lost_answers.py` | A hidden table must be listed as unread and raise, where it had to be absent | Stricter, and announced |
| The same file's keyless batch | The ambush lets the new look-up of a former key pass, and strikes the batch | As strict. Its check passes only if the batch was struck |
| `cluster/test_benchmark.py` | Its test of a cluster that goes away is new in this round. Its load was later made 15 s long instead of 6, and starts 2 s later | Its timing changed, but not its checks. A second review rejected that, for no reason had been recorded. The first timing is back, and passed three runs of three at a load of 300 |
| `cluster/test_objects.py` | New ids after a restore must be higher by just the leap | As strict |
| `cluster/test_moving_from_etcd.py` | No `--etcd` | As strict, and announced |
| `backup/test_files.py`, `cluster/test_metrics.py`, `test_cold_start.py`, `embedded/test_large_statements.py` | The next format's number, the pages' places, and the oracle's nulls | As strict |
| `tests/audit`, `launcher/tests`, the tests of `consensus` | None | |
