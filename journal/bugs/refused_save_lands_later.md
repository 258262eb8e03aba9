# A save that was settled as `Denied` made its table later

**Found by** an independent tester of the core.

**How it showed.** A save was held up and ended in doubt. Saving again was `Denied` for lack of room. Once there was room, the first request landed.

**Cause.** The second call's refusal voided no attempt of the first.

**Fix.** [Earlier saves in doubt are closed](saved_table_is_told_it_was_not.md) before a later one is refused, whatever the refusal. The tester's script passes.

**Test.** `test_saving_again_settles_a_doubt_though_the_source_is_hidden_by_then`, in `tests/cluster/test_lost_answers.py`, takes the same path with `NotFound`.

**Cost.** That of settling.
