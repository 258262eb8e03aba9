# A cancelled receipt in the simulation

## The problem

Once a batch's long matches could be listed and cancelled, seed 909 reported a receipt with none of its 24 pairs.

## What we guessed wrong

We suspected, in turn, a late handover whose cells were taken for settled, the new way of finding the rows near a cell, and a kept excerpt.
A trace of the plan and of the nodes' replies ruled those out: all 24 pairs reached the gateway. We had dismissed a cancellation at first, because the gateway logs one only for a query.

## The cause

A simulated client cancels any run that a gateway lists, and it chose this batch's matching. The receipt then rightly said that its tables were unread, which Python and the command answer by querying them.
The checker had never met an unread table, and took it for an empty one.

## The choice

The checker accepts an unread table only from a batch whose matching a client has tried to cancel. Any other unread table still counts as empty, and a table that has rows is checked whether or not it was cancelled.
We could have kept the clients from cancelling batches, but that would have changed the workload and left the new path untried.
