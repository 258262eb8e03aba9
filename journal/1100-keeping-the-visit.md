# Keeping the visit

**The problem.** On 100 real machines, a burst of four seconds took the night's p99 from 0.3 s to 32 s while the nodes were more than half idle. Visits that met a busy node threw their delivered orders away and were relayed, and five gateways relay an eighth of what the nodes can take.
On one machine, five nodes that share a core show the same: of 96 visits of the bulge that are sent within a second, all 96 were relayed.

**The rule.** A visit leaves the direct route only if that route cannot take it (`Unsuitable`), or if its nodes are out of reach or stuck (`Broken`). Anything else is waited out, and only what is missing is repeated.

| trouble | before | now |
|---|---|---|
| a node refuses an order as busy | the visit is relayed | that order alone is sent again after a pause, until the call's time is up |
| an order's nodes are silent for 600 ms each | relayed | they are waited for while their lines carry bytes |
| a node cannot pass its copies on | relayed | the node says why. Busy is waited for, full gets a new route, and a fault is tried three times |
| no order has ended for 3 s and 6 s for each megabyte | relayed | no order has ended or been refused for 10 s and 2 s for each megabyte |
| half of the nodes are ailing or were overtaken | relayed | only those that are out of reach count |
| the gateways are busy or down at the route | relayed | the route is asked for again |
| a handover fails because its gateway is down | the vouchers are dropped | they are dropped only if that gateway can then tell the version |
| the catalog is in debt | relayed, and then refused | refused at the route |
| a node is full | orders keep naming it | it is left out, and the route is refused if no other node will do |

## What I guessed wrong

I took the nodes' refusals for the trigger, and mended those first. The simulation then had no relay, but the real scene still had 96 of 96.
Its log had 2,923 failed orders, and every one said "none of the nodes answers". A ping to a swamped node queues behind megabytes of rows, so three nodes in turn were "silent" for 600 ms, and the race dropped deliveries that were well under way.
Repeating such an order three times did not help, for a peer that is known to be silent is given only 200 ms. So that timer is gone, for a sender's deliveries and for a node's copies of a visit.
`Peer::is_out_of_reach` takes its place: a ping has failed or has timed out, and the line has carried nothing for four seconds. A group of small batches keeps the short timer, for its gateway has a cheap way round.

## What each step gained

These are single runs of that scene, on a crowded machine and a less optimised build, so only the counts mean anything. Every answer was checked.

| build | visits relayed | deliveries that nodes refused |
|---|--:|--:|
| busy orders are repeated | 96 | 1,568 |
| and silence ends no delivery | 0 | 17,811 |
| and a delivery waits 5 s for room, where it waited 1 s | 0 | 9,005 |

The simulation plays 192 visits (`simulation/src/strain.rs`). The first column has the old sender with the new servers, on seed 0, and the second covers three seeds.

| strain | relays before | relays now | rows sent to nodes now, against a calm night |
|---|--:|--:|--:|
| a burst | 3 | 0 | 1.14 to 1.20 |
| half of the disks are full | 73 | 0 | 1.01 to 1.06 |
| all gateways restart | 24 | 0 | 1.01 to 1.03 |

## Options that lost

- **A budget for relays.** Where a firewall really hides some nodes, every visit would wait for its credit. A relay always succeeds in the end, too, so refunding it keeps the loop going.
- **A new `Cause` for a full disk, and one for void vouchers.** Clients of release 0.6 cannot read a new variant, and they stay after the upgrade is finished. So `Setback` has a flag for a full disk.
  For vouchers, every refusal that the ledger can give would have had to be sorted, and one that was forgotten would repeat until its timeout. Asking the gateway for its version errs towards a relay, which is always safe.
- **Asking the nodes whether their disks are stuck,** in place of the 10 s timer. A shared disk is slow for all of them at once, and a hang that the watchdog cannot see would never end.

## What it costs

A visit whose nodes have really gone, with no stand-in left, is relayed after 4 to 6 s, where it took 1 to 2. With stuck disks and no stand-in it takes 10 s, where it took 3. Later visits avoid those nodes.

## What is left

A node still refuses a delivery only after its rows have come, so a long burst uploads each order several times. Hedges that overtake are refunded, which is the burst's fifth more rows above.
All visits of a burst advance together, and so all end late. A relay's first 8 MiB still move before it is admitted. Nodes that grant work, oldest visit first, would mend the first three.
