# An election can be slow just after a slow spell

**Found by** the members' simulation. It cost time, and lost nothing.

Seeds 100,000 to 119,999 of the members' simulation had no fork and no lost entry. But in five of them, a write waited 554 to 600 ms after the leader had failed, where 500 is promised.

I guessed at split votes. A trace of every tick showed something else. Members slow their elections when round trips are slow, and [remember that for four looks](../0151-the-members-tests-under-load.md), which should be two seconds.
In all five seeds, two or three members still ran at a third of the usual pace, and refused their votes until their own timers had run out.

**Four seeds are fixed.** A look waits up to two seconds for a silent member, so a measurement could be that old before its four looks began. It is now forgotten by the time that has passed.
The same 20,000 seeds were played again, and one failed.

**In that one, the memory worked as designed.** Messages that a cut had held for 1.7 s arrived 1.2 s before the leader failed.

| option | why it was not taken |
|---|---|
| Date a slow round trip by its start | The worst spells would be forgotten soonest. |
| Remember a spell only if the leader was lost in it | It may be right, since heartbeats were arriving on time here. But it needs a trial with starved members, whom the memory is for. |
| Let the simulation wait longer before it strikes | That would weaken the test. |

**The fix.** One slow round trip slows elections only until the next look. It is remembered if another has come within the last few looks, or if the member's own tick was late.

**The test.** `one_round_trip_that_was_held_up_does_not_slow_the_next_election`, in `crates/consensus/src/simulation/leaders.rs`. The seeds have changed with the code.
Just before the fix, one of seeds 300 to 3,999 waited 560 ms. With it, seeds 0 to 9,999 passed.

**The cost.** Members whose network is slow only now and then may hold one more election. We did not repeat the trial with starved members.
