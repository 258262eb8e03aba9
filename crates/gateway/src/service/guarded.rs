//! The gateway as the holder of one token has it. Every port asks through this, and checks nothing else.
//!
//! The rules themselves are [the ledger's](skyweave_ledger::Catalogs::check_use). This applies them to
//! each name in a call, and takes out of each reply what its caller may not see.

use std::sync::Arc;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result, Subject, invalid};
use skyweave_ledger::{
    CallOutcome, Change, EVERYONE, Mark, Match, Position, Principal, Right, Sources, Space, State,
    Time, Use, Version, split_name, without_suggestions,
};
use skyweave_protocol::{
    Acknowledgement, Brief, CatalogSummary, Chart, Entrance, Handover, Heading, Health, Ingest,
    KeyOfRows, Matches, Metrics, Moment, Outline, Page, Ping, Poll, Prepared, Receipt, Recipient,
    Remainder, Reply, Route, Rows, Run, Running, Service, Shipment, User,
};
use skyweave_query::{Question, Source};
use skyweave_store::{DiskCondition, SegmentId, batch_bytes};
use tokio::time::timeout;

use super::admin::lookout::LEDGER_PATIENCE;
use super::admin::summary::as_recipient;
use super::history::end_of;
use crate::Gateway;
use crate::view::latest::Latest;
use crate::{Density, Overview, Vitals};

/// Rows take less room once they are stored, but a batch of this many quotas will not fit.
const MOST_QUOTAS_SENT: u64 = 8;

/// What `health` calls a table that its caller may not know of.
const HIDDEN: &str = "(hidden)";

type Batches = BoxStream<'static, Result<RecordBatch>>;

fn is_far_too_much(sent_bytes: u64, space: &Space) -> bool {
    sent_bytes / MOST_QUOTAS_SENT > space.quota_bytes.max(space.used_bytes)
}

/// A gateway, and who is asking it.
#[derive(Clone)]
pub struct Guarded {
    gateway: Arc<Gateway>,
    who: Arc<Principal>,
}

impl Entrance for Gateway {
    fn enter(self: Arc<Self>, who: Principal) -> Arc<dyn Service> {
        Guarded::new(self, who)
    }
}

impl Gateway {
    /// Succeeds unless the token of `who` is revoked, as far as this gateway has followed the ledger.
    pub fn check_token(&self, who: &Principal) -> Result<()> {
        self.view.roster.ledger.look_at(|known| known.catalogs.check_token(who))
    }
}

impl Guarded {
    /// `gateway` as `who` may use it.
    pub fn new(gateway: Arc<Gateway>, who: Principal) -> Arc<Self> {
        Arc::new(Self { gateway, who: Arc::new(who) })
    }

    /// How the cluster is, for whoever may read the metrics.
    pub async fn vitals(&self) -> Result<Vitals> {
        self.with_either(Right::Monitor, Right::Read)?.vitals().await
    }

    /// As [`Gateway::scrapes_nodes`].
    pub fn scrapes_nodes(&self) -> bool {
        self.gateway.scrapes_nodes()
    }

    /// [`Gateway::overview`], without the catalogs and the batches that the caller may not see.
    pub async fn overview(&self) -> Result<Overview> {
        self.who.require(Right::Read)?;
        let mut overview = Overview::clone(&*self.gateway.overview().await?);
        // Only the latest state may show another user's table. The rest is wanted even without a ledger.
        let mut names =
            overview.catalogs.iter().map(|catalog| &catalog.name).chain(&overview.saved);
        let mut latest = None;
        if overview.is_following && names.any(|name| self.who.needs_grant(name)) {
            latest = timeout(LEDGER_PATIENCE, self.gateway.view.latest())
                .await
                .ok()
                .and_then(Result::ok);
        }
        let is_shown = |name: &str, version| self.may_read(latest.as_ref(), name, version);
        overview.catalogs.retain(|catalog| is_shown(&catalog.name, overview.version));
        overview.saved.retain(|name| is_shown(name, overview.version));
        overview.tonight.retain(|batch| is_shown(&batch.catalog, batch.version));
        self.unless_revoked(overview)
    }

