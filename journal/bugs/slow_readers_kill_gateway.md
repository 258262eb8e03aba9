# A few users' slowly read statements took a gateway past 4 GiB

**Found by** the independent search of commit 5aa71dc.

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

**Independent check.** The script still failed, at 3,898 MiB, and the fix had four more faults. The allocator keeps
freed memory for four seconds, which the budget does not count; a server now returns it at once when under 2.5 GiB is
left, and the script passes at 3,000 MiB. A statement's pieces were charged only until it took them, so two stalled
unions were never ended, while a third user's was ended 109 times; a query is now judged by the most that each of its
streams has held. Queries that had been ended but had not yet let go were not counted, so more could be ended than was
needed. And once others had all the credit, a user who was reading one answer could not begin another; each user is now
sure of a little. The last two were found by reading, and tests in `sharing/shedding.rs` and `sharing/window.rs` pin the
last three. A node's budget is now 4 GiB however many cores it has. `test_no_process_passes_4_gib_and_no_visit_fails`
puts three users at every entrance beside visits. Other routes were [small
batches](small_batches_keep_their_messages.md), and [servers that share a
machine](servers_on_one_machine_outgrow_it.md).

**A second check, of the tests that were changed.**

`test_slow_readers_are_ended_before_they_fill_the_gateway` had come to let any reader be ended before its first batch. A
reader with rivals may be, so now the first, who has none, must get its batch. In seven runs on a very busy machine, two
readers were left each time.

`test_no_process_passes_4_gib_and_no_visit_fails` would have passed if an entrance had refused everybody for any reason.
Now whatever nobody was served in the crowd must be served once that has gone. It needs the gateway to pass 2,048 MiB,
and two runs reached 2,443 and 2,789.

`test_new_catalogs_are_refused_before_their_columns_fill_the_gateway` takes `overloaded` only with the words of that
limit, and still demands the final refusal afterwards, so it is as strict. The bound in `sharing/window.rs` is looser by
a piece for each user, because the rule is. Without the shared credit those users would take about twice that bound or
more; this was worked out, not run.
