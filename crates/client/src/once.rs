//! Storing rows only if their catalog does not have them yet, by making their key from their values.
//!
//! The sender looks for the rows by the [keys](crate::sums) of earlier batches and, if it may read, by
//! [a sample](crate::overlap). The ledger sees to it that this [`Look`] still holds at the commit.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::StringArray;
use skyweave_batch::hash_in_any_order;
use skyweave_error::{Error, Result, Subject};
use skyweave_ledger::Look;
use skyweave_protocol::{KeyOfRows, Receipt};

use crate::export::Shared;
use crate::overlap::as_part_of_a_write;
use crate::rereading::without_signs;
use crate::sums::{Earlier, Sums};
use crate::{Batch, Call, Input, Sky};

/// A table is compared with the keys of so many of its catalog's latest batches.
const MOST_KEYS: u16 = 1000;

impl Sky {
    /// As [`Sky::ingest`], but a batch that has no key is a `Conflict` if its catalog has its
    /// rows already, or a part of them that can be recognised. This is for a job that may be run twice by mistake, and reads the table twice.
    ///
    /// Of several such calls at once, one stores the rows. The others get its receipt or a `Conflict`.
    pub fn ingest_once(&self, batch: Batch, call: Call) -> Result<Receipt> {
        let (batch, call) = self.keyed_by_rows(batch, call)?;
        self.ingest(batch, call)
    }

    /// The first half of that, which stores nothing. It gives back what is left of the `call`.
    pub fn keyed_by_rows(&self, mut batch: Batch, mut call: Call) -> Result<(Batch, Call)> {
        // An upsert is meant to have rows that are stored, and to run it twice doubles nothing.
        // Objects cannot be seeded twice anyway, for their ids are then in use.
        if batch.key.is_some()
            || batch.part.is_some()
            || batch.upserts
            || skyweave_ledger::is_companion(&batch.catalog)
        {
            return Ok((batch, call));
        }
        let table = batch.input.table.clone();
        batch.input.table = self.wait_for_copy(|| table.repeatable(), &mut call)?;
        let asked = self.0.session.recipient(&batch.catalog, MOST_KEYS, call.time_left());
        let mut known = self.0.runtime.wait(&mut call, asked)?;
        let version = known.as_ref().map(|known| known.version).unwrap_or_default();
        // A batch that replaces others is meant to have their rows.
        known.iter_mut().for_each(|it| it.latest_keys.retain(|key| !batch.replaces.contains(key)));
        let keys = known.iter().flat_map(|known| &known.latest_keys);
        let keys = Vec::from_iter(keys.filter_map(|key| KeyOfRows::parse(key)));
        let layout = known.as_ref().map(|known| known.layout.clone());
        let mut sketches = known.as_ref().map(|it| it.sketches.clone()).unwrap_or_default();
        sketches.retain(|(key, _)| !batch.replaces.contains(key));
        let earlier = Earlier { keys: &keys, layout: layout.as_deref(), sketches: &sketches };
        let mut sums = self.sums_of(&batch.input, earlier, &mut call);
        // A word among numbers can be read only as text.
        if let (Err(Error::InvalidInput(_)), Some(known)) = (&sums, &known)
            && let Some(as_text) = batch.input.with_text_of(&known.layout)?
        {
            sums = self.sums_of(&as_text, earlier, &mut call);
            batch.input = as_text;
        }
        let sums = sums?;
        // A table with no rows gets no such key, for it cannot be stored twice.
        let whole = sums.key_of_all();
        if whole.rows == 0 {
            return Ok((batch, call));
        }
        let replaced = StringArray::from_iter_values(BTreeSet::from_iter(&batch.replaces));
        let replaced = hash_in_any_order(&[Arc::new(replaced)]);
        let spelt = |key: KeyOfRows| match batch.replaces.is_empty() {
            true => key.to_string(),
            false => key.instead_of(replaced),
        };
        let (call, mut key) = (Shared::new(call), spelt(whole));
        // Rows that are stored under their former key keep it, and so are a repeat as they always were.
        if let Some((former, known)) = sums.former_key_of_all().map(spelt).zip(known.as_ref()) {
            let look_up = || self.receipt(&batch.catalog, &former, call.part()?);
            let is_stored = known.latest_keys.contains(&former)
                || if_allowed(as_part_of_a_write(&call, look_up))?.is_some();
            key = if is_stored { former } else { key };
        }
        // If the whole batch is there, the gateway says so.
        let known = known.filter(|known| !known.latest_keys.contains(&key));
        let mut look = Look::new(version, sums.samples.clone());
        look.sketch = sums.sketch.clone();
        batch.key_of_rows = Some((key, Arc::new(look)));
        let Some(known) = known else { return Ok((batch, call.rest())) };
        let mixed_in = sketches.iter().filter(|(_, sketch)| sums.have_most_of(sketch));
        let in_one_run = keys.iter().copied().filter(|&key| sums.include(key));
        let mut included =
            in_one_run.chain(mixed_in.filter_map(|(key, _)| KeyOfRows::parse(key))).next();
        let stored = if_allowed(self.stored_rows_of((&batch, &sums), &known, &call))?;
        match (&stored, included) {
            (None, None) => included = self.key_as_misread(&batch.input, &sums, earlier, &call)?,
            (Some(_), None) => self.check_is_no_rerun(&batch, call.part()?)?,
            _ => {}
        }
        let is_included = |key: &&String| included.is_some() && KeyOfRows::parse(key) == included;
        let included = known.latest_keys.iter().find(is_included);
        match stored.or(included.map(|key| format!("some of these rows, with the key '{key}'"))) {
            None => Ok((batch, call.rest())),
            Some(rows) => Err(Error::conflict(format!(
                "nothing was added, for catalog '{}' already has {rows}; send only the new files or \
                 rows, or name each earlier batch in replaces. To store those rows a second time, \
                 give them a new key",
                batch.catalog
            ))),
        }
    }

