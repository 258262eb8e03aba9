//! Clusters of real processes.

#![cfg(test)]

mod access;
mod flight_sql;
mod lifecycle;
mod passes;
mod ports;
mod priority;
mod servers;
mod statements;

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// The smallest cluster that has a ledger of several members.
const SMALL: &str = "--nodes 3 --accept-weaker-promise";

/// A working directory with a sky in `sky`. The cluster in its folder `c` ends with it.
struct Site {
    folder: TempDir,
    /// What `up` last printed.
    cluster: Value,
}

struct Outcome {
    code: Option<i32>,
    out: String,
    errors: String,
}

impl Site {
    fn new() -> Self {
        let site = Self { folder: tempfile::tempdir().unwrap(), cluster: Value::Null };
        site.succeed("synth sky sky --scale 0.00001");
        site
    }

    /// Also has a cluster, with the catalogs `optical` and `infrared`.
    fn with_cluster(options: &str) -> Self {
        let mut site = Self::new();
        site.up(options);
        site.succeed("ingest optical sky/optical");
        site.succeed("ingest infrared sky/infrared");
        site
    }

    fn up(&mut self, options: &str) -> Outcome {
        let outcome = self.succeed(&format!("cluster up --dir c --json {options}"));
        self.cluster = serde_json::from_str(&outcome.out).unwrap();
        outcome
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The binary, with the cluster's url, token and authority in its environment.
    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_skyweave"));
        command.args(arguments.split_whitespace()).current_dir(&self.folder).env_clear();
        command.envs(env::vars_os().filter(|(name, _)| name == "PATH"));
        for field in ["url", "token", "authority"] {
            let name = format!("SKYWEAVE_{}", field.to_uppercase());
            command.envs(self.cluster[field].as_str().map(|value| (name, value)));
        }
        command
    }

    #[track_caller]
    fn succeed(&self, arguments: &str) -> Outcome {
        let outcome = run(&mut self.command(arguments));
        assert_eq!(outcome.code, Some(0), "{arguments}: {}", outcome.errors);
        outcome
    }

    #[track_caller]
    fn fail(&self, arguments: &str, code: i32, words: &str) {
        let Outcome { code: actual, out, errors } = run(&mut self.command(arguments));
        assert_eq!((actual, out.as_str()), (Some(code), ""), "{arguments}: {errors}");
        assert!(errors.contains(words), "{arguments}: {errors}");
    }

    /// Checks the cluster's pairs, within the margin and beyond it, against an embedded store's.
    #[track_caller]
    fn check_matches(&self) {
        for radius in ["1", "600"] {
            let [stored, embedded] =
                ["optical infrared", "sky/optical sky/infrared"].map(|sides| {
                    let out = self.succeed(&format!("match {sides} --radius {radius}")).out;
                    let mut pairs: Vec<_> = out.lines().map(String::from).collect();
                    pairs.sort();
                    pairs
                });
            assert!(embedded.len() > 1000 && stored == embedded, "at {radius} arcsec");
        }
    }

    fn status(&self) -> Value {
        serde_json::from_str(&self.succeed("cluster status --dir c --json").out).unwrap()
    }

    fn process(&self, name: &str) -> Value {
        processes(&self.status()).iter().find(|process| process["name"] == name).unwrap().clone()
    }

    fn token(&self, rights: &str) -> String {
        let token = self.succeed(&format!("token --secrets c/secrets --user v --rights {rights}"));
        token.out.trim().into()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        let _ = self.command("cluster down --dir c").status();
    }
}

/// Reads both outputs to their ends, and so hangs if a background process keeps either open.
fn run(command: &mut Command) -> Outcome {
    let output = command.output().unwrap();
    let [out, errors] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    Outcome { code: output.status.code(), out, errors }
}

fn processes(cluster: &Value) -> &[Value] {
    cluster["nodes"].as_array().unwrap()
}

fn text<'a>(object: &'a Value, field: &str) -> &'a str {
    object[field].as_str().unwrap()
}

fn signal(process: &Value, signal: Signal) {
    kill_process(Pid::from_raw(process["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
}

/// Empty for a process that has ended, even if it is still a zombie.
fn command_line(process: &Value) -> String {
    fs::read_to_string(format!("/proc/{}/cmdline", process["pid"])).unwrap_or_default()
}

#[track_caller]
fn eventually(mut is_so: impl FnMut() -> bool) {
    let holds = (0..1200).any(|_| {
        thread::sleep(Duration::from_millis(50));
        is_so()
    });
    assert!(holds);
}
