//! Becoming the one process that speaks for a member, before etcd is started.
//!
//! It takes two rounds of introductions. In the first, enough of the others must find this process at
//! the member's address, so a replaced machine that boots again gets no further. The process then takes
//! a number above all that they know of (`starts.rs`), and tells it to them in the second round.
//!
//! Beside a running quorum, a quorum of the *others* must store that number. Every quorum with an
//! earlier process then has one of them in it, whose votes reach only members that have dropped that
//! process. Any member that restarts later must hear from one of them too, and so cannot forget.
//! Without a running quorum, every member that is present is asked and told.
//! `journal/0080-one-process-for-each-member.md` has the whole argument.

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use skyweave_error::{Error, Result};

use super::introduction::{Introductions, Reply, Verdict};
use super::plan::Seen;
use super::starts::Standing;

impl Introductions {
    /// Succeeds once no quorum can form with an earlier process of this member.
    ///
    /// A machine that `is_new` also fails while any member that answers has another address for it,
    /// for those two could not work together.
    pub(super) async fn be_recognised_by_a_quorum(&self, is_new: bool) -> Result<()> {
        self.ask_a_quorum(is_new, false).await?;
        self.take_a_number().await?;
        self.ask_a_quorum(false, true).await?;
        self.check_is_latest()
    }

    /// Succeeds once all of the `members` that are present know of this start, and it of all theirs.
    pub(super) async fn be_recognised_by_all(&self, members: &[(String, Seen)]) -> Result<()> {
        let present = members.iter().filter(|(_, seen)| *seen != Seen::Absent);
        let present = Vec::from_iter(present.map(|(name, _)| &**name));
        self.ask_all(&present).await?;
        self.take_a_number().await?;
        self.ask_all(&present).await?;
        self.check_is_latest()
    }

    async fn ask_a_quorum(&self, hears_all: bool, needs_storing: bool) -> Result<()> {
        let mut visits: FuturesUnordered<_> =
            self.others().map(async |name| Some((name, self.visit(name).await?))).collect();
        // A later reply can show that an earlier one came from a process that has been replaced.
        let counts = |(name, reply): &&(&str, Reply)| {
            let report = reply.report.as_ref();
            matches!(reply.verdict, Verdict::Welcome { .. })
                && report.is_none_or(|it| it.is_running && (it.is_stored || !needs_storing))
                && self.starts.standing(name, reply.start()) != Standing::Ended
        };
        let is_enough = |replies: &[_]| replies.iter().filter(counts).count() >= self.quorum();
        let mut replies = Vec::new();
        while (hears_all || !is_enough(&replies))
            && let Some(reply) = visits.next().await
        {
            replies.extend(reply);
        }
        let is_opposed = hears_all && !refusers(&replies).is_empty();
        if is_enough(&replies) && !is_opposed { Ok(()) } else { Err(self.obstacle(&replies)) }
    }

    async fn ask_all(&self, present: &[&str]) -> Result<()> {
        let asked = Vec::from_iter(self.others().filter(|name| present.contains(name)));
        let visits = asked.iter().map(async |&name| Some((name, self.visit(name).await?)));
        let replies = Vec::from_iter(join_all(visits).await.into_iter().flatten());
        let welcomes = replies.len() - refusers(&replies).len();
        let is_enough = replies.len() == asked.len() && welcomes >= self.quorum().min(asked.len());
        if is_enough { Ok(()) } else { Err(self.obstacle(&replies)) }
    }

    async fn take_a_number(&self) -> Result<()> {
        self.starts.take_a_number();
        self.starts.store_soon().await.map_err(|cause| {
            Error::Unavailable(format!("cannot write to the member's folder: {cause}"))
        })
    }

    fn check_is_latest(&self) -> Result<()> {
        if self.starts.is_replaced() {
            return Err(Error::Unavailable("another process has started as this member".into()));
        }
        Ok(())
    }

    fn quorum(&self) -> usize {
        self.others().count().div_ceil(2) + 1
    }

    fn obstacle(&self, replies: &[(&str, Reply)]) -> Error {
        Error::Unavailable(match &refusers(replies)[..] {
            [] => "too few members answer".into(),
            refusers => format!(
                "{} cannot reach this machine at {}; if another has taken its place, stop this \
                 one, and otherwise make that address lead here from every member",
                refusers.join(","),
                self.me.peer_address
            ),
        })
    }
}

fn refusers<'a>(replies: &[(&'a str, Reply)]) -> Vec<&'a str> {
    let refusals = replies.iter().filter(|(_, reply)| matches!(reply.verdict, Verdict::Refusal));
    let mut names = Vec::from_iter(refusals.map(|(name, _)| *name));
    names.sort_unstable();
    names
}
