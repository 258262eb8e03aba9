# Rubin's alerts were refused

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** All 16 of Rubin's published sample alerts were said to have no sound schema.

**The cause.** They define a record under its full name. The library files it under that, and looks for it by namespace and short name.

**The fix.** Full names are divided before the library sees the schema. All 16 are now read and matched.

**Its test** is `test_a_record_may_be_defined_under_its_full_name_as_rubins_are` in [`test_alerts.py`](../tests/files/test_alerts.py).

**The cost.** None is known.
