# A sorted file was stored twice once it had more than doubled

**Found by** an independent tester.

**How it showed.** A list of 1,000 targets in order of RA grew to 5,000 and was ingested again without a key. The first 1,000 were stored twice.

**Cause.** The sender looked for a sample of the new file in the catalog, and needed half of it. The sums of rows find only an earlier batch that still lies together.

**Fix.** The sender also looks the other way round, for a sample of each earlier batch in the new file. [A sketch of each file](../1150-a-sketch-of-each-file.md) has the design.

**Test.** `test_a_sorted_file_that_has_grown_many_times_over_is_refused`, in `tests/test_grown_files.py`.

**Cost.** See the design.
