# A full gateway keeps its rate

## The problem

[A starved cluster collapsed](0300-small-batches-on-ninety-nodes.md), and we did not know which calls filled it. Servers now count their calls by kind, and the camera's report prints those.

Our model has ten nodes, and five gateways that are all pinned to one core. That core can carry about 400 to 500 batches a second, and is offered 1,200, with full receipts and the readers:
`skyweave bench camera --scale 0.1 --seed 211 --timeout 10`, with TLS. A *cold* run lasts 10 s, and has the one core from the start. A *warm* run lasts 18 s, and loses its other cores after two.

These are development builds on a busy machine, so other work took a varying part of that core. Each line is one run, and no answer was wrong. The rate includes the time to drain the backlog, and a warm run's first two seconds.

| run | build | answered a second | for each answered batch: sends | pings | calls for the version | ms in gateways |
|---|---|--:|--:|--:|--:|--:|
| cold | before | 138 | 5.66 | 12.31 | 5.54 | 7.27 |
| cold | with 1 to 4 | 192 | 2.21 | 3.71 | 1.56 | 5.63 |
| cold | with all | 417 | 1.49 | 1.41 | 0.78 | 2.49 |
| warm | before | 362 | 1.27 | 2.97 | 0.15 | 3.30 |
| warm | with 1 to 4, under a profiler | 322 | 1.92 | 1.64 | 0.04 | 3.80 |
| warm | with 1 to 5 | 394 | 1.66 | 1.39 | 0.04 | 3.01 |
| warm | with 1 to 6 | 480 | 1.34 | 1.14 | 0.02 | 2.34 |
| warm | with all | 465 | 1.17 | 1.19 | 0.03 | 2.41 |

The first cold run left 2,185 calls in doubt, and the last none. The later builds also have [larger groups](0411-one-group-for-a-patch.md) and some unrelated changes.

## How slowness made more work

| | before | now |
|---|---|---|
| 1 | Each waiting call pinged its gateway once a second about its disk. Each also pinged after 300 ms of silence, however long batches usually took. A refused ping counted as five seconds of silence | One ping a second does for all calls. A connection allows for its usual wait, up to 2 s. A refusal counts as an answer |
| 2 | After each refusal, a batch asked for the latest version before it was sent again | It keeps the one that it has |
| 3 | A refusal narrowed the connection's window only for new batches. Those that had been refused all kept trying | They go back to the front of the queue |
| 4 | A user's 129th batch at a gateway was refused at once, even in a short burst, and so parted from its patch | It waits up to 500 ms for a place |
| 5 | **A flush ran at the priority of queries, so on a full core it never ended.** In the profiled run, 2 log segments were flushed in 26 s. Each match then reads more of them, until the catalog is refused for its tail | A flush that has taken 3 s is begun again at the priority of visits, and so are the next for a minute. The next run flushed 1,554 |
| 6 | A refused batch went to a second gateway at once | It pauses after each refusal |
| 7 | With change 4, any number could wait | Only 64 of a user's may |

## What we guessed wrong

We suspected scouts and repeated associations. Only about a tenth of the groups were associated again, and nearly every extra send followed a refusal. Half of all calls were pings.

Change 4 alone did harm in a flood. Senders heard of the overload half a second later, and had sent that much more by then. Under 100 batches a second got through for three or four seconds, where before that lasted one. Change 7 brought it back to one.

## What is left

- When the load jumps to three times the capacity, the rate still dips for a second, and takes some more to recover. From a cold start, with 189 new connections, next to nothing gets through for two or three seconds.
  A gateway takes in new calls and finishes old ones in one queue, and a connection has no limit until its first refusal.
- Queries give way to visits, so most light curves time out while the gateways are full.
- Associations are still repeated for 7 to 18% of the groups, because refused batches move to other gateways.
- Each gateway still greets about 30 nodes a second. That does not grow with slowness, so we left it.
