//! `skyweave sql`, on catalogs and on files.

use crate::Folder;

const FAINTEST_FIRST: &str = "id\n3\n4\n2\n1\n";

#[test]
fn a_partition_is_a_column_however_its_folder_is_named() {
    let folder = Folder::new();
    std::fs::create_dir_all(folder.path("hive/band=g")).unwrap();
    folder.write("hive/band=g/a.csv", "id\n1\n");
    for place in ["hive", "./hive/", "hive/*/*.csv", "./hive/*/*.csv", "./h*"] {
        folder.succeed(&format!("sql 'SELECT * FROM t' --table 't={place}' -o out.csv"));
        assert_eq!(folder.read("out.csv"), "id,band\n1,g\n", "{place}");
    }
}

#[test]
fn a_statement_is_an_argument_a_file_or_standard_input() {
    let folder = Folder::new();
    let text = "-- By brightness.\nSELECT id FROM t ORDER BY mag DESC";
    folder.write("my query.sql", text);
    for given in [&format!("'{text}'"), "'my query.sql'", "- < 'my query.sql'"] {
        assert_eq!(folder.succeed(&format!("sql {given} --table t=left.csv")).out, FAINTEST_FIRST);
    }
    assert_eq!(folder.list(""), ["left.csv", "my query.sql", "right.csv"]);
}

#[test]
fn a_file_is_joined_with_a_catalog_as_match_would() {
    let folder = Folder::with_store();
    let pairs = folder.succeed(
        "sql 'SELECT t.id, r.source_id FROM t JOIN \"right\" r \
         ON separation_arcsec(t.ra, t.dec, r.\"RAJ2000\", r.\"DEJ2000\") <= 1' \
         --table t=left.csv --store sky",
    );
    assert_eq!(pairs.rows(), folder.succeed("match left.csv right.csv --radius 1").pairs());
}

#[test]
fn an_older_version_is_written_to_a_file() {
    let folder = Folder::new();
    let version = folder.succeed("ingest stars left.csv --store sky").json()["version"].take();
    folder.succeed("ingest stars left.csv --store sky --key again");
    let select = "sql 'SELECT id FROM stars ORDER BY mag DESC' --store sky";
    folder.succeed(&format!("{select} --at {version} -o old.csv"));
    assert_eq!(folder.read("old.csv"), FAINTEST_FIRST);
    assert_eq!(folder.succeed(&format!("{select} --count")).out, "8\n");
}

#[test]
fn a_mistake_is_named_and_prints_no_rows() {
    let folder = Folder::with_store();
    folder.fail("sql 'SELECT 1'", 2, &["--store"]);
    folder.fail("sql absent.sql --store sky", 2, &["absent.sql"]);
    folder.fail("sql 'SELECT flux FROM t' --table t=left.csv", 2, &["flux"]);
    folder.fail("sql 'SELECT * FROM t' --table left.csv", 2, &["targets=targets.csv"]);
    folder.fail("sql 'SELECT * FROM t' --table t=left.csv -o left.csv", 2, &["overwrite"]);
    folder.fail("sql 'SELECT * FROM absent' --store sky", 3, &["absent"]);
}
