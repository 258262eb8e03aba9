# The scripts that had to be adapted

Each bug of commit 5aa71dc came with a script. Thirteen of them were changed, in a copy, because a fix had changed something that they rely on.
No limit, wait, workload or verdict was loosened. An independent check read every difference but the last, and ran eleven of the copies against 5aa71dc.

## Where a member of the ledger listens

These scripts restart a member, and rebuild its command from etcd's `--listen-client-urls` and `--listen-peer-urls`. Those now name sockets in the member's folder,
so the member would never start again. The copies read `--advertise-client-urls` and `--initial-advertise-peer-urls`, which in a local cluster of 5aa71dc have the same addresses.

| Script | The copy, on 5aa71dc |
|---|---|
| `cold_start_believes_another_members_disk` | Shows its bug |
| `flipped_bit_at_cold_start_loses_later_batches` | Shows its bug |
| `lost_machine_stops_a_cold_start` | Shows its bug |
| `old_chart_corrupts_a_new_cluster` | Shows its bug |
| `old_ledger_passes_if_nodes_start_late` | Shows its bug. Like the original, it takes any error for a pass |
| `old_vouchers_break_a_restored_cluster` | Shows its bug |
| `one_damaged_disk_stops_a_cold_start` | Shows its bug |
| `one_flipped_bit_loses_a_batch` | Shows its bug |
| `unit_never_restarts_a_crashed_ledger` | Shows its bug, at the second run. In the first, the cluster did not start |
| `flipped_entry_stops_every_gateway` | **Passed, twice.** So did the original, once. See below |
| `catalogs_fill_every_gateway` | Not run |

The last two have the same lines but restart only gateways, or nothing, so they did not need the change.

`flipped_entry_stops_every_gateway` was run on a machine with eight times more work than cores. There the old gateway probably finds the damaged member slow, and asks another.
So on such a machine its passing proves nothing, and [the fix's own test](bugs/flipped_entry_stops_every_gateway.md) is the evidence.

## The protocol

`sender_corrupts_other_batches` speaks the protocol by hand, and the original now gets no route. The copy names the cluster, declares the true fingerprint, and asks for its
second rows to be stored under the name that was vouched for. It is stricter in one way: it gives up, where the original passed, if no visit was committed.
On 5aa71dc it committed six visits, and the honest batch then lost and repeated over 80,000 pairs.

`one_sender_shuts_out_visits` begins its idle batches by hand, and that request has since gained [one byte](bugs/astropy_repeat_conflicts_after_the_upgrade.md).
The original's requests lack it, so **its passing proves nothing**. The copy adds the byte, and gives up unless the gateway understands such a request. It passes.
The same attack is in `tests/sharing/test_gate.py`.
