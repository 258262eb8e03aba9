# Carrying plans to nodes

## The problem

A gateway sends a node a small request, and gets back a few batches and a trailer that is also the
end mark. The gateway does its own retrying and racing. A visit makes 10 to 400 such calls at once,
30 visits a second, on ten one-core gateways, and must be answered within 250 ms at the 99th
percentile. We meant to use datafusion-distributed's workers, and Arrow Flight only if they could
not carry a fan-out of 400. The library had been benchmarked only to 60 workers.

## The options

All run the same leaf `ExecutionPlan`, over the same tonic channel with mutual TLS, interceptors and
16 MiB windows. The code is `bench/fan-out` in commit `fc835ac`.

- **A stock:** datafusion-distributed 4.0.0's `Worker`, called through `WorkerChannel` with our
  codec. A call is two gRPC streams, one to set the plan and one to execute it, opened together.
  The worker keeps its defaults: a full session for each call, LZ4, and metrics.
- **A lean:** the same, with one empty session copied for each call, no compression and no metrics.
- **B:** one Flight `do_exchange`, whose handler builds the plan and executes it.

## The numbers

There are 400 single-threaded node processes on loopback, and each gateway is pinned to a core. The
leaf does no work, and the gateway counts batches and drops them, so this is the transport alone.
The 16 cores were shared with other work: trust CPU more than waits. Each cell shows three
alternating runs. Requests are 4 KiB, and a row is two `i64` and an `f64`.

### Under load

Each gateway takes three visits a second on a fixed schedule, each of 625 rows from all 400 nodes.

| gateways | | p50, ms | p99, ms | gateway, µs a call | node, µs a call |
|---|---|---|---|---|---|
| 5 | A lean | 73 / 81 / 76 | 104 / 109 / 108 | 186 / 203 / 193 | 680 / 703 / 657 |
| 5 | B | 43 / 43 / 39 | 56 / 53 / 57 | 105 / 103 / 99 | 333 / 318 / 308 |
| 10 | A lean | 115 / 88 / 78 | **319 / 413** / 159 | 165 / 170 / 162 | 479 / 477 / 478 |
| 10 | B | 37 / 39 / 36 | 52 / 56 / 53 | 95 / 100 / 91 | 254 / 264 / 240 |

With ten gateways A missed 250 ms twice. There the 400 nodes had six cores between them, and A's
12,000 calls a second needed 5.7. Nodes with a core each would be 2% busy. With five gateways, the
load on each is the same and the nodes have eleven cores, so those rows are the better guide. That
A meets the target with ten gateways is an inference from them, still to be seen on real machines.

### One visit at a time

A run has 1,000, 100 and 30 visits of small answers, 30, 3 and 1 of large ones, and 30 of the large
request. So most of these p99s are simply the worst visit.

| rows a call | fan-out | | p50, ms | p99, ms | gateway, µs a call | node, µs a call |
|---|---|---|---|---|---|---|
| 250 | 1 | A stock | 0.39 / 0.37 / 0.60 | 0.66 / 0.65 / 0.86 | 213 / 206 / 269 | 306 / 298 / 466 |
| 250 | 1 | A lean | 0.23 / 0.37 / 0.30 | 0.44 / 0.53 / 0.64 | 142 / 180 / 226 | 176 / 265 / 198 |
| 250 | 1 | B | 0.13 / 0.20 / 0.15 | 0.33 / 0.42 / 0.38 | 79 / 134 / 87 | 68 / 77 / 79 |
| 250 | 56 | A stock | 7.0 / 7.1 / 7.4 | 9.0 / 9.9 / 10.1 | 132 / 131 / 135 | 584 / 604 / 630 |
| 250 | 56 | A lean | 6.6 / 6.9 / 7.0 | 9.7 / 9.6 / 9.7 | 121 / 137 / 136 | 467 / 493 / 455 |
| 250 | 56 | B | 3.6 / 3.9 / 3.7 | 5.0 / 6.6 / 5.3 | 64 / 76 / 68 | 165 / 176 / 157 |
| 250 | 400 | A stock | 64 / 61 / 61 | 75 / 84 / 70 | 163 / 156 / 156 | 799 / 811 / 814 |
| 250 | 400 | A lean | 67 / 60 / 66 | 82 / 68 / 73 | 167 / 149 / 166 | 670 / 610 / 676 |
| 250 | 400 | B | 32 / 28 / 31 | 35 / 39 / 37 | 80 / 73 / 79 | 254 / 229 / 274 |
| 250,000 | 1 | A stock | 11.4 / 8.6 / 8.6 | 30 / 68 / 85 | 5,772 / 10,065 / 10,645 | 11,038 / 8,678 / 8,174 |
| 250,000 | 1 | A lean | 4.6 / 4.6 / 5.4 | 15.6 / 53 / 49 | 4,345 / 7,865 / 6,713 | 4,851 / 4,276 / 4,367 |
| 250,000 | 1 | B | 5.5 / 3.6 / 3.8 | 7.5 / 48 / 4.9 | 4,857 / 4,838 / 3,724 | 5,251 / 3,558 / 3,622 |
| 250,000 | 56 | A stock | 477 / 415 / 415 | 491 / 425 / 419 | 8,476 / 7,399 / 7,380 | 11,176 / 10,597 / 11,046 |
| 250,000 | 56 | A lean | 422 / 362 / 380 | 494 / 401 / 515 | 7,923 / 6,645 / 7,461 | 7,036 / 6,678 / 6,130 |
| 250,000 | 56 | B | 315 / 314 / 296 | 322 / 314 / 298 | 5,626 / 5,537 / 5,276 | 6,103 / 5,563 / 5,206 |
| 250,000 | 400 | A stock | 4,105 / 3,495 / 3,131 | - | 10,249 / 8,728 / 7,819 | 15,416 / 11,444 / 9,755 |
| 250,000 | 400 | A lean | 2,894 / 2,591 / 2,497 | - | 7,220 / 6,467 / 6,232 | 8,808 / 6,476 / 5,987 |
| 250,000 | 400 | B | 2,585 / 2,474 / 1,982 | - | 6,444 / 6,171 / 4,940 | 6,706 / 5,821 / 5,304 |
| 250, 4 MiB sent | 1 | A stock | 8.8 / 6.8 / 7.0 | 25 / 10.4 / 11.2 | 4,149 / 3,671 / 3,828 | 7,504 / 5,294 / 5,154 |
| 250, 4 MiB sent | 1 | A lean | 8.5 / 8.3 / 6.5 | 18.4 / 13.1 / 15.2 | 4,154 / 4,155 / 3,736 | 6,934 / 6,586 / 5,087 |
| 250, 4 MiB sent | 1 | B | 2.4 / 2.4 / 2.4 | 4.8 / 3.7 / 4.0 | 2,148 / 2,175 / 2,182 | 1,984 / 1,926 / 1,896 |

