# A share whose answer was lost undid a later unshare

**Fixed.** It could show a private table to a user from whom it had been withdrawn. A reviewer suspected it, and [a test](../../tests/cluster/test_ownership.py) that drops the answer confirmed it.

**Cause.** The ledger rightly refused the second attempt as outdated, because the grants had changed since its version. The client took that as proof that no attempt had landed, and asked afresh.
But the first had landed and been undone, so one call shared the table twice. Transfers and quotas took the same path.

**Fix.** The client asks afresh only if every earlier attempt was refused. Otherwise the call raises `OutcomeUnknown`.
The ledger could instead remember each call, and answer it exactly. That needs a list with a bound of its own, for a case that takes both a lost or late answer and a rival change.
