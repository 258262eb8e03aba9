# The pairs of a very large receipt cannot always be read afterwards

**This bug is open.** No fix has been tried yet. It breaks P10, P32 and P108 of [the promises](../docs/promises.md).

**How it shows.** The script `unread_pairs_cannot_be_read` showed it. A receipt had 13 million pairs, which are too many
to come with it. Reading `receipt.matches` after the store's `with` block raised `OutcomeUnknown`, though results that
are already made should go on working. When the same key was sent again with a catalog that had been created later,
reading that catalog's pairs raised too. A small receipt gives no pairs for such a catalog.

**The likely cause.** `Sky._receipt`, in `python/skyweave/sky.py`, asks a new question when the pairs are first wanted.
A closed store refuses any new question, and a match refuses a catalog that did not exist at the batch's version.

**Until it is fixed.** Read the pairs before you close the store, or open it again and use `sky.match(..., batch=key)`.

**Its test** is [`unread_pairs_cannot_be_read.py`](../tests/known_issues/unread_pairs_cannot_be_read.py), which is expected to fail.
