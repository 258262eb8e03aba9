# A catalog's objects ran ahead of its batches

**What was wrong.** With `associate=`, the version of a batch already had the objects that later batches of the same group
founded. So `search("d@objects", at=receipt.version)` showed objects that had no detection yet, and a receipt that was matched
with `d@objects` had pairs with them: 15 pairs, where one batch at a time gives 3. No row was lost, every object id was right,
and so were reads of the latest version.

**How it was found.** An independent audit compared a night's answers with a replay of its batches. Twenty calls of `submit`
to an embedded store were enough to show it again. The simulation had missed it because its model copied the design: it too
gave all of a group's new objects one version, before the group's first batch.

**The fix.** The objects that a batch founds take the version just before that batch's own. A batch that founds none takes one
version, as it would alone. A group now makes the same versions, and the same batches of `d@objects`, as its batches would make
one at a time.

A group still has one entry and two log segments. The versions of the two alternate, so a log segment's `Numbering` lists the
versions that its batches skip. Queries and flushes learn a row's version only from `Numbering::version`, so they did not change.
A group is still committed whole or not at all, so no objects are left by a void batch.

There was a second cause. The pairs of a group's receipts are found together, with every other catalog as it is at the group's
last version. That holds for all catalogs but the group's own objects. If any were founded in the midst of the group, each batch
is now matched with them by itself.

**A mistake on the way.** The first attempt let a batch skip only one version. The objects' log segment skips several where some
batches found nothing. The audit's script and 100 seeds of the simulation passed all the same, and only the two new tests failed.
The simulation now also compares each log segment's numbering with the versions of its batches.

**Other options.** Neither of these was built.

- Ending a group at each batch that founds an object needs no change to the ledger. But on new sky nearly every batch founds
  one, and each would pay for its own files and entry.
- Giving a batch and its objects the same version would keep a group's versions consecutive. But it would change the rule that
  every commit makes a version of its own.

**What it costs.** The ledger keeps a record for each batch that founds objects, where it kept one for each group. Receipts
that are matched with `d@objects` often lose the group's short cut. Neither cost has been measured.

**Tests.** `test_a_version_has_only_the_objects_of_the_batches_up_to_it` in `tests/test_objects.py` fails without the fix. The
ledger has a test of the alternating versions, and the simulation now works out each batch's objects and version from its own replay.