    /// [`Gateway::density`], if the caller may read that catalog.
    pub async fn density(&self, catalog: String) -> Result<Density> {
        self.check(&catalog, Use::Read(None)).await?;
        self.gateway.density(catalog).await.map_err(|error| self.discreet(error))
    }

    /// Succeeds if the caller may still read an answer that was made from these `sources`.
    pub async fn check_still_shown(&self, sources: &Sources) -> Result<()> {
        if sources.is_empty() {
            return Ok(());
        }
        self.gateway.view.latest().await?.catalogs.check_still_shown(&self.who, sources)
    }

    /// Whether the caller may see every table.
    pub fn is_operator(&self) -> bool {
        self.who.has(Right::Admin)
    }

    /// The port has checked the token, but a gateway that has only just started knew of no revoked ones.
    /// Nor does a served store follow what other processes write to its ledger.
    pub async fn check_token_again(&self) -> Result<()> {
        let view = &self.gateway.view;
        if self.who.token.is_some() && !(view.is_enrolled() || view.roster.has_followed()) {
            Box::pin(view.roster.latest()).await?;
        } else if self.who.token.is_some() && view.is_embedded() {
            // If the ledger cannot be read, nothing stored can be shown, but the metrics still can.
            drop(Box::pin(view.roster.latest()).await);
        }
        self.gateway.check_token(&self.who)
    }

    /// What has just been `read` from the ledger, unless that has also brought the token's revocation.
    fn unless_revoked<T>(&self, read: T) -> Result<T> {
        self.gateway.check_token(&self.who).map(|()| read)
    }

    /// The gateway itself, for a call that takes this right, and may show or change what is stored.
    async fn once_checked(&self, right: Right) -> Result<Arc<Gateway>> {
        let gateway = self.with(right)?;
        self.check_token_again().await.map(|()| gateway)
    }

    /// Succeeds if the caller may make this use of `name`.
    ///
    /// What the gateway knows already can let a batch in, for the ledger judges its commit again.
    /// Only the latest state can refuse one, or show another user's table.
    async fn check(&self, name: &str, wanted: Use) -> Result<()> {
        self.check_token_again().await?;
        let who = &*self.who;
        match wanted {
            _ if who.has(Right::Admin) => return Ok(()),
            Use::Read(_) if who.always_sees(name) => return who.require(Right::Read),
            Use::Write if who.always_sees(name) => {
                who.require(Right::Ingest)?;
                #[expect(clippy::disallowed_methods, reason = "this can only let a batch in")]
                let may_write = |State { catalogs, .. }: &State| {
                    catalogs.get(name).is_some() && catalogs.check_use(who, name, wanted).is_ok()
                };
                if self.gateway.view.roster.ledger.look_at(may_write) {
                    return Ok(());
                }
            }
            _ => {}
        }
        self.unless_revoked(self.gateway.view.latest().await?)?.check_use(who, name, wanted)
    }

    async fn check_batch(&self, catalog: &str, matches: &[Match]) -> Result<()> {
        self.check(catalog, Use::Write).await?;
        for wanted in matches {
            self.check(&wanted.catalog, Use::Read(None)).await?;
        }
        Ok(())
    }

