//! `ingest`, and `search`, `catalogs` and `match` on what it stored.

use serde_json::json;
use skyweave_formats::Table;

use crate::Folder;

#[test]
fn a_receipt_has_the_matches_and_comes_again_for_the_same_key() {
    let folder = Folder::with_store();
    let ingest = "ingest visits left.csv --store sky --key v1 --match right --match left=0 -r 0.8";
    let receipt = folder.succeed(&format!("{ingest} -o found")).receipt();
    assert_eq!((&receipt["key"], &receipt["rows"]), (&json!("v1"), &json!(4)));
    assert_eq!(receipt["matches"], json!({"right": 4, "left": 4}));
    assert_eq!(folder.list("found"), ["left.parquet", "right.parquet"]);
    folder.succeed("verify left.csv right.csv found/right.parquet -r 0.8");
    folder.succeed("verify left.csv left found/left.parquet -r 0 --store sky");

    assert_eq!(folder.succeed(ingest).receipt(), receipt);
    assert_eq!(folder.succeed("search visits --store sky --count").out, "4\n");
}

#[test]
fn a_receipt_whose_matches_have_expired_says_so() {
    let folder = Folder::new();
    let ingest = "ingest left left.csv --store sky --key k --match left=2";
    assert_eq!(folder.succeed(ingest).json()["expired"], false);
    folder.succeed("ingest right right.csv --store sky");
    folder.succeed("expire --before 2 --store sky");
    let again = folder.succeed(ingest);
    assert_eq!(again.json()["expired"], true);
    assert!(again.errors.contains("has expired"), "{}", again.errors);
}

#[test]
fn a_load_appears_only_with_its_last_part() {
    let folder = Folder::new();
    let part =
        |part| folder.succeed(&format!("ingest all left.csv --store sky --key k --part {part}"));
    assert_eq!(part("1/2").json()["parts_awaited"], 1);
    folder.fail("search all --store sky", 3, &["all"]);
    assert_eq!(part("0/2").json()["parts_awaited"], 0);
    assert_eq!(folder.succeed("search all --store sky --count").out, "8\n");
}

#[test]
fn a_search_selects_rows_columns_and_a_version() {
    let folder = Folder::new();
    let version = folder.succeed("ingest left left.csv --store sky").json()["version"].clone();
    folder.succeed("ingest left left.csv --store sky --key again");
    let search = "search left --store sky --cone 10,-30,1 --where 'mag > 19' --columns mag,id";
    assert_eq!(folder.succeed(search).rows(), ["21.5,3", "21.5,3"]);
    assert_eq!(folder.succeed(&format!("{search} --at {version}")).out, "mag,id\n21.5,3\n");

    folder.succeed("search left --store sky -o all.parquet");
    assert_eq!(Table::open(folder.path("all.parquet")).unwrap().rows(), Some(8));
    let old =
        folder.succeed(&format!("match all.parquet left -r 0 --store sky --count --at {version}"));
    assert_eq!(old.out, "8\n");
}

#[test]
fn catalogs_match_as_their_files_do_even_beside_a_folder_of_the_same_name() {
    let folder = Folder::with_store();
    let expected = folder.succeed("match left.csv right.csv -r 1").rows();
    for name in ["right", "unstored"] {
        std::fs::create_dir(folder.path(name)).unwrap();
    }
    folder.write("right/other.csv", "id,ra,dec\n1,1,1\n");
    folder.write("unstored/rows.csv", crate::RIGHT);
    for sides in ["left right", "left.csv right", "left right.csv", "left unstored"] {
        let outcome = folder.run_after("export SKYWEAVE_STORE=sky", &format!("match {sides} -r 1"));
        assert_eq!(outcome.rows(), expected, "{sides}: {}", outcome.errors);
    }
}

#[test]
fn an_answer_about_files_alone_is_saved_in_the_store_that_is_named_and_needs_one() {
    let folder = Folder::with_store();
    for (name, asking) in [
        ("pairs", "match left.csv right.csv -r 1"),
        ("stars", "sql 'SELECT * FROM t' --table t=left.csv"),
    ] {
        folder.succeed(&format!("{asking} --save {name} --store sky"));
        assert_eq!(folder.succeed(&format!("search {name} --count --store sky")).out, "4\n");
        folder.fail(&format!("{asking} --save {name}"), 2, &["--store"]);
    }
}

#[test]
fn catalogs_are_listed_as_a_table_or_as_json() {
    let folder = Folder::with_store();
    folder.succeed("ingest left left.csv --store sky --key again");
    let table = folder.succeed("catalogs --store sky").out;
    let lines: Vec<Vec<_>> = table.lines().map(|line| line.split_whitespace().collect()).collect();
    assert_eq!(lines[0], ["NAME", "ROWS", "BATCHES", "CELLS", "MARGINS", "COLUMNS"]);
    assert_eq!(lines[1][..3], ["left", "8", "2"]);
    assert!(table.ends_with("%  source_id, RAJ2000, DEJ2000, mag\n"));

    let right = &folder.succeed("catalogs --store sky --json").json()[1];
    assert_eq!((&right["name"], &right["rows"]), (&json!("right"), &json!(4)));
    assert_eq!(right["margin_percent"], right["margin_rows"].as_f64().unwrap() * 25.0);
    assert_eq!(right["columns"][1], json!({"name": "RAJ2000", "type": "Float64"}));
}

#[test]
fn a_dropped_catalog_is_not_exported_with_the_roles_of_its_successor() {
    let folder = Folder::new();
    folder.write("rows.csv", "star,tile,ra,dec\n1,7,10.0,20.0\n");
    let ingest = |name, id, key| {
        folder.succeed(&format!("ingest {name} rows.csv --id {id} --key {key} --store sky"))
    };
    ingest("stars", "star", "a");
    ingest("others", "star", "a");
    ingest("stars", "star", "b");
    folder.succeed("export stars before --at 1 --store sky");
    folder.succeed("drop stars --store sky");
    ingest("stars", "tile", "a");
    ingest("stars", "tile", "b");
    folder.fail("export stars after --at 3 --store sky", 3, &["has been dropped", "to a file"]);
    folder.succeed("export stars after.csv --at 3 --store sky");
    folder.succeed("export stars successor --at 5 --store sky");
}

#[test]
fn the_health_of_a_store_tells_a_sound_one_from_a_damaged_one() {
    let folder = Folder::with_store();
    assert_eq!(folder.succeed("health --check --json --store sky").json()["healthy"], true);
    let pack = folder.list("sky/segments").into_iter().find(|name| name.ends_with(".pack"));
    let pack = folder.path(&format!("sky/segments/{}", pack.unwrap()));
    let mut bytes = std::fs::read(&pack).unwrap();
    bytes[0] ^= 1;
    std::fs::write(pack, bytes).unwrap();
    let outcome = folder.run_after("", "health --check --json --store sky");
    assert_eq!((outcome.code, &outcome.json()["unreachable_segments"]), (Some(1), &1.into()));
}
