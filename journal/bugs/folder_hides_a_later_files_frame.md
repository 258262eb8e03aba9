# A folder hid a later file's frame

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** A file whose RA is described as B1950 was refused alone, and taken for ICRS as a folder's second file. So was one with a galactic UCD, or with an RA described as in hours.

**The cause.** A table had the descriptions and UCDs of its first file.

**The fix.** It takes those of any file that casts a doubt, so every route judges them as before. A position that one file describes as in hours or radians is not lent another file's unit.

**Its test** is `test_any_file_may_show_that_its_positions_are_not_icrs_degrees` in [`test_each_file.py`](../../tests/files/test_each_file.py).

**The cost.** None is known.

**Independent check.** A tester put a doubtful description or UCD in the third file of ECSV, FITS, VOTable and Parquet folders, and all were refused. The same Parquet folder passed as a pyarrow dataset was stored as ICRS degrees. That has [its own entry](dataset_hides_a_later_files_frame.md).
