//! The lazy answer to a query, which can be read any number of times with the same result.

mod held;
mod partition;
mod privacy;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::{FutureExt, ready};
use futures::stream::{
    self, BoxStream, FuturesUnordered, SelectAll, StreamExt, TryStreamExt, select_all,
};
use skyweave_error::{Error, Result};
use skyweave_formats::{Batches, write_file_while};
use skyweave_ledger::{Digest, Origin, Version};
use skyweave_protocol::{Reply, Run, Want};
use skyweave_query::{Query, Question, Statement};
use skyweave_sky::Key;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use self::held::{Held, Recording};
use self::privacy::Provenance;
use crate::call::{SharedProgress, time_left};
use crate::contiguous::contiguous;
use crate::gateways::GatewayPeer;
use crate::input::locate;
use crate::pulse::Pulse;
use crate::save::Names;
use crate::stripes::left_out;
use crate::{Call, Doubt, Input, Sky};

/// More than the gateways of one rack and one more machine, in the reference cluster.
const MOST_SURVEYS: usize = 4;

type Replies = BoxStream<'static, Result<Reply>>;

/// A query at a pinned version. Its rows come in no particular order, unless its SQL gives one.
#[derive(Clone)]
pub struct Answer {
    sky: Sky,
    question: Question,
    uploads: Vec<Input>,
    version: Version,
    /// Another cluster at the same address may come to have a version of the same number.
    origin: Option<Origin>,
    /// So may a copy of the store's folder, which has the same name.
    digest: Option<Digest>,
    schema: SchemaRef,
    missing: Vec<Range<Key>>,
    cuts: Vec<Key>,
    /// Shared by the stripes of one reading.
    id: Option<u64>,
    /// Tells a gateway that a table is this very answer, saved already.
    key: String,
    saved_as: Names,
    /// For a partition, the key under which its whole answer may have been saved.
    key_of_whole: Option<String>,
    held: Held,
    count_may_vary: bool,
    provenance: Provenance,
}

