# A withdrawn object's id went to another star

**Found by** an independent tester.

**How it showed.** An object was withdrawn, and a corrected detection founded another with its id, far away. The light curve then had the rows of both.

**Cause.** A `new_id`, and the id of a seed, was looked for only among the live objects. A withdrawn object's detections keep its id.

**Fix.** If an id may have been used, and the objects have ever had a withdrawal, it is looked for among the detections too (`write/withdrawn_ids.rs`). If one has it, the batch is a `Conflict`. An upsert may still bring the object back. An id that no detection has, such as a merged duplicate's, is free again as before.

**Test.** `test_the_id_of_a_withdrawn_object_goes_to_no_other_star_while_detections_have_it` failed on release 0.6. The simulation now checks both that such a seed is refused and that no other is.

**Cost.** Ids that rise with time cost nothing more. A batch whose ids needed a look-up among the objects may now need one among the detections.
