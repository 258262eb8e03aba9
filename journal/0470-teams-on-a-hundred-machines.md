# Fixed teams and the camera on 100 machines

## The question, written before the run

[Fixed teams](0320-crowded-cells-go-to-fixed-teams.md) cut a bulge visit's calls and syncs to about a third, but one machine could not say what that gains in time, because its calls and syncs are cheap.
Nor could it say whether [the camera's collapse](0300-small-batches-on-ninety-nodes.md) is cured, because 130 processes starve on its cores. So there are two questions.

1. What do teams do to the night's p99 on the whole sky? They are the only large change to a visit since [the last run](0290-a-hundred-machines.md).
2. What rate of the camera's batches holds, and which process fills first?

The sky needs about 90 disks of 8 GiB, so no smaller cluster answers the first.

**The prediction.** The night's p99 falls from about 365 ms to between 250 and 300. The camera holds 600 batches a second on 35 gateways, and still falls behind at 1,200.

## The question for a second run, written before it

Three changes came of the first run, and each is aimed at separate machines: [smaller checked strips](README.md), [senders that ask which node is free](0471-asking-which-node-is-free.md), and a camera's larger groups.
Does the night now meet 250 ms, and what does the asking gain alone? It is in the senders, so one cluster can play nights with and without it alternately. Does the camera hold 1,200 batches a second with full receipts, and with a rack lost?

**The prediction.** The p99 is about 260 ms without the asking, and 230 with it. The camera holds with full receipts, at a p99 near 3 s.
