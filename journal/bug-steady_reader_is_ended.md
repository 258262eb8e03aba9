# A slow but steady reader is ended as if it were idle

**This bug is open.** No fix has been tried yet. It breaks P26, P82 and P107 of [the promises](../docs/promises.md).

**How it shows.** The script `steady_reader_is_ended` showed it. A reader took four or six batches in each
`--end-idle-after`, and still got `Unavailable` for having kept the gateway waiting. With the default of 600 s, that is
a reader who spends 100 to 150 s on each batch.

**The likely cause.** The gateway learns that its reader is alive only when HTTP/2's window opens again, and that takes
several batches.

**Until it is fixed.** Write the answer to a file first, or raise `--end-idle-after`.

**Its test** is [`steady_reader_is_ended.py`](../tests/known_issues/steady_reader_is_ended.py), which is expected to fail.
