# Where cells are placed

## The problem

A cell's rows of every catalog must be on the same three nodes, in three racks, and nodes must fill
evenly although density varies a thousandfold. It has to be decided *during* the first load, by hundreds
of loaders that each see a part of the rows, with no figure from the user.

## The options

Only the last was built. The others fell on paper.

| option | why not |
|---|---|
| Hash each cell to nodes | No state, but blind to rows: a model of the full sky put 1.39 times the mean on the fullest node |
| Survey every part, then place, then load | The best balance, but all loaders must meet at a barrier, and every file is read twice |
| Each loader places its cells, by compare-and-swap | Hundreds of loaders on one register, and etcd manages about 170 a second on a contended key |
| Each loader places its cells, and the first wins | Loaders that start together all pick the same emptiest nodes |
| **Loaders announce cells and rows; reading the log places them** | chosen |

An announcement has no conditions, so nothing contends. Every follower applies announcements in the log's
order with the same function: the fullest cell first, to the emptiest nodes that make it safe. If parts
are patches of sky, each is spread over what earlier ones left. If each covers the whole sky, the first is
a fair sample and the rest inherit its nodes.

The price is that this function is now part of the log's format. Changing it needs a new kind of entry.

## A cell never moves

Children stay where their parent is. It was tempting to place a cell afresh when a new batch dwarfs what
it holds, but then the old rows and the new are apart, and matches move rows. So a small first catalog
fixes the placement for a large second one, no better than hashing would, until cells can be moved.
[Later](0033-pods-and-siblings.md) they could be, and at 375 nodes this rule had to go.

## Neighbours are scattered

Taking the emptiest nodes scatters neighbouring cells, which evens out heat and widens a visit's fan-out.
Keeping them together has not been tried; it only matters at hundreds of nodes. [Now it has been](0033-pods-and-siblings.md).

## What went wrong on real machines

Twenty loaders put 135 million rows on twenty one-core nodes that they shared cores with.

| | first version | now |
|---|--:|--:|
| time, with three nights of visits | 47 s | 37 s |
| copies that went to stand-ins, with every node healthy | 9,156 | 623 |
| a loading gateway's peak memory | 2.7 GiB | 1.04 GiB |

(One run each, on different machines of the same kind.)

- **A busy node was taken for a dead one.** 400 ms of silence is the right alarm for a visit, but a bulk
  load causes such silences itself. Its copies went to stand-ins, and the first night then fetched 6.3
  million rows between nodes. A bulk load now waits 4 s. The remaining stand-ins are probably the earlier
  nights' visits, which ran during the load.
- **A group of segments was counted once against memory, and was there seven times:** itself, and twice
  for each of three nodes.