    /// A stored batch that is sent again is owed its receipt, even if a table that it was matched with
    /// is hidden by now. This leaves out those matches, or else gives back the `refusal`.
    async fn as_repeat(&self, ingest: &Ingest, refusal: &Error) -> Result<Ingest> {
        if !matches!(refusal, Error::NotFound(_)) {
            return Err(refusal.clone());
        }
        let Ingest { catalog, key, matches, .. } = ingest;
        self.check(catalog, Use::Write).await?;
        let latest = self.gateway.view.latest().await?;
        let state =
            self.gateway.view.keys.recall_batch(latest.clone(), (catalog, key, &[])).await?;
        let stored =
            state.catalogs.get(catalog).map(|found| found.batch(key)).transpose()?.flatten();
        let (shown, hidden): (Vec<_>, Vec<_>) = (matches.iter().cloned()).partition(|wanted| {
            latest.check_use(&self.who, &wanted.catalog, Use::Read(None)).is_ok()
        });
        if !stored.is_some_and(|batch| hidden.iter().all(|wanted| batch.matches.contains(wanted))) {
            return Err(refusal.clone());
        }
        Ok(Ingest { matches: shown.into(), must_repeat: true, ..ingest.clone() })
    }

    /// A call that has stored its batch is owed the receipt, whatever its sender may do by now.
    async fn refuse_unless_stored(
        &self,
        ingest: &Ingest,
        refusal: Error,
    ) -> Result<Acknowledgement> {
        self.readable(Box::pin(self.gateway.writer.refuse_unless_stored(ingest, refusal)).await?)
            .await
    }

    /// A change touches only what there was `as_of` some version, so nothing that is created after
    /// this check can suffer from it.
    async fn check_change(&self, change: &Change, as_of: Version) -> Result<()> {
        // Either of these lets a user manage their own space, but a monitor's token must not.
        self.with_either(Right::Ingest, Right::Read)?;
        self.check_token_again().await?;
        let uses = match change {
            _ if self.who.has(Right::Admin) => return Ok(()),
            Change::Retract { catalog, .. } => vec![(catalog, Use::Write)],
            Change::Drop(catalog)
            | Change::Transfer(catalog, _)
            | Change::Retain(catalog, _)
            | Change::Share { catalog, .. } => {
                vec![(catalog, Use::Manage)]
            }
            Change::Rename(name, new) => vec![(name, Use::Manage), (new, Use::Save)],
            Change::Expire(_)
            | Change::Drain(_)
            | Change::Serve(_)
            | Change::Quota(..)
            | Change::Revoke(_) => {
                return self.who.require(Right::Admin);
            }
        };
        let state = self.unless_revoked(self.gateway.view.latest().await?)?;
        for (name, wanted) in uses {
            state.check_use(&self.who, name, wanted)?;
        }
        state.check_has_reached(as_of)
    }

    /// Refuses a change that would open a private table in passing, or would only seem to hide one.
    async fn check_is_meant(&self, change: Change, now: Moment) -> Result<()> {
        match &change {
            Change::Rename(name, new) => {
                self.gateway.view.latest().await?.catalogs.check_rename_opens_nothing(name, new)
            }
            Change::Share { catalog, user, grant: None } => {
                let catalogs = self.gateway.view.latest().await?.into_state().catalogs;
                let verdict = catalogs.check_unshare_has_effect(catalog, user);
                // A share that ended in doubt may be on its way. This changes nothing, but voids that.
                if verdict.is_err() && !catalogs.is_shared_with(catalog, user) {
                    self.gateway
                        .writer
                        .make_change(change, now, None, Some(self.who.author()))
                        .await?;
                }
                verdict
            }
            _ => Ok(()),
        }
    }

    /// `run` in the caller's name. It is planned on a state that hides what they may not see.
    async fn own(&self, run: Run) -> Result<Run> {
        self.once_checked(Right::Read).await?;
        if let Some(save) = &run.save {
            self.check(&save.name, Use::Save).await?;
        }
        match &run.question {
            Question::Query(query) => {
                for source in query.sources() {
                    if let Source::Catalog(name) = source {
                        self.check(name, Use::Read(query.at)).await?;
                        if run.is_for_a_batch {
                            self.check(name, Use::Write).await?;
                        }
                    }
                }
            }
            Question::Statement(_) => {}
            Question::Groups(grouping) => {
                for name in &grouping.clone().checked()?.catalogs {
                    self.check(name, Use::Read(grouping.at)).await?;
                }
            }
        }
        Ok(Run { user: self.account(), principal: Some(self.who.clone()), ..run })
    }

