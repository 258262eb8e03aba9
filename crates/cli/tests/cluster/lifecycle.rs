//! Starting, killing, restarting and stopping a local cluster's processes.

use std::collections::HashSet;
use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;

use crate::{SMALL, Site, command_line, eventually, processes, run, signal, text};

fn kill(process: &Value) {
    signal(process, Signal::KILL);
    eventually(|| command_line(process).is_empty());
}

#[test]
fn a_cluster_lists_its_real_processes_and_matches_as_an_embedded_store_does() {
    let site = Site::with_cluster("--nodes 7 --racks 6 --rows-per-cell 50 --margin 7");
    let racks = |role: &str| {
        let ours = processes(&site.cluster).iter().filter(|process| process["role"] == role);
        ours.map(|process| text(process, "rack").replace("rack-", "")).collect::<String>()
    };
    assert_eq!(["node", "gateway", "ledger"].map(racks), ["0123450", "01234", "01234"]);
    let mut dirs = HashSet::new();
    for process in processes(&site.cluster) {
        let (dir, address) = (text(process, "dir"), text(process, "address"));
        assert!(Path::new(dir).is_dir() && dirs.insert(dir));
        assert!(Path::new(dir).starts_with(site.path("c").canonicalize().unwrap()));
        assert!(command_line(process).contains(address));
        assert_eq!(command_line(process).contains("--peer-listen"), process["role"] == "ledger");
        assert_eq!(text(&site.cluster, "url").contains(address), process["role"] == "gateway");
    }
    site.check_matches();
    assert_eq!(site.status()["healthy"], true);
    let catalogs: Value = serde_json::from_str(&site.succeed("catalogs --json").out).unwrap();
    assert_eq!(catalogs[1]["margin_arcsec"].as_f64().unwrap().round(), 7.0);
    assert!(catalogs[1]["cells"].as_u64().unwrap() > 400);
    assert!(site.succeed("cluster status --dir c").out.contains("ledger-4"));
}

#[test]
fn a_killed_process_of_any_role_stays_dead_until_it_is_started_at_its_address() {
    let site = Site::with_cluster("--repair-after 3600");
    site.fail("cluster start --dir c node-0", 2, "running already");
    site.fail("cluster start --dir c node-9", 3, "node-9");
    // A gateway keeps no data, and a dead node's copies are made again only after `--repair-after`.
    for (name, is_healthy) in [("node-0", false), ("gateway-0", true), ("ledger-0", false)] {
        let before = site.process(name);
        kill(&before);
        site.check_matches();
        assert_eq!(site.status()["healthy"], is_healthy);
        assert_eq!(site.process(name)["alive"], false);

        site.succeed(&format!("cluster start --dir c {name}"));
        let after = site.process(name);
        assert!(after["alive"] == true && after["pid"] != before["pid"]);
        assert_eq!(after["address"], before["address"]);
        eventually(|| site.status()["healthy"] == true);
    }
}

#[test]
fn a_process_starts_without_its_folder_and_is_healthy_only_with_its_copies_back() {
    let site = Site::with_cluster("");
    let health = || {
        let health: Value = serde_json::from_str(&site.succeed("health --json").out).unwrap();
        let nodes = health["nodes"].as_array().unwrap().iter();
        (health["healthy"] == true, nodes.map(|node| node["rows"].as_u64().unwrap()).sum::<u64>())
    };
    let (_, before) = health();
    for name in ["ledger-1", "gateway-1", "node-1"] {
        let process = site.process(name);
        kill(&process);
        fs::remove_dir_all(text(&process, "dir")).unwrap();
        site.succeed(&format!("cluster start --dir c {name}"));
        assert_eq!(site.process(name)["alive"], true);
        eventually(|| {
            let (is_healthy, rows) = health();
            assert!(!is_healthy || rows >= before);
            is_healthy
        });
        eventually(|| site.status()["healthy"] == true);
        site.check_matches();
    }
    site.succeed("ingest more sky/infrared");
}

