# Only the latest state may refuse a batch

## The problem
A gateway admits a visit on a state that may be half a second old, to spare it a call to the ledger. The rule that such a state may not refuse was kept by some checks and not by others. So on a healthy cluster a sound visit could get `InvalidInput` or `Denied`, which tell a pipeline to give up.

## The options
| option | why not |
|---|---|
| ask the ledger before every batch | It adds a round trip to each visit, and a call to the leader for each of a camera's batches |
| keep the rows, so that they can be judged twice | A bulk load does not fit, and its conversion may have lost values |
| **one admission, made again on the latest state before any refusal** | chosen |

`admit_batch` now has every check that needs no rows, the matches included. If it fails on a recent state it runs again on the latest. If the rows are refused later, the gateway asks the ledger whether the catalog's columns have changed since the state that admitted them.
If they have, the refusal becomes `Unavailable`, and the client sends the batch again by itself. The early check of a quota and the limit on all columns also look again before they refuse.

The opposite mistake is to let in what the latest state would refuse. Limits therefore follow from the commits that an entry has, and not from its kind, and a commit whose rows were cut before epochs were declared is sent back.

## What it costs
A refused batch takes one more call to the ledger. A sound one takes none.

## What is left
Stale and fresh states still have the same type. A direct visit is still planned by code of its own, but every refusal there only makes its sender relay the rows.
