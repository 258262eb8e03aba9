# A save that made its table said that it had not

**Found by** an independent tester of the clients.

**How it showed.** A save committed and its answer was lost. If the table was then renamed, `save` raised `Unavailable`. If its source was unshared, saving again raised `NotFound`.

**Cause.** The ledger looked for the table by its present name, and the guard checked the sources before anyone asked whether the table was saved.

**Fix.** A save carries a call's number, and [the call is settled by the ledger](../0520-settling-a-call.md). A refusal of the sources gives way to a table that has been saved. Before a second save is refused, the earlier ones that ended in doubt are settled too, so that none lands afterwards.

**Test.** The cases of `save` in `tests/cluster/test_lost_answers.py`, and `test_saving_again_settles_a_doubt_though_the_source_is_hidden_by_then`.

**Cost.** That of settling.

**Independent check.** A tester lost the answer to, or held up, the save of an SQL join while its source was unshared or made anew and another table was renamed to its name. The caller got the version when the table was made, and NotFound only when it was not.