### The wire, memory and faults

| | A lean | B |
|---|---|---|
| TCP payload a call, both ways, 250 rows (10,096 bytes are ours) | 11,718 (stock 10,758) | 11,062 |
| packets with data, for that call | 8 | 5 |
| TCP payload a call, 250,000 rows | 6.04 MB (stock 5.05) | 6.03 MB |
| round trips in sequence, by the protocol | 1 | 1 |
| a small call through a proxy with a 100 ms round trip | 103 to 108 ms | 102 to 105 ms |
| the same with 250,000 rows; with 4 MiB sent | 112 to 114; 116 to 133 | 109 to 110; 108 to 112 |
| an idle node's anonymous memory | 3.5 MiB | 3.4 MiB |
| the gateway's, after 400 answers of 6 MB at once | 2.0 GiB (stock 2.3) | 1.6 GiB |
| node killed in mid-call | an error in 20 ms | an error in 10 ms |
| node stopped in mid-call | waits until our deadline | the same |
| node stopped, with a ping every second | an error in 2.0 s | the same |
| plans held 3 s after the gateway is killed, of 20 | 20, until other calls come | 0 |
| plans held 3 s after the gateway is stopped | 20, even after other calls | the same |
| gateway stopped, with a ping every second | 20, until other calls come | 0 |
| plans held 3 s after 20 finished calls; 20 abandoned ones | 6; 15 | 0; 0 |
| the node's anonymous memory after 20 calls of 4 MiB at once | 192 to 195 MiB | 92 to 93 MiB |

A keeps plans in a cache that drops removed entries only when later calls make it tidy up. Two more
calls freed all the old plans, so it is no leak, but a node that falls idle keeps its last few.

## The choice

**A lean. It can carry 400 nodes, so the condition for falling back to Flight is not met.** If every
visit went to 400 nodes, it would take 23% of each gateway's core and about 110 ms of the 250.

It is not the faster one. B would take 12% and 55 ms. For small calls A costs twice the gateway's
CPU and two to three times the node's: 35 ms more for a visit to 400 nodes, and 3 ms more for one to
56. For a large request it costs 1.8 times the gateway's CPU and three times the node's. At this
level the library gives us nothing that B lacks, and it calls `WorkerChannel` unstable. So the
transport stays behind one function, from request to batches and trailer, and B takes its place if
the night's p99 needs those milliseconds.

What the code must do:

- Open both streams together, under a new task key for each attempt, and keep the plan's stream open
  until the answer has ended. The worker forgets the plan when that stream closes.
- Carry the trailer as a column, because the library overwrites each message's metadata. Run-end
  encoding makes it nearly free. An empty answer needs one placeholder row, which the experiment
  does not have.
- Keep open segments and permits in the executing stream, not in the plan, which outlives the call.
- Set deadlines, and pings at both ends. Neither transport notices a silent peer by itself.
- Bound the bytes in flight across a visit's calls. Large windows give one round trip, but let 400
  nodes fill a gateway. One core receives about 1 GB a second with either transport.

## What failed, and wrong guesses

- Two calls looked like two round trips. They are one, since the worker waits for a late plan.
- A fresh session for each call looked like A's main cost. At a fan-out of 400, going lean saved a
  fifth of the node's CPU and none of the gateway's.
- One node is a poor guide to 400. The same call costs a node three times as much there, probably
  because it wakes to cold caches.
- The first run under load measured the cores that the nodes shared, as told above.
- LZ4, the library's default, saved 16% of these made-up rows' bytes, and nearly doubled the node's
  CPU for large answers.
