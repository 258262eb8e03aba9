# A batch's new objects can be read one version before the batch

**This is fixed.** [0420](../0420-one-version-for-a-batch-and-its-objects.md) says how. What follows was written while it was open.

A batch that founds objects makes two versions in one entry of the ledger. The first has the objects, and the second has the detections.
The first is never the latest version, and no receipt has it. But whoever asks for it by number, as `at=receipt.version - 1` does, sees objects that have no detection.
So comparing that version with the receipt's shows no new objects. A script shows it with no fault.

[The previous check](../0295-the-check-of-objects-and-owners.md) knew of this and let it pass as the design. No page for users says so, though, and P41 promises one version for each batch.
The audit's checker expects that too, and so [a night of the last check](../0380-the-last-check.md) failed when its reader drew such a version.
The two nights of the survey can fail in this way until it is fixed. Only `make audit` plays them.

The fix is to give a batch and its objects the same version. That changes how the ledger numbers commits, and it has not been tried.
The checker could have been taught to accept the extra version, but that would soften the promise, so it is unchanged.
