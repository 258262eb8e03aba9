# An interrupted withdrawal shut hasty senders out

**Found by** an independent tester.

**How it showed.** After Ctrl-C during a withdrawal, no batch with a timeout under two seconds was stored in its catalog, until a more patient one came.

**Cause.** Only a call that ran to its end gave up its reservation. Otherwise a waiting batch had to end it, and each counted its two seconds afresh.

**Fix.** A turn ends when its call is dropped. If its gateway has died, another gateway's watch ends it after two seconds of silence, and that watch outlives the batch that began it. A reservation that release 0.6 left behind is ended in the same way after half a second, and does not count at level 2.

**Test.** `a_turn_ends_with_its_call`, `the_turn_of_a_dead_gateway_ends_in_two_seconds_though_no_batch_waits_so_long` and `a_reservation_that_the_last_release_left_behind_blocks_nothing`.

**Cost.** A turn is renewed twice a second, where those of objects were renewed once. Most turns are too short for either.
