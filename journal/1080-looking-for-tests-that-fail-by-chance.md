# Looking for tests that fail by chance

## The problem

One test of objects failed in a whole run of `make test`, after it had passed in others. Its neighbours were as new, and had had as few runs.

## What was tried

| way | what it showed |
|---|---|
| Making gateways lag on purpose | It was not built. An idle gateway follows the ledger only every 500 ms, so it is stale in most tests already. |
| The new tests on a shared cluster, in 15 separate runs on a crowded machine | The known test failed in all 15, and no other in any. It was a bug of the system. |
| The new tests of faults, in 10 runs on four cores | None failed. |
| All the tests that take either kind of store, on a cluster, in 3 runs | The console's test of a reload failed once. |

Separate runs matter. A small batch's gateway follows from its place on the sky and the order of the addresses, so a loop within one cluster asks the same gateways each time.

## The click that was lost

The test clicked the switch for galactic coordinates, and the switch stayed as it was. Alone, the same steps passed over a hundred times.
In its file it follows a test that drops a catalog with a long name. An overview is shared for a second or more, so the next page can list that name, and lose it at its first refresh.
The list then narrows, and the switches beside it move. On a slow machine that refresh can fall within the click.

This cause was found by reading, and five tries did not reproduce it. The fixture now waits until the overview no longer has the name.
