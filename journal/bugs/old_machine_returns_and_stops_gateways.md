# A machine that booted again after it had been replaced stopped every gateway

**Found by** the independent search of commit 5aa71dc.

## How it showed

`old_machine_returns_and_stops_gateways`. `health` failed, and each gateway that restarted refused every call with "two nodes are called 'node-2'".

## The cause

Gateways go on greeting the addresses that the cluster was founded with. Two answers with one name failed the whole roll call.

## The fix

The ledger's address wins. A node at another address is ignored if its namesake still answers, or if its disk is one that has been replaced.
An operator who tries to `join` it beside its namesake is still refused.

## The test

`a_machine_that_boots_after_it_was_replaced_is_ignored`, in `crates/cluster/src/roster/tests.rs`.

## What it cost

Going back to the old machine and its disk now takes a `join`.

**Independent check.** The script passes. Two machines that both claimed the name of a silent node, as copies of one image would, still failed the whole roll call.
Now neither is believed, and only a `join` of one of them is refused. `two_machines_that_claim_the_name_of_a_silent_node_stop_no_gateway` was seen to fail before that.
By reading: an old machine that boots with an empty disk while its replacement is down takes the name back, which [was later shown, and mended](old_machine_takes_its_name_back.md).

In a later check, `a_machine_that_boots_after_it_was_replaced_is_ignored` failed with the fix taken out.