    fn account(&self) -> User {
        self.who.account().as_str().into()
    }

    /// Whose queries the caller may list and cancel. An operator may everybody's.
    fn whose(&self) -> Option<User> {
        (!self.who.has(Right::Admin)).then(|| self.account())
    }

    /// The gateway itself, for a call that takes this right and names no catalog.
    fn with(&self, right: Right) -> Result<Arc<Gateway>> {
        self.who.require(right).map(|()| self.gateway.clone())
    }

    /// The same, for a call that takes one of two rights. A refusal names the `first`.
    fn with_either(&self, first: Right, second: Right) -> Result<Arc<Gateway>> {
        self.with(second).or_else(|_| self.with(first))
    }

    /// Without the `latest` state, the caller may read only what takes no grant.
    fn may_read(&self, latest: Option<&Latest>, name: &str, version: Version) -> bool {
        match latest {
            Some(latest) => latest.shows(&self.who, name, version),
            None => self.who.has(Right::Read) && self.who.always_sees(name),
        }
    }

    /// The latest state, if it takes that to say who may read these `tables` of a receipt.
    async fn latest_for(&self, tables: &[Matches]) -> Result<Option<Latest>> {
        if !tables.iter().any(|table| self.who.needs_grant(&table.wanted.catalog)) {
            return Ok(None);
        }
        Box::pin(self.gateway.view.latest()).await.map(Some)
    }

    /// A key that is sent again gets the matches that its first sender asked for, at that version.
    async fn readable(&self, sent: Acknowledgement) -> Result<Acknowledgement> {
        // The batch is stored, so this must not pass for a refusal.
        let latest = self.latest_for(&sent.receipt.matches).await.map_err(|cause| {
            Error::OutcomeUnknown(format!("{cause}; send the same batch again for its receipt"))
        })?;
        let version = sent.receipt.version;
        Ok(sent.with_only(|table| self.may_read(latest.as_ref(), &table.wanted.catalog, version)))
    }

    /// Ends a batch that is far too large for its private space, before it has filled any disk.
    /// Only the latest state can say so, for the quota may just have been raised.
    fn within_quota(&self, ingest: &Ingest, rows: Rows) -> Rows {
        let brings_rows = ingest.withdraws != skyweave_protocol::Withdraws::Listed;
        let space = split_name(&ingest.catalog).0.filter(|_| brings_rows).and_then(|_| {
            let known = self.gateway.view.roster.ledger.known();
            known.catalogs.limiting_space(ingest.author.as_ref(), &ingest.catalog)
        });
        let Some(space) = space else { return rows };
        let next = |(mut batches, gateway, mut space, sent): (
            Batches,
            Arc<Gateway>,
            Space,
            u64,
        )| async move {
            let Some(batch) = batches.try_next().await? else { return Ok(None) };
            let sent = sent + batch_bytes(&batch) as u64;
            if is_far_too_much(sent, &space) {
                let latest = gateway.view.latest().await?.catalogs.space(&space.user);
                space = Space { is_for_a_guest: space.is_for_a_guest, ..latest };
            }
            if is_far_too_much(sent, &space) {
                space.check_room(sent)?;
            }
            Ok(Some((batch, (batches, gateway, space, sent))))
        };
        let batches = stream::try_unfold((rows.batches, self.gateway.clone(), space, 0), next);
        Rows { batches: batches.boxed(), ..rows }
    }

    /// A key that is sent again is matched at its own version. A shared name may then have been that of a
    /// table which is hidden, and a mistake in such a match would be told with that table's columns.
    fn without_earlier_columns(&self, error: Error, matches: &[Match]) -> Error {
        let Some(Subject::Match(at_fault)) = error.subject() else { return error };
        let known = self.gateway.view.roster.ledger.known();
        let may_tell = |wanted: &&Match| {
            self.who.needs_grant(&wanted.catalog)
                && wanted.name == *at_fault
                && known.catalogs.kept().any(|of| of.name == wanted.catalog && of.dropped.is_some())
        };
        match matches.iter().find(may_tell) {
            Some(Match { name, catalog, .. }) => invalid!(
                "the match '{name}' does not suit '{catalog}' at the batch's version; check its columns and conditions"
            ),
            None => error,
        }
    }

