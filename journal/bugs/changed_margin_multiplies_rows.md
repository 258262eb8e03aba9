# After the `margin` setting was changed, each row of a catalog was copied into dozens of cells

**Found by** the independent search of commit 5aa71dc.

## How it showed

`changed_margin_multiplies_rows`. When the setting was lowered, an older catalog's rows had 15 copies or more. When it was raised, ingesting 24 MB took 4 GiB.

## The cause

Cells stopped splitting at 20 times the present setting. But each catalog keeps the margin that it was made with, and the tiling keeps its splits.

## The fix

Cells now stop splitting at 20 times the widest margin of the setting, of any catalog and of any unfinished load. A new catalog's margin is narrowed to a quarter
of the edge of the smallest cell, if the setting is wider than that. Neither has any effect unless the setting has been changed, and a margin changes no answer.

## The tests

Both of `tests/embedded/test_changed_margin.py`.

## What it cost

One catalog with a wide margin keeps all cells large until it is dropped. After the setting is raised, a new catalog may get a narrower margin than it says, and matches
beyond that margin move rows between nodes. Cells that had already split too far for a catalog stay as they are.

**Independent check.** The script passes. With the setting lowered, the older catalog's rows gained no copies. With it raised, 24 MB took 0.3 GiB.
The places that split cells were read: an ingest, a direct visit, a restore and the scattering of busy cells all use the widest margin. No other attack was run.

Both tests were later seen to fail on `5aa71dc`.
