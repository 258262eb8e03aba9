# A read token could fetch the TAP jobs of its user's admin token

**Found by** an independent tester.

**How it showed.** It listed them and downloaded their results, which had a third user's private rows.

**Cause.** Jobs belong to an account, which tells tokens apart by their catalogs but not by their rights.

**Fix.** A job that an admin token made is shown only to admin tokens. Giving those an account of their own would also have given one user two shares of a gateway.

**Test.** `test_the_job_of_an_admin_token_is_hidden_from_its_users_other_tokens`, in `tests/web/test_rights_in_use.py`, fails on release 0.6.

**Cost.** None.
