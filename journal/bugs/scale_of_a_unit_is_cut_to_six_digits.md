# The scale of a unit was cut to six digits

**Found by** an independent tester of the clients.

**How it showed.** A column whose unit was 1.23456789 Jy came back with the same values, in a unit of 1.23457 Jy.

**Cause.** The Python package noted a unit as astropy prints it, which is with six digits.

**Fix.** `unit_as_text` in `python/skyweave/_columns.py` puts the whole scale in. That alone would have made such a table clash with its own ECSV file, and with
the catalog that an earlier release began from it. So a scale that is another's first six digits counts as a spelling of it. The first try compared only a leading scale, and missed `mag(3630.780547 Jy)`.

**Test.** `test_a_unit_keeps_every_digit_of_its_scale`, in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**Cost.** Two units that really differ only by that rounding, which is five parts in a million at most, are taken for one.
