//! A member that is not in Raft: asking what the others are doing, and joining them if it can.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::source::Source;
use super::{Core, Member};
use crate::plan::{Census, Plan};
use crate::protocol::{Ask, Copy, Excuse, Failure, Pledge, Request, Said, Status};
use crate::record::{Identity, Roster};
use crate::tenancy::advice_to_the_replaced;

/// A member that has not answered in this long is absent.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// For an answer that needs a call of its own, a sync or a page of the log.
pub(super) const LONG_PATIENCE: Duration = Duration::from_secs(5);

/// Who a waiting member is. Work that was begun under one ticket is dropped if that changes.
pub(super) type Ticket = (Identity, Option<Pledge>);

/// What a person has said about members that are lost.
struct Operator {
    /// The flag that names a majority may have been left on. So a person must also create this file,
    /// whose name is new for every wait. There is none if it is not needed, or has been created.
    awaited_file: Option<String>,
    /// The only member that is absent, and since when it has been the only one.
    alone: Option<(usize, Instant)>,
}

impl Operator {
    fn new(member: &Member) -> Self {
        let file = format!("accept-loss-{:08x}", member.draw(&mut member.core.lock()) as u32);
        let is_majority = 2 * member.settings.presumed_lost.len() > member.links.len();
        Self { awaited_file: is_majority.then_some(file), alone: None }
    }
}

impl Core {
    pub(super) fn ticket(&self) -> Option<Ticket> {
        self.running().is_none().then_some((self.identity, self.pledge))
    }

    pub(super) fn check(&self, ticket: Ticket) -> Result<(), String> {
        if self.ticket() == Some(ticket) { Ok(()) } else { Err("a newer epoch to begin".into()) }
    }
}

impl Member {
    /// Returns once this member is running in Raft.
    pub(super) async fn wait_for_a_seat(&self) -> io::Result<()> {
        let (operator, mut last_reason) = (&mut Operator::new(self), String::new());
        let mut named = self.settings.presumed_lost.clone();
        // What a person has said holds for one start only.
        named.retain(|_| !self.core.lock().has_served);
        named.sort_unstable();
        named.dedup();
        let named = Excuse { named, overdue: None };
        loop {
            if let Some(file) = &operator.awaited_file
                && self.disk.remove(file).await.is_ok()
            {
                self.warn("most disks are presumed lost; the ledger may go on from the rest");
                operator.awaited_file = None;
            }
            let file = operator.awaited_file.as_ref().map(|file| self.disk.describe(file));
            let confirmed = if file.is_none() { named.clone() } else { Excuse::default() };
            self.core.lock().excuse = Excuse { overdue: self.overdue(operator), ..confirmed };

            let census = self.take_census().await;
            if let Some((ours, theirs)) = census.foreign {
                return Err(io::Error::other(format!(
                    "{} belongs to another ledger ({ours:x}, and the other members to {theirs:x}), so \
                     it was left as it is; give this member its own folder, or an empty one",
                    self.disk.describe("")
                )));
            }
            // Beside a quorum the census ends early, so the last to answer only seems absent.
            let is_complete = census.plan_beside_a_quorum().is_none();
            let is_absent = |place: &usize| is_complete && census.statuses[*place].is_none();
            let absent = Vec::from_iter(self.others().filter(is_absent));
            let before = operator.alone.take().filter(|(place, _)| absent == [*place]);
            operator.alone = before.or((absent.len() == 1).then(|| (absent[0], Instant::now())));

            let plan = census.plan(file.as_deref().map(|file| (&named, file)));
            let outcome = match &plan {
                Plan::Enter(source) | Plan::Join(source) => {
                    let is_joining = matches!(plan, Plan::Join(_));
                    let joined = self.join(&census, *source, is_joining).await;
                    joined
                        .map_err(|obstacle| format!("a copy of the ledger, and so for {obstacle}"))
                }
                Plan::Begin(ledger) => self.begin_epoch(&census, *ledger).await,
                Plan::Halt => Err("the members that have lost their quorum to halt".into()),
                Plan::Wait(awaited) => Err(awaited.clone()),
            };
            let Err(awaited) = outcome else { return Ok(()) };
            let reason = match plan {
                // Beside a quorum, the census ends before all have answered.
                Plan::Enter(_) | Plan::Join(_) => format!("waiting for {awaited}"),
                _ => format!("waiting for {awaited} ({})", census.describe()),
            };
            if reason != last_reason {
                self.say(&reason);
            }
            last_reason = reason;
            let ticks = 2 + self.draw(&mut self.core.lock()) % 3;
            sleep(self.settings.tuning.tick * ticks as u32).await;
        }
    }

    /// Only a member that is alone in its absence is presumed lost without a person.
    fn overdue(&self, operator: &Operator) -> Option<usize> {
        let ((place, since), limit) = operator.alone.zip(self.settings.presume_lost_after)?;
        (since.elapsed() >= limit).then_some(place)
    }

