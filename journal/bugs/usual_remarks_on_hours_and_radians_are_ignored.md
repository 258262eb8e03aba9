# Usual remarks on hours and radians were ignored

**Found by** an independent tester of the clients.

**How it showed.** Under `# RA/Dec in radians`, `# ra [h]`, `# Right ascension in hours` or `# ra, dec: FK4 B1950`, the positions were taken for ICRS degrees.

**Cause.** The unit had to follow the column's own name, with only a few known words between them. Any other wording was guessed to be about something else.

**Fix.** The first unit that follows a mention of the positions in its clause now casts the doubt, whatever stands between them, unless that is another column's name. So does an old frame.
A doubt converts nothing: `unit` or `frame` settles it.

**Tests.** `test_positions_that_a_remark_may_be_about_need_an_option`, in [`test_remarks.py`](../../tests/files/test_remarks.py), fails without the fix. The two after it say what must be left alone.

**Cost.** A remark such as "ra and dec, and the exposure in hours" makes a file need `unit="deg"`, unless a column is called `exposure`. None of 2,548 real files changed.
