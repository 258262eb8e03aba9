# A slow but steady reader was ended as if it were idle

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `steady_reader_is_ended`, a reader took four or six batches in each `--end-idle-after`, and still got `Unavailable`
for having kept the gateway waiting. With the default of 600 s, that is a reader who spends 100 to 150 s on each batch.

**Cause.** The gateway learned that its reader was alive only when HTTP/2's window opened again, and that takes several batches. An answer that
comes in stripes from several gateways takes several batches from each.

**Fix.** When its reader takes a batch, the client says so to the gateways that send the answer, at most twice a second
(`crates/client/src/pulse.rs`). A gateway counts a run as idle only from the last such word. A reader who stops sends none, and is ended as before.

A Flight SQL driver or an HTTP client cannot be made to send that word, and no server can see what a client does with bytes that it has
already received. They count as reading whenever they take more from the network, as [sharing.md](../../docs/operating/sharing.md#stopping-work) now says.

**Test.** `test_a_reader_who_is_slow_but_keeps_going_is_not_ended`, in `tests/sharing/test_stopping.py`.

**Cost.** The protocol has one more request, which is a few bytes long.

**A second check.** The test now gives each reader a thread and a user, with the same limits. It was seen to fail on
5aa71dc, and to pass with the fix on a very busy machine.

**Independent check.** With `--end-idle-after=5`, a reader who took one batch in every four seconds was kept. The word that it is still reading was then sent by hand. From the query's own
user it kept the query, and from another user it did not. So a user can keep a query that nobody reads, as they could by reading slowly. By reading, that word does not spare it when memory is short.
