# Settings that are refused leave an empty store

**Found by** reading the code of release 0.6, and shown by an independent tester of the connectors.

**How it showed.** A wrong setting of Kafka's left a new, empty store behind. A misspelt argument under `[match]` was told in Python's words.

**Cause.** The store was opened before Kafka's clients were made, and the text of a `TypeError` was passed on.

**Fix.** The clients are made first, and the options of `ingest` are checked with the file. The arguments of a match are checked by name, as other settings are.

**Test.** `test_settings_that_are_refused_leave_no_store` in [`test_settings.py`](../../tests/kafka/test_settings.py), and `test_a_wrong_setting_is_named` in [`test_settings.py`](../../tests/kafka/test_settings.py).

**Cost.** None.
