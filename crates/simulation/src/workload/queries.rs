//! Searches, matches and statements of every kind, each put to the cluster and to the reference.

use std::num::NonZeroU16;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::TryStreamExt;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Receipt, Reply, Run, Want};
use skyweave_query::{Find, Join, Keep, Query, Source};
use skyweave_sky::{Angle, Region};
use tokio::time::sleep;

use super::{Client, within};
use crate::asked::Asked;
use crate::checkers::freshness::Outset;
use crate::checkers::{Promise, endings};
use crate::setup::Scenario;
use crate::statements::Select;

pub(super) const PATIENCE: Duration = Duration::from_secs(60);

/// How an answer is read.
#[derive(Clone, Copy)]
struct Reading {
    want: Want,
    allows_partial: bool,
    /// How long the reader stops for after the first reply.
    dawdle: Duration,
    time_left: Option<Duration>,
}

impl Client {
    pub(super) fn any_query(&self) -> Asked {
        let (world, dice) = (&self.world, &self.world.dice);
        let upload = dice.one_in(6).then(|| self.stars.visit(dice, 30));
        let mut sources = [self.catalog(), self.catalog()].map(Source::Catalog);
        let is_search = upload.is_none() && dice.one_in(4);
        if upload.is_some() {
            sources[dice.within(0..2)] = Source::Upload(0);
        }
        let [left, right] = sources;
        let nearest = Find::Nearest(NonZeroU16::MIN.saturating_add(dice.within(0..3)));
        let find = dice.pick(&[Find::All, Find::All, nearest, Find::Mutual]);
        let keep = dice.pick(&[Keep::Matched, Keep::Matched, Keep::Left, Keep::Unmatched]);
        let join = (!is_search).then(|| Join { right, radius: self.radius(), find, keep });
        let reach = Angle::from_arcsec(dice.of_any_scale(5..2000) as f64);
        let region = Region::cone(self.stars.corner(dice), reach).ok().filter(|_| dice.one_in(3));
        let latest = world.history.lock().acknowledged;
        let at = dice.one_in(4).then(|| Version(latest.0.saturating_sub(dice.within(0..12))));
        // Wide rows can make a cell dear enough to be divided.
        let columns = Vec::from_iter(dice.one_in(2).then(|| "*".to_owned()));
        let query = Query { join, region, at, columns, ..Query::search(left) };
        Asked { query, upload, select: None }
    }

    pub(super) fn any_statement(&self) -> Asked {
        let (dice, Asked { mut query, upload, .. }) = (&self.world.dice, self.any_query());
        let mut select = Select::Rows;
        if let Some(join) = &mut query.join {
            select = dice.pick(&[Select::Rows, Select::Totals, Select::Groups]);
            (join.find, join.keep) = (Find::All, dice.pick(&[Keep::Matched, Keep::Left]));
        }
        Asked { query: Query { region: None, ..query }, upload, select: Some(select) }
    }

    pub(super) async fn ask_anyhow(&self, asked: &Asked) {
        let (world, dice) = (&self.world, &self.world.dice);
        let dawdle_ms = if dice.one_in(5) { dice.within(0..3 * world.setup.lease_ms()) } else { 0 };
        let reading = Reading {
            want: if dice.one_in(6) { Want::Count } else { Want::Rows },
            allows_partial: asked.select.is_none() && dice.one_in(3),
            dawdle: Duration::from_millis(dawdle_ms),
            time_left: self.time_left(),
        };
        match self.ask(asked, reading).await {
            Err(error) if endings::was_asked_for(world, reading.time_left, &error) => {}
            Err(error) if world.setup.scenario == Scenario::Calm => {
                world.trace.violate(Promise::Healing, format_args!("with no fault, {error}"));
            }
            Err(_) if asked.select.is_none() && !reading.allows_partial => {
                drop(self.ask(asked, Reading { allows_partial: true, ..reading }).await);
            }
            _ => {}
        }
    }

    /// Reads every row of every catalog and saved result, and every margin, or says what went wrong.
    pub(crate) async fn read_everything(&self, allows_partial: bool) -> Result<()> {
        let catalogs = self.world.history.lock().latest();
        let reading =
            Reading { want: Want::Rows, allows_partial, dawdle: Duration::ZERO, time_left: None };
        let mut outcome = Ok(());
        for (name, batches) in &catalogs {
            let (source, margin) =
                (Source::Catalog(name.clone()), self.world.setup.settings.tiling.margin);
            let nearest = Find::Nearest(NonZeroU16::MIN);
            let join =
                Join { right: source.clone(), radius: margin, find: nearest, keep: Keep::Left };
            let is_saved = batches.values().any(|batch| batch.saved.is_some());
            self.world.trace.count("saved results read at the end", is_saved.into());
            let columns = Vec::from_iter(self.world.has_objects_in(name).then(|| "*".to_owned()));
            let query =
                Query { join: (!is_saved).then_some(join), columns, ..Query::search(source) };
            outcome = outcome.and(self.ask(&Asked::of(query), reading).await);
        }
        outcome
    }

