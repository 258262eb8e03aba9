# The parts of a load timed out at gateways that hardly ran, though others were sound

**Found by** the independent audit.

**How it showed.** An independent audit let a rack and one more machine run for only 40 ms in every two seconds. Visits went on, but all four small parts of a load timed out at 30 s.
That broke P59 of [the promises](../../tests/promises.md).

**The cause.** A part was sent to another gateway only after four seconds of unbroken silence, because sending a large part twice is costly. Such a gateway answered a ping every two seconds, and so was never left.

**The fix** has two parts. A part of up to 20,000 rows leaves a silent gateway as soon as a visit does. And for any call, one reply now makes up for only a second of silence, so a peer that is mostly silent is raced in the end.
A call is still given up only after unbroken silence.

**The tests** are `a_small_part_soon_leaves_a_silent_gateway_and_a_large_one_does_not`, in `crates/client/src/session.rs`, and
`a_peer_that_hardly_runs_is_raced_though_it_answers_every_ping_but_is_not_given_up`, in `crates/protocol/src/peer.rs`. Each was seen to fail without its part of the fix.
Under the same fault, the audit's parts of 5,000 rows had taken 16 to 22 s. They now took 2 to 4 s.

**The cost.** A large part may be sent twice if its gateway keeps taking more than a second to answer a ping.

**Independent check.** It was read. Its test in `session.rs` puts real sockets under a paused clock, so it was run 150 times on an overloaded machine, and never failed.
A part counts as small by its rows alone, so one with very many columns may be sent twice sooner than it deserves.

**Independent check.** The night that showed it was played again, with the same seed, on `6aa31af`. The same machines crawled for 45 s, and no part timed out.

**Independent check.** In [the trial of crowds](a_crowd_of_appends_buries_the_ledger.md), a gateway sometimes ran for 40 ms in every two seconds. Each of the 76 loads that were kept had its rows exactly once.
