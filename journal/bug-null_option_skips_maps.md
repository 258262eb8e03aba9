# The `null` option skips the values of a map

**This is open.** **Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](bug-null_option_skips_an_alerts_fields.md), and the release has it too.

**How it shows.** `null=-999` leaves that number among the values of a map, as in an Avro alert.

**Cause.** We infer that `crates/formats/src/opening.rs` searches arrays and structures, but not maps.

**Test.** [`null_option_skips_maps.py`](../tests/known_issues/null_option_skips_maps.py), which is expected to fail.