    /// Queries the tables that a receipt has left unread, as its sender would.
    pub(super) async fn read_unread(&self, catalog: &str, receipt: &mut Receipt) {
        let reading = Reading {
            want: Want::Rows,
            allows_partial: false,
            dawdle: Duration::ZERO,
            time_left: None,
        };
        for place in 0..receipt.matches.len() {
            if receipt.matches[place].batches.is_none() {
                let asked = Asked::of(receipt.query(catalog, &receipt.matches[place]));
                let read = within(PATIENCE, self.read(&asked, reading)).await;
                self.world.trace.count("unread tables read", read.is_ok().into());
                receipt.matches[place].batches = read.ok().map(|(_, whole)| whole.batches);
            }
        }
    }

    /// Cancels one of a gateway's runs, whoever's it is.
    pub(super) async fn cancel_any(&self) {
        let world = &self.world;
        let cancelling = self.session.ask(|gateway| async move {
            let running = gateway.far.clone().running(None).await?;
            let Some(run) = world.dice.pick_any(running) else { return Ok(false) };
            endings::on_cancel(world, &run.id);
            world.history.lock().cancelled_work.push(run.question);
            gateway.far.clone().cancel(run.id, None).await
        });
        match within(self.patience(), cancelling).await {
            Ok(has_ended) => world.trace.count("runs cancelled", has_ended.into()),
            Err(Error::InvalidInput(_)) => world.trace.count("runs too far on to cancel", 1),
            Err(_) => {}
        }
    }

    /// The same question at the version that a gateway gives it, unless it is rightly refused.
    pub(super) async fn prepare(&self, asked: &Asked) -> Result<Option<Asked>> {
        let (world, outset) = (&self.world, Outset::now(&self.world));
        let headings = || asked.uploads().into_iter().map(|rows| rows.heading).collect();
        let run = self.run(asked, Want::Rows, None);
        match self.session.ask(|to| to.far.clone().prepare(run.clone(), headings())).await {
            Ok(prepared) => {
                if asked.query.at.is_none() {
                    outset.on_version(world, prepared.version);
                }
                return Ok(Some(asked.pinned(prepared.version)));
            }
            Err(Error::NotFound(_)) => outset.on_not_found(world, asked),
            Err(Error::InvalidInput(_)) => outset.on_no_positions(world, asked),
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    async fn ask(&self, asked: &Asked, reading: Reading) -> Result<()> {
        let (world, outset) = (&self.world, Outset::now(&self.world));
        let answering = async {
            let Some(asked) = self.prepare(asked).await? else { return Ok(None) };
            let (run, whole) = self.read(&asked, reading).await?;
            asked.judge(world, run.want, &run.missing, &whole);
            Ok(Some((asked.version(), run.missing.len(), whole.rows)))
        };
        let answered = within(PATIENCE, answering).await;
        let what = match &answered {
            Ok(Some((_, 0, _))) => "queries answered",
            Ok(Some(_)) => "queries answered in part",
            Ok(None) | Err(Error::NotFound(_)) => "queries of what is not there",
            Err(Error::Cancelled(_)) => "queries cancelled",
            Err(error) if endings::was_asked_for(world, reading.time_left, error) => {
                "queries past their deadlines"
            }
            Err(_) => "queries refused",
        };
        world.trace.note(what, format_args!("{:?}, {answered:?}", asked.catalogs()));
        match answered {
            Ok(_) => {}
            Err(Error::NotFound(_)) => outset.on_not_found(world, asked),
            Err(error @ Error::Unavailable(_)) => return Err(error),
            Err(error) if endings::was_asked_for(world, None, &error) => return Err(error),
            Err(error) => world.trace.violate(Promise::Composure, error),
        }
        Ok(())
    }

    /// Perhaps surveys, and reads, as a blocking client's answer does.
    async fn read(&self, asked: &Asked, reading: Reading) -> Result<(Run, Reply)> {
        let read = async |run: &Run, dawdle| {
            let has_dawdled = &AtomicBool::new(false);
            let whole = self.session.ask(|gateway| async move {
                let mut replies = gateway.far.clone().run(run.clone(), asked.uploads()).await?;
                // A reader who slept through the deadline of every attempt would never be done.
                let is_awake = run.time_left.is_some() && has_dawdled.swap(true, Relaxed);
                let mut dawdle = if is_awake { Duration::ZERO } else { dawdle };
                let mut whole = Reply::default();
                while let Some(reply) = replies.try_next().await? {
                    whole.rows += reply.rows;
                    whole.batches.extend(reply.batches);
                    whole.missing.extend(reply.missing);
                    sleep(std::mem::take(&mut dawdle)).await;
                }
                Ok(whole)
            });
            whole.await
        };
        let mut run = self.run(asked, Want::Survey, reading.time_left);
        if reading.allows_partial {
            run.missing = read(&run, Duration::ZERO).await?.missing;
        }
        run.want = reading.want;
        let whole = read(&run, reading.dawdle).await?;
        Ok((run, whole))
    }

    pub(super) fn run(&self, asked: &Asked, want: Want, time_left: Option<Duration>) -> Run {
        let user = self.host.to_string().as_str().into();
        Run { time_left, user, ..Run::new(asked.question(), want) }
    }

    /// Mostly none, and otherwise about as long as a run or a reader's pause takes.
    pub(super) fn time_left(&self) -> Option<Duration> {
        let dice = &self.world.dice;
        dice.one_in(8).then(|| Duration::from_millis(dice.of_any_scale(10..5000)))
    }
}
