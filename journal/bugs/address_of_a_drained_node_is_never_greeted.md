# A node that took the address of a drained one was taken for dead

**Found by** the independent search of commit 5aa71dc.

## How it showed

`address_of_a_drained_node_is_never_greeted`. `join` accepted the node, and gateways then never greeted it.

## The cause

The addresses to greet were gathered in the order of the members, so a later member that had left struck off the address of an earlier one.

## The fix

The addresses of those that have left are struck off first, and then those of all the others are added.

## The test

`a_node_at_the_address_of_one_that_has_left_is_greeted`, in `crates/cluster/src/roster/tests.rs`.

## What it cost

Nothing.

**Independent check.** The script passes. The other places that find a node by its address were read. In one, a later member that has left hides an earlier one, but that only
has the node greeted in every round. No other attack was run.

In a later check, the test failed with the fix taken out.