#[test]
fn down_ends_even_paused_processes_and_up_brings_back_the_data() {
    let mut site = Site::with_cluster("");
    let before = site.cluster.clone();
    for name in ["node-2", "gateway-2", "ledger-2"] {
        signal(&site.process(name), Signal::STOP);
    }
    assert_eq!(site.status()["healthy"], false);
    site.succeed("cluster down --dir c");
    assert!(processes(&before).iter().all(|process| command_line(process).is_empty()));
    site.succeed("cluster down --dir c");
    assert_eq!(site.status()["healthy"], false);

    site.fail("cluster up --dir c --nodes 6", 2, "other options");
    site.up("");
    assert_eq!((&site.cluster["url"], &site.cluster["token"]), (&before["url"], &before["token"]));
    assert_eq!(site.status()["healthy"], true);
    site.check_matches();
}

#[test]
fn a_ledger_that_has_lost_every_disk_is_not_founded_again() {
    let site = Site::with_cluster("--nodes 1 --accept-weaker-promise");
    let member = site.process("ledger-0");
    kill(&member);
    fs::remove_dir_all(text(&member, "dir")).unwrap();
    site.succeed("cluster start --dir c ledger-0");
    let log = || fs::read_to_string(site.path("c/logs/ledger-0.log")).unwrap();
    eventually(|| log().contains("waiting for members that have the ledger"));
    assert_eq!(log().matches("founding a new ledger").count(), 1);
    assert_eq!(site.status()["healthy"], false);
}

#[test]
fn too_few_racks_are_refused_unless_the_weaker_promise_is_accepted() {
    let mut site = Site::new();
    site.fail("cluster up --dir c --nodes 6 --racks 4", 2, "--accept-weaker-promise");
    site.fail("cluster status --dir c", 3, "no cluster");
    let said = site.up("--nodes 6 --racks 4 --gateways 2 --accept-weaker-promise").errors;
    assert!(said.contains("any one rack, but not of one more"), "{said}");
    let count = |role| processes(&site.cluster).iter().filter(|it| it["role"] == role).count();
    assert_eq!(["node", "gateway", "ledger"].map(count), [6, 2, 3]);
}

#[test]
fn a_failed_up_shows_the_log_and_leaves_nothing_running() {
    let mut site = Site::new();
    // Every server refuses to start with this.
    let outcome =
        run(site.command(&format!("cluster up --dir c {SMALL}")).env("SKYWEAVE_LOG", "a=b=c"));
    assert!(outcome.code == Some(6) && outcome.errors.contains("has died"), "{}", outcome.errors);
    site.up(SMALL);

    let address = site.process("node-1")["address"].clone();
    site.succeed("cluster down --dir c");
    let _taken = TcpListener::bind(address.as_str().unwrap()).unwrap();
    site.fail("cluster up --dir c", 6, "cannot listen at");
    assert!(processes(&site.status()).iter().all(|process| process["alive"] == false));
}

#[test]
fn no_command_on_a_copy_of_a_clusters_folder_reaches_the_original() {
    let mut site = Site::new();
    site.up(SMALL);
    // The processes' own folders are left out, because their files come and go.
    fs::create_dir(site.path("copy")).unwrap();
    let parts = ["c/cluster.json", "c/secrets", "c/pids", "copy"].map(|part| site.path(part));
    assert!(Command::new("cp").arg("-a").args(parts).status().unwrap().success());

    site.fail("cluster up --dir copy", 6, "only one can run at a time");
    processes(&site.cluster).iter().filter(|process| process["role"] == "ledger").for_each(kill);
    for command in ["status --dir copy", "start --dir copy ledger-0", "add --dir copy"] {
        site.fail(&format!("cluster {command}"), 6, "a copy of it is running");
    }
    site.succeed("cluster up --dir c");
    site.succeed("cluster down --dir copy");
    assert!(processes(&site.status()).iter().all(|process| process["alive"] == true));
}