    /// One call to a member, which may be this one.
    pub(super) async fn ask(
        &self,
        place: usize,
        ask: Ask,
        patience: Duration,
    ) -> Result<Said, Failure> {
        let request = Request(ask);
        let reply = if place == self.settings.place {
            timeout(patience, Box::pin(self.answer_about_itself(request.0))).await
        } else {
            let link = &self.links[place];
            let mut call = std::pin::pin!(async { Ok(link.call(&request).await?.0) });
            // A page of the log takes as long as it takes, while the link is bringing it.
            let is_coming = || {
                matches!(request.0, Ask::Copy { .. })
                    && link.last_progress().is_some_and(|at| at.elapsed() < patience)
            };
            loop {
                match timeout(patience, &mut call).await {
                    Err(_) if is_coming() => {}
                    reply => break reply,
                }
            }
        };
        reply.unwrap_or_else(|_| Err(Failure::Lost("it did not answer".into())))
    }

    /// The status in the answer of the member at `place`, if that really is the one that answers.
    pub(super) async fn status_of(
        &self,
        place: usize,
        ask: Ask,
        patience: Duration,
    ) -> Option<Status> {
        let Ok(Said::Status(status)) = self.ask(place, ask, patience).await else { return None };
        (status.place == place && status.names == self.names_hash).then_some(*status)
    }

