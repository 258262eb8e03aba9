# A period is a bare count over HTTP

**This is open.** It has not been fixed yet.

**Found by** the developer who mended [the same bug in written files](bug-times_are_changed_on_their_way.md).

**How it shows.** TAP gives the month of June 2024 as 653.

**Cause.** The web services have their own encoders, which do not turn a period into its date.

**Test.** [`period_over_http_is_a_count.py`](../tests/known_issues/period_over_http_is_a_count.py), which is expected to fail.