impl Answer {
    pub(crate) fn prepare(
        sky: Sky,
        question: Question,
        uploads: Vec<Input>,
        mut call: Call,
    ) -> Result<Self> {
        let (question, uploads) = match (question, &uploads[..]) {
            (Question::Query(query), [input]) if query.join.is_none() => {
                let (input, query) = input.clone().searched_by(Query::clone(&query))?;
                (query.into(), vec![input])
            }
            (question, _) => (question, uploads),
        };
        // A statement is judged by its tables' headings, so they must say what the values show.
        let judged = |Input { table, names }| {
            let roles = names.clone();
            Ok(Input { table: sky.wait_for_copy(move || table.judged(&roles), &mut call)?, names })
        };
        let uploads = match question {
            Question::Query(_) => uploads,
            _ => uploads.into_iter().map(judged).collect::<Result<_>>()?,
        };
        let headings = || uploads.iter().map(Input::heading).collect();
        let deadline = call.deadline;
        let run = || Run {
            time_left: time_left(deadline),
            may_cut_saved: true,
            ..Run::new(question.clone(), Want::Rows)
        };
        let prepare = |gateway: GatewayPeer| gateway.far.clone().prepare(run(), headings());
        let is_match = matches!(question, Question::Query(_));
        // A statement may take long to plan on any gateway.
        let prepared = if is_match {
            sky.ask_quickly(&mut call, prepare)
        } else {
            sky.ask(&mut call, prepare)
        }?;
        let narrow = |(input, columns): (Input, &Vec<String>)| {
            let table =
                input.table.select(&columns.iter().map(String::as_str).collect::<Vec<_>>())?;
            // Among fewer columns, another guess might be made.
            let names = match is_match {
                true => input.names.with_position_in(&input.table.schema())?,
                false => input.names,
            };
            Ok(Input { table: sky.wait_for_copy(|| table.lasting(), &mut call)?, names })
        };
        let mut uploads: Vec<_> =
            uploads.into_iter().zip(&prepared.upload_columns).map(narrow).collect::<Result<_>>()?;
        // Only now can a stream be read twice. Ids that are passed over may change the answer's types.
        let mut has_other_ids = false;
        for number in 0..uploads.len() {
            let (given, schema) = (uploads[number].clone(), uploads[number].table.schema());
            let (Question::Query(query), None) = (&question, &given.names.id) else { continue };
            let Some(guess) = given.names.guessed_id(&schema) else { continue };
            let guess = schema.field(guess).name();
            given.check_ids_are_worth_reading(guess, query, (number, &uploads))?;
            uploads[number].names = sky.wait_for_copy(|| given.with_sound_ids(), &mut call)?.names;
            has_other_ids |= uploads[number].names.id.as_ref() != Some(guess);
        }
        // A statement's table is not checked as a match's is, but its sky functions heed this mark.
        let mut has_doubts = false;
        for (number, input) in uploads.iter_mut().enumerate().filter(|_| !is_match) {
            let Input { table, names } = input.clone();
            // HATS files its rows by degrees, so there is no range to doubt.
            if let Some(Some(regions)) = prepared.upload_regions.get(number)
                && input.filed_position().is_some()
            {
                *input = input.clone().only_in(regions.clone())?;
            } else if let Some(marked) =
                sky.wait_for_copy(move || table.with_range_in_doubt(&names), &mut call)?
            {
                (input.table, has_doubts) = (marked, true);
            }
        }
        if has_other_ids || has_doubts {
            return Self::prepare(sky, question, uploads, call);
        }
        if let Question::Query(query) = &question {
            let needed = |(number, input): (usize, &Input)| {
                input.clone().only_needed_by(query, (number, &uploads))
            };
            uploads = uploads.iter().enumerate().map(needed).collect();
        }
        for input in uploads.iter().filter(|input| input.is_distant()) {
            let table = input.table.clone();
            sky.wait_for_copy(move || table.open_files(), &mut call)?;
        }
        if is_match {
            uploads = uploads.into_iter().map(Input::with_range_trusted).collect::<Result<_>>()?;
        }
        if let Question::Query(query) = &question
            && !query.conditions.is_empty()
        {
            let screen = |(number, input): (usize, Input)| input.screened_for(query, number);
            uploads = uploads.into_iter().enumerate().map(screen).collect::<Result<_>>()?;
        }
        let (version, question) = (prepared.version, question.pinned(prepared.version));
        let key = uuid::Uuid::new_v4().to_string();
        let provenance = Provenance::new(&sky, prepared.private_source, prepared.sources);
        Ok(Self {
            sky,
            question,
            uploads,
            version,
            origin: prepared.origin,
            digest: prepared.digest,
            schema: prepared.schema,
            missing: Vec::new(),
            cuts: prepared.cuts,
            id: None,
            key,
            saved_as: Names::default(),
            key_of_whole: None,
            held: Held::new(prepared.may_vary),
            count_may_vary: prepared.count_may_vary,
            provenance,
        })
    }

    /// Leaves out the cells that depend on data that is unreachable now, and lists them in
    /// [`Answer::missing`]. Without this, such an answer is an error.
    pub fn allow_partial(mut self, mut call: Call) -> Result<Self> {
        let mut missing = self.whole(Want::Survey, &mut call)?.missing;
        if !missing.is_empty() && self.sky.0.session.gateways.all().len() > 1 {
            let surveys = self.survey_again(missing, call.deadline);
            missing = self.sky.0.runtime.wait(&mut call, surveys.map(Ok))?;
        }
        self.missing = missing;
        Ok(self)
    }

