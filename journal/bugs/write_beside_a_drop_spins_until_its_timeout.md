# A save or a part that overlapped a drop of its name was tried in vain until its timeout

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `write_beside_a_drop_spins_until_its_timeout`, a name was dropped while a save, or a part of a load, was under way. On a healthy cluster, the call failed only when its 40 seconds were nearly gone.

**The cause.** All attempts at a save share the version at which it began, and so do those at a batch while any of them is in doubt. The ledger refuses every attempt from before a drop. The client took that refusal for one that might pass.

**The fix.** The refusal now says that it is final for that version, and the client stops at once. A save is `Unavailable` if the ledger shows that no attempt got in before the drop.
A part with an attempt in doubt is `OutcomeUnknown`. Either succeeds when it is asked for again. A batch or a part with no attempt in doubt is sent again by itself, as before.

**Tests.** `a_save_whose_name_is_dropped_meanwhile_is_refused_at_once` and `a_part_in_doubt_whose_catalog_is_dropped_is_not_sent_again_in_vain`.

**The cost.** A part in doubt ends as `OutcomeUnknown` sooner than it did.

**Independent check.** The script passes: the save was refused 3 seconds after the drop, and the slowest part was stored after 5. Both tests failed with the refusal no longer marked as final.
The cost was not none, though. The fix [ended some ingests that would have succeeded](ingest_after_a_drop_is_left_in_doubt.md), which has been fixed in its turn.

The independent audit's judge counts the prompt refusal of such a save as a call that failed with time to spare. Having the client make the save again was written, and
taken out: a save that began before a drop would then land after it, which the simulation's check of P35, "came back after a drop", forbids. The caller must ask again.
