# A file without a key could not replace its own batch

**Found by** a developer, who read the fix for [reruns](../0571-reruns-without-a-key.md).

**How it showed.** A file was sent again with `replaces` and no key, as one does to mend a unit. It was a `Conflict`, and so was going back to a file that had been replaced. Python took both in `5727d02d`.

**Cause.** Its key was made from its rows alone, so it was the key that it replaced. The gateway also counted the replaced batch's rows as a repeat.

**Fix.** The key of a batch that replaces others also has a hash of their keys, and the gateway leaves those batches out. The same call twice still has one key, and so is stored once.

**Test.** `test_a_file_may_replace_its_own_batch_but_only_once`, in [`test_reruns_in_python.py`](../../tests/test_reruns_in_python.py), fails without the fix.

**Cost.** None.
