# Measurements are compressed in under half the time, and ranks lose to zstd

## The problem

Three replicas each compress every row of a camera, and [loads had become slower](0144-a-faster-codec.md) by a tenth to a half.

We timed the encoding of one segment in memory, as the least of 25 runs in the thread's processor time. "Camera" is 10,000 rows like the benchmark's, most of whose 110 columns are random floats with a tenth null.
The machine was very busy, and **the same build varied by a fifth from one run to the next.** Each line adds to the one above. The figures are ns to write a row, and bytes a row.

| | camera | Hipparcos | Gaia |
|---|--:|--:|--:|
| before | 1,751 to 2,076; 384 | 508 to 533; 73.1 | 70 to 87; 46.6 |
| only the nulls are visited, to give them their neighbours' values | 1,394 | 537 | 75 |
| a block's bounds are found without a copy | 1,356 | 500 | 75 |
| the search for decimal places stops once there are too many digits | 1,257 to 1,506 | 497 to 512 | 68 to 71 |
| zstd looks only for repeats of seven bytes | 1,228; 383 | 504; 72.9 | 67 |
| **zstd does not get a plane that is under a sixth of those below it** | 626 to 837; 389 | 503; 73.5 | 69 to 88; 46.6 |

The first change also took a camera's uncompressed write from about 540 ns a row to 270. The last leaves a float's few bits of exponent alone, which costs 1.6% of a camera's bytes.
Its lower figures are from a variant that treated the camera and Gaia alike. The three between are within the noise.

## What failed

| tried | camera | Hipparcos | Gaia |
|---|--:|--:|--:|
| in place of zstd, each common byte's rank in a few bits, and the rare ones apart | 1,127; 385 | 2,263; 101.7 | 287; 50.5 |
| the same, with a better guess of what the rare ones cost | 1,392; 379 | 828; 79.6 | 275; 49.7 |
| no zstd for any narrow top plane | 626; 389 | 473; 80.9 | 69; 46.6 |
| that, and only for planes that are twice as skewed | 634; 389 | 393; 81.8 | 56; 46.8 |

We expected ranks to take a quarter of zstd's time. But counting and sorting a plane's values is most of what a Huffman code costs, and ranking the rare ones again repeats it. The code is on the branch `ranked-planes`.

## Loads are not faster

Real catalogs have no nulls here, and their skewed planes are worth compressing, so they gain next to nothing. **Loading is still slower than on 9d90355.** Compressing adds about 20 ns to a narrow row, much of it
for the table of ids, and 400 to a row of Hipparcos. One Huffman table for all the blocks of a column remains untried.
