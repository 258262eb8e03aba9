# Planning the route of a visit that was matched with many wide catalogs took gigabytes

**Found by** an independent check.

**How it showed.** An independent check sent eight small visits at once, each to be matched with 80 empty catalogs that had 2 MB of descriptions. A gateway of five cores grew by 1,665 MiB,
and spent 5 s of the cores that everybody's visits wait for. This has no script.

**Cause.** A visit's brief has the columns of every catalog that it is matched with. Nothing limited their sum, though no node takes a brief of over 8 MiB.

**Fix.** A visit whose matches have over 4 MiB of names and descriptions is relayed by a gateway instead (`cluster/gateway/orders.rs`).

**Test.** `test_a_visit_whose_matches_have_megabytes_of_descriptions_is_relayed`, in `tests/cluster/test_direct.py`.

**Cost.** Such a visit is slower.

**Independent check.** The fix and its test were only read.
