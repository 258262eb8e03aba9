//! The lazy answer to a query, which can be read any number of times with the same result.

use std::ops::Range;
use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::Result;
use skyweave_ledger::Version;
use skyweave_protocol::{Reply, Run, Want};
use skyweave_query::Query;
use skyweave_sky::Key;

use crate::input::locate;
use crate::runtime::query_stopped;
use crate::{Call, Input, Sky};

/// A query at a pinned version. Its rows come in no particular order.
#[derive(Clone)]
pub struct Answer {
    sky: Sky,
    query: Query,
    uploads: Vec<Input>,
    version: Version,
    schema: SchemaRef,
    missing: Vec<Range<Key>>,
}

impl Answer {
    pub(crate) fn prepare(
        sky: Sky,
        query: Query,
        uploads: Vec<Input>,
        mut call: Call,
    ) -> Result<Self> {
        let work = sky
            .0
            .service
            .clone()
            .prepare(query.clone(), uploads.iter().map(Input::heading).collect());
        let prepared = sky.0.runtime.wait(&mut call, query_stopped, work)?;
        let narrow = |(input, columns): (Input, &Vec<String>)| {
            let table =
                input.table.select(&columns.iter().map(String::as_str).collect::<Vec<_>>())?;
            Ok(Input { table: table.repeatable()?, names: input.names })
        };
        let uploads =
            uploads.into_iter().zip(&prepared.upload_columns).map(narrow).collect::<Result<_>>()?;
        let (version, query) = (prepared.version, Query { at: Some(prepared.version), ..query });
        Ok(Self { sky, query, uploads, version, schema: prepared.schema, missing: Vec::new() })
    }

    /// Leaves out the cells that depend on data that is unreachable now, and lists them in
    /// [`Answer::missing`]. Without this, such an answer is an error.
    pub fn allow_partial(mut self, call: Call) -> Result<Self> {
        let mut survey = self.run(Want::Survey, call);
        while let Some(reply) = survey.next_reply()? {
            self.missing.extend(reply.missing);
        }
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
        let mut replies = self.run(Want::Count, call);
        while replies.next_reply()?.is_some() {}
        Ok(replies.call.progress.rows_answered)
    }

    /// The rows, computed only as fast as they are read.
    pub fn rows(&self, call: Call) -> Rows {
        self.run(Want::Rows, call)
    }

    /// Writes the rows to a Parquet or CSV file, which appears only if it is whole, and counts them.
    pub fn write(&self, path: &Path, call: Call) -> Result<u64> {
        skyweave_formats::write_file(path, self.schema(), self.rows(call))
    }

    fn run(&self, want: Want, mut call: Call) -> Rows {
        call.progress.rows_to_send = self.uploads.iter().map(|input| input.table.rows()).sum();
        let run = Run { query: self.query.clone(), want, missing: self.missing.clone() };
        let uploads = self.uploads.iter().map(|input| input.rows(&call)).collect();
        let replies =
            stream::once(self.sky.0.service.clone().run(run, uploads)).try_flatten().boxed();
        Rows { replies: Some(replies), batches: Vec::new(), call, answer: self.clone() }
    }
}

/// An answer's rows as they come. It is whole if, and only if, it ends without an error.
pub struct Rows {
    replies: Option<BoxStream<'static, Result<Reply>>>,
    batches: Vec<RecordBatch>,
    call: Call,
    answer: Answer,
}

impl Rows {
    fn next_reply(&mut self) -> Result<Option<Reply>> {
        let Some(mut replies) = self.replies.take() else { return Ok(None) };
        let reply =
            self.answer.sky.0.runtime.wait(&mut self.call, query_stopped, replies.try_next());
        let reply = locate(reply, &self.answer.uploads)?;
        if let Some(reply) = &reply {
            self.call.progress.rows_answered += reply.rows;
            self.call.progress.share_answered = reply.progress;
            self.replies = Some(replies);
        }
        Ok(reply)
    }
}

impl Iterator for Rows {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.batches.is_empty() {
            match self.next_reply().transpose()? {
                Ok(reply) => self.batches = reply.batches,
                Err(error) => return Some(Err(error)),
            }
        }
        self.batches.pop().map(Ok)
    }
}
