//! Ending early: Ctrl-C, and a reader who goes away.

use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use signal_hook::consts::SIGINT;

use crate::Folder;

/// A pile of rows with five billion pairs, whose match is sure to be still under way.
fn with_pile() -> Folder {
    let folder = Folder::new();
    folder.write("pile.csv", &format!("ra,dec\n{}", "1,1\n".repeat(100_000)));
    fs::create_dir(folder.path("scratch")).unwrap();
    folder
}

fn start_piped_match(folder: &Folder) -> Child {
    let mut command = folder.command("export TMPDIR=scratch", "match pile.csv pile.csv -r 1");
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    assert_eq!(folder.list("scratch").len(), 1);
    child
}

fn interrupt(mut child: Child) {
    Command::new("sh").args(["-c", &format!("kill -INT {}", child.id())]).status().unwrap();
    assert_eq!(child.wait().unwrap().signal(), Some(SIGINT));
}

#[test]
fn ctrl_c_leaves_neither_a_partial_file_nor_the_store_beside_it() {
    let folder = with_pile();
    let mut command = folder.command("", "match pile.csv pile.csv -r 1 -o scratch/pairs.parquet");
    let mut child = command.stderr(Stdio::null()).spawn().unwrap();
    while !folder.list("scratch").iter().any(|name| name.ends_with(".partial")) {
        assert_eq!(child.try_wait().unwrap(), None);
        thread::sleep(Duration::from_millis(5));
    }
    let while_running = folder.list("scratch");
    interrupt(child);
    assert_eq!((while_running.len(), folder.list("scratch").len()), (2, 0));
}

#[test]
fn ctrl_c_ends_a_match_that_is_blocked_on_its_reader() {
    let folder = with_pile();
    interrupt(start_piped_match(&folder));
    assert!(folder.list("scratch").is_empty());
}

#[test]
fn a_closed_pipe_ends_quietly() {
    let folder = with_pile();
    let mut child = start_piped_match(&folder);
    child.stdout = None;
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(0));
    assert!(!String::from_utf8(output.stderr).unwrap().contains("error"));
    assert!(folder.list("scratch").is_empty());
}
