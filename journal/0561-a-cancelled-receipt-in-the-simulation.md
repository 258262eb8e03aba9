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

If a client has tried to cancel a batch's matching, its sender queries the unread tables, and those are checked like any others. One stays unchecked only if a fault fails that query. Any other unread table still counts as empty.
Our first change only skipped such tables. An independent check called that a little weaker, and proposed the query.
We could have kept the clients from cancelling batches, but that would have changed the workload and left the new path untried.

## The same check, of other changed tests

The test of a copy's ledger that ends in the same entry is as strict as it was, and so are the two tests of cold starts with more than two bad disks.
Three new kinds of fault had thinned the others in the members' 300 seeds. Those seeds now draw as they did, and 300 more have all the kinds.
