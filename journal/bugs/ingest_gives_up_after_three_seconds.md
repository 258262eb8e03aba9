# An ingest with a long timeout gave up after three seconds

**Found by** an independent tester of the clients.

**How it showed.** While the only gateway restarted, a visit with units and a timeout of 60 s failed after 3 s. So did every `skyweave ingest`.

**Cause.** Such a sender first lists the catalogs to learn its catalog's columns, and did so with a query's patience. A CSV with padded numbers did the same in a third place.

**Fix.** All three ask through `Session::catalogs_for_a_batch`, which is tried for as long as a visit is.

**Test.** `tests/cluster/test_patient_senders.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** An independent tester kept the only gateway down for 20 s. Five more kinds of ingest from Python waited and were stored: a file without a key, and batches with `unit`, `skip_invalid`, `part` and `replaces`. So were three commands, without a key, with `--match` and with `--objects`. A CSV with a padded number waited too, and then got the refusal of its type that an embedded store gives.
