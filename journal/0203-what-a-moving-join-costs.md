# What a moving join costs

## The problem

[The first moving join](0200-the-reach-of-moving-rows.md) cost four times a plain one, and the aim is 1.5. It copied each row into a track and again into its class, did that anew for each pair of slices,
and moved and measured one pair at a time.

## The limit

A plain join reads four columns of each side: key, RA, declination and id. One at the left row's epoch reads four more: both epochs and the right row's motion. So 1.5 times is also the ratio of the bytes,
and the aim leaves nothing for the arithmetic of moving. Those four columns are compressed, too.

## What was changed

- Each run's classes are worked out once, 256 rows at a time and a column after another, straight from the columns.
- Rows with under half an arcsecond of leeway stay where they are, under a mask. In a catalog like Gaia those are about 97%.
- Candidates are moved 64 at a time by a formula with no branch, and measured by the plain join's vector loop. A row at a pole or the seam gives NaN there, and is moved again alone.
- A row's speed is bounded by the larger part plus 0.4143 of the smaller, which takes no root.
- For a few left rows, the node picks single rows by their keys before it decodes any motion.

## The numbers

These are ratios of processor time to the plain join of the same build, on a busy machine. The first row is of another sky, with a million stars.

| | 3 million rows with 3 million | 10,000 with 3 million |
|---|--:|--:|
| the first join (opt-level 1) | about 4 | about 5 |
| the first three changes (query at opt-level 1) | 1.85 | 2.36 |
| all five (opt-level 3) | 1.81, and 1.69 in another run | 1.43 |

The changes were not timed one by one, and the plain join got faster between the rows. We expected the bound with no root to gain 10%. Its loop went from 10.5% of the profile to 8%, so the roots were not its main cost.

## What is left

Whole catalogs miss the aim. The profile is flat now: the sweep takes 23%, gathering and moving candidates 14%, the classes 11%, and copying and clearing memory 12%.
A match within k sigma takes 3.2 times the plain join, because each pair's test is scalar, and is done again for its column of `sep_sigma`. Keeping that value, and testing circles with vectors, would be the next steps.
