# `null` did not reach an alert's fields

**This is fixed.**

**Found by** a review of the manual's warnings.

**How it showed.** `null=-999` left every -999 inside `candidate`, and they went into averages. `null=0` missed `-0.0` too.

**The cause.** Only plain columns were searched.

**The fix.** Structures and lists are searched at any depth, and a zero or a NaN is found with either sign.

**Its test** is `test_null_reaches_the_values_inside_structures_and_lists` in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**The cost.** None is known.

**Independent check.** A tester found that null reaches fixed and large lists, lists of structures, dictionaries and sliced arrays. It left -999 among the values of a map, both in memory and in an Avro alert. That has [its own entry](null_option_skips_maps.md).
