# A token that had lost a character was said to be revoked

**Found by** an independent tester.

**How it showed.** `token revoke` reported success, and the real token went on working.

**Cause.** The command hashed the text, and sent only that id.

**Fix.** It first asks a gateway whether its keys signed that token. I first meant to try the token on an ordinary call, but only the words of the refusal would tell a damaged token from one that is revoked already.

**Test.** `test_a_token_that_was_pasted_wrongly_is_not_said_to_be_revoked`, in `tests/web/test_rights_in_use.py`, fails on release 0.6.

**Cost.** A new request. A gateway of release 0.6 cannot answer it, and then revokes the id unchecked, as before.
