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

/// At 1", `a` 1, `b` x and `a` 2 are a chain. Two far rows share the id 3, and `a` 4 reaches `b` y in 2010.
fn two_catalogs_to_group() -> Folder {
    let folder = Folder::new();
    let rows = "1,5,5,0,0\n2,5,5.0004,0,0\n3,9,9,0,0\n3,8,8,0,0\n4,7,7,0,3600";
    folder.write("a.csv", &format!("id,ra,dec,pmra,pmdec\n{rows}\n"));
    folder.write("b.csv", "id,ra,dec\nx,5,5.0002\ny,7,7.01\n");
    folder.succeed("ingest a a.csv --store sky --epoch 2000");
    folder.succeed("ingest b b.csv --store sky");
    folder
}

#[test]
fn the_engines_groups_are_right_for_their_own_epoch_and_version_only() {
    let folder = two_catalogs_to_group();
    let asked = "a b --store sky -r 1";
    folder.succeed(&format!("group {asked} --at-epoch 2010 -o groups.csv"));
    for (more, code, finding) in [
        ("", 0, "correct: 7 rows checked in 5 groups"),
        ("--at-epoch 2010", 0, "correct: 7 rows checked in 4 groups"),
        ("--at-epoch 2010 --file groups.csv", 0, "correct: 7 rows checked in 4 groups"),
        ("--file groups.csv", 1, "1 extra, such as:\n  a group of 2: a \"4\", b \"y\""),
    ] {
        let outcome = folder.run_after("", &format!("verify --groups {asked} {more}"));
        assert!(outcome.code == Some(code) && outcome.out.contains(finding), "{}", outcome.out);
    }
    folder.succeed("ingest b b.csv --store sky --key again");
    let line = format!("verify --groups {asked} --at-epoch 2010 --file groups.csv");
    assert_eq!(folder.run_after("", &line).code, Some(1));
    folder.succeed(&format!("{line} --at 2"));
}

#[test]
fn each_kind_of_tampering_with_groups_is_caught() {
    let folder = two_catalogs_to_group();
    let right = "a,1,7,3\nb,x,7,3\na,2,7,3\na,3,1,1\na,3,2,1\na,4,3,1\nb,y,4,1\n";
    for (old, new, code, finding) in [
        ("", "", 0, "correct"),
        ("7,3\nb,x,7,3\na,2,7,3", "7,2\nb,x,7,2\na,2,8,1", 1, "2 extra"),
        ("3,1,1\na,3,2,1", "3,1,2\na,3,1,2", 1, "2 missing"),
        ("a,3,2,1\n", "", 1, "1 missing"),
        ("b,y,4,1\n", "b,y,4,1\nb,y,5,1\n", 1, "1 extra"),
        ("b,y", "a,y", 1, "1 extra"),
        ("b,x,7,3", "b,x,7,2", 1, "1 with a wrong group_size"),
        ("b,x,7,3", "b,x,7,", 1, "1 with a wrong group_size"),
        ("b,x,7,3", "b,x,,3", 2, ""),
    ] {
        let rows = right.replacen(old, new, 1);
        folder.write("groups.csv", &format!("catalog,id,group_id,group_size\n{rows}"));
        let outcome =
            folder.run_after("", "verify --groups a b --store sky -r 1 --file groups.csv");
        assert!(outcome.code == Some(code) && outcome.out.contains(finding), "{}", outcome.out);
    }
}

#[test]
fn a_pair_just_at_the_radius_may_link_its_rows_or_not() {
    let folder = Folder::new();
    folder.write("a.csv", "id,ra,dec\n1,5,0\n2,5,0.125\n3,5,0.5\n");
    folder.succeed("ingest groups a.csv --store sky");
    folder.succeed("verify groups groups --store sky -r 450");
    for ([second, third], code) in [([0, 2], 0), ([1, 2], 0), ([1, 1], 1)] {
        let rows = format!("groups,1,0\ngroups,2,{second}\ngroups,3,{third}");
        folder.write("claimed.csv", &format!("catalog,id,group_id\n{rows}\n"));
        let line = "verify --groups groups --store sky -r 450 --file claimed.csv";
        assert_eq!(folder.run_after("", line).code, Some(code), "{rows}");
    }
}
