# No critical alarm while a cold start waits

**Found by** an independent tester.

**How it showed.** While a cold start waits for a member of the ledger, no gateway gives its metrics, so only a warning fires and no critical alarm.

**Cause.** `Guarded::check_token_again` refuses the page until the ledger has been read, and no rule is about a job that has no target up.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/no_critical_alarm_while_a_cold_start_waits.py` is expected to fail.
