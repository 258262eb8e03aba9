# Two planted faults went uncaught

After the changes to groups and flushes, all the ordinary seeds passed, but two tests of planted faults did not. Each holds an entry back while its copies are rolled back, and expects a ledger that trusts those copies to lose rows.

| the fault | seeds that caught it | needed | the cause |
|---|--:|--:|---|
| a flush does not say when its copies were made | 0 of 80 | 8 | [A starved flush is begun again](0410-a-full-gateway-keeps-its-rate.md) after three seconds. That limit covered its commit too, so the held entry was dropped. |
| nor does a group | 7 of 40 | 8 | Probably the sender resent the batch to another gateway, whose commit made the held entry void. |

The first was a fault in the product. A slow ledger made a gateway throw away finished work, and then flush at the visits' priority for a minute. The limit now covers only the making of the segments.

The second was a weakness of the simulation. In 128 seeds, 73 groups were held, and only 21 runs lost rows. It now holds back a resent batch for as long as the first entry. The tests' seeds and limits are unchanged.

Each change had passed 150 ordinary seeds before it was merged. Those cannot show that a check has stopped reaching its case, so run the whole of `crates/simulation/tests/seeds.rs` after a change to a timeout.
