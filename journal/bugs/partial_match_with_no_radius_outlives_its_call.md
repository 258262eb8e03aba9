# A partial match with no radius outlived its call

**Found by** an independent checker of earlier fixes. It was a hole in [one of them](filtered_nearest_with_no_radius_freezes_a_gateway.md), and the release has it too.

**How it showed.** With `allow_partial`, a filtered nearest match with no radius kept a gateway of one core at work for up to 7 s after its timeout, and another user's search waited for it.

**Cause.** The search for missing cells ends a round after 30,000 different copies. Here every cell names the same right segments, so one round walked through all the cells, twice, and never gave way.

**Fix.** It gives way after each 10,000 names, and skips the second walk if nothing is missing. Ending the round there would have asked the nodes about the same segments again and again.

**Test.** `test_the_search_for_its_missing_cells_ends_with_its_call` in `tests/sharing/test_no_radius.py`, which failed first. In the finder's script the gateway now spends 0.5 s at most after each call.

**Cost.** None that was measured.
