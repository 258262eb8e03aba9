//! One batch, from its caller to its outcome. It needs no thread while it waits for a gateway.

use std::time::{Duration, Instant};

use arrow::datatypes::FieldRef;
use skyweave_error::{Error, Result, Stale, Subject, invalid};
use skyweave_formats::Table;
use skyweave_ledger::{Version, companion_name, governing_name};
use skyweave_protocol::{Ingest, Receipt, Withdraws};
use tokio::task::spawn_blocking;

use crate::call::{SharedProgress, time_left};
use crate::gateways::Gateways;
use crate::input::locate;
use crate::patch::hints_of;
use crate::receipt::with_all_tables;
use crate::session::new_call;
use crate::{Batch, Call, Doubt, Input, Session, Sky};

/// A batch for an embedded store begins again so often, if a drop or another batch overtakes it.
const MOST_RACES: usize = 100;

/// A file whose look no longer held waits for up to this long before it is sent again.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

impl Sky {
    /// Stores a batch atomically and durably, and matches it with all that was committed before it.
    ///
    /// A batch that is known to be stored always gets its receipt. If the pairs are too many to
    /// hold, or did not arrive in time, the receipt lacks them, and [`Sky::pairs_of`] reads them.
    pub fn ingest(&self, batch: Batch, call: Call) -> Result<Receipt> {
        self.ingest_with_spare_key(batch, uuid::Uuid::new_v4().to_string(), call)
    }

    /// The same, for a caller who must know the key even if it never sees the outcome. The
    /// `spare_key` is used if the batch has none, and must never have been used before.
    pub fn ingest_with_spare_key(
        &self,
        mut batch: Batch,
        spare_key: String,
        mut call: Call,
    ) -> Result<Receipt> {
        let mut longest_pause = Duration::ZERO;
        loop {
            let began = Instant::now();
            let looked_for = batch.key_of_rows.is_some().then(|| batch.clone());
            let (ingest, may_be_resent, input) = batch.into_request(spare_key.clone())?;
            let sent = self.send_and_conclude(ingest, may_be_resent, input, &mut call);
            let Some(again) = looked_for.filter(|it| it.needs_another_look(&sent)) else {
                return sent;
            };
            // Of many files that share a row only one is stored in each round, so the rest spread out.
            longest_pause = (2 * longest_pause).max(began.elapsed()).min(LONGEST_PAUSE);
            let pause = longest_pause.mul_f64(f64::from(new_call() as u16) / f64::from(u16::MAX));
            self.0.runtime.wait(&mut call, async {
                tokio::time::sleep(pause).await;
                Ok(())
            })?;
            (batch, call) = self.keyed_by_rows(again, call)?;
        }
    }

    /// Takes every row that has one of the `ids`, which are a table of one column, out of the next
    /// version of `catalog`, and gives that version. It is `NotFound` if any of them has no row.
    ///
    /// The same ids with the same `key` are withdrawn only once. If there is none, one is made.
    pub fn withdraw(
        &self,
        catalog: &str,
        ids: Table,
        key: Option<String>,
        call: Call,
    ) -> Result<Version> {
        self.withdraw_with_spare_key((catalog, ids), (key, uuid::Uuid::new_v4().to_string()), call)
    }

    /// The same, with a spare key as for [`Sky::ingest_with_spare_key`].
    pub fn withdraw_with_spare_key(
        &self,
        (catalog, ids): (&str, Table),
        keys: (Option<String>, String),
        call: Call,
    ) -> Result<Version> {
        self.take_out((catalog, Withdraws::Listed, ids), keys, call)
    }

    /// Merges the objects of `catalog` that the column `duplicate` of `pairs` names into those that
    /// its column `kept` names, and gives the first version that shows that.
    ///
    /// The same pairs with the same `key` are merged only once. If there is none, one is made.
    pub fn merge_objects(
        &self,
        catalog: &str,
        pairs: Table,
        key: Option<String>,
        call: Call,
    ) -> Result<Version> {
        self.merge_objects_with_spare_key(
            (catalog, pairs),
            (key, uuid::Uuid::new_v4().to_string()),
            call,
        )
    }

    /// The same, with a spare key as for [`Sky::ingest_with_spare_key`].
    pub fn merge_objects_with_spare_key(
        &self,
        (catalog, pairs): (&str, Table),
        keys: (Option<String>, String),
        call: Call,
    ) -> Result<Version> {
        let objects = companion_name(governing_name(catalog));
        self.take_out((&objects, Withdraws::Duplicates, pairs), keys, call)
    }

