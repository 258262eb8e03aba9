# A test's first visit was once relayed, where the test expects it to go directly

**Found by** runs of the tests on a busy machine.

**How it showed.** `a_visit_gets_round_a_stuck_disk_though_its_order_has_no_spare`, in `crates/fuzz/tests/hostile/senders.rs`, failed once at its first assertion, before any disk was jammed.
The build was barely optimised, and the machine was running the Python tests and two builds. Eight other tests of that binary then failed too, because they count the panics of the whole process.
The visit itself succeeded, so no promise was broken.

**The cause is not proved.** A visit is relayed on purpose if its gateway or its nodes are silent for some hundreds of milliseconds, and this test runs all of them on one thread.
A stall of that thread would explain it. No race was found by reading the opening of the links.

**What was tried.** The test passed 40 more runs by itself, and 16 with the rest of its binary, four of those at a time, with the reason for each relaying printed. Nothing was changed.
If it fails again, print the error that `Courier::stage` drops.
