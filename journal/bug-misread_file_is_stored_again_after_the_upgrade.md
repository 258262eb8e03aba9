# A file that the last release misread is stored again by a rerun

**Found by** an independent tester of the clients. It is **open**.

**How it shows.** 5727d02d stored a file without a key, and refused its rerun. After the upgrade, the same command stores it again if its rows are now read differently, as under a line of units in radians. This is a regression.

**Cause.** The key is made from the values as they are read, and so is the look for stored rows.

**Why it is not fixed.** The wider sample catches a file in which only some rows have changed. To compare ids alone would refuse every nightly file of a fixed list of stars. What is left to try is to make the key in the old reading too, which means keeping each misreading as an option of the reader.

**Test.** `tests/known_issues/misread_file_is_stored_again_after_the_upgrade.py`.
