# The ledger's log was not folded for hours if garbage was kept long

**Found by** a developer, who looked for ways in which [no gateway would fold the log](../0079-what-a-member-may-be-made-to-hold.md).

**How it showed.** With `--collect-after` of a day, a steward made no checkpoint in its first twelve hours. The members keep all of that log in memory.

**Cause.** The steward looked at the log once in half of that setting, which is about something else.

**Fix.** It looks at least every 30 s, as it does by default. A member still enforces no limit of its own.

**Test.** `the_log_is_folded_promptly_however_long_garbage_is_kept` in `crates/cluster/tests/mishaps/upkeep.rs` fails if the look is put off.

**Cost.** None.
