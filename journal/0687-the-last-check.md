# The last check of every promise, on `ea8c941e`

A tester who wrote none of the fixes checked [the promises](../tests/promises.md) on the real programs, first on `4a5c075d` and then on `ea8c941e`.
**No stored row was lost, and no answer was wrong.** The check found one bug in the first build: [a restore passed over a damaged back-up without a warning](bugs/restore_passes_over_damage_in_silence.md). The second build gives the warning.

All disks were in memory. Other work kept the load average of the 32 cores at about 100 or more for much of the time.

## Nights with a tester's own checker

The recorder and the checker came from an earlier tester, share no code with the audit, and are not in this repository. The checker rebuilds each catalog from the receipts, and compares the answers with a k-d tree.
Each night had five members of the ledger, three gateways, and six to ten nodes at its start. Servers were killed, paused, cut off and given bad, old or empty disks. In most nights they also ran out of open files, and their time of day jumped.
In a riot any server may be struck, but disks are lost only within a rack and a machine. The count of faults includes the operator's changes.

| build | seed | night | seconds | faults | ingests acknowledged | answers | checks that held | alarms |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| `4a5c075d` | 1110001 | riot, then a ledger put back and a restore | 100 | 54 | 6,309 | 735 | 62,505 | 0 |
| `4a5c075d` | 1110002 | only a rack and a machine | 100 | 49 | 5,114 | 715 | 54,727 | 0 |
| `4a5c075d` | 1110003 | more disks lost than is promised | 80 | 48 | 4,239 | 579 | 43,437 | 0 |
| `4a5c075d` | 1110004 | riot, with nodes moved, cloned and replaced | 120 | 118 | 4,923 | 695 | 50,886 | 0 |
| `4a5c075d` | 1110005 | riot on a restored cluster | 100 | 48 | 5,536 | 567 | 55,058 | 1 |
| `4a5c075d` | 1110006 | calm, then a ledger put back and a restore | 35 | 7 | 3,014 | 363 | 30,631 | 0 |
| `4a5c075d` | 1110007 | riot, with many drops | 140 | 82 | 12,397 | 858 | 120,783 | 1 |
| `4a5c075d` | 1110008 | riot, with a narrow margin | 140 | 78 | 9,090 | 951 | 91,352 | 0 |
| `ea8c941e` | 1110201 | riot, then a ledger put back and a restore | 100 | 67 | 7,442 | 1,028 | 74,214 | 0 |
| `ea8c941e` | 1110202 | only a rack and a machine | 100 | 48 | 5,529 | 786 | 58,728 | 0 |
| `ea8c941e` | 1110203 | more disks lost than is promised | 80 | 45 | 3,821 | 594 | 39,682 | 0 |
| `ea8c941e` | 1110204 | riot, with nodes moved, cloned and replaced | 110 | 113 | 5,278 | 769 | 54,409 | 1 |
| `ea8c941e` | 1110205 | riot on a restored cluster | 90 | 46 | 4,811 | 626 | 48,958 | 0 |
| `ea8c941e` | 1110206 | riot, with visits relayed | 90 | 49 | 6,501 | 598 | 64,082 | 0 |
| `ea8c941e` | 1110207 | riot, with a narrow margin | 90 | 51 | 3,101 | 256 | 32,110 | 0 |

On `ea8c941e`, 37 readings and 3 receipts were left undecided, because a call in doubt could have changed them.

We planted 57 lies in the record of seed 1110006, and the checker caught 56. It missed a wrong probability, because it checks only those whose density was given. When that lie was put in such a table, it was caught too.

## The alarms

| seed | alarm | explanation |
|--:|---|---|
| 1110005 | A reading of an older version was `NotFound`. | The client had counted back from the latest version into the gap that a restore leaves. The manual says that such a version is `NotFound`. |
| 1110007 | The receipt of one part of four said that four were awaited. | The part was stored at version 3655, and its catalog was dropped at 3657, before the receipt came. All four were indeed awaited again. |
| 1110204 | Two nodes exited with code 2, five times in all. | The night had copied an old disk's files over a new disk. Each node refused to start on that folder, and said that it mixes the files of several disks. |

## Nights of the audit

Each was played once, by `python -m tests.audit.whole --seed SEED --nights NIGHT`. None had a violation.

| build | seed | night | calls | faults | longest wait for health (s) |
|---|--:|---|--:|--:|--:|
| `4a5c075d` | 1110011 | `failing disks` | 7,124 | 8 | 0 |
| `4a5c075d` | 1110011 | `damage and change` | 9,412 | 13 | 4 |
| `4a5c075d` | 1110011 | `rough: stalled senders` | 582 | 2 | 1 |
| `4a5c075d` | 1110011 | `crowds` | 14,735 | 9 | 3 |
| `4a5c075d` | 1110011 | `direct: five racks` | 4,369 | 17 | 8 |
| `4a5c075d` | 1110011 | `rough: mishaps` | 4,402 | 3 | 2 |
| `ea8c941e` | 1110211 | `failing disks` | 7,549 | 8 | 1 |
| `ea8c941e` | 1110211 | `damage and change` | 9,511 | 13 | 1 |
| `ea8c941e` | 1110211 | `rough: mishaps` | 4,149 | 3 | 2 |
| `ea8c941e` | 1110211 | `direct: five racks` | 3,985 | 17 | 7 |
| `ea8c941e` | 1110212 | `crowds` | 15,260 | 9 | 3 |
| `ea8c941e` | 1110212 | `survey` | 15,399 | 9 | 3 |

## Direct checks

We wrote 73 checks, which try a few cases of 128 promises, and most of those had never been checked. They use Python, the command, the HTTP port and Flight SQL. Those about rows and answers ran on both an embedded store and a cluster.
Others damage or swap a store's files, restore back-ups, read files of many formats, or start the ledger cold with members missing. All passed on `ea8c941e`.
Many cover only a part of their promise, and the list of promises says so where a large part is left out. The script is not in this repository.

## What was not checked

- Nothing was measured for speed or size, so the targets from P335 on and the brief's figures were not checked. No cluster was large, and none ran on real machines.
- [The audit of thirty machines](0686-the-audit-of-thirty-on-one-machine.md) was not played again on `ea8c941e`. Nor were the other nights of the audit, the simulation, an upgrade, or the replacement of a member of the ledger.
- We did not try the limits on memory and fair shares, hostile senders, the console, buckets or installing.
- The tests of the known issues were not run again. Each promise that one of them breaks is marked as broken, even where our own cases passed. One of them, [a dataset that SQL refuses](bugs/dataset_with_two_epochs_is_refused_in_sql.md), breaks no numbered promise.
