//! The lazy answer to a query, which can be read any number of times with the same result.

use std::ops::Range;
use std::path::Path;
use std::time::Instant;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::ready;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::Result;
use skyweave_ledger::Version;
use skyweave_protocol::{Reply, Run, Want};
use skyweave_query::Question;
use skyweave_sky::Key;

use crate::call::SharedProgress;
use crate::contiguous::contiguous;
use crate::gateways::GatewayPeer;
use crate::input::locate;
use crate::{Call, Doubt, Input, Sky};

type Replies = BoxStream<'static, Result<Reply>>;

/// A query at a pinned version. Its rows come in no particular order.
#[derive(Clone)]
pub struct Answer {
    sky: Sky,
    question: Question,
    uploads: Vec<Input>,
    version: Version,
    schema: SchemaRef,
    missing: Vec<Range<Key>>,
    /// Tells a gateway that a table is this very answer, saved already.
    key: String,
}

impl Answer {
    pub(crate) fn prepare(
        sky: Sky,
        question: Question,
        uploads: Vec<Input>,
        mut call: Call,
    ) -> Result<Self> {
        let headings = || uploads.iter().map(Input::heading).collect();
        let prepared = sky
            .ask(&mut call, |gateway| gateway.far.clone().prepare(question.clone(), headings()))?;
        let narrow = |(input, columns): (Input, &Vec<String>)| {
            let table =
                input.table.select(&columns.iter().map(String::as_str).collect::<Vec<_>>())?;
            Ok(Input { table: sky.repeatable(table, &mut call)?, names: input.names })
        };
        let uploads =
            uploads.into_iter().zip(&prepared.upload_columns).map(narrow).collect::<Result<_>>()?;
        let (version, question) = (prepared.version, question.pinned(prepared.version));
        let key = uuid::Uuid::new_v4().to_string();
        Ok(Self {
            sky,
            question,
            uploads,
            version,
            schema: prepared.schema,
            missing: Vec::new(),
            key,
        })
    }

    /// Leaves out the cells that depend on data that is unreachable now, and lists them in
    /// [`Answer::missing`]. Without this, such an answer is an error.
    pub fn allow_partial(mut self, call: Call) -> Result<Self> {
        self.missing = self.whole(Want::Survey, call)?.missing;
        Ok(self)
    }

    /// The snapshot that this is exactly the answer for.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The answer's columns.
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// Ranges of keys, in order. No left row inside them is answered, and every one outside is.
    pub fn missing(&self) -> &[Range<Key>] {
        &self.missing
    }

    /// Counts the rows, without building or sending them.
    pub fn count(&self, call: Call) -> Result<u64> {
        Ok(self.whole(Want::Count, call)?.rows)
    }

    /// All the rows, in memory. If a gateway fails half-way, this begins again on another.
    pub fn collect(&self, call: Call) -> Result<Vec<RecordBatch>> {
        Ok(contiguous(self.whole(Want::Rows, call)?.batches))
    }

    /// The rows, computed only as fast as they are read. Once some have come, a failure is final.
    pub fn rows(&self, call: Call) -> Rows {
        Rows { flow: Flow::NotBegun, batches: Vec::new(), call, answer: self.clone() }
    }

    /// Writes the rows to a Parquet or CSV file, which appears only if it is whole, and counts them.
    pub fn write(&self, path: &Path, call: Call) -> Result<u64> {
        skyweave_formats::write_file(path, self.schema(), self.rows(call))
    }

    /// Stores the rows as a table called `name`, atomically and durably, and gives the first version
    /// that has it. If the outcome is unknown, saving this same answer again settles it.
    pub fn save(&self, name: &str, mut call: Call) -> Result<Version> {
        let (progress, deadline, doubt) = (call.progress.clone(), call.deadline, Doubt::default());
        let run = |gateway, save| {
            self.send(
                &gateway,
                Run { save: Some(save), ..self.to_run(Want::Rows, deadline) },
                &progress,
            )
        };
        let saving = self.sky.0.session.save(name, &self.key, &doubt, run);
        let saved = locate(self.sky.0.runtime.wait(&mut call, saving), &self.uploads);
        saved.map_err(|error| doubt.conclude_change(error))
    }

    /// All the replies to one run, as one.
    fn whole(&self, want: Want, mut call: Call) -> Result<Reply> {
        let (progress, deadline) = (call.progress.clone(), call.deadline);
        let add = |mut whole: Reply, reply: Reply| async move {
            whole.rows += reply.rows;
            whole.batches.extend(reply.batches);
            whole.missing.extend(reply.missing);
            Ok(whole)
        };
        let whole = self.sky.ask(&mut call, |gateway| {
            self.send(&gateway, self.to_run(want, deadline), &progress)
                .try_fold(Reply::default(), add)
        });
        locate(whole, &self.uploads)
    }

    /// An attempt that begins now.
    fn to_run(&self, want: Want, deadline: Option<Instant>) -> Run {
        let time_left = deadline.map(|at| at.saturating_duration_since(Instant::now()));
        Run { missing: self.missing.clone(), time_left, ..Run::new(self.question.clone(), want) }
    }

    fn send(&self, gateway: &GatewayPeer, run: Run, progress: &SharedProgress) -> Replies {
        progress.restart(&self.uploads);
        let uploads = self.uploads.iter().map(|input| input.rows(progress)).collect();
        let progress = progress.clone();
        let replies = stream::once(gateway.far.clone().run(run, uploads)).try_flatten();
        replies.inspect_ok(move |reply| progress.answered(reply)).boxed()
    }
}

/// An answer's rows as they come. It is whole if, and only if, it ends without an error.
pub struct Rows {
    flow: Flow,
    batches: Vec<RecordBatch>,
    call: Call,
    answer: Answer,
}

enum Flow {
    NotBegun,
    From(GatewayPeer, Replies),
    Over,
}

impl Rows {
    fn next_reply(&mut self) -> Result<Option<Reply>> {
        let (answer, progress) = (&self.answer, self.call.progress.clone());
        let deadline = self.call.deadline;
        let (reply, gateway, replies) = match std::mem::replace(&mut self.flow, Flow::Over) {
            Flow::NotBegun => answer.sky.ask(&mut self.call, |gateway| {
                // Until a reply has rows, nothing has been handed over that forbids beginning again.
                let replies = answer.send(&gateway, answer.to_run(Want::Rows, deadline), &progress);
                let mut replies =
                    replies.try_skip_while(|reply| ready(Ok(reply.batches.is_empty()))).boxed();
                async move { Ok((replies.try_next().await?, gateway, replies)) }
            })?,
            Flow::From(gateway, mut replies) => {
                let reply =
                    answer.sky.0.runtime.wait(&mut self.call, gateway.watch(replies.try_next()))?;
                (reply, gateway, replies)
            }
            Flow::Over => return Ok(None),
        };
        if reply.is_some() {
            self.flow = Flow::From(gateway, replies);
        }
        Ok(reply)
    }
}

impl Iterator for Rows {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.batches.is_empty() {
            match locate(self.next_reply(), &self.answer.uploads).transpose()? {
                Ok(reply) => self.batches = reply.batches,
                Err(error) => return Some(Err(error)),
            }
        }
        self.batches.pop().map(Ok)
    }
}
