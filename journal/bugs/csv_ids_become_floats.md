# Ids in a CSV became floats

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** The images `1.1` and `1.10` became one id, and the name `1E5` became 100000.0.

**The cause.** Any fraction or exponent made a double, whatever its column held.

**The fix.** A column is text if a double would lose the spelling of some value, and it has a usual name of ids, such as `id` or `name`, or VizieR declares it as characters. Any fractions are text if the caller names their column as the id. Making text of every fraction was tried first, but it changed tables that had been read rightly. The wider rule for leading zeros would have made text of `centroid` and `source_flux`. Whole numbers that pandas wrote as `7.0` stay numbers.

**Its test** is `test_ids_that_look_like_fractions_come_back_as_they_were_written` in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**The cost.** A catalog that an earlier release began with such a column has doubles there, which a later file no longer fits.

**Independent check.** The first fix took any name that ends in `id`. That made text of `sep_id`, gave pandas' `123` and `123.0` two spellings, and refused later files of `toi_id`. Only the usual names count now, and a whole number with a point stays a number.
