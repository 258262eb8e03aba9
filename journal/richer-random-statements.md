# 102,500 random statements with more types and forms

The older random statements missed most of the wrong answers that were later found by hand. So `tests/random_sql/richer.py`
adds decimals, structs, Julian dates, names in mixed case, names that hide each other, nested unions, `OFFSET` by itself, lists
of expressions, frames, and the aggregates that were lacking. To run it:

    python -m tests.random_sql --richer --world 1100 --seeds 10250000..10252500

Its catalogs have a quarter of the older rows or fewer, so that it runs quickly. It says less about large joins than they do.

A first run of about 10,000 showed [an honest form that was refused](bugs/alias_in_order_by_refused.md), another with quoted names, and a case in which
DuckDB rounds a decimal that meets a sum. The long run came after that, on 41 embedded stores with new data and new seeds. It used
the code as it was when [the bug in ORDER BY](bugs/order_by_takes_a_subquerys_column.md) had been fixed.

| statements | what came of them |
|---|---|
| 101,566 | They had DuckDB's answer, which had rows in over half of them. |
| 1 | It had the answer of DuckDB's plain plan. DuckDB's optimizer gave a row that a `NOT EXISTS` rules out. |
| 1 | It had one pair more than DuckDB, of two rows at the south pole with different RAs and a radius of 0. Ours was right: the oracle's cosine of 90 degrees was not 0. That is mended. |
| 1 | It was wrongly refused, which led to [a wrong answer in HAVING](bugs/having_takes_an_alias_for_a_shared_column.md). |
| 782 | They were refused as sql.md says: an outer join with `USING`, `INTERSECT ALL` or `EXCEPT ALL`, a quotient of integers, or too many terms. |
| 149 | DuckDB refused them, or they took too long or had too many rows. |

Every aggregate that is offered was right at least 700 times with `GROUP BY`, and 120 times without. After the last fixes, 2,500 of
those statements were run again, and 814 new ones on a cluster of ten nodes. None differed.

**Independent check.** The changes to the checker were read. It excuses three more refusals, and one fewer. Two are of a quotient of integers and one
is of too many terms. sql.md announces each, and each is excused only in a statement with the feature that earns it. No wrong answer is excused. The
oracle's new factor, the sine of the distance from the pole, was within 3e-16 of the cosine at 100,001 declinations, and is exactly 0 at the poles.
So it is as strict as before. The long run was not repeated.

## A second long run

It was played on commit 0969a38, which had every fix of SQL until then, with new data and new seeds. The worlds were 2001 to 2041, and world `w` had
the 2,500 seeds from `10000 * w`.

| statements | what came of them |
|---|---|
| 101,586 | They had DuckDB's answer, which had rows in 55,577 of them. |
| 2 | They were [wrongly refused](bugs/outer_shared_column_refused.md). Both now have DuckDB's answer. |
| 773 | They were refused as sql.md says. |
| 139 | DuckDB refused them, or they took too long or had too many rows. |

None had a wrong answer. Yet another search on the same commit found three, in forms that these statements never have:
[a table's name inside a subquery with no name](bugs/unnamed_subquery_hides_outer_table.md), and [two](bugs/using_in_a_subquery_drops_a_column.md)
[faults](bugs/star_moves_a_shared_column.md) of `*` beside a `USING`.

After those were fixed, 23,258 more were run, in the worlds 2101 to 2112, on an earlier form of commit bd46fa1. Of them, 23,026 had DuckDB's answer, 190 were refused as
sql.md says, and DuckDB gave no answer to 42. None differed. The last small changes to names came after that run.

## A third long run

It came after the fixes of [repeated names](bugs/rare_sql_forms_refused.md), [the order of structs](bugs/min_of_structs_depends_on_row_order.md) and [windows](bugs/a_window_outlives_its_call.md),
with new data and new seeds. World `w` again had the 2,500 seeds from `10000 * w`. The worlds 3101 to 3127 were played on a release build of f79db1c. The worlds 3001 to 3015 were played on a build
with assertions of the same SQL, which lacked only a change to the refusal for lack of memory.

| statements | what came of them |
|---|---|
| 104,091 | They had DuckDB's answer, which had rows in 57,383 of them. |
| 1 | Seed 30131084 was [wrongly refused](bugs/floor_in_a_list_breaks_the_engine.md). That is now mended. |
| 2 | Seeds 31052444 and 31181615 were refused for having over 64 tables and `SELECT`s. The checker does not excuse that, but sql.md announces it, and each uses a large `WITH` table eight times or more. |
| 749 | They were refused as sql.md says. |
| 157 | DuckDB refused them, or they took too long. |

None of the 105,000 had a wrong answer. One change to SQL came while they ran, and is not in those builds: [the refusal of a number as the default for a date](bugs/number_as_a_default_date.md).

## A fourth long run

It was played on a release build of 7777dbd, in the new worlds 6001 to 6041. Of 102,500 statements, 101,559 had DuckDB's answer, which had rows in 55,751 of them. The checker excused 791 refusals, and DuckDB gave no answer to 150. None differed.
Yet testers found [wrong](bugs/rare_sort_keys_beside_groups.md) [answers](bugs/shared_column_in_rare_places.md) in the same SQL, in forms that these statements never have.
