# An order goes first to the node that has lately been quickest

## The problem

[On 100 machines](0290-a-hundred-machines.md), nodes were 65% busy during the run through the bulge, but the slowest machines 95%. A visit waits for the slowest.
A sender gave each order to whichever of its three nodes had the fewest of that sender's own calls. That says nothing of the machine, or of other senders.

## The options

| option | what happened |
|---|---|
| Weigh each node's calls by how long its deliveries have lately taken | Chosen. |
| Have nodes report their load | Not built. The time of a delivery already includes the link and the queue in front of it. |
| Place cells on fixed triples of nodes, so that a bulge visit has about 30 orders and not about 100 | Not built. We estimate that it saves a fifth of a node's time, but each first node would match three times as many rows. [Halving the orders](0033-pods-and-siblings.md#on-400-machines) once saved 6%, and made no visit faster. |

The first node matches the rows and sends them on twice, so it does most of an order's work. The time that it spends waiting for the other two copies is not held against it.
What a sender has learnt fades in a few seconds, so a node that was avoided is tried again. Nodes that answer within 10 ms count as alike, so a quiet field keeps to the node that has it in memory.

**The gain has not been measured.** Nodes on one machine are all equally fast, so it can only show on separate machines.

## Two smaller costs of many cells

With cells of 5,000 rows, looking cells up in the tiling took about a ninth of the sender's time in a profile, most of it in SipHash. The tiling now hashes a cell with a multiplication.
A sender with many cores also sorted a visit in as many chunks, and each segment was then gathered from two pieces of every chunk. It now uses four chunks at most. Neither change was timed alone.
