# A live batch passes a backlog

## The problem

After an outage, a detector sends its whole backlog, and its live batches follow on the same connection with nothing to mark them. They waited up to 18 s. One user's flood also slowed another's visits, and starved queries, because all batches had the priority of visits.

## Which batch is live

We worked through these rules on paper, against a backlog that comes at once, a flood that keeps coming, and a surge of a few times the capacity. Only the last two were built.

| rule | where it fails |
|---|---|
| Fields take turns | A real night has a new field at each visit, so a backlog is a hundred fields, and the live one is the last of them |
| The newest goes first | In a surge each detector picks another visit, so groups fall apart and every visit loses a detector |
| The newest and the oldest take turns | The same, for half of the batches |
| A batch passes if few others come within 250 ms after it | Built. A surge of 1,200 a second is only six a second on each connection, so all of it passed |
| **New batches pass while fewer than two come for each receipt of the line's** | Chosen. It needs no clock and no rate, and a flood stays in order |

A backlog that comes at once uses up the passes, so the first live batches wait until a window or two of it has been answered. A flood on the very connection of the live batches cannot be told from them, and they then wait in order with it.

## A backlog gives way

A batch that has waited in its sender for a second is sent on the connection of queries and loads, and so is served by [low threads](0025-visits-first-and-fair-turns.md) in every process. It cannot then take a core from live visits, and it shares with queries and healing in their usual turns.
The other way was to keep it on the visits' threads, with places and groups of its own. One run of each had a flood of 1,200 batches a second for 6 s, on two crowded cores that could take about 250.

| the backlog's threads | the flooder's live visits, p99 | another user's, and before the flood | small queries | batches in a group |
|---|--:|--:|--:|--:|
| those of visits | 28.9 s | 6.0 s, 1.5 | 31.6 s | 9.0 |
| **low** | 5.2 s | 3.9 s, 1.3 | 11.2 s | 5.8 |

Low threads get their core in bursts, so groups left before their fields had been read. A backlog's groups now wait eight times as long, and only three are under way.
What remains of the harm is the flood's first second, whose 756 batches cannot yet be told from live ones. They are three seconds of work for these two cores, and would be under half a second for the pinned cluster.

## Whole visits

A visit of over 1,000 rows takes a turn in a window too, before any row goes to a node. That window begins at 16, and goes by the visit's own time, since a gateway sees only its end.
It bounds what one connection has on the nodes. It does not share the nodes among users, and many connections that each send a few visits are bounded only by the nodes' own limit. This was not measured.
