# The HTTP port, cone search and xMatch

The port had one page, `/metrics`. It now had to serve queries to other people's clients, which we cannot change. So I
read what pyvo 1.10, astroquery 0.4.12 and STILTS 3.4.7 send and accept, and then tried them.

## A failure in mid-stream

An answer is streamed, so its status has gone out long before a node can fail. DALI's way is to end the table and add
`QUERY_STATUS` as `ERROR`. I built that for a trial, and cancelled a query after 100 kB of its answer:

| client | with the flag after the table | broken off |
|---|---|---|
| pyvo's cone search | took the short table as whole | an error |
| STILTS `cone` | took it as whole | an error |
| astroquery's xMatch | took it as whole | an error |
| STILTS `cdsskymatch` | an error | an error |

So cone search and xMatch break off. By its source pyvo would heed an `INFO` called `Error` there, but astroquery reads none.
The cost is the reason, which only the log has. To keep it where that is cheap, the first 64 KiB are held back, and a
failure within them is an ordinary refusal.

HTTP/1.0 has no last chunk, so a CSV that was merely closed looked whole. A broken body now ends in a reset.

There is no default `MAXREC`, for neither Python client looks for `OVERFLOW`. A limit that the user had not asked for
would be a short table that looks whole.

## Tokens

I expected HTTP Basic to do for every client. It does for `stilts cone`. But `cdsskymatch` streams its upload, and Java
then answers a challenge with "cannot retry due to server authentication, in streaming mode". All that it can be given is
an address. A parameter would do for it, but other clients add to the path that they are given. So every page is also
under `/token/TOKEN`. That puts tokens in logs, and so is only the third way in the documents.

## Uploads

A body is held in memory, within a stock that users share, and is decoded a batch at a time as the gateway takes it. The
reader of CSV files starts more threads than there are cores, with 256 MiB among them, which a server cannot allow each
request. So uploads have a reader on one thread, made of the same parts.

An upload's columns are renamed on the way in. Otherwise one called `name` or `source` would be taken for its ids, and
a blank there would be refused. Rows with no position are left out, where `sky.match` refuses them: they have no pairs,
and a table with a few blanks is the usual thing to send.

## Figures

From `skyweave serve` on a catalog of 10 million rows in memory, on a busy machine.

| | over HTTP | over Flight |
|---|--:|--:|
| a cone of 0.2 degrees, median of 200 | 2.4 ms | 2.0 ms |
| a million rows matched at 1", all columns back | 1.1 to 1.5 s | 0.1 s |

That upload was 63 MB of CSV, and its answer 212 MB of VOTable. As CSV or JSON it took 1.0 to 1.1 s. One thread
prints an answer. Each request finds its catalog's columns by listing all the catalogs, which I did not time on a large store.
