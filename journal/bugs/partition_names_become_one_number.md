# Two partitions' names became one number

**Found by** an independent tester, in release 0.6.

**How it showed.** The Hive partitions `name=1.10` and `name=1.1` both became 1.1.

**Cause.** Partitions had their own rule for types, which lacked CSV's rule for ids and names.

**Fix.** Both use that rule.

**Test.** `test_partitions_whose_names_only_look_like_one_number_stay_apart` in `tests/files/test_folders.py`, which fails on 0.6.

**Cost.** None.
