# Pings that grew with the wait

## The problem

With [one admission](0810-one-admission.md) in place, a flood still collapsed two cores: 84 batches a second got through, at 21 ms each. The gateways had 8.1 pings for each batch.

A call that waits has its peer pinged, one to three times a second, on a connection of its own. That suits a few servers. But 567 connections that each wait at up to four gateways ask for over a thousand pings a second, and those come before all other work.
So the longer batches took, the more of the gateways went on pings. Gateways had always refused a batch after half a second, which had hidden most of this. The release had 1.9 pings for each batch in a surge.

On 47 real machines, at 1,200 batches a second, the gateways were full and had 3.0 pings for each batch, which were two thirds of their calls.

Each first ping also needs a second handshake, so a new camera whose first batches are slow opens twice the connections. That is probably a part of [the two seconds of a cold start](0770-where-the-time-goes.md), but we did not profile a start.

## The options

| option | result |
|---|---|
| No pings for a backlog's batches, for 8 s | Built. It is the run above: the batches that were sent as live still pinged |
| The gateway sends a sign of life on each connection that waits | Not built. It is cheaper than a ping, but still grows with the wait |
| **A late batch asks one question, and the next when its wait has doubled** | Chosen |

The question is the version, on the batch's own connection. It tests that connection, the gateway's core and its link to the ledger. If it is not answered in a third of the time that the batch has waited, the next gateway is asked too, and the batch moves if that is four times as quick.
A connection's batches share the answer. This replaced the scout and the allowance that small batches had.

| the same flood, one run each | pings and questions for a batch | attempts | answered a second during the flood | ms for a batch then |
|---|--:|--:|--:|--:|
| pings | 8.5 | 1.52 | 84 | 20.9 |
| questions | 1.5 | 1.05 | 185 | 10.3 |

## What it costs

A gateway that is cut off from the nodes answers the question, so it is left only after 2 s or eight times the usual wait, where it was four times. If every gateway is silent, a call gives each up after about ten seconds and not five.
