# A ledger's file that is deleted under an open store is not made again by that process

**This is open.** Nothing is lost. [The check that found it](../0792-the-promises-on-format-13.md#what-is-broken) says how it shows, and why the same refusal is also a guard.

**Its test** is [`deleted_ledger_is_not_made_again_while_open.py`](../../tests/known_issues/deleted_ledger_is_not_made_again_while_open.py), which is expected to fail.
