# A printed catalog could not be sent again

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** A table with `RAh`, `RAm` and so on began a catalog. The same file under the same key was then a `Conflict`, and another was refused.

**The cause.** The parts were added up only if no position was named, and an existing catalog supplies the names `ra` and `dec`.

**The fix.** They are also added up under those two names, if the table has no such columns.

**Its test** is `test_a_printed_catalog_may_be_sent_again_and_be_added_to` in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**The cost.** None is known.

**Independent check.** An independent tester sent three such files with the command, two of them twice, and one again from Python. The parts also came in a DataFrame, and to a catalog that had begun with decimal degrees. Each repeat added nothing, and the files' positions were right, among them a declination of `-00 03 08`.
