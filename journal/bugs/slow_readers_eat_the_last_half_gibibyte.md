# Slow readers could take a gateway of many cores past 4 GiB

**Found by** a developer, who ran the script of another bug again.

**How it showed.** [`slow_readers_kill_gateway`](slow_readers_kill_gateway.md) allows a gateway 3,584 MiB. It usually reached about 3,000, once 3,650, and once, on a build of
`717706a` with 32 cores open to it, **4,168 MiB**.

**Cause.** We read the allocator's count and the resident size a hundred times a second during that load. The count stayed near its limit of 2,560 MiB, and passed it by about 300 at most.
But 400 to 1,100 MiB more were resident, which the budget knew nothing of, and 2,400 MiB more once the readers had gone.

- The allocator gave memory back only in whole huge pages of 2 MiB. A piece is copied into arrays of 64 KiB, and one of those that was still in use kept its whole page.
  With huge pages turned off, the same load reached 2,651 MiB, against 3,285 and 3,455 with them.
- Whether to give memory back was decided by the count too. So that stopped as soon as queries had been ended, just when there was most to give.

**Fix.** The budget shrinks by whatever is resident and not counted (`room_bytes`, in `store/budget.rs`), so every limit now goes by the larger of the two, whatever the reason for the
difference. A server may still always hold 512 MiB, so memory that cannot be given back cannot stop it for good. A server's allocator gives back as little as 64 KiB.
And while memory is tight, a gateway looks for queries to end every 10 ms, and not every 50.

**Tests.** `test_memory_that_nothing_holds_counts_too_and_is_given_back`, in `tests/sharing/test_budget.py`, gives a gateway 1.5 GiB of resident memory that nothing counts, and then slow readers.
The script now reaches 2,729 MiB on 32 cores and 2,675 on eight, both on a busy machine.
With six readers, the test's gateway reached 4,620 MiB without the fix and 2,749 with it. The arithmetic has tests in `store/budget.rs`. No test pins the 64 KiB or the 10 ms.

**Cost.** Availability: queries are ended, and large messages refused, some hundreds of megabytes sooner. Speed: huge pages are broken up when a part of one is given back, which was not timed.

**Independent check.** Two bursts of 96 slow readers reached 2,667 MiB, and all 227 visits beside them passed. A sort, a union and an upload of 480 MB were each answered right afterwards.
The script `slow_readers_kill_gateway` passed, at 2,675 MiB. These runs had five cores, and not the 32 on which the bug showed.
`TAP_SCHEMA.columns`, which now comes in smaller batches, gave all of 1,800 columns with descriptions of up to 8 KB.

**What is left.** Pieces that have been asked for still arrive until their query has been ended, so the limit is kept by reacting quickly, with 1.5 GiB to spare, and not by construction.
