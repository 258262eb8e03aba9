# Groups whose chains cross any number of cells

## The problem

A group is a connected component of pairs. Its rows need its size and its earliest member, and neither is known until every cell that it touches has been matched.

## The options

- **All the pairs in one union-find on the gateway.** This matches once, but needs about 70 bytes for each row, so a gateway's share of memory ends near ten million rows.
- **Components on the nodes, merged on the gateway.** This scales best. But the rows of several catalogs must then meet in one unit, which is a second kind of unit with its own pieces and failures.
- **Rounds on the gateway.** Chosen, and the only one that was built.

## The design

The cells are taken in rounds of up to half a million rows. The nodes answer ordinary matches of each catalog with each, and the gateway links the pairs of one round.
It remembers only the components that have a pair with another round, each by its earliest row, its size and the rows at its edge. Once those are joined up, the rounds are matched again, and their rows are labelled.
So memory grows with the edges of the rounds, and not with the catalogs. A grouping that fits in one round is matched only once.

In a statement's match, a row is its own partner. That gives the list of all the rows, with their ids, with no search beside the matches.

## The id of a group

A row's identity is a version and a place, and each may need 64 bits. A hash of the two could collide, and two groups would then silently be one. So the id is the number of rows that are older than the group's earliest.
The first pass counts the rows of each part of each batch, and a running sum gives the rest. For catalogs that were stored as one batch each, it is the earliest member's row number in those tables laid end to end.

## What it costs

Two catalogs of 3 million rows each take 9 s of processor time, which is 16 times their match. In a profile at opt-level 1, 37% of it was the look-up of rows in the hash table.
Every pair passes through one gateway twice, and both ways round. That is the limit, and components on the nodes are the next step. A pile of n rows at one position costs n² pairs.
