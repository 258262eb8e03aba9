//! The whole sky's join, saved and timed, and then read back from its table in samples.
//!
//! The table has no positions, but an optical id tells which of the generator's tiles has its row.
//! So a sample is all the pairs whose left rows are in one tile.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Instant;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use skyweave_client::{Call, Metrics, Query, Source, Statement};
use skyweave_error::Result;
use skyweave_synth::{Catalog, IDS_PER_TILE, Outline};

use super::{Measured, Trial};
use crate::bench::Bench;
use crate::costs::Costs;
use crate::crowd::{JOIN_RADIUS_ARCSEC, optical_with_infrared};
use crate::digest::{Claim, Digest, pairs};
use crate::play::unix_time;

const DENSEST_TILES: usize = 16;
const RANDOM_TILES: usize = 200;

/// The figures and claims of one join.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    /// From asking until the table was committed.
    pub(crate) seconds: f64,
    /// The table's rows, as the ledger has them.
    pub(crate) pairs: u64,
    pub(crate) nodes: Vec<NodeShare>,
    /// Each catalog's name, its rows, and its copies in margins.
    pub(crate) margins: Vec<(String, u64, u64)>,
    pub(crate) costs: Costs,
    /// What the table gave back, or why it gave nothing.
    pub(crate) read_back: Result<ReadBack, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeShare {
    name: String,
    /// All that its process spent meanwhile; none if it did not answer.
    cpu_seconds: Option<f64>,
    /// Before the join.
    stored_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReadBack {
    /// The table's rows, as a search counts them.
    pub(crate) count: Claim,
    /// By the first id of each tile: why it was chosen, and its pairs.
    pub(crate) samples: BTreeMap<i64, (String, Digest)>,
}

impl Bench {
    /// Saves optical with infrared, reads samples back, and drops the table. It has no time limit.
    /// `tell` hears how many seconds the saving took, as soon as that is known.
    pub fn time_join(&self, tell: impl FnOnce(f64)) -> Result<Trial> {
        let (health, catalogs) = (self.sky.health(self.call())?, self.sky.catalogs(self.call())?);
        let (query, before) =
            (optical_with_infrared(JOIN_RADIUS_ARCSEC)?, self.sky.metrics(self.call())?);
        let (start, began) = (unix_time(), Instant::now());
        let table = format!("joined_{}", start.as_millis());
        self.sky.query(query, Vec::new(), Call::default())?.save(&table, Call::default())?;
        let seconds = began.elapsed().as_secs_f64();
        tell(seconds);
        let after = self.sky.metrics(self.call()).unwrap_or_default();
        let nodes = health.nodes.into_iter().map(|node| {
            let cpu_seconds = |all: &[Metrics]| {
                let own = all.iter().find(|it| it.node.as_ref() == Some(&node.member.name))?;
                Some(own.value("process_cpu_seconds_total"))
            };
            let cpu_seconds =
                cpu_seconds(&after).zip(cpu_seconds(&before)).map(|(to, from)| to - from);
            NodeShare { name: node.member.name, cpu_seconds, stored_bytes: node.usage.stored_bytes }
        });
        let catalogs = catalogs.into_iter().filter(|catalog| !catalog.layout.is_saved());
        let join = Join {
            seconds,
            pairs: self.rows_in(&table)?.unwrap_or(0),
            nodes: nodes.collect(),
            margins: catalogs.map(|it| (it.name, it.rows, it.margin_rows)).collect(),
            costs: Costs::between(&before, &after),
            read_back: self.read_back(&table, start.as_secs()).map_err(|error| error.to_string()),
        };
        self.sky.drop(&table, self.call())?;
        Ok(Trial {
            survey: self.survey,
            start,
            measured: Measured::Join(join.into()),
            checked: None,
        })
    }

    fn read_back(&self, table: &str, seed: u64) -> Result<ReadBack> {
        let tiles = self.survey.selection(Catalog::Optical)?.outlines().collect();
        let empty = |(id, reason): (i64, &str)| (id, (reason.to_owned(), Digest::default()));
        let mut samples: BTreeMap<_, _> = choose(tiles, seed).into_iter().map(empty).collect();
        let numbers: Vec<_> = samples.keys().map(|id| (id / IDS_PER_TILE).to_string()).collect();
        let sql = format!(
            "SELECT left_id, right_id, sep_arcsec FROM {table} WHERE left_id / {IDS_PER_TILE} IN ({})",
            numbers.join(", ")
        );
        let answer = self.sky.query(Statement::new(sql), Vec::new(), Call::default())?;
        for batch in answer.rows(Call::default()) {
            for (left_id, right_id, sep_arcsec) in pairs(&batch?)? {
                let sample = samples.entry(left_id - left_id % IDS_PER_TILE);
                let (_, digest) = sample.or_insert_with(|| ("unasked".into(), Digest::default()));
                *digest += Digest::of_pair(left_id, right_id, sep_arcsec);
            }
        }
        let all = Query::search(Source::Catalog(table.into()));
        let count = self.sky.query(all, Vec::new(), Call::default())?.count(Call::default())?;
        Ok(ReadBack { count: Claim::Count(count), samples })
    }
}

/// The first id of each tile that is to be read back, and why it is.
fn choose(mut tiles: Vec<Outline>, seed: u64) -> BTreeMap<i64, &'static str> {
    let mut chosen = BTreeMap::new();
    let mut take =
        |tiles: &mut Vec<Outline>, reason, is_wanted: &dyn Fn(usize, &Outline) -> bool| {
            let mut places = 0..;
            let taken =
                tiles.extract_if(.., |tile| places.next().is_some_and(|at| is_wanted(at, tile)));
            chosen.extend(taken.map(|tile| (tile.first_id, reason)));
        };
    take(&mut tiles, "at the north pole", &|_, tile| tile.dec_deg.end == 90.0);
    take(&mut tiles, "at the south pole", &|_, tile| tile.dec_deg.start == -90.0);
    take(&mut tiles, "along RA 0", &|_, tile| tile.ra_deg.start == 0.0 || tile.ra_deg.end == 360.0);
    tiles.sort_by(|a, b| b.rows_per_deg2.total_cmp(&a.rows_per_deg2));
    take(&mut tiles, "densest", &|at, _| at < DENSEST_TILES);
    tiles.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
    take(&mut tiles, "at random", &|at, _| at < RANDOM_TILES);
    chosen
}

