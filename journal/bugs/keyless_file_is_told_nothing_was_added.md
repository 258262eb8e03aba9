# A file without a key was told that nothing was added, though it had committed

**Found by** an independent tester of the clients.

**How it showed.** Its answer was lost, and somebody retracted it before the next attempt. Python raised `Conflict`, though the batch had been stored and its `replaces` had taken effect.

**Cause.** [Our fix for reruns](python_rerun_doubles_every_row.md) took every retracted receipt for that of an earlier call.

**Fix.** The key is made together with a version. Only a receipt that is no later than that is an earlier call's.

**Test.** `test_a_file_without_a_key_gets_its_receipt_though_it_is_retracted_by_then`, in [`test_lost_answers.py`](../../tests/cluster/test_lost_answers.py).

**Cost.** None.
