# Owners and private spaces

Some 300 astronomers share one cluster. Any reader saw every table, anyone who could ingest could retract from any catalog, and only an operator could drop a saved result.
Rights were checked in three ports, each by itself, and none knew of catalogs.

## Where to check

- **In each port.** Three lists that must agree, and a statement's tables are not known until it is planned.
- **One wrapper round the gateway.** Chosen (`gateway/guarded.rs`). It implements `Service` for one token. The gRPC port and Flight SQL are given only an `Entrance`, and the pages of the HTTP port only the wrapper,
  so they cannot ask in nobody's name. A query is planned on a copy of the state in which hidden tables cannot be found, so SQL needed one changed line.

A search for other ways out found four: the list of names in "there is no catalog", the console's batches of tonight, a receipt's tables when another user sends its key again, and a dropped
table read at an old version after its name had been used again and shared. So grants belong to the catalog and not to its name.
I first passed over a fifth as too remote, and a test then showed it: an old key that is sent again with a faulty `Match` was refused with the columns of such a dropped table. That message is now withheld.

## Keeping it off the night's path

- **Ask the ledger before each batch.** That is exact, and costs a round trip.
- **Claim a new name by an entry of its own.** The write path would not change at all. But a refused first batch would leave the name claimed, and if claims lapsed, a slow sender could commit into another's catalog.
- **Put the author in the commit.** Chosen. The gateway lets a batch in by the state that it has, and the ledger applies the same rule at the commit. A refusal always comes from the latest state.
  So a race for a name has one winner, and an unshare holds at once on every gateway.

A batch now costs one copy of the state's handle, a few look-ups, and its user's name in its entry. It also saves something: the port used to verify the token and read the list of the revoked once for
each right and again for the receipt, and now does that once. None of this was timed. A batch that names another user's private table does ask the ledger.

## Names

- `user_vera.stars`, as in the Gaia archive, needs no quotes in SQL. But a released catalog may have such a name, and would turn private.
- `vera/stars` is taken for a path by `match`, and `vera:stars` already means something in `--match`.
- Plain names that resolve to one's own space first would give one name two meanings, in receipts and in shared notebooks.
- `vera~stars` could name nothing before, and is safe in a shell, a path and an address. Chosen.

## What stays as it was

Programs in which one user creates a catalog and another appends cannot both keep working and be refused. So a token of the old form creates catalogs with no owner, and an upgraded cluster behaves
as before until new tokens are issued. The `curate` right is the old meaning of `ingest`. The audit's guest, who appends to a catalog that others keep dropping, now has that right.

## Renaming

An old version must keep its old names, and digests hash the name, so a table remembers its former names. For a catalog that is not enough: a receipt that matches a batch with its own catalog
names it on both sides, and under two names it would no longer be a self-match. So only saved results are renamed.
