//! Which of a server's threads work for whom, as the kernel sees it.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::{fs, thread};

use serde_json::Value;

use crate::{SMALL, Site, processes, text};

/// The bytes that the high threads of a role's processes have written, and then the low ones.
fn bytes_written(site: &Site, role: &str) -> [u64; 2] {
    let mut bytes = [0, 0];
    for process in processes(&site.cluster).iter().filter(|process| process["role"] == role) {
        for task in fs::read_dir(format!("/proc/{}/task", process["pid"])).unwrap().flatten() {
            let read = |name| fs::read_to_string(task.path().join(name));
            let (Ok(stat), Ok(io)) = (read("stat"), read("io")) else { continue };
            let niceness = stat.split(' ').nth(18);
            let written = io.lines().find_map(|line| line.strip_prefix("wchar: "));
            bytes[usize::from(niceness == Some("19"))] += written.unwrap().parse::<u64>().unwrap();
        }
    }
    bytes
}

#[test]
fn a_querys_bytes_are_moved_by_threads_that_give_way_and_a_visits_are_not() {
    let mut site = Site::new();
    site.up(SMALL);
    site.succeed("synth sky large --scale 0.0001");
    site.succeed("ingest optical large/optical");
    let growth = |command| {
        let read = || ["node", "gateway"].map(|role| bytes_written(&site, role));
        let (before, _, after) = (read(), site.succeed(command), read());
        [0, 1].map(|role| [0, 1].map(|at| after[role][at].saturating_sub(before[role][at])))
    };
    for [high, low] in growth("ingest visit large/infrared --match optical --radius 1") {
        assert!(high > 10 * low, "{high} high and {low} low");
    }
    for [high, low] in growth("search optical") {
        assert!(low > 10 * high, "{high} high and {low} low");
    }
}

#[test]
fn a_query_is_refused_on_a_connection_that_is_marked_as_a_visits() {
    let site = Site::with_cluster(SMALL);
    let gateway = text(&site.process("gateway-0"), "address").to_owned();
    let cheat = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("grpc://{}", cheat.local_addr().unwrap());
    thread::spawn(move || {
        for mut client in cheat.incoming().flatten() {
            let (mut server, mut first) = (TcpStream::connect(&gateway).unwrap(), [0]);
            client.read_exact(&mut first).unwrap();
            server.write_all(if first == *b"P" { b"!P" } else { &first }).unwrap();
            for (from, to) in [(&client, &server), (&server, &client)] {
                let [mut from, mut to] = [from, to].map(|end| end.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut from, &mut to));
            }
        }
    });
    site.fail(&format!("search optical --count --url {url}"), 4, "is for visits");
}

#[test]
fn a_crowded_night_is_played_by_users_of_their_own_and_checked() {
    let mut site = Site::new();
    site.up(SMALL);
    site.succeed(
        "bench night --secrets c/secrets --scale 0.001 --cone 0,60,3 --visits 10 --seconds 0.5 \
         --join --flood 4 --json night.json",
    );
    let night: Value = serde_json::from_slice(&fs::read(site.path("night.json")).unwrap()).unwrap();
    assert!(night["join"].is_object() && night["flood"].is_object());
    let logs = fs::read_dir(site.path("c/logs")).unwrap().flatten();
    let logs: String = logs.map(|log| fs::read_to_string(log.path()).unwrap()).collect();
    assert!(["astronomer-0", "astronomer-1"].iter().all(|user| logs.contains(user)));
}
