# A prior misjudged a cluster over a rich field, and a field of a few rows

**Found by** an independent tester of the clients, and the developer of [the first fix for small fields](../0532-the-density-of-a-small-field.md).

**How it showed.** In a cluster of 5,000 rows over a field of 100,000 to the square degree, the mean `p_match` was 0.77, and half of the pairs were true. Fields of six rows were as far out.

**Cause.** The density was local only in a pixel that had holes. A rich field has none, and a few rows have too few gaps to show them.

**Fix.** Both are in `sky/src/crowding.rs`. A stretch that is over twice as dense as its pixel has its own density, if the row has as many more neighbours on the sky. Few rows that lie close together are measured by their spread.

We first measured the cluster in the usual 64 wide gaps, which gave 0.64, for most of that stretch is field. With 8 it gives 0.56, and 92% of the pairs over 0.9 are true.
These are the means of `p_any` over 300 square fields, in which half of the left rows had a counterpart:

| right rows | width | before | after |
|--:|--:|--:|--:|
| 3 | 3' | 0.71 | 0.71 |
| 6 | 3' | 0.74 | 0.54 |
| 12 | 3' | 0.57 | 0.52 |
| 20 | 0.5' | 0.56 | 0.51 |
| 40 | 2' | 0.52 | 0.51 |
| 12 | 6.7' | 0.61 | 0.59 |
| 100 | 40' | 0.51 | 0.51 |

**What remains.** A catalog does not say where its survey looked. One or two rows in a pixel are the same bytes whether they are a tiny field's or a sparse survey's, so nothing can be right for both.
Three rows, or a dozen that cover a quarter of a pixel, give some evidence, but we did not find a rule that uses it and spares sparse surveys.

**Test.** The last two tests of `tests/test_probabilities.py`. Both fail without the fix.

**Cost.** Every left row now has its stretch of gaps looked at. It was not timed. Probabilities in such places differ from those of earlier builds.
