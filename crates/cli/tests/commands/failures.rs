//! What each failure says, how it exits, and that it leaves nothing behind.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::{BINARY, Folder};

#[test]
fn misuse_is_invalid_input() {
    let folder = Folder::with_store();
    for (arguments, word) in [
        ("match left.csv right.csv", "--radius"),
        ("match left.csv right.csv -r -1", "radius"),
        ("match left.csv right.csv -r 2deg", "radius"),
        ("match left.csv right.csv -r 1parsec", "arcmin"),
        ("match left.csv right.csv -r 1 --find all -k 2", "nearest"),
        ("match left.csv right.csv -r 1 --cone 1,2", "3 numbers"),
        ("match left.csv right.csv -r 1 --cone 1,2,3 --moc 0/1", "cannot be used with"),
        ("match left.csv right.csv -r 1 --timeout nan", "seconds"),
        ("match left.csv right.csv -r 1 -o pairs.xyz", "pairs.xyz"),
        ("match left.csv right.csv -r 1 -o nowhere/pairs.csv", "nowhere"),
        ("match left.csv left.csv -r 1 --left-id mag", "one column of ids"),
        ("match left right -r 1 --store sky --left-ra mag", "--left-ra"),
        ("match left right -r 1 --store sky --ra mag", "--ra"),
        ("ingest more left.csv --store sky --match right", "--radius"),
        ("ingest more left.csv --store sky --key k --part 2/2", "from 0"),
        ("ingest more left.csv", "--store"),
        ("export left one.csv --store sky --margin 5", "is one file"),
        ("export left one.csv --store sky --rows-per-partition 5", "is one file"),
        ("synth sky data --scale 2", "scale"),
    ] {
        folder.fail(arguments, 2, &[word]);
    }
    assert_eq!(folder.list("."), ["left.csv", "right.csv", "sky"]);
}

#[test]
fn a_match_never_overwrites_its_own_input() {
    let folder = Folder::new();
    // With the same columns in both files, the folder is a table too.
    folder.write("left.csv", &folder.read("right.csv"));
    for sides in ["right.csv left.csv", "left.csv ./right.csv", "left.csv .", "left.csv 'r*.csv'"] {
        folder.fail(&format!("match {sides} -r 1 -o right.csv"), 2, &["overwrite the input"]);
    }
}

#[test]
fn a_match_never_overwrites_a_file_that_its_input_folder_links_to() {
    let folder = Folder::new();
    std::fs::create_dir(folder.path("links")).unwrap();
    std::os::unix::fs::symlink("../right.csv", folder.path("links/link.csv")).unwrap();
    for output in ["right.csv", "links/link.csv"] {
        folder.fail(&format!("match left.csv links -r 1 -o {output}"), 2, &["overwrite the input"]);
    }
}

#[test]
fn an_ingest_never_overwrites_its_own_input_with_its_pairs() {
    let folder = Folder::with_store();
    folder.succeed("export left right.parquet --store sky");
    let ingest = "ingest more right.parquet --store sky --match right=1 -o .";
    folder.fail(ingest, 2, &["overwrite the input"]);
}

#[test]
fn a_missing_file_is_not_mistaken_for_a_missing_catalog() {
    let folder = Folder::with_store();
    folder.fail("match left.csv absent -r 1", 2, &["cannot read absent"]);
    folder.fail("match left absent.csv -r 1 --store sky", 2, &["cannot read absent.csv"]);
    folder.fail("match left data/absent -r 1 --store sky", 2, &["cannot read data/absent"]);
    folder.fail("match left absent -r 1 --store sky", 3, &["catalog", "absent"]);
    folder.fail("search left --store sky --at 999", 3, &["999"]);
}

#[test]
fn reading_does_not_make_a_store() {
    let folder = Folder::new();
    for arguments in ["catalogs", "search left", "match a b -r 1", "verify left.csv b -r 1"] {
        folder.fail(&format!("{arguments} --store absent"), 3, &["no store in absent"]);
        folder.fail(&format!("{arguments} --store ."), 3, &["no store in ."]);
    }
    assert_eq!(folder.list("."), ["left.csv", "right.csv"]);
}

#[test]
fn an_error_about_columns_names_the_file() {
    let folder = Folder::with_store();
    folder.write("odd.csv", "id,x,y\n1,2,3\n");
    folder.write("text.csv", "id,ra,dec\n1,007,3\n");
    folder.fail("match left.csv odd.csv -r 1", 2, &["odd.csv", "'ra'", ": x, y"]);
    folder.fail("match left.csv text.csv -r 1", 2, &["text.csv", "'ra'"]);
    folder.fail("ingest new odd.csv --store sky", 2, &["odd.csv", "'ra'"]);
    folder.fail("ingest new text.csv --store sky", 2, &["text.csv", "'ra'"]);
    folder.fail("ingest left right.csv --store sky", 2, &["right.csv", "no column 'id'"]);
}