    fn take_out(
        &self,
        (catalog, withdraws, ids): (&str, Withdraws, Table),
        (key, spare_key): (Option<String>, String),
        mut call: Call,
    ) -> Result<Version> {
        let (may_be_resent, key) = (key.is_some(), key.unwrap_or(spare_key));
        let ingest = Ingest { withdraws, ..Ingest::new(catalog, key) };
        Ok(self.send_and_conclude(ingest, may_be_resent, ids.into(), &mut call)?.version)
    }

    /// Has a gateway refuse `batch` if all its rows are those of one earlier batch, which only a gateway
    /// can name. This never stores it.
    pub(crate) fn check_is_no_rerun(&self, batch: &Batch, mut call: Call) -> Result<()> {
        let (ingest, _, input) = batch.clone().into_request(String::new())?;
        let (session, ingest) = (&self.0.session, Ingest { must_repeat: true, ..ingest });
        let asking = Ingesting::new(session, ingest, false, &input, &call);
        let sent = asking.send(&asking.ingest, &asking.doubt, &input);
        match self.0.runtime.wait(&mut call, sent) {
            Err(refusal @ Error::Conflict(_)) if refusal.subject() != Some(&Subject::Key) => {
                Err(refusal)
            }
            _ => Ok(()),
        }
    }

    fn send_and_conclude(
        &self,
        ingest: Ingest,
        may_be_resent: bool,
        input: Input,
        call: &mut Call,
    ) -> Result<Receipt> {
        let ingesting = Ingesting::new(&self.0.session, ingest, may_be_resent, &input, call);
        let sent = self.0.runtime.wait(call, ingesting.send_or_repeat(input));
        self.0.runtime.wait(&mut Call::default(), ingesting.conclude(sent))
    }
}

impl Batch {
    /// What a gateway is asked, whether the key may have been used before, and the rows.
    pub(crate) fn into_request(self, spare_key: String) -> Result<(Ingest, bool, Input)> {
        let Self {
            catalog,
            input,
            key,
            key_of_rows,
            matches,
            part,
            may_evolve,
            replaces,
            associate,
            upserts,
            only_new_after,
        } = self;
        if part.is_some() && key.is_none() {
            return Err(invalid!("a part has no key; give all the parts of a load the same one"));
        }
        let (may_be_resent, must_be_new) = (key.is_some(), key_of_rows.is_some());
        let (key_of_rows, look) = key_of_rows.unzip();
        let key = key.or(key_of_rows).unwrap_or(spare_key);
        let ingest = Ingest {
            matches,
            part,
            may_evolve,
            replaces,
            associate: associate.as_ref().map(|asked| asked.radius),
            object_options: associate.and_then(|asked| asked.options),
            must_be_new,
            wants_only_new: only_new_after.is_some(),
            look: only_new_after.or(look),
            withdraws: if upserts { Withdraws::SameIds } else { Withdraws::Nothing },
            ..Ingest::new(catalog, key)
        };
        Ok((ingest, may_be_resent, input))
    }
}

/// A batch that is under way. Its sending may be dropped at any time, and it must then be concluded.
pub(crate) struct Ingesting<'a> {
    session: &'a Session,
    ingest: Ingest,
    may_be_resent: bool,
    doubt: Doubt,
    deadline: Option<Instant>,
    progress: SharedProgress,
}

impl<'a> Ingesting<'a> {
    pub(crate) fn new(
        session: &'a Session,
        ingest: Ingest,
        may_be_resent: bool,
        input: &Input,
        call: &Call,
    ) -> Self {
        let ingest = Ingest { has_guessed_types: input.table.has_guessed_types(), ..ingest };
        let (deadline, progress) = (call.deadline, call.progress.clone());
        Self { session, ingest, may_be_resent, doubt: Doubt::default(), deadline, progress }
    }

    /// What the caller is told, once the sending has ended or has been given up.
    pub(crate) async fn conclude(self, sent: Result<Receipt>) -> Result<Receipt> {
        let sent = sent.or_else(|error| self.doubt.acknowledged().ok_or(error));
        let sent = sent.map(|receipt| with_all_tables(receipt, &self.ingest.matches));
        self.session.conclude(self.ingest, self.may_be_resent, self.doubt, sent).await
    }

