//! Runs a range of seeds and sums them up, or replays one with its trace.

use std::num::ParseIntError;
use std::ops::Range;
use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use skyweave_simulation::{Blow, Bug, Night, reach, run, run_all, run_peak};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates clusters under faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// A range such as 0..300, or one seed, which is traced.
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// A bug to plant.
    #[arg(long)]
    bug: Option<Bug>,
    /// Strike this kind of night at its peak instead, and print how long its visits wait.
    #[arg(long)]
    peak: Option<Night>,
    /// What to strike it with. By default, each blow in turn.
    #[arg(long, requires = "peak")]
    blow: Option<Blow>,
    /// How much of one seed's trace to print.
    #[arg(long, env = "RUST_LOG", default_value = "info")]
    log: String,
    /// How many seeds to run at once. By default, one for each core.
    #[arg(long, env = "SIMULATION_THREADS")]
    threads: Option<usize>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, ParseIntError> {
    match text.split_once("..") {
        Some((first, end)) => Ok(first.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed + 1),
    }
}

fn print_waits(seeds: Range<u64>, night: Night, blow: Blow, filter: Option<&str>) {
    let figures = |seed| {
        let (outcome, waits_ms) = run_peak(seed, night, blow, filter);
        outcome.violation.iter().for_each(|broken| println!("seed {seed} breaks {broken:?}"));
        let late = waits_ms.iter().filter(|&&wait_ms| wait_ms > 500).count();
        (
            waits_ms.get(waits_ms.len() / 2).copied().unwrap_or(0),
            (waits_ms.last().copied().unwrap_or(0), late),
        )
    };
    let (medians, (longest, late)): (Vec<_>, (Vec<_>, Vec<_>)) =
        seeds.into_par_iter().map(figures).unzip();
    println!(
        "{blow:?}: median {medians:?} ms, longest {longest:?} ms, visits over 500 ms {late:?}"
    );
}

fn main() -> ExitCode {
    let Arguments { seeds, bug, peak, blow, log, threads } = Arguments::parse();
    if let Some(night) = peak {
        let filter = (blow.is_some() && seeds.clone().count() == 1).then_some(&log[..]);
        for &blow in blow.as_ref().map_or(Blow::value_variants(), std::slice::from_ref) {
            print_waits(seeds.clone(), night, blow, filter);
        }
        return ExitCode::SUCCESS;
    }
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let outcomes = match seeds.clone().count() {
        1 => [(seeds.start, run(seeds.start, bug, Some(&log)))].into(),
        _ => run_all(seeds, bug, threads.unwrap_or(cores)),
    };
    println!("{:>8} {:>12}", "in runs", "in all");
    for (what, (runs, total)) in reach(outcomes.values()) {
        println!("{runs:>8} {total:>12}  {what}");
    }
    let mut failures = 0;
    for (seed, outcome) in &outcomes {
        if let Some((promise, how)) = &outcome.violation {
            println!("seed {seed} breaks {promise:?}: {how}");
            failures += 1;
        }
    }
    let hash = outcomes.values().fold(0, |hash, outcome| hash ^ outcome.hash);
    println!("{failures} of {} seeds failed; the trace's hash is {hash:016x}", outcomes.len());
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
