# A linked copy still ruined an original that had been renamed

**Found by** an independent tester of the fixes to the embedded store.

**How it showed.** After `mv store kept; cp -r kept store`, one query on the copy ruined the original. So did one batch for a copy of a renamed store.

**Cause.** [The first fix](reading_a_linked_copy_ruins_the_store.md) knew the home by its path alone, and let any writer take over from a home that was not there.

**Fix.** The home is also known by the inodes and times of birth of its two folders, which a rename keeps. A folder that links to one part of another home can only be read, until `segments/home` is deleted.

**Test.** The first two tests of linked copies, in `tests/embedded/test_copies.py`.

**Cost.** A linked store that is moved to another file system looks like such a copy. Its first write is refused, and says which file to delete.

A linked store that only earlier releases have written to has no home, and needed [another fix](batch_for_a_linked_copy_ruins_an_old_store.md).
