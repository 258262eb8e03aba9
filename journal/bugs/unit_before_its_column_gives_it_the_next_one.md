# A unit that stood before its column gave that column the next one

**Found by** an independent tester of the clients. It was a regression from heeding units in remarks.

**How it showed.** Under `# Units: arcsec for err, mas for parallax`, the errors were taken for mas, and a true pair was lost.

**Cause.** A name always took the unit that came after it.

**Fix.** We first taught the reader `mas for err`. But this was the fourth regression from reading remarks, so we narrowed that instead. A remark now gives a unit only if it follows the name, and its line has no other unit. Any other unusual unit beside the name only casts a doubt, and the column must then be named with its unit.

**Test.** The remarks that start with `Units:` in [`test_remarks.py`](../../tests/files/test_remarks.py).

**Cost.** `# ra [deg], err [mas]` now needs `error="err:mas"`. `# arcsec (err), mas (parallax)` needs `error="err:arcsec"`, which the last release did not ask for.

**Independent check.** Of twelve remarks on an error's unit and four on motions, each gave the right match or asked for the unit, and `error="err:mas"` lifted every doubt on an error.
