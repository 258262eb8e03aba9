# What an idle server wakes for

## The problem

A lone visit of 100 rows should cost 8 ms of processor time. Twenty idle servers take about that much in the time of one visit, and wake 1,550 times a second. No function stands out in their profile, for the cost is the waking itself.

| role | wakings a second, for each | why |
|---|--:|---|
| ten nodes | 36 | ten looks at the memory, five greetings that each change threads, and the disk's watchdog |
| five gateways | 110 | ten looks at the memory, twenty for queries to end, and ten greetings with their answers |
| five members | 126 | a tick of 20 ms, and a heartbeat on every second one |

## The rule

A loop that watches for something inside its own process should be woken by it. Only a loop that watches for another machine's silence has to keep time.

- The allocator wakes the thread that watches the memory, whenever one of its 32 counters passes a multiple of 2 MiB. That thread still looks at most ten times a second, and at least once, since the machine's other processes may have grown.
- A gateway looks for queries to end only while it has any.

Neither notices anything later than it did, but for the first 64 MiB that an idle process allocates.

## What it gains

These are from one run of each, on six cores of a busy machine. The later build also had other changes to the write path, which should not affect an idle cluster.

| idle, in all of a role | nodes | gateways | members |
|---|--:|--:|--:|
| wakings a second, before | 362 | 553 | 632 |
| after | 274 | 397 | 651 |
| ms in the time of one visit, before | 1.8 | 3.3 | 3.3 |
| after | 1.6 | 2.8 | 3.4 |

**That is under 1 ms, and the target is still missed by far:** a visit of 100 rows took 32 ms in that build, which was not fully optimised. Even with idle servers that cost nothing, it would take 24.

## What is left

What remains of idling is the detection of failures. Followers could take their ticks when a heartbeat comes, which would save about a third of the members' wakings. A gateway could greet several nodes at one waking.
Neither was built, for each moves a timer that elections or doubts rely on, and would gain about 1 ms.

A visit of 40,000 rows has no one large cost either. In a profile of release 0.5, the nodes spent 26% on writing packs, 19% on merging, 7% on matching and 6% on decoding, and 9% was page faults spread over those.
[Trimming](0852-the-bytes-of-a-night.md) moved some of the first from the kernel to the codec, and saved no processor time.
