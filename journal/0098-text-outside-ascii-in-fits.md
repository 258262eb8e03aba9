# Text outside ASCII in FITS

## The problem

We wrote text to FITS as UTF-8, though the standard allows only ASCII. astropy reads that, so our tests passed. STILTS garbles it without a word.

## What was tried

`Ångström é` was put in a FITS column in two encodings, and read by astropy 8.0.3 and STILTS 3.4.7.

| bytes | astropy's `Table.read` | STILTS |
|---|---|---|
| UTF-8 | right | two replacement characters for each letter |
| Latin-1 | a replacement character for each letter | the same |

We had guessed that STILTS reads Latin-1, as it does in a VOTable's `char`. In FITS it replaces every byte above 127, so no encoding serves both.
Respelling `π` as `pi` or `?` would change a value, and could make two ids the same.

## The choice

Such text is refused, as astropy's own writer refuses it. The message names the column and a value, and points to VOTable, which both programs read rightly.
The check is in the survey that the writer already makes, before anything is written. FITS files that have such text are still read.

The test is `test_text_outside_ascii_is_refused_by_fits_and_kept_by_a_votable`, in `tests/files/test_formats.py`.

## Independent check

Such text was put in plain, large and dictionary strings, in a list, in a structure, in a name and in the last of 200,001 rows, and written plain and gzipped. Each was refused. A value that had been sliced away or made null did not stop the writing. Nothing was found.
