# Limits on what arrives

## The problem

The budgets counted rows once a gateway had sorted them, and pieces once it had asked for them. They assumed that one row, one
message and one request are small, and nothing made that so. A few calls by one user could take a gateway past 4 GiB in four ways:

- A column's name or description could be of any length. It was copied for each mention in a statement, each segment and each request.
- A MOC could have any number of ranges, and was copied whole into every request to a node.
- A message could be 1 GiB and a row 256 MiB, and neither was charged while it was on its way in.
- A wide row was written as XML, at up to six times its size, outside any budget. So was the list of all tables.

## Limits first

[The limits](../docs/operating/security.md#hostile-input) are 8 MiB for a row, 32 MiB for a message, 2 MiB for a table's names and descriptions,
and a million ranges for a MOC. I chose to refuse a long description, and not to cut it short, so that nothing is lost without a word.
Names are checked only where a table is first seen, so the catalogs that exist are untouched.

Limits alone were not enough. A gateway takes 512 batches at once, and 512 messages of 8 MiB are still 4 GiB.

## Charging messages

| option | for | against |
|---|---|---|
| Charge each batch once it has been decoded | It needs only the existing accounts | All the calls of a flood have gathered a message by then |
| Set the largest message aside before each read | simple | 32 slow senders would stop every visit |
| Make a call wait for memory | nobody is refused | A call that waits still holds the 8 MiB that HTTP/2 lets it send |
| **Read each message's length as it passes, and refuse at once** | Nothing is gathered that has no room | It looks at gRPC's framing, which is five bytes |

I built only the last. Visits have a stock of their own. It costs them one lock for each message, and rows that go straight to the nodes
never pass it. The price is that one user can send only 21 large tables to one gateway at once. The client tries the other gateways and backs
off, so a bulk load with more parts than that under way at each gateway needs a timeout that allows for the wait.

A slice of a dictionary or of views is written with the whole buffer that it shares. So the client now cuts batches by their
unpacked size, and unpacks such a column itself when its buffer is large.

## What I guessed wrong

- I took the comment "a store keeps no names" at its word. In fact each column of each segment was written with its name and its
  description, which is how one ingest filled 7 GB. They are now left out. Readers never looked at them, so old files read as before.
- I thought that one check of a statement's plan would do. But sixty joins of a table with long names took minutes and 2.4 GiB before there was
  a plan to check. There is now a rougher check of the text as well.
- A search was never cut off at the size of a piece. It answered with a whole segment, which may be 96 MiB. It now hands back halves.
- A segment's size was judged by the mean row of a whole chunk, so wide rows in one cell could make a segment of gigabytes. Texts and
  lists are now measured for each cell.

## What is left

- The stocks add up to more than 4 GiB. One user can fill only half of each, but several users together could fill them all.
- Rows that wait on disk are read through a mapping. Their long texts are let go once they have been copied, but their numbers count as
  resident until the kernel takes the pages back. Five uploads of 550 MB of text at once still take a gateway to 2.3 to 2.6 GiB.
  It was 4.0 GiB while the building of a segment was charged for one copy of its text, and made four.
- A schema that is made by hand can name the same bytes many times, and so decode to as much as 2 GiB before it is checked.
- A node still takes messages of 1 GiB from whoever has the pass.
