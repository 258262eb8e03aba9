# `submit` of a file without a key waited for the gateway

**Found by** an independent tester of the clients.

**How it showed.** With a paused gateway, it returned only after its whole timeout. It also read the file first. This was a regression.

**Cause.** The key was made, and the rows looked for, on the caller's thread.

**Fix.** The outbox does both, for four tables at a time. An interrupted `submit` of such a file carries no key, since it can simply be sent again without one.

**Test.** `test_its_submit_of_a_file_waits_for_no_gateway`, in [`test_narrow_tokens.py`](../../tests/cluster/test_narrow_tokens.py), fails without the fix.

**Cost.** None.

**Independent check.** The finder's script passes, 250 submits with 50 repeats stored each file once, and pending submits were all stored at close, at exit and across a fork.
