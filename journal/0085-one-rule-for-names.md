# One rule for names in SQL: its design, and why it was put off

## The problem

DataFusion's planner finds a column, an aggregate or a group by the text of its name, and several different things can have one text. About 2,800 lines in
`crates/sql/src/exact` each keep one pair of them apart. Three more confusions were open: [a sort key and a group](bugs/sort_by_an_aggregate_takes_the_group.md),
[an upload and a catalog](bugs/short_name_means_the_upload.md), and [the two columns of a USING](bugs/shared_column_in_rare_places.md).

## The decision

The three were closed by their kinds, in about 200 lines, and the one rule was not built. There was under an hour. The rule replaces the step that every statement passes through,
and must keep the documented names of the answer's columns and the wording of many refusals. The random statements could not have vouched for it either: they
[never had the forms](richer-random-statements.md) in which these bugs were found. None of the design below has been tried.

## The design

One pass binds the syntax, in the place of `spell_names`. After it no name that the user chose is left in the statement.

1. Every table in a `FROM` gets an alias `t1`, `t2` and so on, unique in the statement, with a list of columns `c1`, `c2` and so on. So does every `WITH` table. A scope is an ordered list of
   columns, each with its visible table, its visible name and its unique name. Today's scope is an unordered set that lacks computed columns with no `AS`, which is why places after a `*` are unknown.
2. Every `*` is written out, and every `USING` and `NATURAL` becomes an `ON`. A shared column is one more entry of the scope, which points at the first table's.
3. Every name is looked up once, by the order of its clause, and becomes `t3.c7`. No candidate, or two, is a refusal. An alias or a place becomes the bound value that it stands for.
4. Two bound values are the same if, and only if, their syntax is equal, once brackets are dropped and functions have their own names. So a grouped query can be split by us: an inner `SELECT` computes each
   distinct key and aggregate under a unique alias, and an outer one uses only those aliases. Windows are split off likewise.
5. Every sort key and key of a `DISTINCT ON` is selected under a unique alias, and the `ORDER BY` has only those. DataFusion's rewriting of keys then has nothing to work on.
6. The binder returns the names of the answer's columns, and `plainly` puts them on by place.

## What it would delete

| file in `exact/` | lines | replaced by step |
|---|---|---|
| `unnamed.rs`, `with.rs` | 279 | 1 |
| `using.rs`, `shared.rs` | about 250 | 2 |
| `repeats.rs` | 126 | 1 and 6 |
| `sorts.rs`, `hidden.rs`, `decoys.rs`, `grouped.rs` | about 700 | 5 |
| `sort_by_places`, `places_of_keys` and `shield_right_sides` in `rephrase.rs` | about 100 | 3 and 5 |
| `spelling.rs` | about 840 | it becomes the binder, of perhaps the same size |

Step 4 would also close [the sort key after a `*`](bugs/sort_key_beside_a_place_after_a_star.md), which stays open as a refusal.

## What to watch

- `names.rs` and `alike.rs` may have to stay. An aggregate's column is named after its text even if it has an alias, so `sum(CAST(n AS REAL))` and `sum(n)` still clash unless their arguments are selected one level further down.
- Unnamed computed columns are called by DataFusion's text today, as in `sum(a.n)`. Step 6 must either imitate that or change it in the changelog.
- DataFusion's messages and `EXPLAIN` would show `t3.c7`. A unique name that keeps the user's in front, as `repeats.rs` does, avoids that.
- A list of columns on every table adds a projection over each scan. The planning onto cells must see through it, and it counts against the limits for very wide tables.
- Extend the random statements first, with aliases that are columns' names, `USING` on columns of two types, and sort keys that are computed from selected values.