    /// A table's columns may depend on what its catalog had when it came. So before a table whose key
    /// may have been used is refused, it is compared in each such form with the batch that has the key.
    pub(crate) async fn send_or_repeat(&self, mut input: Input) -> Result<Receipt> {
        let &Self { ref ingest, ref doubt, may_be_resent, .. } = self;
        let has_other_form = may_be_resent && input.table.with_stored_columns().is_some();
        let is_remote = matches!(self.session.gateways, Gateways::Remote(..));
        if !input.table.is_repeatable() && (is_remote || has_other_form) {
            let copy = spawn_blocking(|| input.table.repeatable());
            input.table = copy.await.map_err(Error::internal)??;
        }
        let is_refusal = |of: &Error| matches!(of, Error::Conflict(_) | Error::InvalidInput(_));
        let as_text = self.with_zeros_kept(&input).await?;
        let send = || self.send(ingest, doubt, as_text.as_ref().unwrap_or(&input));
        let mut sent = send().await;
        // An embedded store is given only one attempt at a time.
        let is_raced = |error: &Error| {
            matches!(error.what_is_stale(), Some(Stale::Fingerprint | Stale::Columns | Stale::Rows))
                || (!is_remote && error.is_outdated())
        };
        let mut races = 0..if is_remote { 1 } else { MOST_RACES };
        while sent.as_ref().is_err_and(is_raced)
            && doubt.is_clear()
            && input.table.is_repeatable()
            && races.next().is_some()
        {
            sent = send().await;
        }
        if let Err(Error::InvalidInput(_)) = &sent
            && doubt.is_clear()
            && let Some(table) = self.as_its_catalog_needs(&input).await
        {
            sent = self.send(ingest, doubt, &Input { table, ..input.clone() }).await;
        }
        if !sent.as_ref().is_err_and(is_refusal) {
            return sent;
        }
        let as_guessed = as_text.filter(|_| may_be_resent).map(|_| input.table.clone());
        let repeat = Ingest { must_repeat: true, ..ingest.clone() };
        let refitted =
            [input.table.with_epochs_of_files(&input.names), input.table.with_stored_columns()];
        let refitted = refitted.into_iter().flatten().filter(|_| may_be_resent);
        let refitted = refitted.map(|table| Input { table, ..input.clone() });
        let others = as_guessed.into_iter().map(Input::from).chain(refitted);
        for other in Vec::from_iter(others) {
            match self.send(&repeat, &doubt.for_a_repeat(), &other).await {
                Err(error) if is_refusal(&error) => {}
                repeated => return repeated,
            }
        }
        sent
    }

    /// The same rows in other columns, if their catalog needs those.
    async fn as_its_catalog_needs(&self, Input { table, names }: &Input) -> Option<Table> {
        let dated = table.with_epochs_of_files(names);
        let as_stored = table.with_stored_columns().filter(Table::is_repeatable);
        dated.as_ref().or(as_stored.as_ref())?;
        let asked = self.session.recipient(&self.ingest.catalog, 0, time_left(self.deadline));
        let layout = asked.await.ok()??.layout;
        let is_known = |field: &FieldRef| layout.schema.index_of(field.name()).is_ok();
        (dated.filter(|_| names.motion.lacks_epoch(&table.schema(), Some(&layout))))
            .or(as_stored.filter(|table| table.schema().fields().iter().all(is_known)))
    }

    /// `input` with text where CSV has padded numbers, such as `009`, and the catalog has text.
    async fn with_zeros_kept(&self, input: &Input) -> Result<Option<Input>> {
        if input.table.padded_columns().is_empty() {
            return Ok(None);
        }
        let known =
            self.session.recipient(&self.ingest.catalog, 0, time_left(self.deadline)).await?;
        known.map_or(Ok(None), |known| input.with_text_of(&known.layout))
    }

    async fn send(&self, ingest: &Ingest, doubt: &Doubt, input: &Input) -> Result<Receipt> {
        let (inputs, Self { session, progress, .. }) = (std::slice::from_ref(input), self);
        let rows = || {
            progress.restart(inputs);
            input.rows_to_store(progress)
        };
        let is_remote = matches!(session.gateways, Gateways::Remote(..));
        let hints = if is_remote { hints_of(input, ingest.part.is_some()) } else { ingest.hints };
        let ingest = &Ingest { hints, ..ingest.clone() };
        let (row_count, time_left) = (input.table.rows(), time_left(self.deadline));
        let sent = session.send(ingest, doubt, rows, row_count, time_left).await;
        locate(sent, inputs).or_else(|error| doubt.acknowledged().ok_or(error))
    }
}
