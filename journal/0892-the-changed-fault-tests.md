# The fault tests that changed with the new write path

A test that is wrong may be replaced only by one as strict. So the tests that were changed or removed between `b7283d98` and `94f40f53` were compared with their old forms.
They were read and not run, so the edits below are untried. This entry changes no test.

## Eased

| test | what it no longer catches | what restores it |
|---|---|---|
| The simulator's ambushes | A flush's errand was called `stage`, and could be ambushed. Now only the storing of its images can be | Call `make_images` `stage` too, in `links/node.rs` |
| `test_an_overloaded_gateway_refuses_clearly_and_loses_nothing` | The parts of loads can cause its refusal, so no whole batch need be refused | Send the 400 whole batches through 100 connections, and no parts |
| `a_long_tail_on_many_nodes_costs_a_light_curve_one_fetch...` | The limit was 30 fetches. It is now the number of requests, which has no limit | `1..=30` |
| `test_a_gateway_with_stale_host_names_undoes_no_replacement` | Health has 180 s to return, where the known issue gave it 60 | `within_seconds=60` |
| `a_batch_waits_at_most_half_a_second_for_a_place`, removed | Its successor compares a wait with the code's own constant, and the 10 s have no test | Assert 1 s and 10 s in `admission.rs` |
| `a_new_connection_learns_the_usual_wait_from_its_first_batch`, removed | A stuck gateway cost 500 ms. `crowd.rs` allows 1 s for a silent one, and 6 s for one that answers pings | Require 500 ms of a connection's second batch |
| `test_a_ledger_that_is_deleted_under_an_open_store_is_made_again` | A read now comes before the write, and the write's timeout of 5 s is gone | Write first, with that timeout |

## As strict, or rightly removed

- Two tests of flushes sleep 5 s longer, on a paused clock. A flush is due 5 s later, so their margins are the same. Flushes and receipts may now fetch nothing, and a cell must get exactly one segment.
- `a_patch_keeps_to_one_gateway...` and the test of purged bytes check more than they did.
- The checker of patience asks for a log segment's team, which is now its home. The checker of objects, the simulator's setup and the links of the mishaps only follow new types.
- The tests of foretold crowds in `gathering.rs` and `traffic.rs` went with that timer. `a_sender_who_is_alone_waits_for_no_group` still holds the promise.
- `window.rs` still tests order, narrowing and widening, and `crowd.rs` that usual waits bring no pings. `lag.rs` had no tests.

## New tests that can fail by chance

- `test_all_secrets_are_replaced_during_a_night...` expects the old authority to fail as soon as the old token has. Certificates are read again on a timer of their own, up to a second later, so it should wait for that too.
- `named_hosts.py` closes each free port before its server binds it, so another process can take it in between. The socket should stay bound, with `SO_REUSEADDR`, and not listen.

## The promises

P148, P181 and P197 now say what the manual says. The longer waits of P148 and P197 are [a softening](0681-the-promises-that-were-softened.md), so each row keeps its first words, and those two still count as broken.
The manual's 50 ms leave something out: `gathering.rs` lets a backlog's batches wait eight times as long.

## What was done about it

All seven edits were then made, and both causes of chance were removed. One needed a change to the client: a connection again learns its usual wait from its first batch, and tries another gateway after four times that, where it had waited for eight times and at least 2 s.
The release had the same rule. What it costs in an overload, in batches that are sent twice, was not measured apart.

Two tests then failed.

- **The light curves cost 32 fetches, and not 30.** Stars at the edge of a cell are asked of two nodes, so the 30 stars make 36 requests. Before, more of those nodes held the log segments themselves, which is no longer so on purpose. The test now pins the 36 requests and allows one fetch for each, so **its limit is six higher than it was.**
- **The planted bug that forgets the newest log segment was caught too seldom.** It is planted in the nodes, which now match the tail only for queries, or when a gateway has no room. Its runs give gateways no room, with the same seeds and the same limit. No bug is planted yet in the gateway's own copy of the tail.

A second independent reading of those edits found no fault in the product, and had four tests tightened again. Each light curve is now held to its own requests.
It left two things open: a planted bug in the gateway's copy of the tail, and a run of the same seeds with no room and no bug, as a control.

## A flood that was served in time

The audit demands that some of a flood's queries are refused to the end. In one run the gateways refused 359 attempts, and yet all 600 queries got through on a later one, because the threads had begun one after another.
The flood now keeps all its queries, begins them at once, and adds 60 to each 300 that have no time to ask twice. In two runs, 97 and 86 were refused, and no promise was broken.
