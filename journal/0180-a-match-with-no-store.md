# A match with no store, and a DataFrame's index

**The problem.** The command could match two files with no set-up, but Python needed a folder and a `Sky` first.
And a filtered DataFrame has an index such as 3, 7, 9, while its rows were numbered 0, 1, 2. So `frame.loc[left_id]` picked other stars.

**The store.** `skyweave.match` uses an ordinary embedded store in `TMPDIR`, because a large match must spill somewhere. These were weighed, and not measured:

| option | what is wrong with it |
|---|---|
| one store for each call | a list of a thousand results would hold a thousand runtimes |
| one for each process, removed at exit | a worker of `multiprocessing` ends without running exit handlers, and would leave its folder |
| one that a process's results share, removed with the last of them | chosen. A loop that drops each result before the next call opens a store each time |

`save` is refused there, because what it saved would vanish.

**The index.** Making it the ids would mend `.loc[left_id]`, but would silently break `.iloc[left_id]`, which the released manual promises.
So the ids stay, and the index comes back beside them as `left_index`. `ingest` still leaves an unnamed index out, because a new column would change what a key stands for.

**Storing a result twice.** A result's rows come in another order each time, so a retry of `ingest(name, result, key=...)` was a `Conflict`.
The fingerprint must go on heeding order. The client now sorts such rows by their bytes in Arrow's row format, in runs of 128 MiB that are merged from temporary files.
A batch that an earlier release stored unsorted is still compared in the order in which it comes. The cost of the sort was not measured. `save` does not pay it.
