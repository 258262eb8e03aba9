# Is anything missing from the evidence for the new ledger?

Someone who wrote none of the ledger went through what it had to show.

## Two rules had no planted fault

[The members' simulation](0073-simulating-the-members.md) still catches its 15 faults. But two rules lie outside the members, and now have faults in the whole cluster's simulation.

| the rule | the fault | of 20 seeds |
|---|---|---|
| a ledger that is behind what a node has seen stops everything | `ForgetsHighestPosition` | All fail: 15 on that rule, and 5 on a stale answer first |
| fewer than five racks need somebody's consent | `AssumesWeakerPromise` | All fail on that rule |

Every drawn cluster had accepted the weaker promise, so nothing could have noticed the second. Seeds 499,000 to 499,999 now have too few racks and no consent, and must make no version.
Giving that to a share of the ordinary seeds would have spent them on runs in which nothing happens.

## The rewritten tests

[0077](0077-the-review-of-the-ledger.md) and [0190](0190-the-check-of-the-new-ledger.md) checked those of [the list](0075-tests-that-touched-etcd.md), but neither names the command's.

| test | verdict |
|---|---|
| `a_nodes_certificate_..._does_not_open_the_ledger` | As strict. The same two certificates try to pin, through the new client |
| `a_failed_up_shows_the_log_and_leaves_nothing_running` | The same assertions. Every server now dies in its first half, where only the members did, but its second half still shows that survivors are ended |
| `a_cluster_lists_its_real_processes_...` | As strict. It knows a member by another flag |
| `test_a_gateway_that_starts_gets_into_ports_...` | As strict. The same limit is put on the process that now has the port |
| `up_refuses_an_untested_version_of_etcd_...`, `test_a_member_of_the_ledger_ends_with_its_front_...` | Rightly gone |
| `no_port_serves_a_caller_without_credentials` | Stricter. The members' own port must refuse a gateway too |
