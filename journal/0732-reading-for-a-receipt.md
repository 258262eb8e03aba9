# Whatever is read for a receipt is read in one place

**The problem.** A receipt's large tables, and the objects of a batch that is sent again, are read afterwards. Python checked that they came from the batch's own version and store. The command had its own copy of that code,
without the checks, so `--objects` wrote another batch's rows once the catalog had been dropped and begun again. The gateway made a like mistake: it took the id column from whatever had the name *now*, and panicked on a saved result.

**The rule.** A name and a key are not enough. `Sky::pairs_of` and `Sky::objects_of` in the Rust client give an answer only if it is of the receipt's version, in a store with the receipt's digest. Python, the command and the
benchmark call those, and their own copies are gone. The gateway asks what had the name at the batch's version.

Seeds 645580, 944256 and 944398 of the release's simulation all fail with that very panic, as their backtraces show. Seed 645580 also fails on the new code if the one line is put back. The other two take other paths there, so their passing proves nothing.

Objects outlive their version, so once that has expired they are read at a later one, and a second look-up shows that the key is still this batch's.
I first asked for the receipt's version outright. That gives a dropped catalog's objects from an old version, and the manual says that they go with their catalog. A search of a batch picks its own version anyway, so it is enough to check which it picked.

**A table that was unshared meanwhile** was in neither `matches` nor `unread`. The gateway filters a receipt in four places, and renumbers its tables as it does. The client knows what it asked for, so it adds what is lacking, once, as unread.
That tells the sender nothing that they had not said themselves. Two tests in `test_lost_answers.py` had pinned the silence, by comparing all of `matches` with the one table that was left.
They now also require that the hidden table is listed as unread, and cannot be read. Keeping it out of a loop over `matches` would have spared them, but such a loop is just what the silence misled.

**A lead that was not real.** Entry 0688 suspected that a result saved with `allow_partial` is run anew, and so might differ from its table. Only a statement with several right answers could.
Of nine such candidates, with limits, windows, averages and `DISTINCT ON`, seven are refused with `allow_partial`, and the two that are plain scans gave the saved rows. With nothing missing the saved table is used, and with anything missing the save is refused.

**Tests.** [`test_commands_receipts.py`](../tests/cluster/test_commands_receipts.py), and the last test of [`test_staying_private.py`](../tests/cluster/test_staying_private.py).
