# An old batch stayed `Unavailable` once a saved result had the name

**Found by** an independent tester who ran a night.

**How it showed.** A dropped catalog's batch, whose key was in a file, could not be read at an old version after an older result was renamed to that name.

**Cause.** The key was looked up in the table that has the name now.

**Fix.** It is looked up in the one that had the name at that version.

**Test.** `test_a_filed_key_of_a_dropped_catalog_is_found_when_an_older_table_has_its_name`, in `tests/test_old_keys.py`.

**Cost.** None.

**Independent check.** An independent tester made and dropped one name twice in an embedded store, each time with 12,000 long keys and the same first key. A saved result then took the name, gave it up, and a third catalog took it. At each of the two old versions the key gave that catalog's own rows, and also after the store had been opened again.
