# A running maximum of a chosen declared time is refused

**This is open.** No answer is wrong. **Found by** an independent tester of the clients.

**How it shows.** `max(x) OVER (ORDER BY x)` fails with a dump of the plan, if `x` is a `CASE` over a VOTable's text of times. Of 1,440 random statements over such times, the six that failed had this form.

**Cause.** It is a regression from [sorting declared times as times](0660-declared-times-stay-text.md), and has not been traced. DataFusion does not see that its sort gives the order that the window needs.
That fix stays, for without it such a window silently sorts by the letters.

**Test.** [`running_max_of_a_chosen_declared_time_is_refused.py`](../tests/known_issues/running_max_of_a_chosen_declared_time_is_refused.py), which is expected to fail.