    /// One of the `earlier` keys that the whole table got when it was read in another way, as by an
    /// earlier release, or without its unit.
    fn key_as_misread(
        &self,
        input: &Input,
        sums: &Sums,
        earlier: Earlier<'_>,
        call: &Shared,
    ) -> Result<Option<KeyOfRows>> {
        if earlier.keys.iter().all(|key| key.rows != sums.rows) {
            return Ok(None);
        }
        let misread = [input.table.unconverted(), without_signs(input)];
        for table in misread.into_iter().flatten() {
            let sums = self.sums_of(&Input { table, ..input.clone() }, earlier, &mut call.part()?);
            let Some(sums) = unless_unreadable(sums)? else { continue };
            if let Some(&key) = earlier.keys.iter().find(|&&key| sums.are_all_of(key)) {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }
}

impl Batch {
    /// Its `receipt`, unless that is an earlier call's and is retracted, which a caller who chose no key
    /// would not expect.
    pub fn unless_retracted_earlier(&self, receipt: Receipt) -> Result<Receipt> {
        let is_earlier = |(_, look): &(_, Arc<Look>)| receipt.version <= look.version;
        if receipt.retracted.is_none() || !self.key_of_rows.as_ref().is_some_and(is_earlier) {
            return Ok(receipt);
        }
        Err(Error::conflict(format!(
            "nothing was added, for these rows were retracted as batch '{}'; to store them again, \
             give them a new key",
            receipt.key
        )))
    }

    /// Whether it was `sent` in vain because its look no longer held. It must then be
    /// [looked for](Sky::keyed_by_rows) again.
    pub(crate) fn needs_another_look(&self, sent: &Result<Receipt>) -> bool {
        self.key_of_rows.is_some()
            && sent
                .as_ref()
                .is_err_and(|refusal| refusal.subject() == Some(&Subject::RowsCameMeanwhile))
    }
}

/// A token may have the right to ingest and not to read. It then finds nothing.
fn if_allowed<T>(found: Result<Option<T>>) -> Result<Option<T>> {
    match found {
        Err(Error::Denied(_) | Error::NotFound(_)) => Ok(None),
        found => found,
    }
}

/// A table that cannot be read in some way was never stored in that way.
fn unless_unreadable<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.may_pass() && !error.is_internal() => Err(error),
        read => Ok(read.ok()),
    }
}
