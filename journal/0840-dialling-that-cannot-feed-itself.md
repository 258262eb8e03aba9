# Dialling that cannot feed itself

## The problem

Five seconds of small batches wedged 400 starved nodes on four cores: a minute later every core was full, with 6,000 failed flushes and rising. Three things fed each other.
A flush had every node of every cell fetch from the logs' holders, so 100 rows opened up to 81 links. A handshake was dropped after 3 s, however far it had come, and begun again at once. So was a failed flush.

## The rule

Work that is making progress is never dropped, and work that has failed pauses. `Backoff` is the one pause: it doubles, and is drawn from the upper half of its length.

| question | options | choice |
|---|---|---|
| when is a dial given up? | one limit for both steps; or one for each | **One for each.** The other machine's kernel answers the TCP connect however starved the process is, so that keeps its 3 s, and a healed cut is found as soon as before. The handshake gets 25 s. Failover never waited for either |
| which failures pause? | all; or only a failed handshake | **Only a handshake.** A closed port costs nothing to try, and a pause there would hide a node that has just restarted from the `join` that follows |
| what do calls do during a pause? | fail at once; or wait | **Wait.** Nobody then gets an old error from a peer that is well again |
| how many handshakes at once? | a plain semaphore; or turns that end | **64 turns of at most 250 ms.** A frozen process accepts connections and never answers, so a frozen rack would have held a plain semaphore for 25 s |

A client's connections get the two limits too. They have no turns, for the library does their TLS after our code has returned the socket.

## The result

The same probe now leaves a node with at most 66 sockets, against a median of 62, with no failed flush, and the cores are as busy after 10 s as after 60. That run had [the new flush](0841-a-flush-that-does-its-work-once.md) too, which opens no link at all for such batches.
**So the dialling was not measured by itself,** and only its unit tests show it. The cores were also shared with other work, and only 282 batches were sent where the first run had 860.
