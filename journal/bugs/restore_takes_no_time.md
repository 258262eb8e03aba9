# `restore --at` took no time

**Found by** an independent tester.

**How it showed.** The manual says that every `--at` takes a time, but this one took only a number.

**Cause.** It chooses a back-up, and so had an argument of its own.

**Fix.** A time chooses the newest back-up that has nothing later.

**Test.** `test_a_back_up_is_chosen_by_a_time` in `tests/backup/test_times_and_tokens.py`.

**Cost.** None.
