# A nearest match among rows with very long ids could take a node past 4 GiB

**Found by** an independent check of another fix.

**How it showed.** An independent check of [the bounds on a piece](nearest_with_a_large_k.md) stored 990 rows at one
position, with ids of 4 MB. The search for the nearest took the node to 3,882 MiB, which is all of those ids. It has no
script.

**Cause.** Ties are broken by id, so the search holds the ids of every segment that has a tie. A piece asked about the
budget only before it began.

**Fix.** Once a piece has read over 128 MiB of text, it reads no more while memory is short (`cluster/shelf.rs`). Small
segments that are fetched from other nodes go to disk then too.

**Test.** `a_piece_reads_only_so_much_text_while_memory_is_short`.

**Cost.** A match whose ties have gigabytes of ids is refused as `overloaded`.

**Independent check.** Six users at once asked for the nearest of 440 tied rows whose ids had 4 MB. Four got the right row, and two were refused as `overloaded`. The node's own memory
reached 2,850 MiB, where one such match alone takes 1,758. The test was not run without the fix.
