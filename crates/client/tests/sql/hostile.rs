//! Statements that try to write, to reach outside, or to exhaust the gateway.

use skyweave_client::Error;

use crate::answers::assert_refused;
use crate::tables::Store;

/// `shape` put inside itself at `@`, so many times.
fn nest(shape: &str, innermost: &str, times: usize) -> String {
    (0..times).fold(innermost.to_owned(), |inner, _| shape.replace('@', &inner))
}

fn list(items: usize, separator: &str, item: impl Fn(usize) -> String) -> String {
    (0..items).map(item).collect::<Vec<_>>().join(separator)
}

/// A `WITH` of so many steps, each of which reads the one before as `@`.
fn steps(step: &str, times: usize) -> String {
    let steps =
        list(times, ", ", |n| format!("t{} AS ({})", n + 1, step.replace('@', &format!("t{n}"))));
    format!("WITH t0 AS (SELECT mag AS x FROM a), {steps} SELECT * FROM t{times} WHERE x > 0")
}

#[test]
fn nothing_is_written_and_no_file_is_reached() {
    let store = Store::new();
    for sql in [
        "DROP TABLE a",
        "INSERT INTO a SELECT * FROM b",
        "WITH t AS (SELECT 1) INSERT INTO a SELECT * FROM b",
        "WITH t AS (DELETE FROM a) SELECT 1",
        "SELECT * INTO d FROM a",
        "COPY a TO 'a.csv'",
        "CREATE EXTERNAL TABLE t STORED AS CSV LOCATION 'Cargo.toml'",
        "SET datafusion.execution.batch_size = 1",
        "PREPARE p AS SELECT 1",
        "EXPLAIN DROP TABLE a",
        "",
    ] {
        assert_refused(&store, sql, "only reads");
    }
    assert_refused(&store, "SELECT 1; SELECT 2", "more than one");
    assert_refused(&store, "SELECT * FROM generate_series(1, 1000000000000)", "no table functions");
    assert_refused(
        &store,
        "WITH RECURSIVE t AS (SELECT 1 UNION ALL SELECT * FROM t) SELECT * FROM t",
        "recursive",
    );
    for table in ["'Cargo.toml'", r#""file:///etc/passwd""#, "information_schema.df_settings"] {
        assert!(
            matches!(store.ask(&format!("SELECT * FROM {table}")), Err(Error::NotFound(_))),
            "{table}"
        );
    }
}

#[test]
fn nothing_makes_a_value_of_any_size() {
    let store = Store::new();
    for call in [
        "repeat(band, 9)",
        "lpad(band, 9)",
        "replace(band, 'g', 'gg')",
        "concat(band, band)",
        "string_agg(band, '')",
        "random()",
    ] {
        assert_refused(&store, &format!("SELECT {call} FROM a"), "no function");
    }
    assert_refused(&store, "SELECT band || band FROM a", "cannot use '||'");
    assert_refused(&store, "SELECT overlay(band PLACING band FROM 1) FROM a", "cannot use");
    assert_refused(&store, &format!("SELECT '{}' FROM a", "x".repeat(100_000)), "shorten it");
}

#[test]
fn what_would_take_for_ever_to_plan_is_refused() {
    let store = Store::new();
    let select = |expression: String| format!("SELECT {expression} FROM a");
    for (sql, remedy) in [
        (select(nest("CAST(@ AS INT)", "1", 40)), "flatten it"),
        (
            select(nest(
                "CAST(@ AS INT)",
                &format!("id IN ({}) + *", list(40_000, ",", |_| "1".into())),
                15,
            )),
            "flatten it",
        ),
        (select(nest("@ + 1", "id", 3000)), "flatten it"),
        (select(nest("@ + 1", "id", 10_000)), "words and operators"),
        (select(nest("(@ BETWEEN false AND true)", "true", 15)), "flatten it"),
        (select(nest("coalesce(@, 1)", "mag", 15)), "flatten it"),
        (select(nest("(@ IN (id = 1, id = 2, id = 3))", "(mag > 1)", 14)), "written out"),
        (select(format!("greatest({})", list(30_000, ",", |n| n.to_string()))), "shorten it"),
        (steps("SELECT * FROM @ UNION ALL SELECT * FROM @", 40), "each use of a WITH"),
        (steps("SELECT x + x + x + x + x + x + x + x + x AS x FROM @", 8), "written out"),
        (nest("(SELECT x + x + x AS x FROM @)", "(SELECT mag AS x FROM a)", 14), "written out"),
        (select(list(70, ", ", |n| format!("sum(mag + {n}) OVER (PARTITION BY id)"))), "use fewer"),
        (list(300, " UNION ", |_| select("id".into())), "tables and SELECTs"),
        (list(129, " INTERSECT ", |_| "VALUES (1)".into()), "tables and SELECTs"),
        (
            format!("SELECT * FROM (VALUES ({})) v", list(40_000, ",", |_| "1".into())),
            "choose fewer",
        ),
        (
            format!(
                "WITH t AS (VALUES ({})) SELECT * FROM {}",
                list(2000, ",", |_| "1".into()),
                list(30, ", ", |n| format!("t t{n}"))
            ),
            "choose fewer",
        ),
        (
            steps(
                &format!("SELECT {} AS x", nest("coalesce(@, 0)", "(SELECT max(x) FROM %)", 5))
                    .replace('%', "@"),
                6,
            ),
            "written out",
        ),
        (
            steps(
                &format!(
                    "SELECT 1 AS x FROM (SELECT (SELECT count(x) FROM @) AS y) s WHERE {} > 0",
                    list(30, "+", |_| "y".into())
                ),
                6,
            ),
            "written out",
        ),
        (
            format!(
                "SELECT 1 FROM (SELECT id IN ({}) AS y FROM a) s WHERE {}",
                list(40_000, ",", |n| n.to_string()),
                list(20, " OR ", |_| format!("({})", list(40, " OR ", |_| "y".into())))
            ),
            "written out",
        ),
    ] {
        assert_refused(&store, &sql, remedy);
    }
}

