# A node keeps its most crowded cells in the file cache

## The problem

On 100 machines, the first night after a load had a p99 of 920 ms, and later ones 430 to 550. The run through the bulge passes over about 800 million rows in 4.3 s, and a match reads 32 bytes of each.
Any of a cell's three nodes may be asked, so by our estimate each of 90 nodes needs up to 900 MB in that time. Their disks gave 35 to 100 MB/s.

Files are mapped, and a fault makes the kernel read what lies around it: 2.5 MB on those machines, and 8 MB on ours. Much of that is columns that no match reads.

## The options

| option | what happened |
|---|---|
| Tell the kernel which columns a match is about to read | Chosen. |
| Keep the columns of the smallest cells in the cache | Chosen. |
| Always match a cell on the same one of its nodes | Not built. It would cut the reading to a third, but senders could no longer [spare a slow machine](0244-choosing-an-order-s-first-node.md). |
| Turn the kernel's own reading ahead off | Not tried. Reads of single blocks and rows would then wait for the disk once for every page. |
| Lock the pages in memory | Not built. It needs a privilege, and the kernel could not take them back. |

The sky is cut finest where it is most crowded, so a node needs no word from the ledger. A pack's directory says which columns matches read, and the outline of the keys says how small the cell is.
Every 20 s, a low thread touches those columns, smallest cells first, up to half of the memory that is left.

A node of one core also matched only one visit at a time, so all waited while one waited for the disk. It now takes three. We did not measure that.

## What each gained

Five nodes held a circle of 0.55 degrees at the galactic centre, at full density, in 1,070 MB. We emptied the cache, and sent six visits.
The disk was busy with other work, so we counted what the nodes read during the visits, and did not compare waits. Each figure is of one run.

| | MB read | faults that waited for the disk |
|---|--:|--:|
| before | 876 | 170 |
| with the advice alone | 489 | 33 |
| and 45 s for keeping warm, first attempt | 381 | 32 |
| the same, as it is now | 55 | 2 |

## What we guessed wrong

The first attempt took a segment's first and last keys for the size of its cell. But a margin's keys can be anywhere on the sky, so it missed two thirds of the crowded cells. It now goes by the middling block.

We also expected cold reads to explain the slow joins of every night. [On 100 machines](0290-a-hundred-machines.md), threads waited for reads only 2% of the time in later nights. So this is for the first night alone, and has not been tried on those machines.
