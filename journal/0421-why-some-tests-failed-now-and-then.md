# Why some tests failed now and then

This goes on from [0351](0351-tests-that-failed-on-a-busy-machine.md). No existing test's limits, timing, workload or assertions were changed.

## A visit was relayed just after a change of columns

`test_visits_with_older_columns...` had been put down to a busy machine. That was wrong: the fault was the product's.
A sender whose chart has the old columns fetches a new one, and then asks the next gateway for a route. That gateway may plan on a state that is half a second old.
It caught up if the chart was of a newer catalog, but not if it had newer columns. Its orders then had other columns than the rows, and the visit was relayed.

A chart now says at which version it was drawn, and a gateway that is behind that catches up first. Thirty catalogs on five nodes each got a visit just before and just after another sender added a column.

| visits relayed, of 30 | before the new column | after it |
|---|---|---|
| without the fix | 0 | 8 |
| with it | 0 | 0 |

`crates/cluster/tests/mishaps/charts.rs` has a gateway that is always behind.

## `test_every_entrance`: a likely cause, not mended

The test wants to see 2,048 MiB resident in its gateway, to show that its callers filled it. But the gateway sheds queries by what it has allocated.
The new gauge `skyweave_allocated_bytes` showed 2,660 MiB allocated while 1,287 MiB was resident, in a run that went on to pass.
So a gateway can be full by its own measure and stay below the test's mark. It is right to count memory that may yet be touched.
To let the test accept either measure would make it less strict about the 4 GiB, so it was left as it is.

## Not reproduced

| test | guess | what was tried |
|---|---|---|
| `test_nodes_killed_in_mid_answer_cost_no_row` counted no failover | The sum loses the killed nodes' own counts | They had none, in three starved runs |
| | The gateway hears of the deaths first, and passes over those nodes without counting that | With pauses of up to 3 s around the kill, seven runs each counted 5 to 7 |
| `test_the_ledger_is_whole...` | `cluster status` asks during an election | It was healthy 6 times of 6, straight after three members had been paused for 4 s |
| | A starved member misses the roll call | It was healthy 65 times of 65, with one member at a low priority beside 14 busy loops |
| `test_hats`'s fixture hung | Dask's threads deadlock, for it runs none of our code | Eight runs ended, with threads switching every 10 microseconds |
| An example of `docs/guides/night.md` | It prints version numbers, which were out of date until `4b472544` | It passed once, at a load of over 200 |

The branch `unproven-cures` counts a node that is passed over as a failover, and lets `cluster status` repeat a roll call. Neither is in use, since no test fails without it.

## A reading of 0351's fixes

Someone who did not write them read both. The client's wait for a slow gateway's verdict only delays an error, and changes no attempt's state, so it cannot make a false verdict.
It has one cost: if an earlier attempt has already ended in doubt, bad input is reported five seconds late, and still as an unknown outcome.
The launcher's change only makes tests take turns, and weakens no assertion.
