# A third search, and trying its fixes

## The search

Three independent testers had an hour each on `63fd3307`, for the core, the clients and the operator's tools. They showed 43 bugs, of which five were regressions of earlier fixes.
Five could lose data: [a node replaced under its host name](bugs/join_by_host_name_greets_the_old_machine.md), and four holes in the mending of an embedded ledger.

One of them recorded 16 nights, with seeds 990301 to 990316, about 1,100 faults and 170,000 acknowledged ingests, and checked that record with a checker of their own. It caught 56 of 57 planted lies, and missed a `p_match` with a measured density.
No row was lost and no answer was wrong. Three of 19,226 patient calls timed out, which fits [two](bugs/one_refusal_leaves_a_batch_at_a_useless_gateway.md) [stalls](bugs/calls_wait_on_a_dead_connection.md) that they then showed.
Partitions' tokens, 30,000 calls that raced grants, and 17,000 batches with objects also held. About 9,000 large statements agreed with DuckDB.

## Trying the fixes

Further testers then read the first fixes and tried to break them, for under half an hour each.

| fixes | what was tried | result |
|---|---|---|
| freeing space beside other processes | 4,400 checked batches beside slow readers, short openings, back-ups, kills and pauses | A paused writer stalled the others, which was a regression. Expired rows of a shared log segment stayed |
| the last bytes of expired rows, on nodes | 23 retractions under load, with restarts | Held |
| mending an emptied ledger | 18 mends under 1,005 batches | Held, unless another process had written since the last read. Those entries are nowhere |
| consumers after restores | chains of older and newer back-ups | Held |
| forks, founding races and killed starts | 50, 25 and 8 tries | Held |
| roll calls and joins | swapped addresses, and renumbering every node | Held |
| turns and foundings | 502 racing batches under pauses | Held |
| slow lines, large receipts and a stuck cold start | the first scripts, with paused servers | Held |
| the latest state's own type | 60 rounds of shares across two gateways, of which none was made to lag | Held |
| files without a key | 50 sequences of replacing, retracting and evolving, and growth in five formats | Two more holes, and a regression in a race |
| declinations | 29 spellings | One regression |
| units in remarks | about 100 remarks | Two regressions |
| padded numbers | widths of 1 to 18 digits | One needless refusal |
| results that are read again, and partial ones | many types, forks, saves and killed nodes | Held. Anyone can pass the limit on a row's size by writing the statement that saves them, which did no harm that we saw |
| declared times | 1,600 statements against plain text | One hole and one regression |
| priors and thin covariances | small fields, and axes in a ratio of 10⁹ | Retracted rows hid a tiny field |
| verifying groups | chains of borderline pairs | One regression |
| packed retractions, charges and forgotten names | three stores and three clusters of the release, upgraded and backed up, and 33,000 drops | Held, but [a restore can put a space over its quota](bugs/restore_puts_a_space_over_its_quota.md) |
| sorted unions | 740 against DuckDB | No wrong answer, and [one refusal](bugs/union_of_medians_is_refused.md) is left |
| host names and racks | all five nodes replaced under a live sender | Senders did not follow the name |
| 61 earlier fixes that nobody had tried | a neighbouring case of each | 46 held, and 15 had a hole that the release has too |

## Leads that have been followed

- A pack whose rewriting failed was noted as rid of its expired rows. That [was real, and is fixed](bugs/failed_rewrite_is_noted_as_purged.md).
- Deleting `lock.users` during a query let a writer collect that query's files. That [was real too, and is fixed](bugs/deleted_lease_file_fails_a_query.md).
- Two collectors could share a term only after that file had been deleted. We did not reproduce it, and the same entry says why it can no longer happen.

## Leads that nobody has followed

- `cluster up` stops everything if one disk is foreign or unmounted.
- A cold start beside one flaky and one slow member took up to 100 s.
- A one-column CSV from DuckDB or Polars loses its null rows, and a stored `009` reads as `9` once a later CSV has made its column text.
