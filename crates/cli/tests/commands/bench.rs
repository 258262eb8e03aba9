//! `skyweave bench`, on an embedded store.

use crate::Folder;

const NIGHT: &str =
    "bench night --store sky --scale 0.01 --cone 0,60,3 --visits 10 --seconds 0.5 --json n.json";

#[test]
fn a_night_is_reported_again_from_its_record_and_fails_if_a_visit_did() {
    let folder = Folder::new();
    let night = folder.succeed(NIGHT);
    assert!(night.errors.contains("night 3 starts at"), "{}", night.errors);
    assert!(night.out.lines().last().unwrap().starts_with("p99_ms="), "{}", night.out);
    assert_eq!(folder.succeed("bench report n.json").out, night.out);

    let mut record: serde_json::Value = serde_json::from_str(&folder.read("n.json")).unwrap();
    record["visits"][4]["wait_ms"].take();
    folder.write("n.json", &record.to_string());
    let failed = folder.run_after("", "bench report n.json");
    assert_eq!((failed.code, failed.out.lines().last()), (Some(1), Some("p99_ms=inf")));
    folder.fail(&format!("{NIGHT} --seed 1"), 5, &["is not the sky"]);
}
