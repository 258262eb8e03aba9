# Matching few rows against many waits for memory

## The problem

A visit to the bulge has one row for every two or three hundred stored ones. In the records of [100 machines](0290-a-hundred-machines.md), the order that ended last spent 65 to 69 ms in its join or the queue for it, which is more than in any other step.
On [90 local nodes](0320-crowded-cells-go-to-fixed-teams.md), seeking keys, copying and checksums took 28% of the visits' threads, and about a third with teams. The join's own arithmetic is a small part.

The rows that a visit wants are spread so evenly that nearly every strip of 256 rows has one. So a match checks 32 bytes of almost every stored row in its field.

## What was tried

| option | what happened |
|---|---|
| Search for 64 keys in step, so that they wait for memory together | Seeking took about a fifth less time. It is on the branch `strides`. |
| Strips of 64 rows, fetched 32 at a time, and rows picked from a ratio of 128 | Copying and checksums took about a fifth less time. It is on the branch `strips-of-64`. |

Both were in one build, whose night was checked and had no wrong answer. The figures compare each one's functions with the vectorised work on rows, which did not change, in one profile of each build.
The profile without them was of a disturbed night, so they are rough.

**Neither was kept.** Each is worth 2 to 5% of a node, and we had no quiet run to confirm even that. Smaller strips also make a column's index larger, and the test of flipped bytes then failed one of its counts.

## What we guessed wrong

We expected the two to cut these costs to a third. But a window that crosses the edge of a large cell still searches alone, and touching the strips ahead took most of the time that their copying saved.

The next thing to try is the first key of each strip in the index. A match could then choose its strips without reading and checking the whole column of keys.
