# A result that has been saved is read from its table

**The problem.** A result [keeps its first reading](0650-a-large-result-reads-the-same-twice.md). The rows of a save that comes first never reach the client, so [a later reading differed](bugs/result_differs_from_its_earlier_save.md).

| option | verdict |
|---|---|
| Read first, and upload | A large aggregate runs twice, or all its rows cross the link twice |
| Have the gateway send the rows along | A save over a slow link takes minutes, and one whose answer was lost brings none |
| Refuse a reading that differs from the saved table | It refuses most readings of a saved `avg`, for its last bits |
| The client reads the saved table, and sorts it again | The keys of an `ORDER BY` need not be among the columns |
| **The gateway reads the saved table, segment by segment** | Chosen |

The rows of a sorted statement pass through the gateway in their order, so only the order of the segments was lost. Each now has its number in the last bits of its point, which outlasts a restore as its id does not.
A result that may have been saved sends its key with each run. If the statement may vary, the gateway looks for a table with that key, and so finds one that has been renamed or dropped, or whose save ended in doubt.
Counts, partitions and second saves take the same way. A user who may no longer read the table gets a new run.

**Cost.** Such a reading asks the ledger once more, and passes whole segments of about 4 MiB through the gateway, two at a time. It computes nothing.
