# A number for each call settles a doubt beside a drop

## The problem
In a night with a rack and a node powered off, an ingest beside a drop ended as `OutcomeUnknown` after 6 s. One attempt had gone to a dead
gateway. The next was refused because of the drop, and the ledger could not say that the first had done nothing. That night's record was
not at hand, so we read the code for every such case. There were four: the dropped catalog had the key, its keys had been filed, it had
expired, or the batch was a part.

## The options
| option | why not |
|---|---|
| give the receipt of the batch with that key in the dropped catalog | **wrong.** A connection may know only an old version. If an earlier call stored the key, and this one began after the drop, its rows would be acknowledged and be nowhere |
| the same, if the call had waited since before the drop | no answer may rest on a clock |
| keep the call's number in the batch's record | parts and expired catalogs have none, and it is 8 bytes for ever |
| **each process remembers the numbers of the last 65,536 commits** | chosen |

Each call draws 64 random bits, and its commit carries them. After a drop no attempt of that call can commit. So a gateway that finds the
number gives that receipt, and one that has seen every commit since the call's version, and does not find it, says that nothing was stored.
The client then sends the batch to the new catalog, as it always did when it had no doubt. No entry's effect depends on the list, so
checkpoints leave it out.

An older test asserted that a part in doubt ends as `OutcomeUnknown` after a drop. It now asserts the receipt of the part in the new load, as promptly.

## What is left
A gateway that has started since the call's version, or has applied more commits than it remembers, can give only the old verdicts.
`the_call_that_committed_gets_its_receipt_and_any_other_may_begin_again` also sends each attempt without a number, and is then left in doubt.
