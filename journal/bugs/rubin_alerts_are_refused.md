# Rubin's alerts were refused

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** All 16 of Rubin's published sample alerts were said to have no sound schema.

**The cause.** They define a record under its full name. The library files it under that, and looks for it by namespace and short name.

**The fix.** Full names are divided before the library sees the schema. All 16 are now read and matched.

**Its test** is `test_a_record_may_be_defined_under_its_full_name_as_rubins_are` in [`test_alerts.py`](../../tests/files/test_alerts.py).

**The cost.** None is known.

**Independent check.** An independent tester wrote seven more schemas by the standard's rules. They had full names on enums, on fixed types and inside a map, a short reference to a full name, a namespace that a full name overrides or passes on, and one short name in two namespaces. Each was read with the values that fastavro gives. Rubin's own samples were not tried again.
