# A fourth search, and trying its fixes

## The search

Four independent testers had about an hour each on `53522894`. They showed 33 bugs, of which 21 were regressions of earlier fixes.

| part | bugs | regressions | the worst | what held |
|---|--:|--:|---|---|
| the core | 4 | 4 | [One user's small batches held up all visits](bugs/small_batches_of_a_private_table_hold_up_all_visits.md) | 21 recorded nights, with 1,562 faults and 141,935 acknowledged ingests, lost no row and gave no wrong answer |
| the clients | 13 | 12 | [A comment's units slid onto the declination](bugs/commented_units_slide_onto_the_declination.md) | 170 examples from the documents of 5727d02d, about 27,000 statements and conditions, and 2,500 real files |
| the operator's tools | 9 | 5 | [The ledger's own check ruined a sound store](bugs/ledgers_check_ruins_a_sound_server.md) | The manual's recipes for machines, repairs, back-ups and upgrades, but for two |
| 57 earlier fixes that nobody had tried | 7 | 0 | [The Back button undid a sign-out](bugs/back_button_undoes_a_sign_out.md) | The other 50 |

Nobody followed the recipes for installing, for a real systemd or for the move from etcd. The examples that start servers by hand, and the large benchmarks, were not run either.

## Trying the fixes

Three more testers had about a quarter of an hour each on `4a5c075d`, which was less than we had planned. They showed eight bugs, of which six were regressions of those fixes. Each bug's file says what was tried.
Five were mended and three [are open](../docs/reference/known-issues.md). Nobody else has tried those five mends, nor the fixes for [a node's name in `health`](bugs/health_vouches_for_the_old_machine_for_five_seconds.md) and [the first fork](bugs/child_forked_as_the_first_store_opens_hangs.md).

## What we got wrong

Reading units out of free comments caused regressions in every search since we added it, three of them in this one and three more in their fixes. Each mend was another exception. It now takes a unit only from the plainest remark, and asks otherwise.

Packing the retractions saved memory, and made each change to them several times as slow. We had timed visits, and not a catalog with a million retractions.

## Leads that nobody has followed

- A few sound inputs are newly refused: a line of units between spaces that has `arcsec cm-2`, a table `tile,camera` under `# observed tiles`, and `0=1 AND n IN (1,'x')`. A dataset that is refused for a file's description may stay so though `unit` or `frame` is given.
- Listing or following a catalog with many retractions sums all the later ones for each page, and the steward keeps a note of every expired one.
- An embedded store under `submit` held 1.7 GB after 300,000 batches of one row, and was still growing.
- Two racing runs might both be stored if they send the same rows, without a key, in different formats.
- A result that is saved with `allow_partial` seems to be run anew, and not read from its table.
- If 5727d02d kills a member while it is joining, and two more disks are lost, the upgraded ledger waits for a person.