    fn discreet(&self, error: Error) -> Error {
        if self.who.catalogs.is_empty() { error } else { without_suggestions(error) }
    }
}

#[async_trait]
impl Ping for Guarded {
    async fn ping(&self) -> Result<DiskCondition> {
        self.gateway.ping().await
    }
}

#[async_trait]
impl Service for Guarded {
    async fn ingest(self: Arc<Self>, ingest: Ingest, rows: Rows) -> Result<Acknowledgement> {
        let ingest = match self.check_batch(&ingest.catalog, &ingest.matches).await {
            Ok(()) => ingest,
            Err(refusal) => match Box::pin(self.as_repeat(&ingest, &refusal)).await {
                Ok(repeat) => repeat,
                Err(refusal) => return self.refuse_unless_stored(&ingest, refusal).await,
            },
        };
        let ingest = Ingest { author: Some(self.who.author()), ..ingest };
        self.gateway.make_fit_for(&ingest.catalog).await?;
        let rows = self.within_quota(&ingest, rows);
        let matches = ingest.matches.clone();
        let sent = self.gateway.clone().ingest(ingest, rows).await;
        let sent = sent.map_err(|error| self.without_earlier_columns(error, &matches));
        self.readable(sent.map_err(|error| self.discreet(error))?).await
    }

    async fn chart(self: Arc<Self>, catalog: String) -> Result<Option<Chart>> {
        self.check_batch(&catalog, &[]).await?;
        self.gateway.clone().chart(catalog).await
    }

    async fn route(self: Arc<Self>, outline: Outline) -> Result<Route> {
        self.check_batch(&outline.visit.catalog, &outline.visit.matches).await?;
        let planned = self.gateway.writer.plan_route(outline, self.who.author().user).await;
        planned.map_err(|error| self.discreet(error))
    }

    async fn hand_over(self: Arc<Self>, handover: Handover) -> Result<Remainder> {
        self.who.require(Right::Ingest)?;
        // A brief that makes no sense, or says otherwise than it was sealed with, is refused later.
        if let Ok(Brief { visit, .. }) = handover.brief.read()
            && let Err(refusal) = self.check_batch(&visit.catalog, &visit.matches).await
        {
            let acknowledgement =
                self.refuse_unless_stored(&handover.as_ingest(&visit), refusal).await?;
            return Ok(Remainder { acknowledgement, standing: Vec::new() });
        }
        let taken = self.gateway.writer.take_over(handover, Some(self.who.author())).await;
        let taken = taken.map_err(|error| self.discreet(error))?;
        Ok(Remainder { acknowledgement: self.readable(taken.acknowledgement).await?, ..taken })
    }

    async fn receipt(self: Arc<Self>, catalog: String, key: String) -> Result<Option<Receipt>> {
        self.check(&catalog, Use::Read(None)).await?;
        let mut found = self.gateway.clone().receipt(catalog, key).await?;
        if let Some(Receipt { matches, version, .. }) = &mut found {
            let latest = self.latest_for(matches).await?;
            matches.retain(|table| self.may_read(latest.as_ref(), &table.wanted.catalog, *version));
        }
        self.unless_revoked(found)
    }

    async fn history(self: Arc<Self>, poll: Poll) -> Result<Page> {
        let name = poll.catalog.clone();
        self.check(&name, Use::Read(None)).await?;
        let page = self.gateway.clone().history(poll).await.map_err(|of| self.discreet(of))?;
        // It may be of an earlier catalog of the name, and a grant may have ended during the wait.
        self.check(&name, Use::Read(page.cursor.created)).await?;
        // A public name may have been that of a table which is private by now. The page has just
        // brought what is known up to date.
        let state = self.gateway.view.roster.ledger.known().seen_by(Some(&self.who));
        match page.cursor.created.and_then(|then| state.catalogs.named_from(&name, then)) {
            Some(named) if state.catalogs.at(&name, named.from).is_err() => {
                Err(end_of(&name, named))
            }
            _ => Ok(page),
        }
    }

