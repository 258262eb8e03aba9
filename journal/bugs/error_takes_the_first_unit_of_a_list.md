# An error took a unit that a remark meant for another column

**Found by** an independent tester of the fixes to files. It was a regression from heeding units in comments.

**How it showed.** Under `# ra, dec, err (deg, deg, arcsec)`, errors were read as degrees, and a match by sigma gave false pairs.

**Cause.** Any unit right after a mention of the column counted, even if it began a list, or an earlier mention had given another.

**Fix.** The first mention that has a unit decides, and only if no further unit follows it. Otherwise the remark is passed over, as in commit `5727d02d`.

**Test.** `tests/files/test_remarks.py`.

**Cost.** None.
