# The `null` option skips the values of a map

**Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](null_option_skips_an_alerts_fields.md), and the release has it too.

**How it showed.** `null=-999` leaves that number among the values of a map, as in an Avro alert.

**Cause.** `crates/formats/src/opening.rs` searched arrays and structures, but not maps.

**Fix.** It searches a map's values too. Its keys cannot be null, and stay as they are.

**Test.** `test_the_null_option_reaches_the_values_of_a_map_but_not_its_keys` in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**Cost.** None is known.

**Independent check.** `null=-999` made nulls of a map's values, in a whole Arrow table and in a slice of one.
