# The leader works in rounds

## The problem

With 30 gateways on one-core machines, the ledger's leader was 92% busy at 2,400 batches a second, while the gateways were 46% busy. Our own code was only a fifth of that. The rest was the network, which costs those machines about 0.2 ms for each message.
So the thing to count is messages. These are the leader's for one entry, read from the code.

| | messages |
|---|--:|
| the proposal and its answer | 2 |
| appending to four followers, and their answers | 8 |
| a follower asks for a read index, so that it can give the gateway the entries that [the leader left out](0864-the-leader-has-an-allowance.md) | 2 |
| the heartbeats of that read index | 8 |

Entries shared these only if they came within the same turn of the leader's loop. At 300 entries a second, that is up to 6,000 messages. **The allowance had saved the leader bytes by doubling its messages.**

## The changes

1. **A follower gives committed entries without asking.** The gateway's request already names the newest slot that it knows to be committed, with a checksum that covers the whole log before it.
   A follower that has that slot therefore has the right entries, and takes the slot as committed. It does so only if a quorum has confirmed it within 250 ms, as for a poll, so a member that is cut off or of an old run soon stops answering.
   A gateway that has read nothing yet still uses a read index, for it needs the newest checkpoint.
2. **Rounds are spaced out,** by a millisecond for each three clients that have lately proposed, and by 10 ms at most. Each takes all the proposals that wait. Read indexes, which queries need, are spaced out alike.
3. **With over twelve clients, the leader sends no copies in proportion to what is appended,** but only its 4 MiB a second. Six copies served a fifth of thirty gateways.

With thirty gateways the leader then has two messages for each entry, and at most 1,600 a second besides, however many entries there are.

## The price

A commit waits for half a gap on average, which is 5 ms with thirty gateways, under a millisecond with five, and nothing with one or two.

## Other options

| option | why not |
|---|---|
| One round under way at a time, as in a plain group commit | A round takes 3 to 5 ms on those machines, so there would still be 250 a second |
| A fixed limit on rounds | It would slow a lone client that commits one entry after another |
| Gateways propose through followers, which pass proposals on together | It costs every commit a round trip, to save the last two messages |

## What binds next

Every gateway needs every entry, which is 250 to 300 bytes for a batch, two thirds of that for its spots. At 12,000 batches a second and 50 gateways, each of the four followers would send 40 MB a second, which fills such a machine.
Gateways would then have to pass entries on to each other.

On real machines at 5,000 a second, the leader went from 95% busy with 3,465 answered to 78% with all of them. That was before read indexes were spaced out, and [0942](0942-a-busy-gateway-makes-larger-groups.md) has the run. The members then sent 18 MB a second each.
