# `skyweave ingest --objects` needed the right to read

**Found by** an independent tester of the night.

**How it showed.** A camera's token stored its batch, got no file, and exited with 7.

**Cause.** The command always queried the catalog, though the receipt had the objects.

**Fix.** It writes those of the receipt if it has them, as Python does.

**Test.** `test_a_sender_that_may_not_read_gets_its_objects`, in `tests/cluster/test_commands_receipts.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** An independent tester sent 5, 3,000 and 60,000 rows with a token that may only ingest, and asked for CSV, Parquet and FITS. Each file had the objects that an operator's search gave. A resend still exits with 7 and asks for the right to read, as the manual says that it must.
