# Cutting a large table read as much of it back from the disk as there were cores

**Found by** a developer or a checker (the record does not say which).

**How it showed.** While a gateway of 32 cores matched [an upload of 1.2 GB](right_upload_kills_gateways.md), its memory leapt for a moment by 500 to 1,200 MiB. This has no script.

**Cause.** A large table waits on disk in sorted runs of 32 MiB. To find a run's margin copies, each core read all of a run's text back, even if it had no margins, and reserved no memory for it.
So the leap grew with the number of cores, and nothing bounded it.

**Fix.** That step now reserves memory as sorting does (`cut`, in `cluster/gateway/sorting.rs`), and reads no further than the last row that it copies.

**Test.** `test_nor_does_a_gateway_of_many_cores`, in `tests/sharing/test_large_requests.py`. A preloaded library tells the gateway that it has 32 cores. It grew by about 750 MiB, and without the fix by 1,200 to 1,700.

**Cost.** Only eight such runs are read back at once. That has not been timed.

**Independent check.** The fix was read. Its test was run nine times on a release build on a busy machine, and the gateway grew by 741 to 838 MiB. The test was not run without the fix.
