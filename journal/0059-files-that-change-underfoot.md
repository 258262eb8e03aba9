# Files that change underfoot

## A pack that is damaged while it is being read

[0006](0006-segments-and-the-embedded-store.md) maps packs and checks each column after it has been used. That prevents wrong
answers, but only if the process lives to do the check. A new test harmed the packs of two nodes during a match, and nodes died
both ways: when a file was cut short, and when it was overwritten. A read beyond the end of a mapped file, or of a bad sector, raises SIGBUS.
And Arrow trusts the offsets of text without looking at them again. Spilled rows are mapped too. Input files are not.

| design | for | against |
|---|---|---|
| Read everything into a bounded cache of checked buffers | Nothing can change after its check. A warm read needs no checksum | A unit holds every segment that it searches until it is done, and a wide radius searches very many. The kernel can take mapped pages back, but not these. A large load also gathers from all of its spilled runs at once |
| Keep the mapping, and survive the signal | No cost | Damaged offsets still lead anywhere |
| **Survive the signal, and use only plain numbers in place** | Keys and positions cost what they did | A signal handler, and a copy of any text that is read |

We chose the last. The first was not built, because it would trade a rare death for one that a query could cause at will.
It may still pay as a cache in front of the mapping, for checksums are 38% of the visits below.

The handler marks the mapping as failed and puts zeros in its place. The unit runs on to its end, or to a panic, and then fails
its check. The segment counts as damaged, so the node fetches another copy and the steward repairs it. If the error was a passing one,
the next scrub clears the mark. A fault in any other mapping is passed on, because the embedded store lives in other people's programs.

Columns that are not plain numbers are copied, and the copy is checked. A unit keeps about 128 MiB of such copies for reuse. A search for the nearest
used to open the ids of every segment in reach, and now opens them only to break a tie. Spilled text is written in blocks of
16 KiB, so that a few rows can be read without the rest. Uploads are loaded and checked before they are sent on.

### What it costs

These are processor seconds in the embedded store, which runs a node's code. Old and new took turns, six times each on one core, or four times on four cores for the
loads. Each figure is a median, with the range in brackets. The catalogs have 6 and 2 million rows, and every run gave the same
counts. The machine had several times more work than cores, so differences under a fifth mean little.

| job | integer ids, old | new | text ids, old | new |
|---|---|---|---|---|
| 100 visits of 40,000 rows | 1.85 (1.50–2.13) | 1.59 (1.40–1.91) | 3.11 (2.48–3.59) | 3.08 (2.33–3.70) |
| the first full join | 0.24 (0.20–0.28) | 0.23 (0.20–0.29) | 0.32 (0.29–0.42) | 0.33 (0.25–0.40) |
| five more | 0.95 (0.82–1.08) | 0.93 (0.81–1.09) | 1.28 (1.14–1.55) | 1.12 (0.95–1.52) |
| the nearest of each row | 0.27 (0.23–0.33) | 0.28 (0.25–0.31) | 0.35 (0.29–0.40) | 0.32 (0.24–0.44) |
| 200 small fields | 0.16 (0.13–0.29) | 0.17 (0.15–0.23) | 0.43 (0.28–0.56) | 0.48 (0.28–0.57) |
| a load of 45 million rows, which spills | 8.8 (8.6–11.0) | 8.8 (6.9–10.6) | 15.4 (11.6–17.2) | 12.3 (11.8–15.0) |

In earlier rounds, where the new code always ran second, its visits with integer ids were up to 29% slower. The two profiles had the same shape,
and the gap did not return once the order alternated.

We guessed that copying text would cost about as much as the second checksum that it replaces. At first, visits took half as long again,
because Arrow validated the text at every read. Telling `StreamDecoder` to skip that changed nothing, for it ignores the setting when it reads
rows. `FileDecoder` obeys it. Text is now validated once, and each copy is hashed while it is still in the processor's cache.

## The ledger's launcher

Four faults were suspected from reading, and all were real.

- **Any version of etcd was run.** Now only 3.4.23 is. A range would be kinder to systems other than Debian 12, but we write
  etcd's own files, and have run no other version.
- **Any error was taken for damage.** One EIO had a sound disk replaced. Now only a file that is missing, too short or wrong is damage.
  After any other error the member exits and leaves its disk alone. The price is that a disk which has failed for good needs a person.
- **The copy's SHA-256 was dropped,** on the grounds that TLS covers it. It is now checked on the file as written.
- **The old data was deleted first.** A kill at that moment left an empty disk. It is now kept as `etcd.previous`.

The member becomes etcd, so it cannot delete the old data later. Leaving it until the next start would hold on to at least 64 MB of log for good.
So the guard deletes it, as soon as the copy's log holds an entry. That shows that etcd has opened the copy and follows a leader. It is also the
moment from which going back could lose a write. Asking etcd to serve a read would have proved little more, and the guard has no credentials.

A copy that has not served is replaced by the next one, and the old data stays, so nothing piles up. The old data's spare log file is deleted at once,
which makes room for the copy's own.
