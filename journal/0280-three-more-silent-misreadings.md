# Three silent wrong answers that had been left without a fix

[0183](0183-positions-in-other-forms.md) and [0184](0184-four-silent-misreadings.md) each ended with a case that was still wrong.

## A column that is half words

With `9.5`, `100.5`, `sat` and `sat`, a column of a CSV is text. We guessed that `g > 20` then compared characters. It does not, on 9d90355 or now:
beside a number, text is cast, and a word is an error. The silent cases were `g < r`, `g > '20'`, `max(g)` and `ORDER BY g`.

| option | what is wrong with it |
|---|---|
| refuse the file, as for a column of mostly numbers | A column of notes with one `3.5` could not even be stored or copied to an answer |
| refuse when two compared texts both read as numbers | Text ids such as `007` are promised to sort by their characters, and the test would cost time on every row |
| mark the column, and refuse to order a marked one (chosen) | A catalog keeps only its first batch's marks, and a file that declares the column as text has none. Both are stated limits |

The mark is a key in the column's metadata, so it goes through uploads, catalogs and subqueries without new plumbing. One function checks conditions and statements.
The reader used to stop counting after a lead of 1,000 words, and would have missed a sparse column. It now goes on looking for a first number.

## `#12` under a column of numbers

It was dropped as a row that had been commented out. But astropy, pandas and 9d90355 all read it as a row of a CSV, and a name such as `#A12` surely is one.
Nothing in the file can tell, so a CSV or TSV with such a line is refused. `# 12` is still a comment. So is `#12` where the types are declared, and between spaces,
where commenting a row out is an everyday act and NumPy agrees.

## The only pair that looks like a position

A list of words that mean something else can never be complete: `RA_PNT`, `brick_ra` and `host.ra` were all taken. So the list is turned round.
Every other word of the name must be known to mean the row's own position, unless a UCD says so, and a description of a field's centre overrules the name.
An incomplete list now costs a refusal that offers the columns, and not a wrong match. 9d90355 refused all such names, so nothing that was released breaks.
A table whose plain `ra` and `dec` are a field's centre is still matched by them. That is right for a list of exposures, and nothing can tell the two apart.
