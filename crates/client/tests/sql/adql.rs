//! ADQL gives the rows of the SQL that means the same, by the same plans.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use skyweave_client::{Call, Error, Input, Language, Result, Statement};

use crate::tables::{Store, lines, stars, table};

/// An upload comes along, whose names differ from the catalogs' only in case.
fn ask(store: &Store, adql: &str) -> Result<Vec<String>> {
    let stars = stars(60, 3);
    let column = |name: &'static str| (name, Arc::clone(&stars[&*name.to_lowercase()]) as ArrayRef);
    let upload = RecordBatch::try_from_iter(["ID", "RA", "Dec"].map(column)).unwrap();
    let uploads = vec!["TAP_UPLOAD.Mine".into()];
    let statement = Statement { uploads, language: Language::Adql, ..Statement::new(adql) };
    let answer = store.sky.query(statement, vec![Input::from(table(upload))], Call::default())?;
    Ok(lines(&answer.collect(Call::default())?))
}

#[track_caller]
fn assert_same(store: &Store, adql: &str, sql: &str) {
    let expected = store.lines(sql).unwrap();
    assert!(!expected.is_empty(), "{sql}");
    assert_eq!(ask(store, adql), Ok(expected), "{adql}");
}

#[test]
fn a_cross_match_is_a_match_on_cells_however_it_is_written() {
    let store = Store::new();
    let sql = "SELECT u.id, b.id FROM c u JOIN b ON distance(u.ra, u.dec, b.ra, b.dec) <= 0.0007 ORDER BY 1, 2";
    for near in [
        "1=CONTAINS(POINT('ICRS', b.ra, b.dec), CIRCLE('ICRS', u.ra, u.dec, 0.0007))",
        "(contains(point(u.ra, u.dec), circle(point(b.ra, b.dec), 2.52 / 3600.))) <> 0",
        "INTERSECTS(CIRCLE('', u.ra, u.dec, 0.0007), POINT(NULL, b.ra, b.dec)) = 1",
        "DISTANCE(POINT('J2000', u.ra, u.dec), POINT('J2000', b.ra, b.dec)) < 7e-4",
        "3600 * DISTANCE(U.RA, U.DEC, B.RA, B.DEC) <= 2.52",
    ] {
        for from in ["c AS u JOIN b ON", "c u, b WHERE", "tap_upload.mine AS u JOIN b ON"] {
            let adql = format!("SELECT u.id, b.id FROM {from} {near} ORDER BY 1, 2");
            assert_same(&store, &adql, sql);
            let plan = ask(&store, &format!("EXPLAIN {adql}")).unwrap().join("\n");
            assert!(plan.contains("CellsExec: match") && !plan.contains("Join"), "{adql}\n{plan}");
        }
    }
}

#[test]
fn a_region_picks_its_cells() {
    let store = Store::new();
    let cells = |condition: &str| {
        let plan = ask(&store, &format!("EXPLAIN SELECT id FROM a WHERE {condition}"));
        let plan = plan.unwrap().concat();
        plan.split_once("cells=").unwrap().1.split(',').next().unwrap().parse::<usize>().unwrap()
    };
    for (shape, test) in [
        ("CIRCLE('ICRS GEOCENTER', 200, -30, 0.001)", "in_cone(ra, dec, 200, -30, 0.001)"),
        (
            "POLYGON('', 199, -31, 201, -31, 200, -30)",
            "in_polygon(ra, dec, 199, -31, 201, -31, 200, -30)",
        ),
        (
            "POLYGON(POINT(1, 1), POINT(1, -1), POINT(0, 0))",
            "in_polygon(ra, dec, 1, 1, 1, -1, 0, 0)",
        ),
        (
            "BOX('ICRS', 200, -30, 0.003, 0.001)",
            "in_box(ra, dec, 199.99827, 200.00173, -30.0005, -29.9995)",
        ),
        ("MOC('0/10')", "in_moc(ra, dec, '0/10')"),
    ] {
        let contains = format!("CONTAINS(POINT(ra, dec), {shape})");
        let ids = |condition: &str| format!("SELECT id FROM a WHERE {condition} ORDER BY id");
        assert_same(&store, &ids(&format!("1 = {contains}")), &ids(test));
        assert_same(&store, &ids(&format!("{contains} = 0")), &ids(&format!("NOT {test}")));
        assert_same(&store, &ids(&format!("{contains} + 1 = 2")), &ids(test));
        assert!(cells(&format!("1 = {contains}")) < cells("id > 0"), "{shape}");
    }
}

