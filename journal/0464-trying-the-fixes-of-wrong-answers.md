# Trying the fixes of wrong answers that nobody else had tried

Most of those fixes end with an independent check. Four did not, or had a part left out. Someone who wrote none of them tried those.

## A header that starts with `#`

Twelve tables of three rows were written in 128 ways each, with other marks, separators, line ends and comments. **In 256 of the 1,536 files the first row was lost.**
It had a limit such as `<0.1`, or a word such as `sat`, in a column of numbers. [The fix](bugs/commented_header_looks_like_a_comment.md) took any word above numbers for proof of a header.

| option | verdict |
|---|---|
| never take a word above numbers for proof | It refuses every single column under a comment, and every two under a sentence with a comma |
| only stop taking a limit for a word | It leaves `sat` |
| **do that, and let a comment that is a list of names outweigh a word** | Chosen. A list has several fields, and is neither units nor a sentence |

Now 1,408 of the files are refused with the remedy, 128 are read rightly, and none wrongly. A word is still believed in a single column, which the manual says, or under a header that reads like a sentence, as `# star name, V` does.
The test is `test_a_word_or_a_limit_among_numbers_does_not_make_the_first_row_a_header`.

One more table was saved in 63 ways, as people and spreadsheets do. None gave a wrong pair. Twelve were refused, among them one with CR alone at its lines' ends.

## The others held

- **[A column takes its first unit](bugs/column_without_a_unit_takes_any.md).** Nine series of units were sent in eight ways, to an embedded store and to a cluster: as tables, in four formats, in races, and with a retraction between. No column took two units.
- **[Receipts](0100-receipts-that-said-what-was-not-so.md), on a cluster.** Eight commands raced to load the same rows with no key, in four formats and orders, and the rows were stored once. Ten resends of a retracted batch each said so or failed, and stored nothing. A later catalog was `NotFound`. Each was tried with 5 rows and with 5,000.
- **[The console's Download and count](bugs/console_runs_another_match.md),** in Chromium. Download gave exactly the pairs of the match that was run, after an edit that was undone, the same radius in other units, a new batch and a retraction. Sixteen counts, read while some 650 versions were made, were each that of the version beside it.
