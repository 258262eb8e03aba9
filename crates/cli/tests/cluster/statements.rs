//! SQL whose stages cross the wire, and SQL that its client gives up on.

use std::ops::ControlFlow;
use std::time::Duration;
use std::{fs, thread};

use arrow::util::display::array_value_to_string;
use rustix::process::Signal;
use skyweave_client::{Call, Error, Result, Sky, Statement};

use crate::{SMALL, Site, eventually, processes, signal, text};

const PAIRS: &str =
    "optical a JOIN infrared b ON separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= 600";

fn connect(site: &Site) -> Sky {
    Sky::connect(text(&site.cluster, "url"), site.cluster["token"].as_str(), None).unwrap()
}

fn first_column(sky: &Sky, sql: &str, call: Call) -> Result<Vec<String>> {
    let batches = sky.query(Statement::new(sql), Vec::new(), Call::default())?.collect(call)?;
    let values = batches.iter().flat_map(|batch| {
        (0..batch.num_rows()).map(|row| array_value_to_string(batch.column(0), row).unwrap())
    });
    Ok(values.collect())
}

#[test]
fn an_aggregate_is_whole_when_a_node_dies_and_an_error_when_all_do() {
    let site = Site::with_cluster(SMALL);
    let pairs = site.succeed("match optical infrared --radius 600").out.lines().count() - 1;
    let sky = connect(&site);
    // A count alone, a stage whose columns cannot be null, and a stage with no columns.
    let counts = [
        format!("SELECT count(*) FROM {PAIRS}"),
        format!("SELECT sum(n) FROM (SELECT count(*) AS n FROM {PAIRS} GROUP BY floor(b.dec))"),
        format!("SELECT count(*) FROM (SELECT 1 FROM {PAIRS} LIMIT 1000000000)"),
    ];
    let count = |sql: &String| first_column(&sky, sql, Call::default());
    let nodes =
        processes(&site.cluster).iter().filter(|process| text(process, "name").starts_with("node"));
    for (dead, node) in nodes.enumerate() {
        for sql in counts.iter().filter(|_| dead < 2) {
            assert_eq!(count(sql), Ok(vec![pairs.to_string()]), "{sql}");
        }
        signal(node, Signal::KILL);
    }
    assert!(counts.iter().all(|sql| matches!(count(sql), Err(Error::Unavailable(_)))));
}

/// The conditions pass every row, and only make the planner think that there are few.
const ALL_AS_FEW: &str = "WITH t AS (SELECT ra FROM optical WHERE ra * 0 = 0 AND dec * 0 = 0)";

#[test]
fn a_join_that_makes_rows_for_ever_stops_with_its_client() {
    stops_with_its_client(&format!(
        "{ALL_AS_FEW} SELECT sum(a.ra + b.ra + c.ra) FROM t a, t b, t c"
    ));
}

#[test]
fn a_join_that_never_makes_a_row_stops_with_its_client() {
    let costly = Vec::from_iter((0..40).map(|term| format!("sin(a.ra * b.ra * c.ra + {term})")));
    let never = format!("{} > 99", costly.join(" + "));
    stops_with_its_client(&format!("{ALL_AS_FEW} SELECT a.ra FROM t a, t b, t c WHERE {never}"));
}

/// Leaves once `sql` has shown progress and kept the gateways busy, and sees them fall idle.
fn stops_with_its_client(sql: &str) {
    let site = Site::with_cluster(SMALL);
    let all = processes(&site.cluster).iter();
    let gateways = all.filter(|process| text(process, "name").starts_with("gateway"));
    let stats: Vec<_> = gateways.map(|gateway| format!("/proc/{}/stat", gateway["pid"])).collect();
    let busy_ticks = move || -> u64 {
        let stats = stats.iter().map(|path| fs::read_to_string(path).unwrap());
        stats.map(|stat| stat.split(' ').nth(13).unwrap().parse::<u64>().unwrap()).sum()
    };
    let (enough, watched) = (busy_ticks() + 100, busy_ticks.clone());
    let leave = Call::default().watched_by(move |progress| {
        let is_under_way = progress.share_answered > 0.0 && watched() > enough;
        if is_under_way { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    let left = first_column(&connect(&site), sql, leave.within(Some(Duration::from_secs(120))));
    let error = left.unwrap_err().to_string();
    assert!(error.contains("interrupted"), "{error}");
    eventually(|| {
        let before = busy_ticks();
        thread::sleep(Duration::from_millis(200));
        busy_ticks() == before
    });
}
