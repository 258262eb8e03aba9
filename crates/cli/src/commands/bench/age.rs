//! `skyweave bench age`: years of small batches in one catalog.

use std::process::ExitCode;

use skyweave_bench::Ageing;
use skyweave_error::Result;

use super::local::LocalOptions;
use super::{USUAL_TIMEOUT, report};
use crate::arguments::StoreOptions;
use crate::terminal;

const EXAMPLES: &str = "\
Each batch has one row, and goes to a new catalog called 'aged'. The figures are printed at 100,000
batches, at each tenfold of that, and at the end. On a local cluster, a gateway is then restarted too.

Examples:
  skyweave bench age --local-nodes 10
  skyweave bench age --store sky --batches 200000";

const FIRST_AGE: u64 = 100_000;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Options {
    /// How many batches to send. Ten years of one camera are 700 million
    #[arg(long, value_name = "N", default_value_t = 10_000_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    batches: u64,
    /// How many are under way at once
    #[arg(long, value_name = "N", default_value_t = 256)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=4096))]
    at_once: u16,
    /// Number the keys in order, as a camera does. Otherwise they are random, and each is looked up
    #[arg(long)]
    rising_keys: bool,
    #[command(flatten)]
    store: StoreOptions,
    #[command(flatten)]
    local: LocalOptions,
}

impl Options {
    pub(super) fn run(self) -> Result<ExitCode> {
        self.local.check_has_no_fault()?;
        let local = self.local.start()?;
        let connections = match &local {
            Some(local) => local.users()?.astronomers()?,
            None => vec![self.store.open_or_create()?],
        };
        let timeout = self.store.watch().timeout().unwrap_or(USUAL_TIMEOUT);
        let mut ageing = Ageing::new(connections, self.at_once.into(), self.rising_keys, timeout)?;
        let tenfolds = std::iter::successors(Some(FIRST_AGE), |age| age.checked_mul(10));
        let mut is_right = true;
        for batches in tenfolds.take_while(|age| *age < self.batches).chain([self.batches]) {
            let age = ageing.grow_to(batches)?;
            terminal::print(&age)?;
            is_right &= age.mistakes.is_empty();
            if let Some(local) = &local {
                let took_ms = local.restart_gateway()?.as_millis();
                terminal::print(format!("  a gateway's restart: {took_ms} ms"))?;
            }
        }
        Ok(report::exit_code(is_right))
    }
}
