//! `batches`, `follow` and `search --batch`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::Folder;

#[test]
fn batches_are_listed_as_a_table_or_as_json_and_searched_by_key() {
    let folder = Folder::new();
    folder.write("more.csv", "id,ra,dec,mag\n5,1,1,20.5\n");
    folder.succeed("ingest night left.csv --store sky --key first");
    folder.succeed("ingest night more.csv --store sky --key 'two\nlines'");
    folder.succeed("retract night first --store sky");
    let listed = folder.succeed("batches night --store sky --json").json();
    let [first, second] = [0, 1].map(|number| listed[number]["time"].as_str().unwrap());
    assert_eq!(
        folder.succeed("batches night --store sky").out,
        format!(
            "VERSION  ROWS  RETRACTED  TIME                         KEY\n      \
             1     4       at 3  {first}  first\n      2     1          -  {second}  two\\nlines\n"
        )
    );
    assert_eq!(
        folder.succeed("batches night --store sky --since 1 --json").json(),
        json!([{"key": "two\nlines", "version": 2, "rows": 1, "retracted": false, "retracted_at": null, "time": second}])
    );
    let found = folder.succeed("search night --store sky --batch first --columns id");
    assert_eq!(found.rows(), ["1", "2", "3", "4"]);
    folder.fail("search night --store sky --batch other", 3, &["no batch"]);
    folder.fail("batches other --store sky", 3, &["no catalog"]);
}

#[test]
fn a_follower_prints_what_other_processes_do_until_the_catalog_is_dropped() {
    let folder = Folder::with_store();
    let mut command = folder.command("", "follow night --store sky --since 2 --timeout 120");
    let mut follower = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    for (arguments, version, retracted) in
        [("ingest night left.csv --key k", 3, false), ("retract night k", 4, true)]
    {
        folder.succeed(&format!("{arguments} --store sky"));
        assert_eq!(
            serde_json::from_str::<Value>(&lines.next().unwrap().unwrap()).unwrap(),
            json!({"key": "k", "version": version, "rows": 4, "retracted": retracted, "withdrawn": [], "ends_version": true})
        );
    }
    folder.succeed("drop night --store sky");
    assert!(lines.next().is_none());
    assert_eq!(follower.wait().unwrap().code(), Some(3));
}

#[test]
fn a_follower_ends_at_its_timeout_or_when_nobody_reads_it() {
    let folder = Folder::with_store();
    folder.fail("follow left --store sky --since 2 --timeout 1", 6, &[]);
    let mut command = folder.command("", "follow left --store sky --since 2 --timeout 120");
    let mut follower = command.stdout(Stdio::piped()).spawn().unwrap();
    drop(follower.stdout.take());
    folder.succeed("ingest left left.csv --store sky --key again");
    assert_eq!(follower.wait().unwrap().code(), Some(0));
}
