# Small batches share a file, an entry and their calls

## The problem

A camera sends 189 batches at once, of about 50 rows and 110 columns. [Each had](0065-the-loads-of-real-pipelines.md) six syncs, six calls to nodes and a ledger entry of its own,
and cost 29 to 46 ms of processor time where 4 is the target. Ten nodes held about 570 batches a second, and collapsed at 1,130.

## What was built, and what each step gained

1. **The rival: each batch is stored whole, and only the entry is shared.** This is commit 05802cc, "gateway: let concurrent commits share an entry".
   It also stopped a lagging gateway from pinning a version before it stages. The ledger now makes that check as it applies the commit, which is the same as if the attempt had arrived that much later.
2. **Groups.** Concurrent batches of a catalog share a log segment, an entry and one request to each node. [A flush](0121-reading-and-flushing-the-tail.md) moves the rows to their cells later. This replaced the rival.

The runs are `skyweave bench camera --local-nodes 5 --scale 0.01 --ids-only --seconds 3`, without readers. All 15 processes and the senders had four cores, on a machine whose load average was 110 to 800,
and the builds were at opt-level 1. **So no run kept up with its schedule, and the waits and processor times mean nothing.** The counts are for each batch, and include hedged attempts, flushes and merges. No answer was wrong.

| design | due a second | runs | syncs on nodes | calls to nodes | kB through nodes |
|---|--:|--:|--:|--:|--:|
| before | 200 | 4 | 6.9, 7.3, 8.6, 11.9 | 7.4, 7.8, 9.2, 13.5 | 122, 130, 150, 191 |
| the rival | 200 | 4 | 6.5, 6.7, 7.0, 9.1 | 7.0, 7.0, 7.5, 10.4 | 115, 122, 123, 151 |
| groups, first rule for leaving | 200 | 1 | 6.3 | 5.9 | 176 |
| the same | 1,200 | 1 | 6.4 | 7.0 | 203 |
| groups | 200 | 4 | 1.7, 2.5, 4.5, 5.3 | 2.5, 3.7, 4.2, 5.4 | 90, 117, 143, 167 |
| the same | 1,200 | 4 | 1.1, 1.5, 2.4, 2.5 | 1.7, 1.8, 2.7, 2.8 | 126, 131, 134, 140 |

The rival cannot change what nodes do, and did not. It was measured with the first rule for leaving, so its gain in the ledger is not known.
Groups save syncs and calls in proportion to their size, which was only one to five batches here, because the starved senders got 40 to 190 batches a second through five gateways.
In one process, twenty batches that wait together make three files and one entry. Groups save no bytes: a row now travels seven times, three to the log, once back, and three to its cell.

The rate and the wait at 1,200 batches a second [were measured later](0122-the-camera-at-its-full-rate.md).

## When a group leaves

The plan was a fixed share of 300 entries a second for each gateway. We did not build that, because it would limit one sender who sends batch after batch, as in an embedded store.
A group leaves when the one before has ended, as in a database's group commit.

The first rule added "or after 25 ms", so that a stuck node would hold up nobody. That was wrong under overload, as the table shows. When everything is slow, 25 ms always pass, so nearly every batch was a group of one,
and paid for a flush as well. Now the gap is 25, 100 or 400 ms, for one, two or more groups under way.

That may still be too eager. Four saturated cores settled at about ten groups a second in each gateway, of 2.5 batches each, and a group cost about 50 ms in all roles, 18 of them in etcd.
If groups stay small on a quiet machine, first let senders stay with one gateway, and then try a gap that grows with the time that groups take.

## Matching after the commit

The plan matched a group while it was being stored, and then checked that nothing had changed. We match after the commit instead. A match with the batch's own catalog must come after it anyway,
and a camera asks for one, so the plan would have saved that load no round trip. This way there is no check to get wrong. It costs one more call in turn for a sender who asks only for other catalogs.

The group's pairs are only a short cut. If a piece is cut short, a batch has over 512 KiB of pairs with one catalog, or a batch of the group replaces another in the catalog that is being matched,
then the batches concerned are matched one by one, by the code that matches any batch.

## Verdicts

The ledger gives a proposer one verdict for an entry. A group's verdicts are kept in the state, outside checkpoints, for the last 4,096 groups. A proposer that does not find them leaves all its batches in doubt.
A void batch takes no version, so that a hedged attempt leaves no gap. Its rows stay in the file, and the segment's numbering says that they have no version.

A group has no share for each user. A full group leaves at once, so a sender who fills groups cannot delay another.

## The checkers

The simulation sends bursts with rivals for one key and with replacements, and its checkers see each commit of a group as an entry. Each of these bugs was planted in 40 seeds, of which about a quarter have groups turned off.

| planted bug | seeds that caught it | as |
|---|--:|---|
| nodes are not told which batches are void | 5 | exactness, completeness |
| a flush leaves a log segment in the tail | 30 | exactness |
| a match ignores log segments that are only near its cell | 5 | completeness, exactness |
| a match lacks the newest log segment | 30 | completeness, exactness |
| a group that has landed is taken for refused | 22 | durability, collection |
| a group counts copies from before a disk was rolled back | 20 | durability |
| a flush does the same | 9 | durability |

Two more were made by hand in the gateway, and run for 200 seeds. Sharing a match with the own catalog although a batch of the group replaces another was caught by 6.
Letting a direct visit's pairs stand without a look at the tail was caught by 4.

Keys are all still in the ledger, so no look-up can race with a flush yet. That a slow or greedy sender harms no other is tested in `crates/cluster/tests/mishaps/groups.rs`, and not in the simulation.
