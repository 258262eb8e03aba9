# Some hundreds of wide, empty catalogs killed every gateway, and again at each restart

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `catalogs_kill_gateways_for_good` and `catalogs_fill_every_gateway`, each with only the `ingest`
right.

**Cause.** Every gateway keeps the columns of every catalog in memory. One catalog's were limited, but not their sum.

**Fix.** A gateway refuses to propose a new catalog, load or saved result once all their columns would take over 256
MiB, or 192 MiB if its own take over 64 KiB (`gateway/headings.rs`). Those that it is still proposing count too, but only for a refusal as `overloaded`. The
ledger's rules are unchanged, so a cluster that has more already starts, answers and takes batches as before.

**Test.** `test_new_catalogs_are_refused_before_their_columns_fill_the_gateway`.

**Cost.** A new limit, which admits about 30,000 ordinary catalogs. Dropped ones count until their versions expire.
Gateways that propose at the same moment can pass it by what they have under way.

**Independent check.** Both scripts pass, with 57 and 34 catalogs taken. A store to which the build before this fix had
given 60 wide catalogs, which is over the limit, was served: it answered, took a batch and a part, refused a new
catalog, and took one after 40 were dropped. [Loads and keys](loads_and_keys_fill_every_gateway.md) were other
routes to the same end. A refusal that was due only to proposals under way was final, and is now `overloaded`.
