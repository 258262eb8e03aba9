# An astropy table differed from its file

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** The `EQUINOX` of a table that was read from IPAC was ignored, and `null=-1` missed positions in radians. An `EPOCH` counted in memory and in FITS, but not in ECSV or Parquet.

**The cause.** astropy keeps IPAC's keywords one level down, and Python converted positions before nulls were looked for.

**The fix.** Those keywords count, in memory and in astropy's files, and so does the epoch. Nulls are removed before a position is converted.

**Its test** is `test_an_astropy_table_has_the_frame_and_the_nulls_of_its_file` in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**The cost.** None is known.

**Independent check.** A tester compared IPAC files that declare B1950, FK4 or an epoch with their Table, QTable, ECSV and Parquet forms, and tried nulls in positions in hours and microarcseconds. Every form gave the same refusal or the same rows.
