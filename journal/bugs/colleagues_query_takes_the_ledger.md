# A colleague's query took the ledger from a store's owner

**Found by** an independent tester of [the fix for linked copies](reading_a_linked_copy_ruins_the_store.md), which had caused it.

**How it showed.** A store with a hard-linked snapshot was shared through a group that its owner was not in. After one query by a colleague, the owner could not open it.

**Cause.** Any opening replaced the linked ledger and locks with copies, and only root can give a copy away.

**Fix.** A visitor who is not root leaves those files linked, and does not tidy. Only a write of theirs parts the ledger.

**Test.** `test_a_colleagues_query_takes_no_file_from_the_owner_of_a_store_with_a_snapshot`, in `tests/embedded/test_copies.py`.

**Cost.** None. After a colleague's write the ledger is theirs, as that batch's packs are, so the owner of a store that others write to must be in its group.
