# Log segments lie on teams, apart from their cells

## The problem

A log segment lay on the nodes of a cell of its field. On 90 nodes a sparse field has about four cells, and the busiest node did 15 to 40% of a visit. Once gateways matched the tail themselves, nothing needed the logs to be there.

## The options

| where | why, or why not |
|---|---|
| a hash of the log segment | not built. A light curve, a neighbouring gateway and a flush would each call as many nodes as there are log segments |
| a hashed point of the sky, with the placement as it is | not built. It changes no other code, but where only part of the sky is stored most points have no nodes |
| a hash of the patch | not built. Twelve groups draw 36 of 90 nodes, so some node nearly always gets two or three, which is 6 to 8% |
| **a lattice of patches over fixed teams** | neighbouring patches never share a team. A team is three nodes of one pod, whose links are open already |

A log segment is filed under the patch that has most of its rows. If no patch has a fifth of them, it is filed under its district, so that visits which each fill a field still share their holders.
`State::own_nodes` is the one place that says where any segment belongs, for staging and for repair. The teams follow from the members, so the ledger stores nothing new.

## The result

A unit test deals 100 even fields to twelve gateways and 90 nodes. The busiest node's share of a visit's writes is 4.2% at the median, under 5% in 84 fields, and 7.5% at worst. The largest group sets the floor, so more gateways would lower it.
**That is a model of the writes alone.** Matching with the stored rows still falls on the field's few cells, and we did not run 90 nodes.

A maker now fetches from other pods, with one call for each team of a field. A node keeps links to at most 256 others.