#[test]
fn top_counts_after_the_order_and_the_offset_of_its_own_select() {
    let store = Store::new();
    for (adql, sql) in [
        (
            "SELECT TOP 3 id FROM a ORDER BY id DESC OFFSET 2",
            "SELECT id FROM a ORDER BY id DESC LIMIT 3 OFFSET 2",
        ),
        ("SELECT DISTINCT TOP 2 band FROM a ORDER BY band", "VALUES ('g'), ('i')"),
        ("SELECT COUNT(*) FROM (SELECT TOP 7 * FROM a) AS few", "SELECT 7"),
        ("SELECT TOP 1 5 FROM a UNION ALL SELECT TOP 2 5 FROM b", "VALUES (5), (5), (5)"),
    ] {
        assert_same(&store, adql, sql);
    }
}

#[test]
fn functions_have_their_meanings_in_adql() {
    let store = Store::new();
    for (adql, value) in [
        ("LOG(EXP(2))", "2.0"),
        ("LOG10(1000)", "3.0"),
        ("2 * MOD(3 + 4, 1 + 3)", "6"),
        ("MOD(-7.5, 2)", "-1.5"),
        ("CEILING(1.2) + FLOOR(1.8)", "3.0"),
        ("TRUNCATE(-1.278, 2)", "-1.27"),
        ("ROUND(1.278, 2)", "1.28"),
        ("POWER(2, -1)", "0.5"),
        ("DEGREES(ATAN2(1, 0)) + ROUND(COT(PI() / 4))", "91.0"),
        ("COORD1(POINT(1 + 2, 4)) * COORD2(POINT('ICRS', 5, 6))", "18.0"),
        ("ivo_healpix_index(0, 180, 0)", "6"),
        ("UPPER('hip ') || id || '''s'", "HIP 3's"),
        (r"CASE WHEN 'a\b' LIKE 'a\%' THEN 1 ELSE 0 END", "1"),
        (r"CASE WHEN 'a\b' LIKE LOWER('A\%') THEN 1 ELSE 0 END", "1"),
        (r"SUM(CASE WHEN 'a\3' ILIKE 'A\' || id THEN 1 ELSE 0 END)", "1"),
    ] {
        let found = ask(&store, &format!("SELECT {adql} FROM a WHERE id = 3"));
        assert_eq!(found, Ok(vec![value.to_owned()]), "{adql}");
    }
}

#[test]
fn what_cannot_be_done_is_refused_with_a_remedy() {
    let store = Store::new();
    for (value, remedy) in [
        ("POINT(ra, dec)", "not a value by itself"),
        ("DISTANCE(POINT('GALACTIC', 0, 0), POINT(ra, dec))", "never converted"),
        ("DISTANCE(POINT('FK5 B1950', 0, 0), POINT(ra, dec))", "never converted"),
        ("DISTANCE(POINT(1, 2, 3), 4)", "write POINT"),
        ("CONTAINS(CIRCLE(1, 2, 3), POINT(ra, dec))", "take a POINT"),
        ("CONTAINS(POINT(ra, dec), BOX(ra, dec, 1, 1))", "plain numbers"),
        ("LOG(DISTINCT ra)", "plain list"),
        ("LOG(ra ORDER BY id)", "plain list"),
        ("CONTAINS(POINT(ra, dec), CIRCLE(1, 2, 5/3600))", "write 5.0 / 3600"),
        ("CONTAINS(POINT(ra, dec), CIRCLE(1, 2, 2*1/(3600)))", "write 2.0 / 3600"),
        ("POWER(ra, -1/(3))", "write -1.0 / 3"),
        ("TOP 5 PERCENT id", "only a number"),
        ("(SELECT max(band || band) FROM b)", "in no subquery"),
        (&["band"; 18].join(" || "), "16 times"),
        (&["1"; 3900].join(" + "), "nested too deeply"),
    ] {
        match ask(&store, &format!("SELECT {value} FROM a")) {
            Err(Error::InvalidInput(message)) if message.contains(remedy) => {}
            other => panic!("{value:.80}: {other:?}"),
        }
    }
}
