# The tests that changed between `5487fdfb` and `c2f384a8`

A checker that wrote none of the code, a model, read every change to an existing test in `tests`, in the crates' `tests` folders, in the simulation and in the crates' unit tests.
It read them and did not run the Rust ones.

**No night of the audit, no seed of the simulation and no fault test of a cluster lost a check, or had its limits, timing, workload or seed changed.**
Some unit tests of the client's faults are less strict, and some cases went with the code or the bug that they were written for.

## Tests that are less strict, or are gone

| test | what changed | verdict |
|---|---|---|
| `batches_that_never_end_do_not_stop_their_connection`, in `client/src/window/tests.rs` | Behind four batches that never end, the fifth now leaves after 4 s. It was 1 s. The ninth still leaves after 6 s. | **Less strict.** The limit followed a change of design ([1042](1042-a-flood-that-kept-up.md)), which sharing.md states. The test was not wrong: a slow sender whose gateway stands still now waits 3 s longer for the other lane. |
| Four tests in `client/src/crowd.rs`, of a slow cluster, of a gateway that is silent or starved, of one that stores nothing, and of all being silent | Their helper now says that the gateways are 70% busy, so their first scout leaves after 1.5 s in place of 1.2 s. Every assertion is the same. | **As strict for busy gateways, but idle ones are no longer tried in them.** Two other tests still show that an idle gateway's late batch scouts. The four should run at both loads. |
| `documents/test_kafka.py` | It went with the example that it tested. `tests/kafka` tests the new commands through kills, rivals, restores, a topic that is made again and a retraction. | **Two cases have no successor.** One is a partition that is added to a topic, which the guide lists as not tried. The other is a rival that ends a batch at another offset, which is now met only by chance. The test of kills has 900 alerts in place of 2,700, but it adds transactions and a third consumer. |
| `known_issues/paused_reader_on_a_slow_line_keeps_its_place.py` | It went when its bug was mended. Unit tests replay the TCP windows that were seen. | **Nothing now tries a paused reader on a real slow line.** The script passed once after the fix ([1041](1041-a-closing-window.md)). |

## Fault tests that are as strict

| test | what changed | why it is as strict |
|---|---|---|
| `a_stall_does_not_leave_live_batches_in_a_backlog_that_is_slow` | The stall lasts 6 s in place of 2.5 s. | A short stall no longer makes a backlog. The batches must be live again by the same time, and a new test covers a stall of 4 s. |
| `a_flush_that_visits_starve_goes_on_but_stops_giving_way_for_a_while` | Its steps moved into a helper. | It has the same times and the same expected values. |
| The tests of lost answers and drops in `client/src/sending.rs` | A call has one more argument. | Nothing else changed. |
| `known_issues/new_id_repeats_a_distant_seed.py` | It went when its bug was mended. | `test_survey_objects.py` has its case, and `cluster/test_objects.py` adds a gateway that lags. |
| `cluster/test_new_secrets.py`, `cluster/test_stopping_calls.py` and `cluster/test_metrics.py` | They gained assertions or a call. | None was removed. |
| `launcher/tests/ledger_members/returning.rs` | A comment changed. | The code is the same. |
| The simulation | It expands compressed entries before it checks them, and has a new world in which gateways turn patches away. | The old worlds draw the same dice and have the same checkers. Changes to the product have reshuffled what each seed meets. |

## Other tests that follow a change of design

- The tests in `client/src/detours.rs` and `gateway/src/write/relief.rs` were written anew, because a gateway now refuses a patch instead of naming another in a receipt. They still show that users decide nothing for each other, that the last patch stays, and that a patch comes back.
- Three tests follow a constant. The ledger remembers 4,096 foundings in place of 1,024, and four times the cells of its latest logs. The leader's longest round is 25 ms in place of 10.
- The golden checkpoint has other bytes, because it holds the ids that are in use. Its format is not released, and the golden entries are the same.
- `gateway/tests/imports.rs` lets receipts import the sorting module. That loosens a rule of layering, and makes no cycle.
- The alarm for stand-ins is tested with the counters of missed copies that it now reads. It no longer fires for a few stand-ins, and a new test says so.
- The console's tests wait until a dropped catalog has left the overview.

## A fault test that was wrong

The night of changes failed once, on `d140e7b2`, with "nobody had retracted what it replaces". The refusal that it objected to was true.
The batch `visit-24` had been committed by an attempt that timed out. Its rival `visit-23` was refused, with a message that named it, 2 ms before `visit-24` was sent again and acknowledged.
The checker looked only at when the acknowledged attempt began.

It now also counts an attempt that ended in `OutcomeUnknown`, if that batch was later acknowledged. The saved record then passes.
It still fails if that attempt is made to begin after the refusal, to end in `Unavailable`, or to be of a batch that was never stored.
The author of this page wrote that change, so **it needs a second reader**.

## The earlier checker's rule for density

[0991](0991-the-promises-with-changing-rows.md) gave an earlier checker a new rule for the density of a sparse catalog, which nobody had read. **It follows motion.md.**

- It applies under 16 rows, and not to a pixel that is partly covered or has a few rows close together.
- It takes larger pixels until one has 16 rows, or until any of those taken so far has a binomial chance under 1/40 on either side. It counts one row less for the candidate, and at least 1 in the end.
- With a `where` on the right rows it stops at order 5.

The change also makes the checker accept only one reading where it had accepted two, for lone stars and for clusters. That is stricter, and the manual states each of the three points that it kept.
No tolerance changed. The rule and the product come from one description, so their agreement does not show that the rule is a good estimate.
