# What the ledger keeps of what has gone

## The problem
[Retractions, dropped names and the keys of retracted loads](bugs/retractions_grow_for_ever.md) grew without a limit in every gateway.

## Retractions
An expired retraction is still needed. A batch that is sent again is told when it was retracted, `batches` lists it, a group's id counts its rows, and a query must hide those rows until every segment has been rid of them.

| option | what came of it |
|---|---|
| forget them at expiry | Each of those four would give a wrong answer |
| move them to a third kind of key file | Not built. It alone would end the growth. It needs files in two orders, a new look-up in entries, a new format of back-ups, and a ledger that knows which segments are rid of which batch |
| pack them | 14 bytes each in place of 184, and 13 in place of 157 after a restart. It only puts the end off |
| **pack them, and state a limit** | chosen |

`PackedMap` keeps blocks of up to 128 items, each number as its difference from the last. It is stored as an ordinary map, so checkpoints and back-ups are as they were. The digest no longer keeps a sum for each retraction: it takes the later ones from a total, as the count of rows already did.

The limit is 16 million in all catalogs together, which take about 240 MB. A camera that replaces one batch in a hundred has 7 million after ten years. Gateways check it before they propose, so no verdict depends on it, and more `--working-memory` raises it. An embedded store has no such limit, as it has none for records.

## Names
A dropped name voids the attempts that linger from before its drop, and an attempt has no limit on its age. So when the older half of 32,768 names is forgotten, the newest of those versions is kept, and voids every attempt from before it. Closed calls already work so.

We did not forget names as their versions expire. `expire --before` the latest version would then void every call that is under way, in any catalog. The version is kept under the empty name, which no catalog can have. A field of its own would have changed the entry of a restore, which format 11 shares.

Entries of earlier formats forget nothing, so they keep their verdicts. When two back-ups are compared, a forgotten drop makes their likeness unknown, and not different.
