# Files without a key slipped past the look for their rows

**Found by** an independent tester of the clients, in six ways. The release stored all of these twice as well.

| what was sent | cause |
|---|---|
| A folder of two stored nights and a new one, with the one key in `replaces` that its refusal had named | Any `replaces` turned the whole look off |
| A sorted file that had gained a row among its first three | Only those three were looked for |
| A folder whose first night had only `NA` in a column | The sample was read as numbers, and the night had been stored as text |
| A file whose column had had only nulls, or one from before a structure gained a field | A conversion that failed dropped the whole sample |
| A VOTable that had grown at its top | Its rows were not counted, so no sum was noted where the old ones began |
| A file that another process had stored, on a connection that was in use. It got a receipt and no `Conflict` | The call was made as of the last version that its connection had heard of, so the batch looked like its own work |

**Fix.** Each sampled row is converted by itself, by the catalog's own widening, and a CSV is sampled in both of its readings. Sixteen further rows are spread over the block, and half of those are evidence too.
A quarter would refuse one in fourteen of the tiles that overlap by a tenth, by chance. The rows of replaced batches are subtracted, and the rest still count. A call without a key asks for the latest version.

**Independent check.** A tester of this fix doubled rows in two more ways. Only the first block of a single file was sampled, and now every block is, which reads such a file once more.
And the rows of a replaced batch counted against the half. So with `replaces` three other stored rows are enough, and a refusal names every batch that has any of the sample.

**What is left.** A file that has more than doubled, with new rows among its first three and all through the rest, is taken for a new one unless its earlier key was made from its rows and they still lie together.

**Test.** `tests/test_grown_files.py`, and the last test of `tests/cluster/test_connecting.py`.

**Cost.** Such a call looks up 19 positions for each file and not three, and makes one more search for each batch that it replaces. A single file that does not state its number of rows is read once more.
