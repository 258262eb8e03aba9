# A machine with a wrong clock emptied a catalog after it was cut off

**Found by** an independent tester.

**How it showed.** The steward's machine was 500 days ahead, and lost its network for half a minute. When it came back, a catalog that kept its batches for 400 days was retracted, and all later batches were dated 500 days ahead.

**Cause.** A gateway took the median of whatever answers were fresh, however few. Its own clock and that of the node on its own machine were then a majority.

**Fix.** [Each rack has one vote](../1120-each-rack-has-one-vote-on-the-time.md), and the gateway has none. A retention needs a majority of all the racks, the silent ones included.

**Test.** `a_machine_that_is_cut_off_goes_by_what_the_others_said_and_then_knows_no_time` in `crates/gateway/src/view/roster/clock.rs`, and the simulation's seeds from 490000.

**Cost.** A gateway that has not heard half of the racks for a minute refuses batches, which their senders take to another.
