//! What an answer promises besides its rows, and how mistakes are refused.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::DataType;
use skyweave_client::{Call, Error, Statement, TilingPolicy};

use crate::tables::{Store, lines, stars};

/// Rows along the equator, a second of arc apart, each with `text`.
pub(crate) fn row_of(rows: i64, text: &str) -> RecordBatch {
    let columns: [(&str, ArrayRef); 4] = [
        ("id", Arc::new(Int64Array::from_iter_values(0..rows))),
        ("ra", Arc::new(Float64Array::from_iter_values((0..rows).map(|row| row as f64 / 3600.0)))),
        ("dec", Arc::new(Float64Array::from_value(0.0, rows as usize))),
        ("text", Arc::new(StringArray::from_iter_values((0..rows).map(|_| text)))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

#[track_caller]
pub(crate) fn assert_refused(store: &Store, sql: &str, remedy: &str) {
    match store.lines(sql) {
        Err(Error::InvalidInput(message)) if message.contains(remedy) => {}
        other => panic!("{sql:.200}: {:?}", other.map(|rows| rows.len())),
    }
}

#[test]
fn names_are_found_in_any_case_and_come_back_distinct() {
    let store = Store::new();
    let sql = "SELECT GMAG, A.ID, b.id, substr(A.Band, 1) AS Initial FROM A JOIN (SELECT id FROM b) b ON a.id = B.id ORDER BY initial";
    let schema = store.ask(sql).unwrap().schema();
    let names: Vec<_> = schema.fields().iter().map(|field| field.name()).collect();
    assert_eq!(names, ["Gmag", "a_id", "b_id", "Initial"]);
    assert_eq!(schema.field(3).data_type(), &DataType::Utf8);
    assert_refused(&store, r#"SELECT "gmag" FROM a"#, "Gmag");
}

#[test]
fn tables_and_columns_are_listed() {
    let store = Store::new();
    assert_eq!(store.lines("SHOW TABLES;").unwrap(), ["a", "b", "c"]);
    assert_eq!(store.lines("DESCRIBE a").unwrap()[4], "Gmag|Float32|YES");
    assert_eq!(store.ask("DESCRIBE a").unwrap().count(Call::default()).unwrap(), 6);
    let sql = "SELECT data_type FROM information_schema.columns WHERE table_name = 'c' AND column_name = 'band'";
    assert_eq!(store.lines(sql).unwrap(), ["Utf8"]);
}

#[test]
fn every_table_is_read_at_the_one_pinned_version() {
    let store = Store::new();
    let sql = "SELECT (SELECT count(*) FROM a) AS n, count(*) FROM b";
    let before = store.ask(sql).unwrap();
    for name in ["a", "b", "d"] {
        store.ingest(name, stars(10, 9));
    }
    assert_eq!(lines(&before.collect(Call::default()).unwrap()), ["500|700"]);
    assert_eq!(store.lines(sql).unwrap(), ["510|710"]);
    let old = Statement { at: Some(before.version()), ..Statement::new("SELECT * FROM d") };
    assert!(matches!(store.sky.query(old, Vec::new(), Call::default()), Err(Error::NotFound(_))));
}

#[test]
fn the_functions_give_known_values() {
    let sql = "SELECT separation_arcsec(359.5, 0, 0.5, 0), distance(10, 20, 10, 23), healpix(1, 1, 80), \
        in_cone(0, 1, 0, 0, 1), in_box(5, 0, 350, 10, -1, 1), in_box(5, 0, 10, 350, -1, 1), \
        in_polygon(1, 1, 0, 0, 4, 0, 0, 4), in_moc(1, 80, '1/2'), distance(NULL, 0, 0, 0)";
    assert_eq!(Store::new().lines(sql).unwrap(), ["3600.0|3.0|3|true|true|false|true|false|"]);
}

#[test]
fn a_region_reads_fewer_cells() {
    let store = Store::new();
    let cells = |condition: &str| -> usize {
        let plan = store.lines(&format!("EXPLAIN SELECT * FROM a WHERE {condition}")).unwrap();
        plan[0].split("cells=").nth(1).unwrap().split(',').next().unwrap().parse().unwrap()
    };
    for region in ["in_cone(ra, dec, 200, -30, 1)", "dec BETWEEN -31 AND -29"] {
        assert!((1..cells("true")).contains(&cells(region)), "{region}");
    }
}

#[test]
fn mistakes_are_refused_with_a_remedy() {
    let store = Store::new();
    assert!(matches!(store.ask("SELECT * FROM nowhere"), Err(Error::NotFound(_))));
    for (sql, remedy) in [
        ("SELECT colour FROM a", "a.mag"),
        ("SELECT in_cone(ra, dec, 1) FROM a", "in_cone(ra, dec, ra0, dec0, radius_deg)"),
        ("SELECT id FROM a WHERE in_cone(ra, dec, 0, 100, 1)", "from -90 to 90"),
        ("SELECT healpix(30, ra, dec) FROM a", "from 0 to 29"),
        ("SELECT sum(1 / (id - 7)) FROM a", "Divide by zero"),
        ("SELECT id FROM a WHERE mag = (SELECT mag FROM b)", "more than one row"),
        ("SELECT FROM", "correct it"),
    ] {
        assert_refused(&store, sql, remedy);
    }
}

#[test]
fn only_a_plain_search_or_match_may_be_partial() {
    let store = Store::new();
    let partial = |sql| store.ask(sql).unwrap().allow_partial(Call::default());
    let pairs = "SELECT a.id + b.id FROM a JOIN b ON distance(a.ra, a.dec, b.ra, b.dec) < 0.001";
    assert_eq!(partial(pairs).unwrap().missing(), []);
    for sql in [
        "SELECT count(*) FROM a",
        "SELECT id FROM a LIMIT 5",
        "SELECT b.id FROM (SELECT avg(ra) x, avg(dec) y FROM a) JOIN b ON distance(x, y, ra, dec) < 1",
    ] {
        assert!(matches!(partial(sql), Err(Error::InvalidInput(_))), "{sql}");
    }
}

#[test]
fn what_would_not_fit_in_memory_or_time_is_refused() {
    let store = Store::empty(TilingPolicy::default());
    store.ingest("t", row_of(100_000, "x"));
    let join = |on: &str| {
        format!("EXPLAIN SELECT count(*) FROM t a {on}").replace('~', "a.ra, a.dec, b.ra, b.dec")
    };
    assert_refused(
        &store,
        &join(", t b"),
        "about 100000 rows with 100000 would have to try every pair",
    );
    assert_refused(&store, &join("JOIN t b ON distance(~) < 2"), "radius is over one degree");
    assert_refused(&store, &join("JOIN t b ON distance(~) < a.ra * b.ra"), "by a constant");
    assert_refused(&store, &join("FULL JOIN t b ON distance(~) < 2"), "over one degree");
    let many = "(SELECT t.id FROM t, (SELECT id FROM t LIMIT 5000) few)";
    assert_refused(
        &store,
        &format!("EXPLAIN SELECT 1 FROM {many} a JOIN {many} b ON a.id < b.id"),
        "would have to hold",
    );
    let wide = format!("(SELECT id, '{}' AS text FROM {many})", "x".repeat(250));
    assert_refused(&store, &format!("SELECT text, count(*) OVER () FROM {wide}"), "more memory");
    let kept = format!("WITH kept AS ({wide} LIMIT 400000000)");
    let twice = "SELECT count(*) FROM (SELECT id FROM kept UNION ALL SELECT id FROM kept)";
    assert_refused(&store, &format!("{kept} {twice}"), "more memory");
}

#[test]
fn a_stage_that_widens_its_rows_still_makes_small_pieces() {
    let store = Store::empty(TilingPolicy::default());
    store.ingest("t", row_of(4000, &"x".repeat(1000)));
    let copies: Vec<_> = (0..30).map(|copy| format!("text AS t{copy}")).collect();
    let answer = store.ask(&format!("SELECT id, {} FROM t", copies.join(", "))).unwrap();
    let mut ids = Vec::new();
    for batch in answer.rows(Call::default()).map(Result::unwrap) {
        assert!(batch.num_rows() * 30_000 <= 32 << 20);
        ids.extend(
            lines(&[batch.project(&[0]).unwrap()]).iter().map(|id| id.parse::<i64>().unwrap()),
        );
    }
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter(0..4000));
}

/// All the pairs would be ten thousand million, and take an hour.
#[test]
fn a_limit_stops_the_work() {
    let store = Store::empty(TilingPolicy::default());
    store.ingest("t", row_of(1_200_000, ""));
    let sql = "SELECT a.id, b.id FROM t a JOIN t b ON distance(a.ra, a.dec, b.ra, b.dec) < 1 AND a.id <> b.id LIMIT 3";
    assert_eq!(store.lines(sql).unwrap().len(), 3);
}

#[test]
fn a_saved_result_is_a_table_like_any_other() {
    let store = Store::new();
    let pairs = "SELECT a.id, a.ra, a.dec, b.band FROM a JOIN b ON distance(a.ra, a.dec, b.ra, b.dec) < 0.0005";
    let groups = "SELECT max(id) AS id, ra, dec, min(band) AS band FROM a GROUP BY ra, dec";
    for (name, saved) in [("pairs", pairs), ("groups", groups)] {
        store.ask(saved).unwrap().save(name, Call::default()).unwrap();
        for sql in [
            "SELECT * FROM @ t WHERE in_cone(ra, dec, 0, 0, 1) AND dec > 0",
            "SELECT count(*) FROM @ t",
            "SELECT band, sum(id) FROM @ t WHERE id > 9 GROUP BY band",
            "SELECT t.id, c.id FROM @ t JOIN c ON distance(t.ra, t.dec, c.ra, c.dec) < 0.001",
        ] {
            let [found, expected] = [name, &format!("({saved})")].map(|table| {
                let mut rows = store.lines(&sql.replace('@', table)).unwrap();
                rows.sort_unstable();
                rows
            });
            assert!(found == expected && !found.is_empty(), "{name}: {sql}");
        }
    }
}

#[test]
fn a_test_on_pairs_holds_in_a_crowd_that_takes_many_pieces() {
    let store = Store::empty(TilingPolicy::default());
    store.ingest("t", row_of(2000, ""));
    let near = "distance(a.ra, a.dec, b.ra, b.dec) < 1 AND b.id < a.id";
    let alone = format!("SELECT id FROM t a WHERE NOT EXISTS (SELECT 1 FROM t b WHERE {near})");
    assert_eq!(store.lines(&alone).unwrap(), ["0"]);
    let pairs = format!("SELECT count(*), count(b.id) FROM t a LEFT JOIN t b ON {near}");
    assert_eq!(store.lines(&pairs).unwrap(), ["1999001|1999000"]);
}
