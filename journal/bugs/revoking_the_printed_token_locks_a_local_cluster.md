# Revoking the printed token locked a local cluster for good

**Found by** an independent tester.

**How it showed.** Even after new secrets, `cluster status` printed a token that was revoked already.

**Cause.** That token had no salt, so its id was the same under all keys.

**Fix.** Its salt now comes from the key, so it is still the same each time until the secrets are replaced.

**Test.** `test_new_secrets_give_a_server_a_token_that_is_not_revoked`, in `tests/web/test_rights_in_use.py`, fails on release 0.6.

**Cost.** None.