    /// The least that any of a few gateways finds missing. The one that found the `least` so far
    /// may itself be cut off from the nodes. This takes at most half of the time that is left.
    async fn survey_again(
        &self,
        mut least: Vec<Range<Key>>,
        deadline: Option<Instant>,
    ) -> Vec<Range<Key>> {
        let survey = async |gateway: GatewayPeer| {
            let run = self.for_one_reading().to_run(Want::Survey, deadline);
            let replies = self.send(&gateway, run, &SharedProgress::default());
            gateway.watch(replies.map_ok(|reply| reply.missing).try_concat()).await
        };
        let gateways = self.sky.0.session.gateways.in_order().into_iter().take(MOST_SURVEYS);
        let patience = time_left(deadline).map_or(Duration::MAX, |left| left / 2);
        let surveys: FuturesUnordered<_> = gateways.map(survey).collect();
        let mut surveys = pin!(surveys.take_until(sleep(patience)));
        let keys = |ranges: &[Range<Key>]| ranges.iter().map(|of| of.end - of.start).sum::<Key>();
        while !least.is_empty()
            && let Some(surveyed) = surveys.next().await
        {
            least = surveyed.ok().filter(|other| keys(other) < keys(&least)).unwrap_or(least);
        }
        least
    }

    /// The snapshot that this is exactly the answer for.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Stands for all that the catalogs held at that version.
    pub fn digest(&self) -> Option<Digest> {
        self.digest
    }

    /// The answer's columns.
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// Ranges of keys, in order. No left row inside them is answered, and every one outside is.
    pub fn missing(&self) -> &[Range<Key>] {
        &self.missing
    }

    /// Whether it has several right answers, and no whole reading has chosen one yet.
    pub fn is_undecided(&self) -> bool {
        self.held.awaits_first_reading()
    }

    /// Counts the rows, without building or sending them. If their number could differ from one run
    /// to the next, it reads and keeps them instead, so that a later reading has as many.
    pub fn count(&self, mut call: Call) -> Result<u64> {
        if self.count_may_vary && self.is_undecided() && self.saved_key().is_none() {
            // Another thread's reading may end first, and then its rows are the answer.
            let read = self.rows(call).try_for_each(|batch| batch.map(drop));
            return self.held.count().map_or_else(|| read.map(|()| 0), Ok);
        }
        self.held.count().map_or_else(|| Ok(self.whole(Want::Count, &mut call)?.rows), Ok)
    }

    /// The same answer for a caller who will read it only once, and so needs no copy of its rows.
    #[must_use]
    pub fn for_one_use(self) -> Self {
        Self { held: Held::default(), ..self }
    }

    /// All the rows, in memory. If a gateway fails half-way, this begins again on another.
    pub fn collect(&self, mut call: Call) -> Result<Vec<RecordBatch>> {
        if self.held.rows().is_none() {
            let batches = contiguous(self.whole(Want::Rows, &mut call)?.batches);
            let Some(mut recording) = self.held.record(&self.schema) else { return Ok(batches) };
            recording.add(&batches)?;
            match recording.finish() {
                // Another thread's reading has ended first.
                Err(_) if self.held.rows().is_some() => {}
                verdict => return verdict.map(|()| batches),
            }
        }
        self.rows(call).collect::<Result<_>>().map(contiguous)
    }

    /// The rows, computed only as fast as they are read. Once some have come, a failure is final.
    pub fn rows(&self, call: Call) -> Rows {
        let (answer, pulse) = (self.for_one_reading(), Pulse::new());
        Rows {
            flow: Flow::NotBegun,
            batches: VecDeque::new(),
            recording: None,
            call,
            answer,
            pulse,
        }
    }

    /// Writes the rows to a file of any format, which appears only if it is whole, and counts them.
    /// It refuses to replace a file that the answer is read from.
    pub fn write(&self, path: &Path, call: Call) -> Result<u64> {
        self.write_as(path, self.schema(), call)
    }

