//! `match` on files.

use crate::Folder;

const ALL: [&str; 4] = ["1,10", "1,11", "2,30", "3,30"];

#[test]
fn two_files_match_with_no_set_up_and_say_which_columns_were_picked() {
    let outcome = Folder::new().succeed("match left.csv right.csv --radius 1");
    assert!(outcome.out.starts_with("left_id,right_id,sep_arcsec\n"));
    assert_eq!(outcome.pairs(), ALL);
    assert!(outcome.errors.contains("right.csv: id = source_id, ra = RAJ2000, dec = DEJ2000\n"));
    assert!(outcome.errors.lines().last().unwrap().starts_with("wrote 4 rows in "));
}

#[test]
fn each_option_changes_the_pairs_as_it_says() {
    let folder = Folder::new();
    for (options, pairs) in [
        ("--find nearest", &["1,10", "2,30", "3,30"][..]),
        ("-k 1", &["1,10", "2,30", "3,30"]),
        ("--find nearest --k 2", &ALL),
        ("--find mutual", &["1,10", "2,30"]),
        ("--find mutual --keep left", &["1,10", "2,30", "3,", "4,"]),
        ("--keep unmatched", &["4,"]),
        ("--where 'mag < 20'", &["1,10", "2,30"]),
        ("--left-where 'mag < 20'", &["1,10", "1,11", "2,30"]),
        ("--right-where 'mag < 20'", &["1,10", "2,30", "3,30"]),
        ("--cone -350,-30,0.0002", &["2,30"]),
        ("--box -1,1,-2,2", &["1,10", "1,11"]),
        ("--polygon -5,-35,15,-35,10,-25", &["2,30", "3,30"]),
        ("--moc 0/0-3,5-11", &[]),
        ("--moc 0/4 --allow-partial", &ALL),
    ] {
        let outcome = folder.succeed(&format!("match left.csv right.csv -r 1 {options}"));
        assert_eq!(outcome.pairs(), pairs, "{options}");
    }
}

#[test]
fn a_radius_is_in_arcseconds_unless_it_has_a_unit() {
    let folder = Folder::new();
    for radius in ["0.5", "5e-1arcsec", "500mas", "0.008arcmin", "0.00014deg"] {
        let outcome = folder.succeed(&format!("match left.csv right.csv -r {radius} --count"));
        assert_eq!(outcome.out, "2\n", "{radius}");
    }
}

#[test]
fn extra_columns_come_from_the_side_that_is_named() {
    let outcome = Folder::new()
        .succeed("match left.csv right.csv -r 0.5 --box -1,1,-1,1 --columns right_mag,left_mag");
    assert!(outcome.out.starts_with("left_id,right_id,sep_arcsec,right_mag,left_mag\n"));
    assert!(outcome.out.ends_with(",16.5,15.5\n"), "{}", outcome.out);
}

#[test]
fn unusual_columns_are_named_for_one_side_or_both() {
    let folder = Folder::new();
    folder.write("a.tsv", "star\tx\ty\nvega\t10\t-30\n");
    folder.write("b.csv", "x,y,star,\"other y\"\n10,5,deneb,-30\n");
    let both = "match a.tsv b.csv -r 1 --id star --ra x --dec y";
    assert_eq!(folder.succeed(&format!("{both} --keep left")).pairs(), ["vega,"]);
    assert_eq!(folder.succeed(&format!("{both} --right-dec 'other y'")).pairs(), ["vega,deneb"]);

    let numbered = folder.succeed("match a.tsv right.csv -r 1 --left-ra x --left-dec y");
    assert_eq!(numbered.pairs(), ["0,30"]);
    assert!(numbered.errors.contains("a.tsv: id = (row number"));
}

#[test]
fn one_file_by_two_names_is_a_self_match() {
    assert_eq!(Folder::new().succeed("match left.csv ./left.csv -r 2").pairs(), ["2,3"]);
}

#[test]
fn one_pattern_on_both_sides_is_a_self_match() {
    assert_eq!(Folder::new().succeed("match 'l*.csv' './l*.csv' -r 2").pairs(), ["2,3"]);
}

#[test]
fn one_file_with_two_sets_of_positions_is_two_tables() {
    let folder = Folder::new();
    folder.write("moved.csv", "id,ra,dec,new_dec\n1,5,5,5.0001\n");
    let outcome =
        folder.succeed("match moved.csv moved.csv -r 1 --right-ra ra --right-dec new_dec");
    assert_eq!(outcome.pairs(), ["1,1"]);
}

#[test]
fn only_the_output_is_left_and_a_store_that_is_named_is_not_made() {
    let folder = Folder::new();
    assert_eq!(folder.succeed("match left.csv right.csv -r 1 -o pairs.csv --store sky").out, "");
    assert_eq!(folder.list("."), ["left.csv", "pairs.csv", "right.csv"]);
    assert_eq!(folder.read("pairs.csv").lines().count(), 5);
}
