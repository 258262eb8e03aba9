//! Searches and matches of every kind, each put to the cluster and to the reference.

use std::num::NonZeroU16;
use std::time::Duration;

use futures::TryStreamExt;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Reply, Run, Want};
use skyweave_query::{Find, Join, Keep, Query, Source};
use skyweave_reference::{self as reference, Question};
use skyweave_sky::{Angle, Region};
use tokio::time::sleep;

use super::{Client, within};
use crate::checkers::freshness::Outset;
use crate::checkers::{Promise, completeness, exactness};
use crate::setup::Scenario;
use crate::stars::{claims, position, table};

const PATIENCE: Duration = Duration::from_secs(60);

/// A query, and how its answer is read.
struct Ask {
    query: Query,
    upload: Option<Vec<reference::Source>>,
    want: Want,
    allows_partial: bool,
    /// How long the reader stops for after the first reply.
    dawdle: Duration,
}

impl Ask {
    fn whole(query: Query) -> Self {
        Self {
            query,
            upload: None,
            want: Want::Rows,
            allows_partial: false,
            dawdle: Duration::ZERO,
        }
    }

    fn catalogs(&self) -> Vec<&str> {
        let names = self.query.sources().filter_map(|source| match source {
            Source::Catalog(name) => Some(&name[..]),
            Source::Upload(_) => None,
        });
        names.collect()
    }
}

impl Client {
    pub(super) async fn ask_anything(&self) {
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
        let dawdle_ms = if dice.one_in(5) { dice.within(0..3 * world.setup.lease_ms()) } else { 0 };
        let ask = Ask {
            query: Query { join, region, at, ..Query::search(left) },
            upload,
            want: if dice.one_in(6) { Want::Count } else { Want::Rows },
            allows_partial: dice.one_in(3),
            dawdle: Duration::from_millis(dawdle_ms),
        };
        if let (Err(error @ Error::Unavailable(_)), Scenario::Calm) =
            (self.ask(ask).await, world.setup.scenario)
        {
            world.trace.violate(Promise::Healing, format_args!("with no fault, {error}"));
        }
    }

    /// Reads every row of every catalog, and every margin, or says what went wrong.
    pub(crate) async fn read_everything(&self, allows_partial: bool) -> Result<()> {
        let catalogs = self.world.history.lock().latest();
        for name in catalogs.keys() {
            let (source, margin) =
                (Source::Catalog(name.clone()), self.world.setup.settings.tiling.margin);
            let nearest = Find::Nearest(NonZeroU16::MIN);
            let join =
                Join { right: source.clone(), radius: margin, find: nearest, keep: Keep::Left };
            let query = Query { join: Some(join), ..Query::search(source) };
            self.ask(Ask { allows_partial, ..Ask::whole(query) }).await?;
        }
        Ok(())
    }

    async fn ask(&self, ask: Ask) -> Result<()> {
        let (world, outset) = (&self.world, Outset::now(&self.world));
        let answered = within(PATIENCE, self.answer(&ask, outset)).await;
        let what = match &answered {
            Ok((run, _)) if !run.missing.is_empty() => "queries answered in part",
            Ok(_) => "queries answered",
            Err(Error::NotFound(_)) => "queries of what is not there",
            Err(_) => "queries refused",
        };
        let told = answered.as_ref().map(|(run, whole)| (run.question.at(), whole.rows));
        world.trace.note(what, format_args!("{:?}, {told:?}", ask.catalogs()));
        match answered {
            Ok((run, whole)) => self.judge(&ask, &run, &whole),
            Err(Error::NotFound(_)) => outset.on_not_found(world, &ask.catalogs(), ask.query.at),
            Err(error @ Error::Unavailable(_)) => return Err(error),
            Err(error) => world.trace.violate(Promise::Composure, error),
        }
        Ok(())
    }

    /// Pins a version, perhaps surveys, and reads, as a blocking client's answer does.
    async fn answer(&self, ask: &Ask, outset: Outset) -> Result<(Run, Reply)> {
        let uploads = || ask.upload.iter().map(|rows| table(rows));
        let headings = || uploads().map(|rows| rows.heading).collect();
        let preparing =
            self.session.ask(|to| to.far.clone().prepare(ask.query.clone().into(), headings()));
        let version = preparing.await?.version;
        if ask.query.at.is_none() {
            outset.on_version(&self.world, version);
        }
        let read = async |run: &Run, dawdle| {
            let whole = self.session.ask(|gateway| async move {
                let mut replies = gateway.far.clone().run(run.clone(), uploads().collect()).await?;
                let (mut whole, mut dawdle) = (Reply::default(), dawdle);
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
        let query = Query { at: Some(version), ..ask.query.clone() };
        let mut run = Run::new(query, Want::Survey);
        if ask.allows_partial {
            run.missing = read(&run, Duration::ZERO).await?.missing;
        }
        run.want = ask.want;
        let whole = read(&run, ask.dawdle).await?;
        Ok((run, whole))
    }

    fn judge(&self, ask: &Ask, Run { question, missing, .. }: &Run, whole: &Reply) {
        let (world, query, at) = (&self.world, &ask.query, question.at());
        let version = at.expect("a run is pinned");
        let rows = |source: &Source| match source {
            Source::Catalog(name) => world.history.lock().rows(name, version),
            Source::Upload(_) => ask.upload.clone().unwrap_or_default(),
        };
        let left = rows(&query.left);
        let is_selected = |row: &reference::Source| {
            let is_in = |region: &Region| region.contains(position(row).key(), position(row));
            query.region.as_ref().is_none_or(is_in) && completeness::is_owed(row, missing)
        };
        let selected: Vec<_> = left.iter().map(is_selected).collect();
        let right = query.join.as_ref().map(|join| rows(&join.right)).unwrap_or_default();
        let search = Question {
            selected: Some(&selected),
            keep: reference::Keep::Unmatched,
            ..Question::between(&left, &right, 0.0)
        };
        let question = query.join.as_ref().map_or(search, |join| Question {
            right: (join.right != query.left).then_some(&right),
            radius_arcsec: join.radius.angle().arcsec(),
            find: match join.find {
                Find::All => reference::Find::All,
                Find::Nearest(count) => reference::Find::Nearest(count.get().into()),
                Find::Mutual => reference::Find::Mutual,
            },
            keep: match join.keep {
                Keep::Matched => reference::Keep::Matched,
                Keep::Left => reference::Keep::Left,
                Keep::Unmatched => reference::Keep::Unmatched,
            },
            ..search
        });
        let what = format!("{query:?} at {version}, without {missing:?},");
        match ask.want {
            Want::Count => {
                completeness::on_count(world, &what, whole.rows, question.answer().len() as u64)
            }
            _ => exactness::on_report(world, &what, &question.check(&claims(&whole.batches))),
        }
    }
}
