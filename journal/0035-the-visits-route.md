# The visit's route

## The problem

A visit went to one gateway, which sorted it, sent three copies, asked for the matches and passed them on. That is
about 340 bytes a row through one small machine, in the bulge. At 60 MB/s, a visit of 250,000 rows takes 1.4 s, and
the run through the bulge, at 5 million rows a second, needs thirty gateways that do nothing else.

This was arithmetic, and not yet a measurement. Every night on real machines had had visits of a twentieth of the
size, because the sky had been scaled down and the visits with it. That hid the main bottleneck.

## The options

| | bytes a row through the narrowest place | |
|---|---|---|
| **Relayed** by one gateway | 340 through one core | built; still there, as the way back |
| Striped over many gateways | 150 to 340, through a tenth of the cluster | Not built. The sender must compute keys to stripe by sky, and then it may as well cut |
| Every node also a gateway | spread over all | Not built. 400 followers multiply the ledger's load by twenty |
| Direct, with three copies from the sender | about 130 through the sender | Not built. 700 MB/s at the peak, from four machines |
| **Direct, passed on by the first node** | about 60 through the sender | chosen |

On 400 machines with 20 gateways, at full size, both with narrowed columns and with the astronomers:

| | p50 ms | p99 ms | max ms | MB a million rows | slowest count of a field, s |
|---|--:|--:|--:|--:|--:|
| direct, three nights | 40, 35, 37 | 145, 136, 151 | 252, 217, 202 | 151 to 161 | 0.9 to 1.3 |
| relayed, one night at **three quarters** of the load | 57 | 1,997 | 2,450 | 222 | 5.2 |

One of the four senders missed the start of the relayed night, so it was easier, and its answers could not be checked.
Both are commit `15276e8`, the second with `--relay-visits`.

The loser is not removed. It takes bulk loads, a connection's first visits, small ones, senders that cannot reach the
nodes, and any visit whose direct attempt fails. So the direct route never has to be the one that copes.

## What the direct route is made of

- **The gateway still decides.** It sees only the cells' sizes, and answers with sealed orders. Nodes answer with sealed
  vouchers, and any gateway commits those. It keeps nothing in between, so a gateway that dies costs one small call.
- **The tiling is only ever refined,** so a sender's copy cannot be wrong, only coarse. Each answer tells it of finer cells.
- **Rows are matched while they are stored,** against the version that the gateway planned at. After the commit, the
  gateway looks for anything that reached those cells in between, and matches only those again.
- **One key for the cluster,** in the secrets. I first meant each gateway to hand its own to the nodes. But then a node
  that restarts refuses visits until it is greeted, and only one gateway can commit.
- **Orders are by set of nodes, not by first node.** So the sender can take an order to any of the three with no new word
  from a gateway. The price is a file and a sync for each order, which is why a thin, scattered batch is relayed.

The cost is in trust: a sender now reaches the nodes' port, and cuts its own margins. [Security](../docs/operating/security.md) says
what a dishonest one can do. A review found eight faults in the first version, the worst by simulation: a node took an order
for whichever stop had its disk's name, so on a cloned disk a voucher could name a holder that had nothing.

## Slow nodes

A visit in the bulge waits for some 240 nodes. On 40 machines, one night's slowest visits all waited 120 to 210 ms for one
copy. So a call that is slow is made again elsewhere: a copy on a spare, a delivery on another replica.

A fixed bar would double the load just when a link is full. This one rises by a tenth with each hedge, and falls slowly
with each call that needs none.

| 40 machines, small visits | p99 ms | max ms |
|---|---|---|
| waiting a second | 97, 60, 51, 53 | 299, 95, 61, 108 |
| hedged | 101, 48, 48 | 177, 87, 89 |

These are different nights, and each row's first came just after a start. So the gain on a healthy cluster is not proven,
and I did not repeat the comparison on 400. There, 7 to 50 calls a night are hedged. What it surely does
is bound the wait for a silent rack: on 40 machines, direct visits spent 35 to 65 ms on a silent node, and relayed ones 409.

## What is left in the tail

The slowest 1% of visits spend 40 to 60 ms of their 170 in one node's join, which takes 2 ms at the median. I expected the
checksums. These machines run a kernel thread that evicts idle pages, and a node with 1.7 GB on disk had 1.1 GB cached and
2.5 GB free. So it is probably a cell's first reading from disk, but I did not time the faults themselves.

## Wrong guesses

- I expected the sender's link to be the limit. Each sender used a fifth of a core on average, and a whole night's 40 million
  rows went through four of them in 3 to 4.4 s.
- I expected to need links between nodes opened ahead of time. With [pods](0033-pods-and-siblings.md), a night opens them
  all. The first night after every node had restarted had a median of 54 ms and not 38, and a p99 of 168.