    /// The same, with the notes that `schema` has on its columns.
    pub(crate) fn write_as(&self, path: &Path, schema: SchemaRef, call: Call) -> Result<u64> {
        self.uploads.iter().try_for_each(|input| input.table.check_not_overwritten_by(path))?;
        let rows = RefCell::new(self.rows(call));
        let batches = std::iter::from_fn(|| rows.borrow_mut().next());
        write_file_while(path, schema, batches, || rows.borrow_mut().call.check())
    }

    /// Stores the rows as a table called `name`, atomically and durably, and gives the first version
    /// that has it. If the outcome is unknown, saving this same answer again settles it.
    pub fn save(&self, name: &str, mut call: Call) -> Result<Version> {
        let answer = self.of_held_rows().unwrap_or_else(|| self.clone());
        self.saved_as.save(name, |doubt, earlier| {
            // A save that is in doubt began before the reading, and must be settled.
            if earlier.is_empty() {
                self.check_stays_private_as(name, &mut call)?;
                self.held.check_none_is_lost()?;
            }
            answer.try_to_save(name, (doubt, earlier), call)
        })
    }

    /// The same answer, as a statement that is sent the rows that have been read already.
    fn of_held_rows(&self) -> Option<Self> {
        let uploads = vec![self.held.rows()?.clone().into()];
        let question = Question::from(Statement::echo()).pinned(self.version);
        Some(Self { question, uploads, ..self.clone() })
    }

    fn try_to_save(
        &self,
        name: &str,
        doubts @ (doubt, _): (&Doubt, &[Doubt]),
        mut call: Call,
    ) -> Result<Version> {
        let (progress, deadline, session) =
            (call.progress.clone(), call.deadline, &self.sky.0.session);
        let run = |gateway, save| {
            self.send(
                &gateway,
                Run { save: Some(save), ..self.to_run(Want::Rows, deadline) },
                &progress,
            )
        };
        let save = async || session.save(name, &self.key, doubt, time_left(deadline), run).await;
        let saving = session.save_again(doubts, || time_left(deadline), save);
        locate(self.sky.0.runtime.wait(&mut call, saving), &self.uploads)
    }

    /// All the replies, as one. A stripe whose gateway fails begins again on another.
    fn whole(&self, want: Want, call: &mut Call) -> Result<Reply> {
        let (session, deadline, time_left) = (&self.sky.0.session, call.deadline, call.time_left());
        let add = |mut whole: Reply, reply: Reply| {
            whole.rows += reply.rows;
            whole.batches.extend(reply.batches);
            whole.missing.extend(reply.missing);
            ready(Ok(whole))
        };
        let read = |(stripe, progress): (Self, SharedProgress)| {
            session.ask_within(time_left, move |gateway| {
                let replies = stripe.send(&gateway, stripe.to_run(want, deadline), &progress);
                replies.try_fold(Reply::default(), add)
            })
        };
        let stripes: FuturesUnordered<_> =
            self.for_one_reading().stripes(want, &call.progress).into_iter().map(read).collect();
        let whole = self.sky.0.runtime.wait(call, stripes.try_fold(Reply::default(), add));
        locate(whole, &self.uploads)
    }

    /// The replies as they come, from whichever gateway is the first to send rows.
    ///
    /// A reader who has the first rows of one stripe may not ask for more for a long time. So a
    /// stripe that is one of several begins in a task of its own. If it were left waiting while two
    /// gateways race for it, it would hold one of its user's places on each.
    fn stream(
        self,
        deadline: Option<Instant>,
        progress: SharedProgress,
        pulse: Pulse,
        alone: bool,
    ) -> Replies {
        let begin = async move {
            let first = self.sky.0.session.ask_within(time_left(deadline), |gateway| {
                // Until a reply has rows, nothing has been handed over that forbids beginning again.
                let replies = self.send(&gateway, self.to_run(Want::Rows, deadline), &progress);
                let mut replies =
                    replies.try_skip_while(|reply| ready(Ok(reply.batches.is_empty()))).boxed();
                async move { Ok((replies.try_next().await?, gateway, replies)) }
            });
            let (first, gateway, replies) = first.await?;
            pulse.send_to(gateway.clone());
            let next = |(gateway, mut replies): (GatewayPeer, Replies)| async move {
                let reply = gateway.watch(replies.try_next()).await?;
                Ok(reply.map(|reply| (reply, (gateway, replies))))
            };
            let all = |first| {
                stream::iter([Ok(first)]).chain(stream::try_unfold((gateway, replies), next))
            };
            Ok::<_, Error>(stream::iter(first.map(all)).flatten())
        };
        let begun = async move {
            if alone {
                return begin.await;
            }
            AbortOnDropHandle::new(tokio::spawn(begin)).await.map_err(Error::internal)?
        };
        stream::once(begun).try_flatten().boxed()
    }

