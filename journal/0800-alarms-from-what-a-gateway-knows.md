# Alarms come from what a gateway knows already

## The problem

With a node and a member of the ledger dead, and 4,939 segments endangered, no metric said that anything was wrong. The dead node's series merely vanished.
Only `skyweave health` knew, and it needed a token that could also destroy the data. There was no page for a load balancer either.

The cluster is to have 1,000 nodes and 50 gateways, and Prometheus scrapes each gateway every 15 s.

## Where the gauges come from

The costs in this table are worked out for that size, and not measured.

| option | cost | verdict |
|---|---|---|
| run `health` for each scrape | 50,000 greetings and 50,000 stock-takings every 15 s. It also fails without a quorum, just when it is wanted | no |
| the steward writes the gauges to the ledger | one census, but nothing can be written without a quorum, and a dead steward leaves stale gauges for 30 s | no |
| read the console's overview | it is shared for up to 15 s, which is all the time that a gauge has. It lacks the members' names and the disks' faults, and it sums up catalogs that nobody asked for | only its census is shared |
| judge the gateway's own greetings by the rule of `health` | no call to a node, and one pass over the segments that all scrapers share | chosen |

`Census::as_greeted` lays the latest greetings over the last stock-taking, and the function behind `health` counts the result. So the two cannot come to differ on what "healthy" means.
A count is kept for twenty times as long as it took, between 1 and 8 s, and is dropped at once when the set of answering nodes changes.

The old page had a cost of the same kind already: each gateway fetched every node's counters for each scrape. Now only the steward calls nodes for a scrape, once there are over 32 of them.
Smaller clusters keep the page that they had, because programs read the nodes' counters from any gateway. We counted the calls that 40 nodes got during 20 scrapes in 12 s:

| scraped | greetings | other calls | bytes in a page |
|---|--:|--:|--:|
| nobody | 467 | 120 | |
| a gateway that is not the steward | 467 | 160 | 17,112 |
| the steward | 468 | 960 | 48,996 |

The steward's 800 more are one call to each node for each scrape. The other 40 are one round of stock-taking, which the steward also makes by itself, and we did not tell the two apart.
The price is that in a large cluster only the steward's gauges count damaged files. The rules take the highest count, so the alarm still fires.

## Rules that neither multiply nor cry wolf

Every gateway reports on the whole cluster. Taking the worst report would let one gateway with a cut cable raise an alarm for each of 1,000 nodes.
So a node or a member is down when most gateways say so, and counts are taken only from gateways that can serve. The cut-off gateway has an alarm of its own.
Without a quorum no member serves, so that alarm silences those for single members and gateways.

## The monitor's right

Adding a right that gives less than any other showed where the code had assumed that every token may read or write. Any token could drop, rename or share a table in its
own user's space, ask how full that space is, and settle a call. Those now take `read` or `ingest`, so no earlier token loses anything.
`health` also named private tables, among unfinished loads and slowed catalogs. A monitor sees `(hidden)` there, so that the lists are still not empty.

Our first try let any good token past the port for `/metrics`, and left the refusal to the guard. An existing test caught that a POST then got 405 where it had got 403.

The wait of a batch was noted only after its last pair had been sent, so a sender that left early would not have been counted. The histogram is fed when the wait is dropped instead.

## With a real Prometheus

Debian's Prometheus 2.42 scraped both gateways of a local cluster of six nodes and five members over TLS, with the manual's settings and rules and a `monitor` token.
A sender stored a batch twice a second until the quorum was taken away. The machine was busy with other work, and this is one run.

| what we did | both gateways showed it after | what fired | after mending |
|---|---|---|---|
| nothing, for 90 s | | nothing, and nothing was pending | |
| killed a node and a member | 0.9 s for the node and its endangered segments, 0.3 s for the member. `/healthz` stayed 200 | `SkyweaveNodeDown` and `SkyweaveLedgerMemberDown`, once each, at 83 s | cleared in 14 s |
| killed three members | 5.1 s for `skyweave_healthy`, 10.2 s for `/healthz` | `SkyweaveNoQuorum` alone, at 57 s | cleared in 26 s |
| paused a node and three members | 8.6 s for the node, 10.2 s for `/healthz` | resumed before any rule was due | healthy in 0.8 s |

The histogram counted 367 batches of the 367 that were sent, and none failed. No scrape failed. The median took 20 ms, and the slowest 3.0 s, which is how long a paused node is waited for.
Each of the dashboard's queries gave a value, except that for the firing alarms, of which there were none then.

## Not shown

The dashboard was never opened in Grafana. The other rules have fired only on made-up series in `promtool`. Nothing was run with 1,000 nodes, where a frozen node that has no work
can wait 32 s for its greeting, and so miss the 15 s. Nor did we time visits with and without a scraper.
