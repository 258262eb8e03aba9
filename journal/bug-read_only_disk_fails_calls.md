# One read-only disk fails calls that other machines could answer

**This bug is open.** No fix has been tried yet. It breaks P22 and P60 of [the promises](../docs/promises.md).

**How it shows.** The script `read_only_disk_fails_calls` showed it. A file system often turns read-only after a disk
error. With one such node among ten, every large save and every wide match failed with `Denied`. With one such gateway
among three, a third of the large uploads did. A gateway whose folder had been deleted gave `InvalidInput`. `health`
said that the cluster was healthy. No answer was wrong, and nothing was lost.

**The likely cause.** The `error` crate turns the system's refusal into `Denied`, which suits a file that the user
named. That error is final, so no other machine is asked. A failure of a server's own disk should be `Unavailable`.

**Until it is fixed.** Stop the process whose disk has failed. Calls then go to the others.

**Its test** is [`read_only_disk_fails_calls.py`](../tests/known_issues/read_only_disk_fails_calls.py), which is expected to fail.
