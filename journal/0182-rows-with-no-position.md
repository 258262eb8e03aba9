# Rows with no position

**The problem.** One row with an empty position, or −999 for one, made a whole file an error. The message said to leave the row out,
but `where` could not, because a gateway checks positions before any node filters.

| option | what is wrong with it |
|---|---|
| skip such rows by default | a wrong column or unit would give a short answer with no error |
| filter on the gateway before it checks | every condition would be run twice on every row, and the gateway would have to number rows that it drops |
| let the client try the conditions on the bad rows alone | chosen. It costs one pass over the positions, and no condition is compiled unless a row is bad |

A bad row is left out only if the conditions fail it on every side that its table is on. Any other is still an error, with its own line.

`skip_invalid` leaves all such rows out, and is off by default. It reads the positions once beforehand, so that a lazy result can give the count at once.

**The trap.** A table with no ids has its rows numbered on the gateway. With rows left out, those numbers would point at other rows.
So the client settles the ids first, and adds the numbers as a column before it drops anything.

`null` acts twice in a CSV. It blanks the text before types are guessed, so that `n.d.` does not make a column text. It then compares numbers in the column's own type,
so that `-999` finds `-999.00`, and `99.9` finds the nearest 32-bit float.
