# A follower missed batches once a saved result had the name

**Found by** an independent tester who ran a night.

**How it showed.** A catalog was dropped, and an older saved result was renamed to its name. A follower that resumed got neither the remaining batches nor the drop.

**Cause.** It was given the oldest table that has the name now, and not the one that had it at `since`.

**Fix.** `Catalogs::named_from` gives the table that had a name at a version, or else the next to take it. Followers and the verdict on an attempt from before a drop both use it. A follower of a table that is renamed is told so.

**Test.** `test_a_follower_keeps_to_its_catalog_when_an_older_table_takes_the_name`, in `tests/test_following.py`.

**Cost.** None.

**Independent check.** A tester passed one name from a saved result to a catalog, to another result and to a new catalog, and followed it from six starting points. Each follower got the changes of the right table and was told of the drop or rename.
