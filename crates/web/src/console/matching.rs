//! The console's match: first only a histogram of its separations, and then, if wanted, its pairs.

use std::convert::Infallible;
use std::num::NonZeroU16;

use arrow::array::AsArray;
use arrow::datatypes::Float64Type;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::stream::{self, BoxStream, StreamExt};
use serde::Serialize;
use serde_json::json;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Version;
use skyweave_protocol::{Reply, Run, Want};
use skyweave_query::{Find, Join, Keep, Query, Source};
use skyweave_sky::{Angle, Position, Radius, Region};
use tokio::time::{Duration, Instant, timeout_at};

use crate::encoders::Format;
use crate::{Caller, Parameters, Refusal};

const BINS: usize = 50;
const TALLY_EVERY: Duration = Duration::from_millis(200);

/// What has come of a match so far.
#[derive(Serialize)]
struct Tally {
    version: Version,
    progress: f64,
    pairs: u64,
    /// Equal bins from 0 to the radius, which is itself in the last.
    bins: Vec<u64>,
    #[serde(skip)]
    radius_arcsec: f64,
    is_whole: bool,
}

/// A [`Tally`] on each line. The last is whole, or else is an error.
pub(super) async fn tallies(caller: Caller, asked: Parameters) -> Result<Response, Refusal> {
    let (query, radius_arcsec) = (query(&asked)?, asked.require("radius_arcsec")?);
    let prepared = caller.gateway().prepare(run(&caller, query.clone()), Vec::new());
    let version = prepared.await?.version;
    let run = run(&caller, Query { at: Some(version), ..query });
    let replies = caller.gateway().run(run, Vec::new()).await?;
    let (progress, pairs, is_whole) = Default::default();
    let tally = Tally { version, progress, pairs, bins: vec![0; BINS], radius_arcsec, is_whole };
    let next = async |state: Option<(Tally, _)>| {
        let (mut tally, mut replies) = state?;
        let (line, goes_on) = match tally.take_some(&mut replies).await {
            Ok(()) => (json!(tally), !tally.is_whole),
            Err(error) => {
                let (reason, status) = (error.to_string(), Refusal::from(error).status());
                (json!({ "error": reason, "status": status.as_u16() }), false)
            }
        };
        Some((Ok::<_, Infallible>(format!("{line}\n")), goes_on.then_some((tally, replies))))
    };
    let lines = Body::from_stream(stream::unfold(Some((tally, replies)), next));
    Ok(([(CONTENT_TYPE, "application/jsonl")], lines).into_response())
}

pub(super) async fn pairs(caller: Caller, asked: Parameters) -> Result<Response, Refusal> {
    let answer = caller.answer(run(&caller, query(&asked)?), Vec::new()).await?;
    Ok(Format::Separated(b',').respond(answer, None).await?)
}

fn run(caller: &Caller, query: Query) -> Run {
    Run { may_cut_saved: true, ..caller.run(query, Want::Rows) }
}

impl Tally {
    /// Takes the replies that come before the next line is due.
    async fn take_some(&mut self, replies: &mut BoxStream<'static, Result<Reply>>) -> Result<()> {
        let due = Instant::now() + TALLY_EVERY;
        while !self.is_whole
            && Instant::now() < due
            && let Ok(reply) = timeout_at(due, replies.next()).await
        {
            match reply {
                Some(reply) => self.add(&reply?)?,
                None => self.is_whole = true,
            }
        }
        Ok(())
    }

    fn add(&mut self, reply: &Reply) -> Result<()> {
        for batch in &reply.batches {
            let separations = batch
                .column_by_name("sep_arcsec")
                .and_then(|column| column.as_primitive_opt::<Float64Type>())
                .ok_or_else(|| Error::internal("a match has no separations"))?;
            for arcsec in separations.values() {
                let bin = (arcsec / self.radius_arcsec * BINS as f64) as usize;
                self.bins[bin.min(BINS - 1)] += 1;
            }
        }
        (self.pairs, self.progress) = (self.pairs + reply.rows, reply.progress);
        Ok(())
    }
}

fn query(asked: &Parameters) -> Result<Query> {
    let find = match asked.require::<String>("find")?.as_str() {
        "all" => Find::All,
        "nearest" => Find::Nearest(NonZeroU16::MIN),
        "mutual" => Find::Mutual,
        _ => return Err(invalid!("find is unknown; use all, nearest or mutual")),
    };
    let region =
        match (asked.get::<f64>("ra")?, asked.get::<f64>("dec")?, asked.get::<f64>("cone_deg")?) {
            (None, None, None) => None,
            _ => {
                let centre = Position::new(asked.require("ra")?, asked.require("dec")?)?;
                Some(Region::cone(centre, Angle::up_to_degrees(asked.require("cone_deg")?))?)
            }
        };
    let right = Source::Catalog(asked.require("right")?);
    let radius = Radius::from_arcsec(asked.require("radius_arcsec")?)?;
    let has_every_column = asked.get("every_column")?.unwrap_or(false);
    Ok(Query {
        join: Some(Join { right, radius, find, keep: Keep::Matched }),
        region,
        columns: has_every_column.then(|| "*".into()).into_iter().collect(),
        at: asked.get("version")?.map(Version),
        ..Query::search(Source::Catalog(asked.require("left")?))
    })
}
