# The budget of memory overlooked a container's limit, and back-ups that began together

**Found by** developers, by reading, as they fixed [slow readers](slow_readers_eat_the_last_half_gibibyte.md) and [long keys](long_keys_multiply_in_a_back_up.md).

**How it showed.** A server in a container went by what the whole machine had left, so the kernel could end it before it refused anything. And any number of back-ups could pass the check of memory before the first had made its copies.

**Cause.** The budget read only `/proc/meminfo`, and counted only what had been allocated.

**Fix.** What is left is now the least of the machine's and of each control group's that the process is in, of either version. A group's cache of files counts as free. A back-up reserves what its lists will take, until they have been written out. Its own reservation does not count against it, so a large cluster can still be backed up.

**Test.** Those of `crates/store/src/container.rs`, `test_a_server_heeds_its_containers_limit` in `tests/sharing/test_small_machine.py`, and `crates/cluster/tests/short_of_memory.rs`. The kernel's files are imitated, and no test has run in a real container that is full.

**Cost.** A few more small files are read at each look at the machine, on a thread of its own.

**Independent check.** An independent tester began 18 back-ups at once, three times, of a cluster with 11,000 retractions and 4,000 long keys. Six were killed and six were paused each time. All that were not killed succeeded, batches were stored meanwhile, and one that was restored had the right rows. The gateway held at most 171 MiB, so no reservation was refused. **Neither that refusal nor a container's limit was tried.**
