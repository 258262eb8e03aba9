# On a very busy machine, slow readers once left a gateway under 512 MiB of its 4 GiB

**This is still open.**

**How it showed.** [`slow_readers_kill_gateway`](bug-slow_readers_kill_gateway.md) allows a gateway 3,584 MiB. In one run, on cores that were shared with much other work, it reached 3,650. Nothing passed 4 GiB.
Three more runs of the same build reached 2,700 to 3,019. `tests/known_issues/slow_readers_eat_the_last_half_gibibyte.py` is a shorter form of it, and so will seldom show the bug.

**Cause.** It was not traced. The thread that ends queries, or the one that gives freed memory back, may have been kept waiting while the others went on allocating.

**What could fix it.** The budget could count freed memory that is still resident, since a server now looks at its own size anyway. Or a statement could be refused its next piece while memory is short. Neither was tried.
