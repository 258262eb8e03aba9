# A revoked token took a back-up from a second server of a store

**Found by** an independent tester.

**How it showed.** Two processes served one store. An admin token that had been revoked through the first took a whole back-up from the second, 25 s later.

**Cause.** A served store does not follow its ledger, and the token was judged by what the server knew before the call.

**Fix.** A served store reads its ledger before it judges a token. Calls that have just read the latest state judge the token by that too, which covers a cluster's gateway that was paused.

**Test.** `test_a_second_server_of_a_store_refuses_a_revoked_token_at_once`, in `tests/web/test_rights_in_use.py`, fails on release 0.6.

**Cost.** A served store reads its ledger once more for each table that a call names.
