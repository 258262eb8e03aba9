//! The read path: how a question gets to the nodes, and its answer back.
//!
//! A match or a search begins in [`query`], SQL in [`statement`], and friends-of-friends in
//! [`grouping`]. Each makes a plan, whose cells [`dispatch`] shares among the nodes and [`routing`]
//! sends to them. The answer is streamed to the client, or kept on the nodes by [`saving`].

mod as_saved;
mod carrying;
pub(crate) mod dispatch;
mod grouping;
mod outer;
mod piece_copies;
pub(crate) mod query;
pub(crate) mod region_sets;
pub(crate) mod routing;
mod saved_sides;
mod saving;
mod scouting;
mod size;
pub(crate) mod spreading;
mod statement;
mod stripes;
mod survey;

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::stream::{BoxStream, StreamExt};
use skyweave_error::Result;
use skyweave_protocol::{Heading, Prepared, Reply, Rows, Run};
use skyweave_query::Question;

pub(crate) use self::as_saved::point_of_segment;
pub(crate) use self::saving::Saving;
use crate::replication::Stager;
use crate::sharing::{Desk, Place, ThreadsByUser, Ticket};
use crate::sorting::Sorter;
use crate::view::View;

pub(crate) type Replies = BoxStream<'static, Result<Reply>>;

pub(crate) struct Reader {
    view: Arc<View>,
    desk: Arc<Desk>,
    sorter: Arc<Sorter>,
    stager: Stager,
    statement_threads: ThreadsByUser,
    region_sets: region_sets::RegionSets,
}

/// An answer that is planned. Whoever has it decides whether its rows are read or saved.
pub(crate) struct Answer {
    pub(crate) schema: SchemaRef,
    begin: Box<dyn FnOnce(Option<Arc<Saving>>) -> Replies + Send>,
}

impl Answer {
    fn new(
        schema: SchemaRef,
        begin: impl FnOnce(Option<Arc<Saving>>) -> Replies + Send + 'static,
    ) -> Self {
        Self { schema, begin: Box::new(begin) }
    }

    /// The same answer, which keeps `held` for as long as its replies come.
    fn holding(self, held: impl Send + 'static) -> Self {
        Self::new(self.schema, |saving| (self.begin)(saving).inspect(move |_| _ = &held).boxed())
    }

    pub(crate) fn replies(self) -> Replies {
        (self.begin)(None)
    }

    /// The replies, without the rows that the nodes store for `saving` where they make them.
    pub(crate) fn stored_for(self, saving: Arc<Saving>) -> Replies {
        (self.begin)(Some(saving))
    }
}

impl Reader {
    pub(crate) fn new(
        view: Arc<View>,
        desk: Arc<Desk>,
        sorter: Arc<Sorter>,
        stager: Stager,
    ) -> Self {
        let (statement_threads, region_sets) = Default::default();
        Self { view, desk, sorter, stager, statement_threads, region_sets }
    }

    /// What the answer to `run` would be like, without its rows.
    pub(crate) async fn prepare(
        self: &Arc<Self>,
        run: Run,
        uploads: Vec<Heading>,
    ) -> Result<Prepared> {
        let ticket = self.desk.unlisted_ticket(&run);
        let _place = self.desk.admit(&ticket, true).await?;
        match run.question.clone() {
            Question::Groups(grouping) => self.prepare_grouping(grouping, ticket).await,
            Question::Query(query) => self.prepare_query(query, &run, &uploads, &ticket).await,
            Question::Statement(statement) => {
                self.prepare_statement(statement, run.partitions, &uploads, ticket).await
            }
        }
    }

    /// Plans the answer to `run`. A question that turns out to be large changes its `place` for another.
    pub(crate) async fn plan(
        self: &Arc<Self>,
        run: Run,
        uploads: Vec<Rows>,
        ticket: Arc<Ticket>,
        place: Place,
    ) -> Result<(Answer, Place)> {
        match run.question.clone() {
            Question::Groups(grouping) => self.run_grouping(grouping, run, ticket, place).await,
            Question::Query(query) => self.run_query(query, run, uploads, ticket, place).await,
            Question::Statement(statement) => {
                self.run_statement(statement, run, uploads, ticket, place).await
            }
        }
    }
}
