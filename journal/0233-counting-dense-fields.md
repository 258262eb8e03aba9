# A count measures only the pairs near the edge of its radius

## The problem

Counts of dense fields took 3 to 7 s on 100 machines, where the target is 2. A count listed and measured every pair.
On a flat map of a small patch, a distance has a known error. A pair that is inside the radius by more than that can be counted unmeasured, and the exact test decides the few others.

## The options

Two designs were built. A **patch** takes up to 64 neighbouring rows, finds all their candidates once, and tests each row against all of them with vectors.
A **grid** sorts up to 16,384 searched rows into strips and bins, and tests a row against one or two runs of those.

These are nanoseconds for each of 140,000 rows against 400,000, at the bulge's 5 million rows a square degree. The first three lines ran at the same time on one core of a busy machine, and the last by itself.

| | a sparse field, 1" | 1" | 2" | 5" | 20" |
|---|--:|--:|--:|--:|--:|
| listing every pair | 58 | 243 | 351 | 1,188 | 18,198 |
| patches | 63 | 149 | 169 | 331 | 1,813 |
| a grid in cells of at least eight radii | 59 | 108 | 110 | 244 | over 11,000 |
| **a grid in cells of at least two radii** | | | | 161 | 1,383 |

The grid won at the night's 2". It lost at 20" only because no cell was both wide enough and small enough, and so the last line differs only there, but for noise.
The patch is `sky/src/join/patch.rs` in the commit "query: read single rows, stack small segments, and count dense fields on a flat map".
Counts have not been timed again on many machines.

## What failed

Neither design helps to **list** pairs. With patches, listing took 179 ns in the sparse field against 67, and 452 at 2" against 353, in runs one after the other. Each vector's mask ends in a branch that cannot be predicted, and the pairs must be measured anyway.

The grid first judged a patch's density by the area of its cell, and so was not used along the edge of a field, where its own test had a fifth of its pairs. It now goes by the spacing of the keys.

## Every width of vectors

Only the AVX-512 paths had ever run. `SKYWEAVE_VECTOR_BITS` now caps the width, and a test ingests and matches at 512, 256 and 128 bits. It compares fingerprints, the sizes of packs, counts and every bit of the answers.
It found no difference. The sums of the separations' bits in the table's runs were also the same at all three widths. The test does not reach the narrowing of numbers for the wire, nor ARM.
