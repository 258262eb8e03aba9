# A few users' slowly read statements took a gateway past 4 GiB

**How it showed.** `slow_readers_kill_gateway`: three users with 32 unions each. Twelve users' plain searches reached 3
GiB.

**Cause.** Each user could overdraw the memory for answers, and nothing bounded the sum. More generally, each stock was
bounded alone, and together they came to about twice the machine.

**Fix.** All users now share one amount of credit (`sharing/account.rs`). And a server has one budget, against which its
allocator counts all that it really holds (`store/budget.rs`). Past 2.5 GiB, sorted rows go to disk, the large messages
of queries and loads are refused, and the gateway ends the largest queries of whoever holds most
(`sharing/shedding.rs`). Past 3 GiB, the large messages of visits are refused too. We did not shrink the stocks until
their sizes added up: each would have been too small for honest use, and what a stock misjudges would still not have
been counted.

**Test.** `test_slow_readers_are_ended_before_they_fill_the_gateway`, and the tests in `sharing/window.rs` and
`sharing/shedding.rs`.

**Cost.** Availability: a query may be ended with `overloaded` in mid-answer, where the gateway would have risked its
life. Speed: each allocation of the `skyweave` binary adds to a counter.
