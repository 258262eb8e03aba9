//! A server's own options: its file, its folder and where it may listen. And when it must not go on.

use std::fs;

use skyweave_launcher::ledger_member::connect;
use skyweave_ledger::{Decision, Entry, Ledger, Log, NodeId};
use skyweave_security::GatewaySecrets;
use tokio::runtime::Runtime;

use crate::{SMALL, Site, command_line, eventually, processes, run, text};

#[test]
fn a_gateway_listens_beyond_loopback_on_neither_port_without_tls() {
    let site = Site::new();
    site.succeed("secrets s --host sky.example.org");
    for port in ["--listen", "--http"] {
        let gateway =
            format!("gateway --dir g --secrets s --ledger l:1 --nodes n:1 {port} 0.0.0.0:0");
        site.fail(&gateway, 2, "--tls");
    }
}

#[test]
fn a_file_gives_the_options_that_flags_do_not() {
    let site = Site::new();
    let write = |text: &str| fs::write(site.path("g.toml"), text).unwrap();
    write(
        "dir = 'g'\nsecrets = 's'\nledger = ['l:1', 'm:1']\nnodes = 'n:1'\nlisten = '0.0.0.0:1'\n\
        tls = false\nrows_per_cell = 10\nmargin = 2.5",
    );
    site.fail("gateway --config g.toml", 2, "0.0.0.0:1 without TLS");
    site.fail("gateway --config g.toml --listen 0.0.0.0:2", 2, "0.0.0.0:2 without TLS");
    site.fail("gateway --tls --config g.toml", 2, "s/gateway/tokens.key");
    write("lisen = '0.0.0.0:1'");
    site.fail("gateway --config g.toml", 2, "g.toml: there is no option 'lisen'");
}

#[test]
fn a_folder_that_is_in_use_is_refused() {
    let mut site = Site::new();
    site.up(SMALL);
    let secrets = "--secrets c/secrets --listen 127.0.0.1:0";
    let node = format!("node --name n --rack r --dir c/data/node-0 {secrets}");
    let gateway = format!("gateway --ledger l:1 --nodes n:1 --dir c/data/gateway-0 {secrets}");
    site.fail(&node, 2, "another process");
    site.fail(&gateway, 2, "another process");
}

#[test]
fn a_flag_beats_the_variable_of_the_other_kind_and_help_shows_no_secret() {
    let site = Site::with_cluster(SMALL);
    site.succeed("ingest local sky/infrared --store store");
    assert!(!site.succeed("catalogs").out.contains("local"));
    let beside_store =
        |arguments: &str| run(site.command(arguments).env("SKYWEAVE_STORE", "store"));
    let url = text(&site.cluster, "url");
    assert!(beside_store(&format!("catalogs --url {url}")).out.contains("optical"));
    assert!(beside_store("catalogs").errors.contains("choose with --store or --url"));
    assert!(!site.succeed("catalogs --help").out.contains(text(&site.cluster, "token")));
}

#[test]
fn a_gateway_whose_follower_has_panicked_exits() {
    let mut site = Site::new();
    site.up(SMALL);
    let in_role = |role| processes(&site.cluster).iter().filter(move |of| of["role"] == role);
    let members = Vec::from_iter(in_role("ledger").map(|of| text(of, "address").to_owned()));
    let gateways = Vec::from_iter(in_role("gateway"));
    assert!(!gateways.is_empty() && gateways.iter().all(|of| !command_line(of).is_empty()));
    Runtime::new().unwrap().block_on(async {
        let secrets = GatewaySecrets::load(&site.path("c/secrets")).unwrap();
        let log = std::sync::Arc::new(connect(&members, &secrets.ledger()).unwrap());
        let term = Ledger::new(log.clone()).latest().await.unwrap().term.number;
        // No steward would release a node that has never joined, so no follower allows for that.
        // Only the present steward's word counts, and the office may just be changing hands.
        for term in term..term + 3 {
            let release = Entry::decide(term, Decision::Release(NodeId(999)));
            log.append(release.encode().unwrap()).await.unwrap();
        }
    });
    for gateway in gateways {
        eventually(|| command_line(gateway).is_empty());
        let log = fs::read_to_string(site.path(&format!("c/logs/{}.log", text(gateway, "name"))))
            .unwrap();
        assert!(log.contains("panicked") && log.contains("the index is 999"), "{log}");
    }
}
