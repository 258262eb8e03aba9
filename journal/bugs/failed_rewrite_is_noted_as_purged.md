# A pack that could not be rewritten kept its expired rows for good

**Found by** an independent tester, as [a lead](../0684-a-third-search-and-its-fixes.md).

**How it showed.** A batch was retracted and expired, and the next opening of the embedded store had too little room to rewrite its large pack. The batch's bytes were still there after every later opening.

**Cause.** A sweep passes over a pack that gives trouble, and still succeeds. The opening then wrote `segments/purged-through`, so no later sweep was thorough. A node is not affected, for all its sweeps are.

**Fix.** The note is written only once the store has seen that no older pack has anything but live segments (`Store::is_rid_of_all_but`). That also covers originals which are kept because their merge is in doubt.

**Test.** `test_nor_one_that_follows_an_opening_which_could_not_rewrite_its_pack`, in `tests/embedded/test_freeing.py`.

**Cost.** While such a pack stays, each opening looks up again where the retracted batches lay.

**Independent check.** After one or three openings that could not write a large file, the next ordinary opening removed the expired bytes and kept all other rows, where the build before the fix kept those bytes.