    async fn version_at(self: Arc<Self>, time: Time) -> Result<Version> {
        self.once_checked(Right::Read).await?.version_at(time).await
    }

    async fn recipient(
        self: Arc<Self>,
        catalog: String,
        most_keys: u16,
    ) -> Result<Option<Recipient>> {
        let state = self.unless_revoked(self.gateway.view.latest().await?)?;
        if !self.who.has(Right::Admin) {
            state.check_use(&self.who, &catalog, Use::Write)?;
        }
        let Some(found) = state.catalogs.get(&catalog) else { return Ok(None) };
        let mut recipient = as_recipient(&state, found, most_keys);
        if !state.shows(&self.who, &catalog, state.version()) {
            recipient.latest_keys.retain(|key| KeyOfRows::parse(key).is_some());
        }
        Ok(Some(recipient))
    }

    async fn catalogs(self: Arc<Self>) -> Result<Vec<CatalogSummary>> {
        let mut all = self.once_checked(Right::Read).await?.catalogs().await?;
        let (state, user) = (self.gateway.view.latest().await?, &self.who.user);
        all.retain(|catalog| state.shows(&self.who, &catalog.name, state.version()));
        for CatalogSummary { ownership, .. } in &mut all {
            if !self.who.has(Right::Admin) && ownership.owner.as_ref() != Some(user) {
                Arc::make_mut(ownership).grants.retain(|to, _| to == user || to == EVERYONE);
            }
        }
        self.unless_revoked(all)
    }

    async fn space(self: Arc<Self>, user: Option<String>) -> Result<Space> {
        let user = user.unwrap_or_else(|| self.who.user.clone());
        if user != self.who.user {
            self.who.require(Right::Admin)?;
        }
        self.unless_revoked(self.with_either(Right::Read, Right::Ingest)?.space(Some(user)).await?)
    }

    async fn now(self: Arc<Self>) -> Result<Moment> {
        self.gateway.clone().now().await
    }

    async fn rehearse(self: Arc<Self>, change: Change) -> Result<Moment> {
        self.check_change(&change, Version(0)).await?;
        let now = self.gateway.clone().rehearse(change.clone()).await;
        let now = now.map_err(|error| self.discreet(error))?;
        self.check_is_meant(change, now).await.map(|()| now)
    }

    async fn settle(
        self: Arc<Self>,
        call: u64,
        as_of: Moment,
        batch: Option<Ingest>,
    ) -> Result<CallOutcome> {
        // Only one who may write to a catalog is told of its keys.
        let batch = match batch {
            Some(batch) => self.check(&batch.catalog, Use::Write).await.is_ok().then_some(batch),
            None => None,
        };
        self.with_either(Right::Ingest, Right::Read)?.settle(call, as_of, batch).await
    }

    async fn change_in_call(
        self: Arc<Self>,
        change: Change,
        as_of: Moment,
        call: Option<u64>,
    ) -> Result<Version> {
        self.check_change(&change, as_of.version).await?;
        if let Change::Rename(_, new) = &change {
            self.gateway.make_fit_for(new).await?;
        }
        let changed = self.gateway.writer.make_change(change, as_of, call, Some(self.who.author()));
        changed.await.map_err(|error| self.discreet(error))
    }

    async fn back_up(
        self: Arc<Self>,
        wanted: BoxStream<'static, Result<SegmentId>>,
    ) -> Result<Shipment> {
        let mut shipment = self.once_checked(Right::Admin).await?.back_up(wanted).await?;
        let standing = self.who.standing.clone();
        shipment.segments = shipment.segments.map(move |rows| standing.check().and(rows)).boxed();
        self.unless_revoked(shipment)
    }

