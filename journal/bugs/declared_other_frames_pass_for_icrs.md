# Other frames passed for ICRS

**Found by** an independent tester, in a fix that was not yet released.

**How it showed.** Files headed `# Coordinate system: ecliptic heliocentric` or `# RA and Dec (Mean 1950)` were stored as ICRS. Release 0.6 refused them.

**Cause.** To let harmless remarks through, we had listed the wordings that do name a frame, so any other passed. And any word with a capital before a year counted as an author.

**Fix.** The lists now hold the harmless wordings. In a line about a frame, "galactic" is one unless it follows "of" or "for", or comes before a noun such as "extinction". An author must follow "from", "by" or "see", or end in "et al."

**Test.** `test_positions_that_a_remark_may_be_about_need_an_option`, in `tests/files/test_remarks.py`.

**Cost.** Some harmless remarks need `frame` again, as in release 0.6.
