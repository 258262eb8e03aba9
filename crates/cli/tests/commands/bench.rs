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

#[test]
fn nights_that_are_left_unchecked_pass_only_once_they_are_checked() {
    let folder = Folder::new();
    let nights = NIGHT.replace("n.json", "{night}.json --unchecked --nights 2 --every 3");
    assert!(folder.succeed(&nights).out.contains("NOT CHECKED"));
    let record = |name| serde_json::from_str::<serde_json::Value>(&folder.read(name)).unwrap();
    let (first, mut second) = (record("3.json"), record("4.json"));
    let start = |night: &serde_json::Value| night["start"]["secs"].as_u64().unwrap();
    assert_eq!(start(&second), start(&first) + 3);
    assert_eq!(folder.run_after("", "bench report 3.json 4.json").code, Some(1));

    let fault = second["visits"][5]["scheduled_unix_seconds"].to_string();
    let checked = folder.succeed(&format!("bench check 4.json 3.json --fault-at {fault}")).out;
    assert!(checked.split("night 4 on").nth(1).unwrap().contains("second 0.25, inside the night"));
    assert_eq!(folder.succeed("bench report 3.json 4.json").out, checked);

    second["visits"][2]["matches"][0]["ids"] = 7.into();
    folder.write("4.json", &second.to_string());
    let caught = folder.run_after("", "bench check 3.json 4.json");
    assert!(
        caught.code == Some(1) && caught.out.contains("visit 2 with optical"),
        "{}",
        caught.out
    );
}

#[test]
fn nights_that_have_no_set_starts_are_played_in_turn() {
    let folder = Folder::new();
    let nights = NIGHT.replace("n.json", "{night}.json --nights 2");
    let notes = folder.succeed(&nights).errors;
    let place = |note| notes.find(note).expect(note);
    assert!(place("night 3 is over") < place("night 4 starts at"), "{notes}");
    folder.fail(&format!("{nights} --start-at 1"), 2, &["give --every"]);
    folder.fail(&format!("{nights} --rounds 2"), 2, &["cannot be used with"]);
}

#[test]
fn a_join_and_fields_are_checked_from_their_files() {
    let (folder, sky) = (Folder::new(), "--store sky --scale 0.01 --cone 0,60,3");
    folder.succeed(&format!("bench load {sky} --earlier-nights 0"));
    for job in ["join", "fields"] {
        folder.succeed(&format!("bench {job} {sky} --unchecked --json {job}.json"));
        assert_eq!(folder.run_after("", &format!("bench report {job}.json")).code, Some(1));
    }
    folder.succeed("bench check join.json fields.json");
    assert!(folder.succeed("bench report join.json fields.json").out.contains("along RA 0"));

    let mut join: serde_json::Value = serde_json::from_str(&folder.read("join.json")).unwrap();
    join["measured"]["Join"]["pairs"] = 7.into();
    folder.write("join.json", &join.to_string());
    assert_eq!(folder.run_after("", "bench check join.json").code, Some(1));
}

#[test]
fn a_camera_is_played_and_checked_once_for_each_seed() {
    let folder = Folder::new();
    let camera = "bench camera --store sky --scale 0.01 --detection-scale 0.003 --seconds 0.2 \
                  --columns 5 --ids-only --timeout 600";
    let played = folder.succeed(camera).out;
    assert!(played.contains("slowest detector: 2,") && played.contains("\ncorrect: "), "{played}");
    folder.fail(camera, 5, &["another seed"]);
    folder.fail(&camera.replace("--columns 5", "--columns 2"), 2, &["3 to 1000 columns"]);
}
