# An astropy table with a NaN is a `Conflict` when it is sent again after the upgrade

**This bug is open.** `tests/known_issues/astropy_repeat_conflicts_after_the_upgrade.py` shows it.

**How it showed.** Commit 5aa71dc stored an astropy table that had a NaN and an empty string. This build was sent the same table with the same key, and said
that the key "was used with other data". Nothing is lost or stored twice, unless the sender takes the message's advice and chooses a new key.

**Cause.** [Those values are now null](bug-nan_differs_between_table_and_file.md) in such a table, so its fingerprint has changed.
The client makes them null, and a gateway cannot tell them from values that were masked.

**What was considered.** None of these was built.

- **Hash the stored rows with their blanks as nulls,** much as [for null structures](bug-null_structure_is_a_false_conflict.md). Then a batch with a null
  would be acknowledged as a repeat of another with a NaN. A false acknowledgement is worse than a false refusal.
- **After a `Conflict`, have the client send the table again as the old build did.** If the catalog were dropped in between, that would store the NaN as a number.
- **Do so with a request that can only ask for a repeat, and never stores.** That is sound, and is the fix left to try. It needs a new request, and a second way to read each table.

**Meanwhile,** settle every `OutcomeUnknown` [before upgrading](../docs/operations.md#upgrading). Afterwards, `receipt` says whether the key was committed.
And `dict(table.columns)` is read as the old build read the table: sent with the key, it got the first receipt from a store that 5aa71dc had written.