    pub(super) fn census_of(&self, statuses: Vec<Option<Status>>) -> Census<'_> {
        Census::new(&self.settings.names, self.settings.place, statuses)
    }

    async fn take_census(&self) -> Census<'_> {
        let ask = async |place| (place, self.status_of(place, Ask::Status, PATIENCE).await);
        let mut replies = FuturesUnordered::from_iter(self.others().map(ask));
        let mut statuses = vec![None; self.links.len()];
        loop {
            statuses[self.settings.place] = self.status();
            let census = self.census_of(statuses.clone());
            if replies.is_empty() || census.plan_beside_a_quorum().is_some() {
                return census;
            }
            if let Some((place, status)) = replies.next().await {
                statuses[place] = status;
            }
        }
    }

    /// Copies the log from `source`, has itself admitted if need be, and starts Raft.
    async fn join(
        &self,
        census: &Census<'_>,
        source: usize,
        is_joining: bool,
    ) -> Result<(), String> {
        let place = self.settings.place;
        let own = census.statuses[place].as_ref().ok_or("this disk to be examined")?;
        let ledger = census.ledger.ok_or("a member that knows the ledger")?;
        census.check_conversion(source, [place].into_iter())?;
        let ticket = {
            let core = &mut *self.core.lock();
            core.check((own.identity, own.pledge))?;
            if !core.disk.is_writable() {
                return Err("this disk to be writable".into());
            }
            if is_joining && core.pledge.is_some() {
                self.renew(core);
            }
            (core.identity, core.pledge)
        };
        // This is from before the others vouch, so it is refused if anyone is admitted after that.
        let running = census.statuses[source].as_ref().and_then(|status| status.running.as_ref());
        let roster = &running.ok_or("a member that is running")?.roster;
        let old = roster.voters.get(place).copied();
        let source = &mut Source::new(source, ledger, roster.epoch);
        if is_joining {
            self.be_vouched_for(census, ticket.0, own.disk.end.is_none()).await?;
            if own.is_replaced_in(&roster.tenancies) {
                return Err(advice_to_the_replaced(&self.settings.names[place]));
            }
            self.say("a quorum is running; taking a copy of the ledger");
        }
        let mut copied = self.copy(source, ticket).await?;
        if let Some(old) = old.filter(|_| is_joining && !copied.0.has(ticket.0)) {
            // A folder that is stopped after its admission must not seem to have missed that turn.
            {
                let core = &mut *self.core.lock();
                core.disk.is_last_turn = false;
                self.save_soon(core);
            }
            self.flush().await?;
            self.core.lock().check(ticket)?;
            let admit = Ask::Admit { place, old, new: ticket.0, occupant: own.occupant };
            self.ask(source.place, admit, LONG_PATIENCE)
                .await
                .map_err(|of| obstacle("the leader", of))?;
            copied = self.copy(source, ticket).await?;
        }
        let (mut roster, mut index) = copied;
        let has_seat = |roster: &Roster| {
            roster.has(ticket.0) && ticket.1.is_none_or(|it| it.epoch == roster.epoch)
        };
        if has_seat(&roster) {
            // An earlier try may have copied further. Whatever follows the slot that admitted this
            // process came as committed, and Raft must not start with voters older than those.
            for slot in self.core.lock().log().slots_after(index) {
                index = slot.mark.index;
                slot.record().into_iter().for_each(|record| roster.apply(index, &record));
            }
        }
        if !has_seat(&roster) {
            return Err("the leader to admit this member".into());
        } else if self.core.lock().log().lacks_its_checkpoint() {
            return Err("a member that has the newest checkpoint".into());
        }
        self.take_seat(ticket, roster, index).await
    }

    /// Succeeds if a quorum of the others find this very process at the address that they have for it.
    /// So a machine that has been replaced is not admitted again, whatever it believes itself.
    async fn be_vouched_for(
        &self,
        census: &Census<'_>,
        identity: Identity,
        is_new: bool,
    ) -> Result<(), String> {
        let vouch = Ask::Vouch { place: self.settings.place, identity };
        let ask = async |place| (place, self.ask(place, vouch.clone(), LONG_PATIENCE).await);
        let mut replies = FuturesUnordered::from_iter(self.others().map(ask));
        let (mut vouched, mut misled) = (0, Vec::new());
        // A new machine also waits for the rest, so that a wrong address is noticed at once.
        let grace = if is_new { PATIENCE } else { Duration::ZERO };
        loop {
            let patience = if vouched >= census.quorum() { grace } else { 2 * LONG_PATIENCE };
            match timeout(patience, replies.next()).await {
                Ok(Some((_, Ok(Said::Vouched(true))))) => vouched += 1,
                Ok(Some((place, Ok(_)))) => misled.push(place),
                Ok(Some(_)) => {}
                Ok(None) | Err(_) => break,
            }
        }
        misled.sort_unstable();
        match (vouched >= census.quorum(), misled.is_empty()) {
            (true, is_agreed) if is_agreed || !is_new => Ok(()),
            (_, true) => Err("a quorum to answer".into()),
            _ => {
                // Each try makes the others connect again to whoever has the address.
                sleep(self.settings.tuning.tick * 50).await;
                let misled = census.named(misled.into_iter());
                Err(format!(
                    "the others to have its address ({misled} cannot reach this member there)"
                ))
            }
        }
    }

    /// Copies all that `source` has to give. Gives the last index of that, and the roster there.
    async fn copy(&self, source: &mut Source, ticket: Ticket) -> Result<(Roster, u64), String> {
        let (ledger, mut reached) = (source.ledger, None);
        loop {
            let marks = {
                let core = &mut *self.core.lock();
                core.check(ticket)?;
                self.adopt(core, ledger);
                let (log, last) = (core.log(), core.log().last().index);
                let steps = (0..64).map_while(|power| last.checked_sub((1 << power) - 1));
                let marks = steps.map_while(|index| log.mark_at(index));
                marks.chain(reached).chain([log.base.mark]).collect()
            };
            let ask = Ask::Copy { ledger, marks, pledged: ticket.1.map(|pledge| pledge.epoch) };
            let said = self.ask_for_page(source, ask).await;
            let name = &self.settings.names[source.place];
            let Said::Copy(copy) = said.map_err(|failure| obstacle(name, failure))? else {
                return Err(format!("{name} to answer"));
            };
            let Copy { base, mut after, slots, committed, roster } = *copy;
            let core = &mut *self.core.lock();
            core.check(ticket)?;
            let log = core.log_mut();
            if let Some(base) = base.filter(|base| !log.has(base.mark)) {
                log.restore(base);
            }
            for slot in slots {
                if !(log.has(after) && slot.follows(after)) {
                    return Err(format!("{name} to send slots that fit"));
                }
                after = slot.mark;
                // What the disk has beyond this may be the last copy of an acknowledged entry.
                if !log.has(slot.mark) {
                    log.put(slot);
                }
            }
            log.apply_through(committed.min(after.index));
            self.save_soon(core);
            match roster {
                Some(roster) => return Ok((roster, after.index)),
                None => reached = Some(after),
            }
        }
    }

    /// Starts Raft under `roster`, once the log is durable through `index`, where that holds.
    pub(super) async fn take_seat(
        &self,
        ticket: Ticket,
        roster: Roster,
        index: u64,
    ) -> Result<(), String> {
        if planted!(VotesBeforeItHasCaughtUp) {
            return self
                .start_raft(&mut self.core.lock(), roster, index)
                .map_err(|_| String::new());
        }
        self.flush().await?;
        {
            let core = &mut *self.core.lock();
            core.check(ticket)?;
            core.disk.is_whole = true;
            core.disk.tenancy = roster.tenancies.get(&self.settings.place).copied();
            core.disk.is_last_turn = true;
            core.disk.promised = core.disk.promised.max(roster.epoch);
            self.save_soon(core);
        }
        self.flush().await?;
        let core = &mut *self.core.lock();
        core.check(ticket)?;
        core.excuse = Excuse::default();
        self.say(&format!("running in epoch {} as {:x}", roster.epoch, ticket.0));
        self.start_raft(core, roster, index).map_err(|cause| format!("Raft to start ({cause})"))
    }
}

fn obstacle(whom: &str, failure: Failure) -> String {
    let (Failure::Refused(cause) | Failure::Lost(cause) | Failure::Hopeless(cause)) = failure;
    format!("{whom} ({cause})")
}