    async fn has_had(self: Arc<Self>, mark: Mark) -> Result<bool> {
        self.once_checked(Right::Admin).await?.has_had(mark).await
    }

    async fn restore(self: Arc<Self>, shipment: Shipment) -> Result<Version> {
        self.once_checked(Right::Admin).await?.restore(shipment).await
    }

    async fn position(self: Arc<Self>) -> Result<Position> {
        self.once_checked(Right::Admin).await?.position().await
    }

    async fn drain(self: Arc<Self>, node: String, since: Position) -> Result<Version> {
        self.once_checked(Right::Admin).await?.drain(node, since).await
    }

    async fn join(self: Arc<Self>, address: String, since: Option<Position>) -> Result<String> {
        self.once_checked(Right::Admin).await?.join(address, since).await
    }

    async fn health(self: Arc<Self>) -> Result<Health> {
        let mut health = self.with(Right::Monitor)?.health().await?;
        // A monitor is shown no private table, not even one in its own user's space.
        let is_hidden = |name: &str| {
            !self.who.has(Right::Admin) && (split_name(name).0.is_some() || !self.who.covers(name))
        };
        for name in health.slowed_catalogs.iter_mut().filter(|name| is_hidden(name)) {
            *name = HIDDEN.into();
        }
        for load in health.unfinished_loads.iter_mut().filter(|(name, _)| is_hidden(name)) {
            *load = (HIDDEN.into(), HIDDEN.into());
        }
        self.unless_revoked(health)
    }

    async fn upgrade(self: Arc<Self>, finishes: bool) -> Result<skyweave_protocol::Upgrade> {
        let right = if finishes { Right::Admin } else { Right::Monitor };
        self.once_checked(right).await?.upgrade(finishes).await
    }

    async fn metrics(self: Arc<Self>, with_nodes: bool) -> Result<Vec<Metrics>> {
        self.check_token_again().await?;
        self.with_either(Right::Monitor, Right::Read)?.metrics(with_nodes).await
    }

    async fn prepare(self: Arc<Self>, run: Run, uploads: Vec<Heading>) -> Result<Prepared> {
        let mut sources = run.made_from.clone();
        let prepared = self.gateway.clone().prepare(self.own(run).await?, uploads);
        let prepared = prepared.await.map_err(|error| self.discreet(error))?;
        sources.extend(prepared.sources.iter().cloned());
        // Preparing has just brought what is known up to date.
        let private_source =
            self.gateway.view.roster.ledger.known().catalogs.first_private_of(&sources);
        self.unless_revoked(Prepared { private_source, ..prepared })
    }

    async fn run(
        self: Arc<Self>,
        run: Run,
        uploads: Vec<Rows>,
    ) -> Result<BoxStream<'static, Result<Reply>>> {
        let run = match (run.save.clone(), self.own(run).await) {
            // A table that has been saved is owed its version, even if its sources are hidden by now.
            (Some(save), Err(refusal @ Error::NotFound(_))) => {
                self.check(&save.name, Use::Save).await?;
                return self.gateway.writer.saved_earlier(&save).await?.ok_or(refusal);
            }
            (_, run) => run?,
        };
        if let Some(save) = &run.save {
            self.gateway.make_fit_for(&save.name).await?;
        }
        let replies = self.gateway.clone().run(run, uploads);
        replies.await.map_err(|error| self.discreet(error))
    }

    async fn running(self: Arc<Self>, _: Option<User>) -> Result<Vec<Running>> {
        self.once_checked(Right::Read).await?.running(self.whose()).await
    }

    async fn cancel(self: Arc<Self>, id: String, _: Option<User>) -> Result<bool> {
        self.once_checked(Right::Read).await?.cancel(id, self.whose()).await
    }

    async fn note_reading(self: Arc<Self>, id: u64, _: Option<User>) -> Result<()> {
        self.with(Right::Read)?.note_reading(id, self.whose()).await
    }
}
