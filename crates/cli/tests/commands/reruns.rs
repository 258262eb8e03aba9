//! `ingest` when it is run again: with no key, or after its batch was retracted.

use std::fs;
use std::process::Stdio;

use crate::{Folder, LEFT};

const INGEST: &str = "ingest stars left.csv --store sky";

fn count(folder: &Folder) -> u64 {
    folder.succeed("search stars --store sky --count").out.trim().parse().unwrap()
}

/// Writes the rows of `left.csv` as the folder `name`, with a file for each, last row first.
fn scatter(folder: &Folder, name: &str) {
    let (header, rows) = LEFT.split_once('\n').unwrap();
    fs::create_dir(folder.path(name)).unwrap();
    for (number, row) in rows.lines().rev().enumerate() {
        folder.write(&format!("{name}/{number}.csv"), &format!("{header}\n{row}\n"));
    }
}

#[test]
fn the_same_rows_are_refused_however_they_are_filed_unless_they_are_given_a_new_key() {
    let folder = Folder::new();
    let key = folder.succeed(INGEST).json()["key"].as_str().unwrap().to_owned();
    assert_eq!(key, "4-rows-9f745a1ef6faa6a7", "stores keep these keys, so they must never change");
    folder.write("renamed.csv", LEFT);
    scatter(&folder, "scattered");
    folder.succeed("search stars --store sky --columns mag,dec,ra,id -o other.parquet");
    for path in ["left.csv", "renamed.csv", "scattered", "'scattered/*.csv'", "other.parquet"] {
        folder.fail(
            &format!("ingest stars {path} --store sky"),
            5,
            &[&key, "version 1", "new key"],
        );
    }
    assert_eq!(count(&folder), 4);
    folder.succeed("ingest others left.csv --store sky");
    folder.succeed(&format!("{INGEST} --key second"));
    assert_eq!(count(&folder), 8);
}

#[test]
fn rows_that_came_with_a_key_are_refused_without_one_until_they_are_retracted() {
    let folder = Folder::new();
    folder.succeed(&format!("{INGEST} --key dr3"));
    folder.fail(INGEST, 5, &["'dr3'", "new key"]);
    folder.succeed("retract stars dr3 --store sky");
    folder.succeed(INGEST);
    assert_eq!(count(&folder), 4);
}

#[test]
fn a_folder_that_has_gained_a_file_is_not_stored_twice() {
    for first_options in ["", "--key first"] {
        let (folder, ingest) = (Folder::new(), "ingest stars survey --store sky");
        scatter(&folder, "survey");
        let first = folder.succeed(&format!("{ingest} {first_options}")).json();
        let header = LEFT.lines().next().unwrap();
        folder.write("survey/1b.csv", &format!("{header}\n77,1.5,1.5,1.5\n"));
        folder.fail(ingest, 5, &["line 2 of survey/0.csv", "only the new files"]);
        assert_eq!(count(&folder), 4);
        folder.succeed(&format!("{ingest} --replaces {}", first["key"]));
        for id in [78, 79] {
            folder.write(&format!("survey/new{id}.csv"), &format!("{header}\n{id},1.5,1.5,1.5\n"));
        }
        folder.succeed("ingest stars 'survey/new*' --store sky");
        assert_eq!(count(&folder), 7);
    }
}

#[test]
fn other_rows_under_the_same_name_are_stored() {
    let folder = Folder::new();
    let exchanged = LEFT.replace("15.5", "x").replace("18.5", "15.5").replace('x', "18.5");
    let twice = format!("{LEFT}{}", LEFT.split_once('\n').unwrap().1);
    for text in [LEFT, &LEFT.replace("15.5", "15.6"), &exchanged] {
        folder.write("left.csv", text);
        folder.succeed(INGEST);
    }
    folder.write("left.csv", &twice);
    folder.fail(INGEST, 5, &["only the new files or rows"]);
    folder.succeed(&format!("{INGEST} --key twice"));
    assert_eq!(count(&folder), 20);
}

#[test]
fn a_table_with_no_rows_may_come_again_and_so_may_the_rows_of_a_dropped_catalog() {
    let folder = Folder::new();
    folder.succeed(INGEST);
    folder.succeed("search stars --store sky --where 'mag < 0' -o none.parquet");
    for _ in 0..2 {
        folder.succeed("ingest stars none.parquet --store sky");
    }
    folder.succeed("drop stars --store sky");
    folder.succeed(INGEST);
    assert_eq!(count(&folder), 4);
}

#[test]
fn runs_at_once_store_one_copy() {
    let folder = Folder::with_store();
    scatter(&folder, "scattered");
    let start = |path| {
        let mut command = folder.command("", &format!("ingest stars {path} --store sky"));
        command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    };
    let runs = Vec::from_iter(["left.csv", "scattered"].repeat(4).into_iter().map(start));
    let codes = Vec::from_iter(runs.into_iter().map(|mut run| run.wait().unwrap().code().unwrap()));
    assert!(codes.contains(&0) && codes.iter().all(|code| [0, 5].contains(code)), "{codes:?}");
    assert_eq!(count(&folder), 4);
}

#[test]
fn a_retracted_batch_gets_its_receipt_and_then_the_command_fails_with_the_remedy() {
    for options in ["", "--key k", "--key k --part 0/1"] {
        let (folder, ingest) = (Folder::new(), format!("{INGEST} {options}"));
        let first = folder.succeed(&ingest).json();
        assert_eq!(first["retracted"], false);
        folder.succeed(&format!("retract stars {} --store sky", first["key"]));
        let again = folder.run_after("", &ingest);
        let receipt = again.json();
        assert_eq!((again.code, &receipt["version"]), (Some(5), &first["version"]));
        assert_eq!((&receipt["retracted"], &receipt["retracted_at"]), (&true.into(), &2.into()));
        assert!(
            again.errors.contains("retracted at version 2; to store them again, give a new --key")
        );
        assert_eq!(count(&folder), 0);

        folder.succeed(&format!("{INGEST} --key new"));
        folder.fail(INGEST, 5, &["'new'"]);
        assert_eq!(count(&folder), 4);
    }
}

#[test]
fn a_key_that_is_sent_again_is_not_said_to_be_stored() {
    let (folder, ingest) = (Folder::new(), format!("{INGEST} --key k"));
    assert!(folder.succeed(&ingest).errors.contains("stored 4 rows"));
    let again = folder.succeed(&ingest).errors;
    assert!(again.contains("added nothing") && again.contains("at version 1"), "{again}");
}
