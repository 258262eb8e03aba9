# The last release misread a new back-up

**Found by** an independent tester of the operator's tools. It was a regression.

**How it showed.** An operator went back to 5727d02d, which restored a back-up that the new build had taken. It took a column of integers for one that had held only nulls, let a later batch change its type, and so lost its values.

**Cause.** What a catalog notes of a column's values has new codes, and manifests have gained the gaps of restores. But they still said format 2.

**Fix.** They say format 3, which that release refuses by name. Formats 1 and 2 are read as before.

**Test.** `tests/backup/test_files.py` pins the number, in its test of a newer format.

**Cost.** To go back, an operator gives `restore --at` the version of the old build's last back-up.

**Independent check.** The release refused a new back-up by its format and still restored its own from a place that had both, and this build restored the release's and the previous build's back-ups with the right rows and went on in their places.
