# A backlog waits in the client

## The problem

Offered 2,000 batches a second, [a cluster answered 1,083](0123-the-loads-at-full-length.md), which is fewer than at 1,200. Gateways got 3.8 calls for each batch that they answered, and 6 with narrow rows.
Every batch of the backlog tried two gateways about once a second, and its rows went with each attempt. So the longer the backlog, the more of the gateways' time went on refusing it.

## What we tried

1. **A congestion window** for each connection and catalog. It has no limit until a refusal. Each refusal narrows it by one, and 16 receipts widen it by one. The other batches wait in order,
   and are refused unsent after 72% of their timeout, because one that left later would end in doubt.
2. **One call for many keys.** A client may call a batch `Unavailable` only if it knows that no earlier call used the key. It asked in the batch's last half second, one key at a time and at the priority of queries.
   Now a connection asks about all such keys together, up to ten times a second.
3. **Asking early and seldom.** A batch that has waited for half its allowance asks then, and its connection makes such a call only about every quarter of the timeout.

Each line is one run of `skyweave bench camera --batches-per-second 3000 --columns 3 --ids-only --timeout 8 --seconds 15`, with no readers. Two gateways, five nodes and the ledger shared two cores with other work,
so the capacity varied within a run, and was at most about 2,000 a second. No answer was wrong, and no server had over 150 MiB of its own at the end of the second run.

| | answered a second, in each 2 s | answered | refused | left in doubt | attempts that gateways refused | calls for each answer |
|---|---|--:|--:|--:|--:|--:|
| 1 and 2 | 760, 1,696, 1,910, 840, 681, 653, 513, 625, 402, 770 | 18,491 | 9,279 | 17,401 | 2,894 | 2.95 |
| all three | 415, 1,084, 1,044, 1,264, 1,407, 1,688, 1,925, 1,903, 1,912, 2,127 | 31,190 | 13,981 | 0 | 4,584 | 1.54 |

The window alone accounts for the few refused attempts, about one for seven answers. We did not run the old client in this setting.

**We guessed that the second step would be enough.** But 189 connections that each ask ten times a second make as many calls as the cluster can take batches. The rate fell to a third in the seventh second, just as the first batches gave up.
With the third step it does not fall, and every failure is an explicit refusal.

## What we decided against

- **Narrowing the window when receipts are slow.** A broker's receipts take most of a second on an idle cluster, and its one connection would end up sending one batch at a time.
- **Refusing a backlog before its timeout.** The caller has said how long a batch is worth waiting for. So the usual waits return up to 72% of a timeout after an overload ends. That is within 30 s only for timeouts of up to 40 s.

## A user's share of a group

Taking turns within a group would change nothing, because a full group leaves at once. The harm that one user can do another is to make their common group large and slow to match.
So a user with over 32 batches at a gateway gets a queue of their own for a minute. A queue for every user would have left detectors that each have their own token with groups of one. This was not measured.

## Not measured

The highest rate that holds on a quiet machine, an overload with 110 columns, and the waits after an overload.
