# A folder that had gained a file was stored twice

**This is fixed.**

**Found by** a review of what the journal had left open.

**How it showed.** `skyweave ingest` without a key stored all the earlier files again, and exited with 0.

**The cause.** The key is made from all the rows, so one more file makes it new.

**The fix.** Before several files are stored without a key, the first three rows of each, and of each further block, are looked for in the catalog by their positions. If all three are there with every value the same, the batch is refused. Trying sums of the files' hashes against the stored keys would have needed no rows, but it finds only the subsets that it guesses, and nothing that came under the user's own key.

At first a token that may not read could not make this check, and one file that had grown was still a new batch.

**Its test** is `a_folder_that_has_gained_a_file_is_not_stored_twice` in [`reruns.rs`](../../crates/cli/tests/commands/reruns.rs).

**The cost.** One more reading of the files and one search, if there are several files, no key, and the catalog exists.

**Independent check.** Testers tried growth in five formats, reruns and races, and [found several holes](../0684-a-third-search-and-its-fixes.md). Those are mended by [a look that holds until the commit](../0690-a-look-holds-until-the-commit.md), which then doubled no row in about 440 races.
