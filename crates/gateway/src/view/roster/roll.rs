//! Telling the ledger who has answered a roll call or a person's `join`, and whom not to believe.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Entry, Member, News, State, Status};

use super::Roster;

/// Once or twice, a process may lose its place to news that was only late.
const MOST_RETURNS: usize = 3;

impl Roster {
    /// Greets every node, and records whichever are new, have moved, have restarted, or have another disk.
    pub(crate) async fn call_roll(&self) -> Result<State> {
        let (cluster, before) = self.found().await?;
        let answering = self.greet_all(cluster, &before, None).await;
        self.record_answers(&before, answering, None).await
    }

    /// The same for an operator, who may just have pointed a host name at another machine.
    pub(crate) async fn call_roll_afresh(&self) -> Result<State> {
        self.look_up_again(self.addresses(&self.ledger.known())).await;
        self.call_roll().await
    }

    /// Greets and records the node that an operator has named. The only other node that can have
    /// a say in that is one with the same name, so what this costs does not grow with the cluster.
    pub(crate) async fn welcome(&self, address: &String) -> Result<State> {
        self.look_up_again([address].into()).await;
        let ((cluster, _), newcomer) = (self.found().await?, Some(address));
        let before = self.latest().await?;
        // Nothing can be recorded until enough nodes have vouched for the ledger.
        let mut answering = match self.is_out_of_touch() || self.check_witnesses().is_err() {
            true => self.greet_all(cluster, &before, newcomer).await,
            false => self.greet_each([address].into(), cluster, &before, newcomer).await,
        };
        let name = answering.iter().find(|of| of.address == *address).map(|of| of.name.clone());
        let sightings = self.sightings();
        let has_the_name = |at: &&String| {
            let last = sightings.get(*at).and_then(|last| last.answer.as_ref().ok());
            let known = name.as_ref().and_then(|name| before.members.named(name));
            known.is_some_and(|known| known.address == **at)
                || last.is_some_and(|greeting| Some(&greeting.name) == name.as_ref())
        };
        let mut namesakes = self.addresses(&before);
        namesakes.retain(|at| has_the_name(at) && answering.iter().all(|of| of.address != **at));
        self.look_up_again(namesakes.clone()).await;
        answering.extend(self.greet_each(namesakes, cluster, &before, None).await);
        self.record_answers(&before, answering, newcomer).await
    }

    async fn look_up_again(&self, addresses: BTreeSet<&String>) {
        let peers = Vec::from_iter(addresses.iter().filter_map(|at| self.peers.get(at).ok()));
        join_all(peers.iter().map(|peer| peer.far.look_up_again())).await;
    }

    /// Records what is new about the nodes that are `answering`, as against the state from `before` they were greeted.
    async fn record_answers(
        &self,
        before: &State,
        mut answering: Vec<Member>,
        newcomer: Option<&String>,
    ) -> Result<State> {
        let state = self.latest().await?;
        // A cluster goes on beside a stray. But whoever joins a node is told if its name is in use.
        let joining =
            answering.iter().find(|of| Some(&of.address) == newcomer).map(|of| of.name.clone());
        answering.retain(|member| {
            Some(&member.name) == joining.as_ref() || !self.is_stray(&state, member)
        });
        let known: BTreeMap<_, _> = state.members.iter().map(|(_, of)| (&of.name, of)).collect();
        let mut names = BTreeSet::new();
        let all = answering.iter().map(|member| member.name.clone());
        let twice: BTreeSet<_> = all.filter(|name| !names.insert(name.clone())).collect();
        let is_new = |name: &&String| Some(*name) == joining.as_ref() || !known.contains_key(name);
        if let Some(name) = twice.iter().find(is_new) {
            return Err(invalid!("two nodes are called '{name}'; give each a name of its own"));
        }
        // Of two that claim the name of a node that is silent, neither is believed.
        answering.retain(|member| !twice.contains(&member.name));
        let news = answering.iter().filter(|member| known.get(&member.name) != Some(member));
        let with_record = |of: &Member| (before.members.named(&of.name).cloned(), of.clone());
        let news = Vec::from_iter(news.map(with_record));
        let state = if news.is_empty() {
            state
        } else {
            self.record(&Entry::Nodes(News { greeted: news, ..News::default() })).await?
        };
        if let Some(member) = answering.iter().find(|of| Some(&of.address) == newcomer)
            && state.members.named(&member.name) != Some(member)
        {
            let name = &member.name;
            return Err(Error::unavailable(format!("node '{name}' changed meanwhile; try again")));
        }
        Ok(self.note_starts(state, &answering).await)
    }

    /// Whether `member` answers to the name of a node that the ledger has elsewhere, and is not that
    /// node after a move: it has another disk, the node still answers, or a person has placed the node. That
    /// is how a machine looks that boots after it was replaced. Only a person's `join` lets such a one in.
    ///
    /// At the node's own address, an earlier disk may come back. But if one process with that disk keeps
    /// losing its place to a later one, both are running, and it is found only by a host name that is out of date.
    pub(super) fn is_stray(&self, state: &State, member: &Member) -> bool {
        let members = &state.members;
        let Some((node, known)) = members.iter().find(|(_, known)| known.name == member.name)
        else {
            return false;
        };
        let sightings = self.sightings.lock();
        let greeting = sightings.get(&known.address).and_then(|last| last.answer.as_ref().ok());
        if known.address == member.address {
            return members.had_earlier(node, member.disk)
                && greeting.is_some_and(|greeting| {
                    state.times_heard_of(greeting.incarnation) >= MOST_RETURNS
                });
        }
        let has_left = members.status(node) == Status::Left;
        let still_answers = greeting.is_some_and(|greeting| greeting.name == known.name);
        let is_placed = state.has_been_ordered(&known.name);
        members.has_replaced(node, member.disk)
            || (!has_left && (member.disk != known.disk || still_answers || is_placed))
    }
}
