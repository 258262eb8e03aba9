# A unit that stood before its column gave that column the next one

**Found by** an independent tester of the clients. It was a regression from heeding units in remarks.

**How it showed.** Under `# Units: arcsec for err, mas for parallax`, the errors were taken for mas, and a true pair was lost.

**Cause.** A name always took the unit that came after it.

**Fix.** `mas for err` gives that unit. In a clause that starts with a unit and has no `for`, such as `arcsec (err), mas (parallax)`, either neighbour may be meant. It then only casts a doubt, and the error must be named with its unit.

**Test.** The remarks that start with `Units:` in [`test_remarks.py`](../tests/files/test_remarks.py).

**Cost.** The second form needs `error="err:arcsec"`, which the last release did not ask for.
