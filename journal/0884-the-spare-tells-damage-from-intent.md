# The spare tells damage from intent

[Two refusals](0792-the-promises-on-format-13.md#what-is-broken) of an embedded store were left because each is also a guard. A header that gives another format may be a later release's, and a file that has gone may belong to a store that is being replaced.

One question settles both: **can the spare be loaded?** It can only if it is of this format, and if the store's segments show that it has every entry that anyone has heard of.

- A later release with another format writes a spare that this one cannot read, so its header is believed. If it had left our spare, that would lack its entries, and the segments would say so. The old file is kept in any case.
- A store that was deleted or replaced has lost its folder of segments too. A ledger that a person has put in the place of ours is there, and is refused as before. Only a name with nothing under it is filled again.

We first thought of teaching the open connection to make a file. It is simpler to do what a second process would: open the path anew and mend it. The new file bears the stamp by which every process follows a mended ledger, our own included.
A read makes no file, because something may be about to be moved into that place. It is answered from the spare.

Byte 18 is not ours. SQLite takes the file for read-only if it is over 2, so we look at that byte only once SQLite has said so, and a file that really is read-only is left alone.
