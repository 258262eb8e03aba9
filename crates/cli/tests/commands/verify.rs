//! `verify`.

use crate::Folder;

#[test]
fn the_engine_and_its_files_are_right_in_every_mode() {
    let folder = Folder::new();
    folder.succeed("synth sky data --scale 1 --cone 0,-60,0.5");
    folder.succeed("ingest optical data/optical --store sky");
    for sides in ["data/infrared data/optical", "data/infrared optical", "optical optical"] {
        for options in [
            "--cone -0.1,-60,0.2",
            "-k 2 --keep left --box -0.2,0.3,-60.2,-59.9",
            "--find mutual --polygon -0.5,-60.2,0.5,-60.2,0,-59.7",
            "--keep unmatched",
        ] {
            let options = format!("-r 20 --store sky {options}");
            let fresh = folder.succeed(&format!("verify {sides} {options}")).out;
            assert!(fresh.starts_with("correct: ") && !fresh.contains(": 0 rows"), "{fresh}");
            folder.succeed(&format!("match {sides} {options} -o pairs.parquet"));
            assert_eq!(
                folder.succeed(&format!("verify {sides} pairs.parquet {options}")).out,
                fresh
            );
        }
    }
}

#[test]
fn each_kind_of_tampering_is_caught() {
    let folder = Folder::new();
    let rows = folder.succeed("match left.csv right.csv -r 1").rows();
    let (first, rest) = (&rows[0], rows[1..].join("\n"));
    for (pairs, code, finding) in [
        (format!("{first}\n{rest}"), 0, "correct: 4 rows"),
        (rest.clone(), 1, "1 missing, such as:\n  1 with 10"),
        (format!("{first}\n{rest}\n4,40,0.5"), 1, "1 extra"),
        (format!("{first}\n{rest}\n{first}"), 1, "1 repeated"),
        (format!("1,10,0.37\n{rest}"), 1, "1 with a wrong separation"),
    ] {
        folder.write("pairs.csv", &format!("left_id,right_id,sep_arcsec\n{pairs}\n"));
        let outcome = folder.run_after("", "verify left.csv right.csv pairs.csv -r 1");
        assert_eq!(outcome.code, Some(code));
        assert!(outcome.out.contains(finding), "{}", outcome.out);
    }
}

#[test]
fn pairs_may_lack_separations_and_have_row_numbers_or_text_that_looks_like_numbers() {
    let folder = Folder::new();
    folder.write("plain.csv", "ra,dec\n50,50\n5,5\n");
    folder.write("named.csv", "id,ra,dec\n7,5,5\nvega,9,9\n");
    folder.write("pairs.csv", "left_id,right_id\n1,7\n");
    folder.succeed("verify plain.csv named.csv pairs.csv -r 1");
}

#[test]
fn what_the_reference_cannot_express_is_refused() {
    let folder = Folder::new();
    folder.fail("verify left.csv right.csv -r 1 --moc 0/4", 2, &["reference", "--moc"]);
    folder.fail("verify left.csv right.csv -r 1 --left-where 'mag < 1'", 2, &["reference"]);
    folder.fail("verify left.csv right.csv left.csv -r 1", 2, &["left.csv", "left_id"]);
}

#[test]
fn rows_on_the_boundary_of_a_region_do_not_make_a_right_answer_wrong() {
    let folder = Folder::new();
    let star = |id: i32| format!("{id},{},{}\n", id % 30, id / 30 - 10);
    folder.write("grid.csv", &format!("id,ra,dec\n{}", (0..3030).map(star).collect::<String>()));
    folder.write("none.csv", "left_id,right_id\n");
    for region in ["--cone=10,20,1", "--polygon=0,0,10,0,10,10", "--box=5,10,80,90"] {
        folder.succeed(&format!("verify grid.csv grid.csv -r 1 --keep left {region}"));
        let line = format!("verify grid.csv grid.csv none.csv -r 1 --keep left {region}");
        assert_eq!(folder.run_after("", &line).code, Some(1), "{region}");
    }
}

#[test]
fn separations_and_ids_that_cannot_be_read_do_not_pass() {
    let folder = Folder::new();
    folder.write("a.csv", "id,ra,dec\n1,5,5\n");
    folder.write("b.csv", "id,ra,dec\n2,5,5\n");
    for (pair, code) in [("1.0,2.0,0", 0), ("1,2,\"5,5\"", 2), ("1.5,2.5,0", 2), ("1,2,", 1)] {
        folder.write("pairs.csv", &format!("left_id,right_id,sep_arcsec\n{pair}\n"));
        let outcome = folder.run_after("", "verify a.csv b.csv pairs.csv -r 1");
        assert_eq!(outcome.code, Some(code), "{pair}");
    }
}

#[test]
fn an_old_version_is_never_judged_by_the_columns_of_a_newer_catalog() {
    let folder = Folder::new();
    folder.write("two.csv", "id,ra,dec,x,y\n1,5,5,9,9\n2,5,5,8,8\n");
    folder.succeed("ingest stars two.csv --store sky");
    folder.succeed("verify stars stars -r 1 --store sky --at 1");
    folder.succeed("drop stars --store sky");
    folder.succeed("ingest stars two.csv --store sky --ra x --dec y");
    folder.fail("verify stars stars -r 1 --store sky --at 1", 3, &["dropped", "export"]);
    folder.succeed("export stars old.parquet --store sky --at 1");
    folder.succeed("verify old.parquet old.parquet -r 1");
}
