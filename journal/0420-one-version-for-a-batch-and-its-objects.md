# One version for a batch and its objects

A batch that founded objects made two versions, and [the first had the objects without their detections](bugs/objects_come_a_version_early.md).

## What stood in the way

It had been thought that the numbering of commits was the obstacle. That part was easy: the ledger commits the batch, and then adds the objects to the version that it has just made.
They no longer pass through the checks of a commit, none of which could refuse them.

The real obstacle was that entries named a catalog by the version that created it. A first batch creates two catalogs, its own and that of its objects, and they would have had one name.

| option | why it was taken or not |
|---|---|
| Hide the objects' version from readers | A batch would still use two numbers, and every reader of a version would need the rule. |
| Let only a first batch take two versions | It would break the promise once for each catalog. |
| Keep the objects inside their catalog | Flushes, merges, repair, key files and back-ups would all have to learn of a second layout. |
| Store a counter of ids in the ledger | Entries of released commits name catalogs by version, so every one would need converting. |
| **Derive an id from the version, with one bit set for the objects** | The stored bytes of every other catalog stay as they are. |

Only the last was built. The id has a type of its own, `OwnerId`, so the compiler refuses a version where a catalog is meant.

One thing would have broken silently. A group finds its batches' pairs together, except with objects that were founded in its midst, and it recognised
that case by gaps between its versions. There are no such gaps now, so the gateway looks at which batches founded objects.

## A second bug on the way

A store that had dropped and forgotten a catalog with objects was refused by its own place for back-ups, as "another store or cluster".
The comparison of histories looked for a drop of `night@objects`, but the ledger notes only that of `night`. It now looks under that name.

## Tests

Three tests in `tests/test_objects.py` were seen to fail before these fixes. They cover small and large batches, retraction, `replaces`, `follow`, back-up and restore.
The simulation had copied the extra version into its model, which is why it never saw the bug. Its model now gives each batch one version.
It checks that no change makes two, and counts the ledger's objects in a batch's version and in the one before.
With the objects put one version early on purpose, 6 seeds of 6 failed. Without that, 100 seeds with objects passed.
So did one of the audit's survey nights, on seed 4201, with 14,576 calls and 9 faults.
