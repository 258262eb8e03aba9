# Reading the files that archives and tools hand out

**The problem.** IPAC and CDS tables, SExtractor's catalogs, FITS_LDAC and the ASCII tables of FITS were all refused, and so was any file whose name did not give its format.
A flaw in a column that a match never reads stopped it too.

**Why not astropy.** The command has no Python, and astropy holds a whole table in memory. No Rust library for these formats was known to us, and none was searched for at length.

**What was built.**
- IPAC, CDS and FITS ASCII differ only in their headers. Each header becomes a list of `Span`s, and one decoder cuts the lines. It shares CSV's parsing of values.
- SExtractor's and NumPy's tables are not of fixed width, for a long value pushes the others aside. They are CSV with spaces, whose names come from the comments.
- Spaces divide a file only if the names show a position, or a row has two numbers. Otherwise `star name` above `HD 1` would become two columns.
- The first bytes give the format and show gzip. An upload is never unpacked, because its size is what bounds it.
- A FITS file's leading table is passed over only if it could not hold a position: it has no such names, and fewer than two columns of floats.
  "The first table with a usual position" was rejected, because sources in `x` and `y` followed by a table of pointings would silently give the pointings.
- Bytes that are not UTF-8 are replaced one for one, so that offsets hold, and are refused only in a column that is read. No encoding is guessed.
- A value that runs under a bar of an IPAC table is refused. Cut to its place, it could lose its minus sign.

**Wrong guesses.** A last line that is short and has no line break was taken for a cut file, until one of astropy's samples had such a line. Now only a cut number or a lost column counts.
A test of sexagesimal parts then failed because astropy 8.0.3 itself writes a declination of −0.5° as `+00 30` in a machine-readable table.

**Speed.** See the table under "Reading files" in [bench/README.md](../bench/README.md).

**Not done.** A title above the header, decimal commas and lines that end in CR alone are refused with their cause. So is a text file of VizieR's with several tables.
A statement reads every column of its tables, so a flawed column stops it even if it is not named.
