# The last check of every promise, on `bbd2c46b`

Someone who wrote none of the code recorded what clients sent and got while processes failed, with new seeds, and checked the records against [the promises](../tests/promises.md).
**No row was lost. Eight of the nine nights on `bbd2c46b` held, and one failed on a single answer.** That answer shows [a bug that is still open](bugs/objects_come_a_version_early.md).
[The reading of the last changes](0381-the-last-changes-and-their-tests.md) has the trials of the late epoch and of teams.

## Results

The builds had assertions and little optimisation, and the data was in memory. Two nights ran at a time on 32 cores, beside other work that took the load average as high as 165.
Each night was played once. `4b472544` lacks only two fixes, of a repeated share and of a false `Conflict`.

| build | night | seed | calls | faults | result |
|---|---|--:|--:|--:|---|
| `4b472544` | `survey and cuts` | 380001 | 18,667 | 6 | held |
| `4b472544` | `old disks` | 380002 | 6,346 | 10 | held |
| `4b472544` | `expiry` | 380003 | 1,966 | 3 | held |
| `4b472544` | `crowds and cuts` | 380011 | 20,357 | 6 | held |
| `4b472544` | `empty disks` | 380012 | 5,286 | 10 | held |
| `4b472544` | `back-ups` | 380013 | 752 | 2 | held |
| `bbd2c46b` | `survey` | 380101 | 15,716 | 9 | held |
| `bbd2c46b` | `changes` | 380102 | 1,038 | 8 | held |
| `bbd2c46b` | `crowds` | 380103 | 15,499 | 9 | held |
| `bbd2c46b` | `survey and cuts` | 380104 | 14,922 | 6 | **failed:** one answer had an object a version early |
| `bbd2c46b` | `direct: five racks` | 380111 | 3,799 | 17 | held |
| `bbd2c46b` | `outages` | 380112 | 4,421 | 11 | held |
| `bbd2c46b` | `crowds and cuts` | 380113 | 19,115 | 6 | held |
| `bbd2c46b` | crowds, while a member of the ledger is replaced | 380121 | | | held, with 8,611 batches and 469 receipts of old keys |
| `bbd2c46b` | an upgrade from `9d90355` | 380122 | 4,123 | 3 | held |

## The failure

A search of `detections@objects` at version 2786 gave 374 rows, where the checker expected 373. No fault had begun yet.
The answer is exactly that of version 2787, whose batch founded the extra object. Version 2786 is the one that the ledger made for that object alone.

## Not checked

Nobody played the three nights of partitions, `damage and change`, `one fault upon another`, full or failing disks, staging, floods, strangers, the rough nights, the other direct nights or the web's night.
This check ran no seeds of the simulation, and opened nothing that `5aa71dc` or `bff7e6a` had stored. Nights of ten nodes say nothing of the camera's collapse on ninety.

Some of the speed changes in `bbd2c46b` were [taken out afterwards](0371-speed-work-taken-out-again.md). No night was played on the result.
