# Two tests of the audit that failed by chance

Both were found by running the whole suite on a busy machine, after the ledger, groups and blocks had been merged. Neither was a fault of the product.
Someone who had not written the changes read both, and found them as strict as before.

**A test that never ended.** `test_an_answer_counts_though_it_comes_after_the_next_gateway_was_asked` relays a connection on two threads. At its end it woke only one of them.
The other read from the client until the client hung up, which it need not do. The test waited for 16 minutes, though its assertion had held, and ended only when a profiler
stopped the process to look at it. It now shuts both sockets.

**A test that could not set its scene.** `test_a_visit_that_was_refused_for_want_of_a_catalog_never_lands` sent a batch three times, so that one sending would come to a gateway behind a relay.
That rested on senders taking gateways in turn. A small batch now goes to [its patch's gateway](0122-the-camera-at-its-full-rate.md), which is chosen by a hash of the address. The test has nine relays and one other gateway,
so by our reckoning that gateway beat all nine in one run of ten. We saw one failure, in which no attempt had been held up. The test now has a relay before each gateway, and finds out by a trial which of them to hold up.

Other tests may also count on senders taking turns, and would then pass without meeting the gateway that they harm. We searched only those that use a relay.
