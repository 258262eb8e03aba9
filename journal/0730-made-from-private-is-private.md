# What is made from something private is private

**The problem.** Four scripts showed private rows becoming readable by a slip. A match of a private table, saved under a plain name, was public, and stayed so at its old version after a drop.
A closed back-up was restored into an open folder. A file of mode 600 was 644 once an answer had been written over it. And `unshare` reported success on a catalog that everyone could still read.
Each place had made its own decision about who may read. None had asked where the rows came from.

## Tables

| option | verdict |
|---|---|
| Make the saved table private, whatever its name | A name says whether a table is private, and that is why most reads need no look at the ledger |
| Put it in the caller's space without being asked | The next line of the program would not find it |
| Record each table's sources in the ledger | It changes the format, and still cannot see rows that a reader downloads and sends back |
| Refuse in the gateway, as the save runs | My first plan. A result that has been read is saved by sending its rows back, so the gateway sees only an upload |
| **The gateway names a private source when it prepares a question, and the client refuses** | Chosen |

So this guards against a slip, and not against a reader who means to copy. The one check covers searches, matches, groups, statements and results that were read first. Python passes the mark on when a `Result` is
given as a table, to a question or to `ingest`. SQL notes tables where it resolves their names, and not in the finished plan, from which a table may have been optimised away.

"Private" is one question, `is_private` in `ledger/src/sharing.rs`: could a stranger read this table now? That made two more cases right without code of their own. A table that is shared with everyone may be published,
and an old version of a table that has since been renamed into a space may not. Renaming out of a space is the same slip as a save, so it asks the same question. `share` is now the only call that opens anything.

## Unsharing

An unshare is refused if the user could do afterwards what they could before, or if it names someone who has no grant while others do, as a misspelt name does.
A private table that is shared with nobody is hidden already, so unsharing it succeeds. That is what a caller who repeats an unshare after `OutcomeUnknown` usually meets.

I nearly opened a leak here. An unshare that changes nothing still takes a version, which voids a share that ended in doubt and is yet to arrive. A plain refusal would have let that share land.
So the gateway proposes the empty change, and then refuses. The ledger's rules are untouched, and old entries keep their verdicts.

## Files and stores

Output is drafted and renamed, so the draft now takes the old file's owner, group, mode and access lists before it has a row. The mode alone would be wrong twice: with a list, the group's bits are its mask, and a
group that cannot be kept would get another group's rights. Writing in place would keep all that and hard links too, but a failure would then spoil the old file. Following links made it necessary to refuse
pipes and devices, or a link to `/dev/null` would have had root replace that. An export used to remove its empty folder first, so one that failed lost the folder's mode too.

An embedded store's folder is closed when it is restored, and when a server gives it its first private table. Closing every new store was simpler, but would lock out the colleagues of those who keep only public catalogs.
Only the first private table closes it, so an owner who opens it again is obeyed. A store that an earlier release left open is not touched, for its owner may have meant that.

**Tests.** [`test_staying_private.py`](../tests/cluster/test_staying_private.py), [`test_written_files.py`](../tests/files/test_written_files.py) and [`test_closed_stores.py`](../tests/backup/test_closed_stores.py).

**What remains.** A friend may save a shared table in their own space, and share that. A result that was prepared while its table was shared with everyone can be saved publicly after an unshare.