#[test]
fn a_bad_row_is_named_by_file_and_line_and_nothing_is_written() {
    let folder = Folder::with_store();
    folder.write("pairs.csv", "left_id,right_id\n");
    for row in ["2,10,91,1.5", "2,nan,0,1.5", ",10,0,1.5"] {
        folder.write("bad.csv", &format!("id,ra,dec,mag\n1,0.5,0.5,1.5\n{row}\n"));
        for arguments in [
            "match left.csv bad.csv -r 1",
            "match bad.csv right.csv -r 1 -o pairs.csv",
            "match bad.csv right -r 1 -o new.parquet --store sky",
            "ingest left bad.csv --store sky --match right=1 -o found",
            "verify left.csv bad.csv pairs.csv -r 1",
        ] {
            folder.fail(arguments, 2, &["line 3 of bad.csv"]);
        }
    }
    assert_eq!(folder.list("."), ["bad.csv", "left.csv", "pairs.csv", "right.csv", "sky"]);
    assert_eq!(folder.read("pairs.csv"), "left_id,right_id\n");
    assert_eq!(folder.succeed("search left --store sky --count").out, "4\n");
}

#[test]
fn a_truncated_file_is_named() {
    let folder = Folder::with_store();
    folder.succeed("search left --store sky -o cut.parquet");
    let whole = fs::read(folder.path("cut.parquet")).unwrap();
    fs::write(folder.path("cut.parquet"), &whole[..whole.len() - 9]).unwrap();
    folder.fail("match cut.parquet right.csv -r 1", 2, &["cut.parquet"]);
}

#[test]
fn a_folder_that_may_not_be_written_is_denied() {
    let folder = Folder::new();
    fs::create_dir(folder.path("locked")).unwrap();
    fs::set_permissions(folder.path("locked"), Permissions::from_mode(0o555)).unwrap();
    let mut command = Command::new(BINARY);
    if folder.path(".").metadata().unwrap().uid() == 0 {
        // Nothing is denied to root, and another user may be unable to reach the build's folder.
        let copied = Command::new("cp").arg(BINARY).arg(folder.path("skyweave")).status();
        assert!(copied.unwrap().success());
        fs::set_permissions(folder.path("."), Permissions::from_mode(0o755)).unwrap();
        command = Command::new(folder.path("skyweave"));
        command.uid(65534);
    }
    let output = command.args(["synth", "sky"]).arg(folder.path("locked")).output().unwrap();
    assert_eq!(output.status.code(), Some(4));
}

#[test]
fn a_key_used_with_other_rows_is_a_conflict() {
    let folder = Folder::new();
    folder.succeed("ingest left left.csv --store sky --key night-1");
    folder.write("left.csv", &crate::LEFT.replace("15.5", "15.6"));
    folder.fail("ingest left left.csv --store sky --key night-1", 5, &["night-1"]);
}

#[test]
fn a_timeout_is_unavailable() {
    Folder::new().fail("match left.csv right.csv -r 1 --timeout 0", 6, &["timed out"]);
}

#[test]
fn a_key_that_could_not_be_looked_up_is_left_in_doubt() {
    let folder = Folder::new();
    folder.succeed("ingest left left.csv --store sky --key night-1");
    for file in ["sky/ledger.sqlite", "sky/ledger.spare"] {
        folder.write(file, &"damaged".repeat(1000));
    }
    // These fail at the file, at the store, and at the first call to a gateway.
    for place in
        ["--store sky --timeout 0", "--store sky", "--url grpc://127.0.0.1:1 --timeout 0.5"]
    {
        folder.fail(&format!("ingest left left.csv --key night-1 {place}"), 7, &["night-1"]);
        folder.fail(&format!("ingest left left.csv {place}"), 6, &[]);
    }
}

#[test]
fn a_limit_on_file_size_is_a_full_disk_and_leaves_no_file() {
    let folder = Folder::new();
    folder.succeed("synth sky data --scale 0.0002");
    // In blocks of 512 bytes. Only the infrared file, and the temporary store, fit.
    let limit = folder.path("data/infrared/part-00000-of-00001.parquet").metadata().unwrap().len();
    let setup = format!("ulimit -f {}", limit / 512 + 1);
    for arguments in [
        "match data/optical data/infrared -r 1 --columns '*' --keep left -o pairs.csv",
        "synth sky again --scale 0.0002",
    ] {
        let outcome = folder.run_after(&setup, arguments);
        assert_eq!(outcome.code, Some(6), "{}", outcome.errors);
        assert!(outcome.errors.contains("the disk is full"), "{}", outcome.errors);
    }
    assert_eq!(folder.list("."), ["again", "data", "left.csv", "right.csv"]);
    assert!(folder.list("again/optical").is_empty() && folder.list("again/infrared").is_empty());
}

#[test]
fn a_stored_batch_whose_matches_cannot_be_written_asks_for_its_key_again() {
    let folder = Folder::with_store();
    let ingest = "ingest visits left.csv --store sky --key v1 --match right=1 -o";
    let outcome = folder.run_after("", &format!("{ingest} left.csv/found"));
    assert_eq!(outcome.code, Some(7));
    assert!(outcome.errors.contains("--key v1"), "{}", outcome.errors);
    assert_eq!(folder.succeed(&format!("{ingest} found")).receipt(), outcome.receipt());
}
