# Damage to five bytes of the ledger's header is believed, and not mended

**This is open.** Nothing is lost. [The check that found it](../0792-the-promises-on-format-13.md#what-is-broken) names the bytes, and the rule that a fix needs.

**Its test** is [`damaged_header_of_a_ledger_is_believed.py`](../../tests/known_issues/damaged_header_of_a_ledger_is_believed.py), which is expected to fail.
