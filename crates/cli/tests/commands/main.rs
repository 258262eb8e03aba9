//! The real binary, run as a user would run it.

#![cfg(test)]

mod bench;
mod failures;
mod following;
mod matching;
mod reruns;
mod signals;
mod sql;
mod storing;
mod synth;
mod verify;

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_skyweave");

/// 1 has two partners across the seam, 2 and 3 are rivals for 30, and 4 is alone.
const LEFT: &str = "id,ra,dec,mag\n\
    1,359.9999,0,15.5\n2,10,-30,18.5\n3,10,-30.0003,21.5\n4,200,60,19.5\n";
const RIGHT: &str = "source_id,RAJ2000,DEJ2000,mag\n\
    10,0,0,16.5\n11,0.0001,0,22.5\n30,10,-30.0001,17.5\n40,100,5,12.5\n";

/// A working directory that starts with `left.csv` and `right.csv`.
struct Folder(TempDir);

struct Outcome {
    code: Option<i32>,
    out: String,
    errors: String,
}

impl Folder {
    fn new() -> Self {
        let folder = Self(tempfile::tempdir().unwrap());
        folder.write("left.csv", LEFT);
        folder.write("right.csv", RIGHT);
        folder
    }

    /// Also has both files as catalogs of the store `sky`.
    fn with_store() -> Self {
        let folder = Self::new();
        folder.succeed("ingest left left.csv --store sky");
        folder.succeed("ingest right right.csv --store sky");
        folder
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// The names in a folder, hidden ones too, in order.
    fn list(&self, name: &str) -> Vec<String> {
        let entries = fs::read_dir(self.path(name)).unwrap();
        sorted(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()))
    }

    /// Runs the binary with `arguments` as a shell splits them, after the commands in `setup`.
    fn command(&self, setup: &str, arguments: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{setup}\nexec \"$0\" {arguments}"), BINARY]);
        command.current_dir(&self.0).env_clear();
        command
    }

    fn run_after(&self, setup: &str, arguments: &str) -> Outcome {
        let output = self.command(setup, arguments).output().unwrap();
        let [out, errors] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Outcome { code: output.status.code(), out, errors }
    }

    #[track_caller]
    fn succeed(&self, arguments: &str) -> Outcome {
        let outcome = self.run_after("", arguments);
        assert_eq!(outcome.code, Some(0), "{arguments}: {}{}", outcome.out, outcome.errors);
        outcome
    }

    /// Checks the exit code, that no data is printed, and that the error has all of `words`.
    #[track_caller]
    fn fail(&self, arguments: &str, code: i32, words: &[&str]) {
        let Outcome { code: actual, out, errors } = self.run_after("", arguments);
        assert_eq!((actual, out.as_str()), (Some(code), ""), "{arguments}: {errors}");
        let (_, error) = errors.split_once("error: ").unwrap();
        assert!(words.iter().all(|word| error.contains(word)), "{arguments}: {errors}");
    }
}

impl Outcome {
    /// The rows of CSV, in order and without the header.
    fn rows(&self) -> Vec<String> {
        sorted(self.out.lines().skip(1).map(String::from))
    }

    /// The first two fields of each row.
    fn pairs(&self) -> Vec<String> {
        self.rows().iter().map(|row| row.split(',').take(2).collect::<Vec<_>>().join(",")).collect()
    }

    /// A receipt without its timings, which differ each time that it is given.
    fn receipt(&self) -> Value {
        let mut receipt = self.json();
        let timings = receipt.as_object_mut().unwrap().remove("timings").unwrap();
        assert!(timings["admit"].as_f64().unwrap() > 0.0);
        receipt
    }

    fn json(&self) -> Value {
        assert_eq!(self.out.lines().count(), 1);
        serde_json::from_str(&self.out).unwrap()
    }
}

fn sorted(lines: impl Iterator<Item = String>) -> Vec<String> {
    let mut lines: Vec<_> = lines.collect();
    lines.sort();
    lines
}