impl Join {
    /// What a check of it covers.
    pub(super) fn scope(&self) -> String {
        let mut sums = BTreeMap::<_, (u64, u64)>::new();
        for (reason, digest) in self.read_back.iter().flat_map(|read| read.samples.values()) {
            let (tiles, pairs) = sums.entry(reason).or_default();
            (*tiles, *pairs) = (*tiles + 1, *pairs + digest.rows);
        }
        let word = |(reason, (tiles, pairs))| format!("{tiles} {reason} ({pairs} pairs)");
        format!(
            "the saved table's number of pairs over the whole sky, and the ids and separations of \
             all its pairs whose optical row is in these of the generator's tiles, and of no others: {}",
            sums.into_iter().map(word).collect::<Vec<_>>().join(", ")
        )
    }
}

impl fmt::Display for Join {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seconds, pairs, nodes, margins, costs, .. } = self;
        writeln!(out, "optical with infrared at 1\": {pairs} pairs saved in {seconds:.2} s")?;
        write_balance(out, "CPU s in the join", nodes, |node| node.cpu_seconds)?;
        write_balance(out, "MB stored before it", nodes, |it| Some(it.stored_bytes as f64 / 1e6))?;
        let percent = |rows: u64, copies: u64| 100.0 * copies as f64 / rows as f64;
        let (rows, copies) = margins.iter().fold((0, 0), |sum, it| (sum.0 + it.1, sum.1 + it.2));
        write!(out, "margin copies: {:.2}% of all rows", percent(rows, copies))?;
        for (catalog, rows, copies) in margins {
            write!(out, ", {:.2}% of {catalog}", percent(*rows, *copies))?;
        }
        if costs.processes == 0 {
            return Ok(());
        }
        let Costs { cpu_seconds, network_bytes, memory, .. } = costs;
        write!(
            out,
            "\nin all {cpu_seconds:.1} CPU s and {:.0} MB of network\n",
            network_bytes / 1e6
        )?;
        write!(out, "{memory}")
    }
}

fn write_balance(
    out: &mut fmt::Formatter<'_>,
    title: &str,
    nodes: &[NodeShare],
    figure: impl Fn(&NodeShare) -> Option<f64>,
) -> fmt::Result {
    let all: Vec<_> = nodes.iter().filter_map(|node| Some((figure(node)?, &node.name))).collect();
    let mean = all.iter().map(|(figure, _)| figure).sum::<f64>() / all.len() as f64;
    let busiest = all.iter().max_by(|a, b| a.0.total_cmp(&b.0)).filter(|_| mean > 0.0);
    let Some((most, name)) = busiest else { return Ok(()) };
    let (count, ratio) = (all.len(), most / mean);
    writeln!(
        out,
        "{title}: {mean:.2} a node over {count}; {name} {most:.2}, or {ratio:.2} times that"
    )
}