    /// The same answer, with an id of its own.
    fn for_one_reading(&self) -> Self {
        Self { id: Some(uuid::Uuid::new_v4().as_u64_pair().1), ..self.clone() }
    }

    /// Answers that add up to this one, for as many gateways to send, each with its own progress.
    fn stripes(&self, want: Want, progress: &SharedProgress) -> Vec<(Self, SharedProgress)> {
        if want != Want::Rows || self.cuts.is_empty() {
            return vec![(self.clone(), progress.clone())];
        }
        let gateways = self.sky.0.session.gateways.all().len();
        let stripe = |missing| (Self { missing, ..self.clone() }, progress.stripe());
        left_out(&self.cuts, gateways, &self.missing).into_iter().map(stripe).collect()
    }

    fn saved_key(&self) -> Option<String> {
        self.key_of_whole.clone().or_else(|| self.saved_as.may_have_any().then(|| self.key.clone()))
    }

    /// An attempt that begins now.
    fn to_run(&self, want: Want, deadline: Option<Instant>) -> Run {
        let time_left = time_left(deadline);
        Run {
            missing: self.missing.clone(),
            id: self.id,
            saved_key: self.saved_key(),
            origin: self.origin,
            digest: self.digest,
            time_left,
            may_cut_saved: true,
            ..Run::new(self.question.clone(), want)
        }
    }

    fn send(&self, gateway: &GatewayPeer, run: Run, progress: &SharedProgress) -> Replies {
        progress.restart(&self.uploads);
        let is_echo = matches!(&self.question, Question::Statement(it) if it.is_echo());
        let uploads =
            self.uploads.iter().map(|input| input.rows_of_size(is_echo, progress)).collect();
        let progress = progress.clone();
        let replies = stream::once(gateway.far.clone().run(run, uploads)).try_flatten();
        let note = move |reply: &Result<Reply>| match reply {
            Ok(reply) => progress.answered(reply),
            Err(error) => progress.failed(error),
        };
        replies.inspect(note).boxed()
    }
}

/// An answer's rows as they come. It is whole if, and only if, it ends without an error.
pub struct Rows {
    flow: Flow,
    batches: VecDeque<RecordBatch>,
    recording: Option<Recording>,
    call: Call,
    answer: Answer,
    pulse: Pulse,
}

enum Flow {
    NotBegun,
    From(SelectAll<Replies>),
    Held(Batches),
    Over,
}

impl Rows {
    fn next_reply(&mut self) -> Result<Option<Reply>> {
        let mut replies = match std::mem::replace(&mut self.flow, Flow::Over) {
            Flow::NotBegun => {
                if let Some(rows) = self.answer.held.rows() {
                    self.flow = Flow::Held(rows.read()?);
                    return self.next_reply();
                }
                self.recording = self.answer.held.record(&self.answer.schema);
                let deadline = self.call.deadline;
                let stripes = self.answer.stripes(Want::Rows, &self.call.progress).into_iter();
                let alone = stripes.len() == 1;
                select_all(stripes.map(|(stripe, progress)| {
                    stripe.stream(deadline, progress, self.pulse.clone(), alone)
                }))
            }
            Flow::From(replies) => replies,
            Flow::Held(mut batches) => {
                let Some(batch) = batches.next().transpose()? else { return Ok(None) };
                self.flow = Flow::Held(batches);
                return Ok(Some(Reply { batches: vec![batch], ..Reply::default() }));
            }
            Flow::Over => return Ok(None),
        };
        let reply = self.answer.sky.0.runtime.wait(&mut self.call, replies.try_next())?;
        match &reply {
            Some(reply) => {
                self.recording.iter_mut().try_for_each(|it| it.add(&reply.batches))?;
                self.flow = Flow::From(replies);
            }
            None => self.recording.take().map_or(Ok(()), Recording::finish)?,
        }
        Ok(reply)
    }
}

