# An export forgot the declared columns

**This is fixed.**

**Found by** an independent tester of the clients.

**How it showed.** A catalog with `ra="ra_fit"` or `pm=("east", "north")` gave its pair. Its export was matched by other columns, or did not move, and gave none.

**The cause.** The file said nothing of the catalog's roles.

**The fix.** Columns of ids, positions, epochs and motions that would not be found by their names get a `utype` such as `skyweave:ra`, which is heeded first and never stored. UCDs would have served other programs too, but to heed those of motions would be a new guess for everyone's files. CSV keeps no such mark, and a catalog that has been dropped no longer tells its roles.

**Its test** is `test_an_export_means_what_its_catalog_does` in [`test_each_file.py`](../../tests/files/test_each_file.py).

**The cost.** An export to one file makes one more call.
