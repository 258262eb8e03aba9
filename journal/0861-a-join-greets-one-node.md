# A join greets one node

## The problem

Each `join` greeted every node, to find out whether another had the newcomer's name. Joining a tenth more nodes was therefore quadratic: 100 joins took 177 s on 1,000 local nodes, with about 92,000 extra greetings.
`cluster up` also failed with 1,000 nodes and 50 gateways, because all the gateways shook hands with all the nodes at once.

## The change

Only a node with the same name has a say in a join. The ledger and the gateway's last greetings already say where any such node is, so `join` greets the newcomer and those.
It still greets everyone if the gateway has yet to hear from enough nodes to trust its ledger, for nothing can be recorded before that.

`cluster up` starts the nodes and the ledger, and then the gateways in waves of 2,500 pairs of a gateway and a server. A small cluster has one wave.

## What we measured

These runs had four cores of a machine whose load was 200 to 500, and our crates at the lowest level of optimisation.

| 100 times `cluster add`, from 100 nodes | before | after, in two runs |
|---|--:|--:|
| seconds | 35 | 31 and 17 |
| the nodes' processor seconds | 15.0 | 8.0 and 6.1 |
| the gateways' | 8.3 | 4.1 and 3.4 |

The greetings in those runs were 2,874 and 1,781. The gateways' usual rounds account for about 3,000 and 1,600, so the joins add next to none, and a test counts them.
**The aim of 15 s was not shown.** What is left is starting a process, and the launcher's own 45 to 60 ms, which includes a look at every process of the machine. A `skyweave join` by itself took 37 ms on 20 nodes.
On 1,000 nodes with two gateways, 20 joins took 8.1 s, or 0.4 s each where it had been 1.8. They had 652 greetings, of which the usual rounds account for about 520.

**Nor did 1,000 nodes and 50 gateways start on those cores.** The idle nodes alone used 2.7 of the three cores that we got. The first two gateways were ready after 47 s, and `cluster up` gave up on the next two after 120 s.
Their `health` kept outlasting the launcher's 6 s. That limit now grows with the number of nodes, but we have not tried again. It needs a run on more cores.