impl Iterator for Rows {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.batches.is_empty() {
            match locate(self.next_reply(), &self.answer.uploads).transpose()? {
                Ok(reply) => self.batches = reply.batches.into(),
                Err(error) => return Some(Err(error)),
            }
        }
        // One reply may last a slow reader for minutes, in which its progress should still be shown.
        if let Err(error) = self.call.check() {
            (self.flow, self.batches) = (Flow::Over, VecDeque::new());
            return Some(Err(error));
        }
        if let Some(id) = self.answer.id {
            self.pulse.beat(id, &self.answer.sky.0.runtime);
        }
        self.batches.pop_front().map(Ok)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use skyweave_formats::Table;
    use skyweave_gateway::{Gateway, Limits, Settings, Upkeep};
    use skyweave_ledger::{EmbeddedLog, Ledger};
    use skyweave_protocol::{Peer, Service};
    use skyweave_query::{Query, Source};
    use skyweave_runtime::Workers;
    use skyweave_store::Scratch;

    use super::*;
    use crate::runtime::Runtime;
    use crate::{Batch, Session};

    /// A gateway that follows the ledger of the store in `folder`, and can reach no node.
    fn cut_off(folder: &Path) -> GatewayPeer {
        let log = EmbeddedLog::open(&folder.join("ledger.sqlite")).unwrap();
        let settings = Settings {
            name: "cut off".into(),
            nodes: Vec::new(),
            tiling: Default::default(),
            upkeep: Upkeep::default(),
            most_batches: 1,
            limits: Limits::default(),
            accepts_weaker_promise: true,
            direct: None,
        };
        let (ledger, scratch) = (Ledger::new(Arc::new(log)), Scratch::in_memory());
        let nobody = Arc::new(|_: &str| Err(Error::Unavailable("the link is cut".into())));
        let gateway = Gateway::new(ledger, nobody, scratch, Workers::default(), settings);
        Peer::<dyn Service>::new("cut off", gateway)
    }

    #[test]
    fn no_sky_is_missing_that_another_gateway_can_reach() {
        let folder = tempfile::tempdir().unwrap();
        let (store, file) = (Sky::open(folder.path()).unwrap(), folder.path().join("stars.csv"));
        std::fs::write(&file, "id,ra,dec\n1,10.5,20.5\n").unwrap();
        store.ingest(Batch::new("stars", Table::open(&file).unwrap()), Call::default()).unwrap();
        let missing_through = |gateways| {
            let sky = Sky::new(Session::with(gateways), Runtime::new().unwrap(), None);
            // The gateways take turns, so at least one of these surveys begins with the first.
            [(); 2].map(|()| {
                let query = Query::search(Source::Catalog("stars".into()));
                let answer = store.query(query, Vec::new(), Call::default()).unwrap();
                let answer = Answer { sky: sky.clone(), ..answer };
                answer.allow_partial(Call::default()).unwrap().missing().len()
            })
        };
        let sound = store.0.session.gateways.all()[0].clone();
        assert_eq!(missing_through(vec![cut_off(folder.path()), sound]), [0, 0]);
        assert_eq!(missing_through([(); 2].map(|()| cut_off(folder.path())).into()), [1, 1]);
    }
}
