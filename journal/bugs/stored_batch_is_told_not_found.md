# An ingest that stored its batch raised `NotFound`

**Found by** an independent tester of the clients.

**How it showed.** A batch committed and its answer was lost. A private table that it was matched with was then dropped or unshared. The next attempt got `NotFound`, so the sender stored the rows again. The other way round, a held attempt landed after its caller had been told `NotFound`.

**Cause.** The client forgot every doubt on any `NotFound`, and so it did for a retraction. But the guard gives that error from today's grants, without a look at the call.

**Fix.** Before a refusal ends a call that is in doubt, [the call is settled by the ledger](../0520-settling-a-call.md). A gateway that refuses an attempt looks for the call first, and gives the receipt if it finds it. That receipt leaves out the tables which are hidden by then.

**Test.** `test_a_caller_is_told_just_what_its_call_did`, in `tests/cluster/test_lost_answers.py`, loses or holds each of eight kinds of write while others drop, reload, rename or unshare its table. It compares what the caller was told with the versions that were made.

**Cost.** A call that meets both a fault and a refusal takes one more entry. The protocol and the ledger's format have changed.

**Independent check.** A tester lost the answer to, or held up, a batch with replaces, a batch with associate and the last part of a load, while the shared table was unshared or made anew. In all twelve cases the caller was told exactly the versions that its call made.
