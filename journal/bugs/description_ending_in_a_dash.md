# astropy's file was refused if a description ended in a dash

**Found by** an independent tester of the clients.

**How it showed.** An ECSV or Parquet file with the description "sign + or -" was said to have an unsound header.

**Cause.** The YAML loader refuses a lone dash just before a closing brace or a comma, which astropy writes and reads.

**Fix.** A header that cannot be loaded is tried once more, with a space after each such dash (`formats/src/ecsv/header.rs`).

**Test.** `test_a_description_may_end_in_a_dash`, in `tests/files/test_ways_in.py`, was seen to fail without the fix.

**Cost.** In such a header, a quoted text that has the same characters gains that space too.

**Independent check.** Seven awkward descriptions were read from Parquet with their radians converted. The ECSV files were refused, because they also had a column named `q -, r`, whose name gains the space too. No value was misread.

**A second fix.** The dash is now hidden from the loader as another character, and put back in each text that it gives. So no name or description changes, and the test has both.
