# What time it is

## The problem

Batches had no time, so nobody could ask for last night's sky. Until now no answer depended on a clock. Times must rise with versions although gateways' clocks
differ by an hour, and one wrong clock must never have a batch retracted early. A follower's work for each entry had to stay tiny.

## Whose clock

| option | what goes wrong |
|---|---|
| Each gateway's own, and never less than the last time | One that is an hour ahead freezes all times for an hour, and one that is a year ahead for a year. After an idle hour, one that is behind dates a batch an hour early, and so it is retracted an hour early |
| The steward's beats | They come every 10 s, so `at=now()` between two batches could not tell them apart. They stop while the cluster is down, and the steward's clock may be the wrong one |
| The ledger's leader | It is one clock again, and the members do not look inside entries |
| **The median of a gateway's clock and nine nodes'** | It needs no new message, because every gateway already greets 32 nodes a second |

The first three were ruled out on paper, and not built. A node's answer says that its time lay between two bounds, which the question and the answer give.
The gateway keeps its own reading if that lies between the median of the lower bounds and the median of the upper ones, and otherwise takes the nearer. So there is no tolerance to choose,
and where clocks agree, a batch's time is just what the machine's clock said.

A process's sense of elapsed time can leap too, as the simulation's does. So the lower bounds are moved on by at most 2 s, and a retraction uses the bare readings, which most clocks have really shown.

## Where the times are kept

A map from versions to times would need an item for each entry. That is 100 million in the 30 days for which a camera's versions are kept. So a batch's time is in its record, and is filed with it, for 9 bytes.
The ledger lists only the versions that brought no batch, until they expire. `at=` bisects the files, which takes a read for each bit of the range of versions.

The time travels after the entry, and not in it. So every kind of entry has one, the steward's beats too, and a follower does one comparison for it and one addition for each batch.
Each version is at least a microsecond after the last. Batches of one group would otherwise share a time, and `at=batch.time` would show later ones.

## A time must keep its answer

An entry is stamped before it is committed. So a query at a time just past could miss a batch that later turns out to have an earlier time. If the ledger has not yet passed the time that is asked for,
the gateway therefore appends an empty entry first. Whatever is still on its way then gets a later time. The simulation asks, waits two seconds, and checks that the answer still holds.

## On real processes

One of three gateways ran an hour ahead under libfaketime, and was the steward. Another ran an hour behind. Each took a third of 14,700 batches in 330 s.
All times were in order, and every one lay between the start and the end of its own call. With a retention of 30 s, `follow` reported 13,356 retractions, at ages from 30.4 to 42.2 s.

## What the simulation found

A fast clock that was outvoted first took the upper bound, which a slow greeting leaves seconds ahead. It now takes the lower. That lags, so past times were then refused as being in the future.
A time is now `InvalidInput` only if it is after both the upper bound and the gateway's own clock. If those disagree it is `Unavailable`, and the client asks another gateway.
