# An election can be slow just after a slow spell

**This is open.** It costs time, and loses nothing.

Seeds 100,000 to 119,999 of the members' simulation had no fork and no lost entry. But in five of them, a write waited 554 to 600 ms after the leader had failed, where 500 is promised.

I guessed at split votes. A trace of every tick showed something else. Members slow their elections when round trips are slow, and [remember that for four looks](0151-the-members-tests-under-load.md), which should be two seconds.
In all five seeds, two or three members still ran at a third of the usual pace, and refused their votes until their own timers had run out.

**Four seeds are fixed.** A look waits up to two seconds for a silent member, so a measurement could be that old before its four looks began. It is now forgotten by the time that has passed.
The same 20,000 seeds were played again, and one failed.

**In that one, the memory works as designed.** Messages that a cut had held for 1.7 s arrived 1.2 s before the leader failed.

| option | why it was not taken |
|---|---|
| Date a slow round trip by its start | The worst spells would be forgotten soonest. |
| Remember a spell only if the leader was lost in it | It may be right, since heartbeats were arriving on time here. But it needs a trial with starved members, whom the memory is for. |
| Let the simulation wait longer before it strikes | That would weaken the test. |

This command shows it.

```sh
CONSENSUS_SEEDS=103914 cargo test --release -p skyweave-consensus no_seed -- --nocapture
```
