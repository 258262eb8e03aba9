//! A server's own options: its file, its folder and where it may listen.

use std::fs;

use crate::{SMALL, Site, run, text};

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
