# A comment in a later file stopped every visit

**Found by** an independent tester, in a fix that was not yet released.

**How it showed.** A catalog with a bare `radius` took a CSV that said `# parallax in mas`. Every visit that was matched by that column was then refused, even after a retraction.

**Cause.** A later batch's doubts were added to the catalog's columns without asking.

**Fix.** A batch that would put radii in doubt is itself refused, unless it comes with `evolve`. We could have ignored its doubt, as release 0.6 did, but `# sizes in arcmin` would then give wrong pairs. Refusing for every column would stop files over their magnitudes.

**Test.** `test_a_later_batch_brings_its_doubt_to_a_catalogs_radii_only_if_asked`, in `tests/files/test_travelling_units.py`.

**Cost.** Radii are known by a word of their name, such as `radius` or `size`. Any other column still takes the doubt without asking, and a match by it must then name its unit.
