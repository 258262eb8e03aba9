//! Ageing a catalog: millions of batches of one row, to see that nothing slows down or swells.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use skyweave_client::{Batch, Call, Query, Receipt, Sky, Source, Table, Version};
use skyweave_error::{Error, Result, invalid};
use xxhash_rust::xxh3::xxh3_64;

use crate::threads::several_at_once;
use crate::waits::Waits;
use crate::{Costs, Memory};

const CATALOG: &str = "aged";

/// The figures of each age are those of so many batches before it.
const MEASURED_BATCHES: u64 = 20_000;

/// At each age, about so many of the earlier batches are sent again.
const RESENDS: usize = 100;

/// A catalog that is being aged.
pub struct Ageing {
    connections: Vec<Sky>,
    at_once: usize,
    has_rising_keys: bool,
    timeout: Duration,
    sent: u64,
    /// The numbers and versions of a sample of the batches.
    sample: Vec<(u64, Version)>,
}

/// How a catalog of some number of batches behaves.
pub struct Age {
    batches: u64,
    measured: u64,
    took: Duration,
    waits: Waits,
    resends: Waits,
    costs: Costs,
    key_reads: f64,
    checkpoint_bytes: f64,
    /// Every way in which an answer was wrong.
    pub mistakes: Vec<String>,
}

impl Ageing {
    /// Prepares to send so many batches `at_once`, over these `connections` in turn. Keys that do
    /// not rise are the worse case, for each must be looked up.
    pub fn new(
        connections: Vec<Sky>,
        at_once: usize,
        has_rising_keys: bool,
        timeout: Duration,
    ) -> Result<Self> {
        if connections[0].catalogs(Call::default())?.iter().any(|of| of.name == CATALOG) {
            return Err(invalid!("there is a catalog '{CATALOG}' already; drop it first"));
        }
        Ok(Self { connections, at_once, has_rising_keys, timeout, sent: 0, sample: Vec::new() })
    }

    /// Sends batches as fast as they will go until the catalog has so many, and then checks it.
    pub fn grow_to(&mut self, batches: u64) -> Result<Age> {
        let first_measured = batches.saturating_sub(MEASURED_BATCHES).max(self.sent);
        while self.sent < first_measured {
            self.send_all(self.sent..first_measured.min(self.sent + MEASURED_BATCHES))?;
        }
        let (before, began) = (self.connections[0].metrics(self.call())?, Instant::now());
        let (waits, took) = (self.send_all(first_measured..batches)?, began.elapsed());
        let after = self.connections[0].metrics(self.call())?;
        let [reads_before, reads_after] = [&before, &after]
            .map(|all| all.iter().map(|of| of.value("skyweave_key_reads_total")).sum::<f64>());
        let checkpoints = after.iter().map(|of| of.value("skyweave_checkpoint_bytes"));
        let (resends, mistakes) = self.check()?;
        Ok(Age {
            batches,
            measured: batches - first_measured,
            took,
            waits,
            resends,
            costs: Costs::between(&before, &after),
            key_reads: reads_after - reads_before,
            checkpoint_bytes: checkpoints.fold(0.0, f64::max),
            mistakes,
        })
    }

    fn send_all(&mut self, numbers: Range<u64>) -> Result<Waits> {
        let sent = several_at_once(self.at_once, numbers.clone(), |number| {
            let (receipt, wait_ms) = self.send(number, number)?;
            Ok(((number, receipt.version), wait_ms))
        })?;
        let spacing = sent.len().div_ceil(RESENDS).max(1);
        self.sample.extend(sent.iter().step_by(spacing).map(|(batch, _)| *batch));
        self.sent = numbers.end;
        Ok(Waits::new(sent.iter().map(|(_, wait_ms)| Some(*wait_ms))))
    }

    /// Sends old batches again, and others under their keys, and counts what the catalog has.
    fn check(&self) -> Result<(Waits, Vec<String>)> {
        let (mut waits, mut mistakes) = (Vec::new(), Vec::new());
        let spacing = self.sample.len().div_ceil(RESENDS).max(1);
        for &(number, version) in self.sample.iter().step_by(spacing) {
            let (receipt, wait_ms) = self.send(number, number)?;
            waits.push(Some(wait_ms));
            if receipt.version != version {
                mistakes.push(format!("batch {number} got another version when it was sent again"));
            }
            match self.send(number, number + 1) {
                Err(Error::Conflict(_)) => {}
                Err(other) => return Err(other),
                Ok(_) => mistakes.push(format!("the key of batch {number} took other rows")),
            }
        }
        let everything = Query::search(Source::Catalog(CATALOG.into()));
        let answer = self.connections[0].query(everything, Vec::new(), self.call())?;
        let rows = answer.count(self.call())?;
        if rows != self.sent {
            mistakes.push(format!("the catalog has {rows} rows, but {} were sent", self.sent));
        }
        Ok((Waits::new(waits.into_iter()), mistakes))
    }

    /// Sends the row with this `id` under the key of this `number`, and says how long that took.
    fn send(&self, number: u64, id: u64) -> Result<(Receipt, f64)> {
        let key = match self.has_rising_keys {
            true => format!("batch-{number}"),
            false => format!("{:016x}-{number}", xxh3_64(&number.to_le_bytes())),
        };
        // The rows fall anywhere in a field of three degrees by three.
        let place = xxh3_64(&id.to_le_bytes());
        let degrees = |bits: u64| {
            let offset = 3.0 * f64::from(bits as u32) / f64::from(u32::MAX);
            Arc::new(Float64Array::from(vec![10.0 + offset])) as ArrayRef
        };
        let id = Arc::new(Int64Array::from(vec![id as i64])) as ArrayRef;
        let columns = [("id", id), ("ra", degrees(place)), ("dec", degrees(place >> 32))];
        let row = RecordBatch::try_from_iter(columns).map_err(Error::internal)?;
        let batch = Batch::new(CATALOG, Table::from_batches(row.schema(), vec![row]));
        let sky = &self.connections[number as usize % self.connections.len()];
        let began = Instant::now();
        let receipt = sky.ingest(Batch { key: Some(key), ..batch }, self.call())?;
        Ok((receipt, began.elapsed().as_secs_f64() * 1e3))
    }

    fn call(&self) -> Call {
        Call::default().within(Some(self.timeout))
    }
}

impl fmt::Display for Age {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { batches, waits, resends, costs, .. } = self;
        let measured = self.measured as f64;
        writeln!(out, "at {batches} batches: {:.0} a second", measured / self.took.as_secs_f64())?;
        writeln!(out, "  new batches: {waits}\n  old ones sent again: {resends}")?;
        if costs.processes > 0 {
            let Memory { anonymous_bytes, .. } = costs.memory;
            let [node, gateway] = anonymous_bytes.map(|bytes| bytes as u64 >> 20);
            writeln!(
                out,
                "  for each batch: {:.2} ms of the nodes' and gateways' processor time, {:.3} calls to look up keys",
                1e3 * costs.cpu_seconds / measured,
                self.key_reads / measured
            )?;
            writeln!(out, "  memory without mapped files: a node {node} MiB, a gateway {gateway}")?;
            writeln!(out, "  the last checkpoint: {:.0} kB", self.checkpoint_bytes / 1e3)?;
        }
        match &self.mistakes[..] {
            [] => write!(out, "  every answer was right"),
            mistakes => write!(out, "  WRONG: {}", mistakes.join("; ")),
        }
    }
}
