# Slow readers can take a gateway of many cores past 4 GiB

**This is still open.**

**How it showed.** [`slow_readers_kill_gateway`](bug-slow_readers_kill_gateway.md) allows a gateway 3,584 MiB. In one run, on cores that were shared with much other work, it reached 3,650. Nothing passed 4 GiB.
Three more runs of the same build, which shared five cores with one another, reached 2,700 to 3,019. `tests/known_issues/slow_readers_eat_the_last_half_gibibyte.py` is a shorter form of it.
That reached 3,402, 3,563 and 3,579 MiB, so it comes near the bound, but will only sometimes pass it.

On a build of `717706a`, with all 32 cores open to it, the script then saw **4,168 MiB**, and killed the gateway as a machine of 4 GiB would have.

**Cause.** It was not traced. The runs that had more processor time went higher, so statements may allocate faster than they are ended, or than freed memory is given back.
A gateway with many cores might then pass 4 GiB, which has not been tried.

**What could fix it.** The budget could count freed memory that is still resident, since a server now looks at its own size anyway. Or a statement could be refused its next piece while memory is short. Neither was tried.