#[test]
fn a_long_list_is_not_copied_into_every_clause_that_names_it() {
    let store = Store::new();
    let test = format!("id IN ({})", list(20_000, ",", |_| "1".into()));
    let [names, numbers, stars] = ["Y", "1", "*"].map(|word| list(300, ",", |_| word.into()));
    let any = list(40, " OR ", |_| "y".into());
    for sql in [
        format!("SELECT {test} AS y FROM a GROUP BY id HAVING {any}"),
        format!("SELECT {test} AS y, rank() OVER (ORDER BY id) r FROM a QUALIFY r > 0 OR {any}"),
        format!("SELECT {test} AS y FROM a GROUP BY {names}"),
        format!("SELECT {test} FROM a GROUP BY {numbers}"),
        format!("SELECT * FROM (SELECT {test} FROM a) s ORDER BY {numbers}"),
        format!("SELECT {test} FROM a UNION SELECT true ORDER BY {numbers}"),
        format!("SELECT DISTINCT ON ({names}) {test} AS y FROM a"),
        format!("SELECT {stars} FROM (SELECT {test} FROM a) s"),
        format!(
            "SELECT {} FROM a WINDOW w AS (ORDER BY {test})",
            list(40, ",", |n| format!("rank() OVER w AS r{n}"))
        ),
        nest(&format!("(SELECT @ AS y FROM a GROUP BY id HAVING {any})"), "true", 4),
    ] {
        assert_refused(&store, &sql, "or upload the list as a table");
    }
}

#[test]
fn what_is_just_within_the_limits_is_answered() {
    let store = Store::new();
    let select = |expression: String| format!("SELECT {expression} FROM a");
    for (sql, rows) in [
        (select(nest("@ + 1", "id", 95)), 500),
        (select(nest("mag + abs(@)", "id", 15)), 500),
        (select(nest("CASE WHEN id > 1 THEN @ END", "mag", 6)), 500),
        (select(nest("coalesce(@, id)", "mag", 6)), 500),
        (select(list(600, ", ", |n| format!("id + {n}"))), 500),
        (select(nest("(SELECT max(@ + id) FROM c)", "1", 7)), 500),
        (nest("(SELECT x + x AS x FROM @)", "(SELECT mag AS x FROM a)", 10), 500),
        (nest("(SELECT id FROM c WHERE id IN @)", "(SELECT 1)", 15), 1),
        (steps("SELECT 1 AS x FROM @", 25), 500),
        (steps("SELECT coalesce(x, 0) - (SELECT min(x) FROM @) + 100 AS x FROM @", 3), 500),
        (steps("SELECT coalesce(x, 0) + 1 AS x FROM @", 7), 500),
        (format!("SELECT id FROM a WHERE id IN ({})", list(10_000, ", ", |n| format!("-{n}"))), 1),
        (
            format!(
                "SELECT id IN ({}) AS y, count(*) FROM a GROUP BY 1 HAVING y OR NOT y ORDER BY y",
                list(10_000, ", ", |n| format!("-{n}"))
            ),
            2,
        ),
        (format!("VALUES {}", list(5000, ", ", |n| format!("({n}, -1.5, 'x')"))), 5000),
        (
            format!(
                "SELECT 1 FROM a WHERE id = 1 AND ({})",
                list(80, " OR ", |n| format!("in_cone(ra, dec, {n}, -90, 1)"))
            ),
            1,
        ),
        (list(30, " UNION ALL ", |_| select("id".into())), 15_000),
        (
            format!(
                "SELECT 1 FROM (SELECT 1 AS id) t {}",
                list(50, " ", |n| format!("JOIN c c{n} ON c{n}.id = t.id"))
            ),
            1,
        ),
        ("SELECT id FROM a ORDER BY id LIMIT 9223372036854775807 OFFSET 1".into(), 499),
    ] {
        assert_eq!(store.lines(&sql).map(|rows| rows.len()), Ok(rows), "{sql:.200}");
    }
}
