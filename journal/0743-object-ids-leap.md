# The ids of objects leap at a restore

## The problem

The next object's id was the number of objects plus one, and a restore rewinds that. So [an id that somebody had kept came to name another star](bugs/restore_gives_an_objects_id_to_another_star.md), with no error.

## The rule

**The next id is one more than the number of objects, plus the number that the latest restore's versions went on from.** That number is [the time of the restore in microseconds](0570-a-restore-leaps.md), or 0 in a store that has never been restored.
`Catalogs::next_object_id` is the only place that knows this. It assumes fewer than a million new objects a second, on average, between two restores.

## The options

| option | for | against |
|---|---|---|
| Leave it, and tell users to discard ids | Resent batches get their old ids back, if they come in the old order | A wrong answer by default |
| Store a counter for each catalog, and raise it *to* the restore's number | The design review proposed it | A catalog that was made after the back-up has no counter to raise, so it needs the store's number anyway. And a counter that is already higher would not move at all |
| **Add the restore's number to the count** | Both are stored already, in every format and every back-up, so nothing is converted. A store that an earlier release restored is safe from its next object on | It holds only while objects are neither seeded nor withdrawn |

We had meant to store the counter. Writing down what a restore must do to it showed that it would always equal this sum.

## For whoever adds seeding or withdrawal

Then the count of rows is no longer the count of ids that were given, and the catalog needs a field. Keep it *without* the leap: store the highest id less the latest restore's number, and go on adding that number.
A counter that is only raised to the leap would fail for a survey whose own ids are above it, as Rubin's of 18 digits are, for a restore would then rewind it as before.
