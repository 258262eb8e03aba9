# A drop was acknowledged, though the catalog was still there

**Found by** the independent audit.

**How it showed.** The independent check of the promises saw it about four times in one night, with no fault. A name had only an unfinished load
when its drop was asked for, and a batch created the catalog before the drop landed. The drop returned "the first version without it", and the
catalog was in that version and in all later ones. That breaks P34. The code of 5aa71dc is the same.

**Cause.** A drop touches only what was there when it was asked for, so that a late attempt can destroy nothing new. It gave up the load, rightly
left the catalog, and then called that a success.

**Fix.** Such a drop changes nothing, and is a `Conflict` that says to ask again (`check_drop_frees`, in `crates/ledger/src/catalogs.rs`). It cannot
simply go on to drop the new catalog, for P35 forbids that. A drop in a log of format 9 is replayed as it was first applied, so that no version changes.

**Test.** `a_drop_of_a_load_whose_name_a_catalog_has_taken_meanwhile_is_refused_and_changes_nothing`, in `crates/ledger/tests/state.rs`.

**Cost.** The caller of such a drop has to ask again.

**Independent check.** It was only read. A repeat of a drop, a late attempt after a `Conflict`, and a load that is finished or retracted meanwhile were followed through the code, and nothing was found.
Later, the round that had shown it was played again, in night 700. None of 373 acknowledged drops was false, and two drops met this race and were refused.
