//! Tables on their way in and out. Their buffers cross without being copied, so those that come
//! in are only lent: they may belong to a NumPy array, which the caller can edit afterwards.
//! Only a stream's batches are copied at once, for it may fill the same arrays with its next rows.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Weak};

use arrow::array::{RecordBatch, RecordBatchIterator, RecordBatchReader};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow_pyarrow::{IntoPyArrow, PyArrowType};
use parking_lot::Mutex;
use pyo3::prelude::*;
use skyweave_batch::{
    Intake, OTHER_FRAME, Purpose, RemarkedUnits, Remarks, check_remarked_frame, degrees_per_unit,
    epoch_of_file, implied_frame,
};
use skyweave_client::{
    self as client, ColumnNames, Declared, DeclaredMotion, Input, NullValue, Opening, Radius,
    Stated, on_own_thread,
};
use skyweave_formats::{
    check_files_are_live, check_files_have_no_log, copy_of_lent, left_open_by_keywords, mark_frame,
    noted_columns,
};

use crate::batch::Batch;
use crate::call::{Waiter, guarded, raise};

/// From a `skyweave._tables.Names`.
#[derive(Default, FromPyObject)]
pub(crate) struct Names {
    id: Option<String>,
    ra: Option<String>,
    dec: Option<String>,
    unit: Option<String>,
    frame: Option<String>,
    hdu: Option<String>,
    null: Option<Vec<(Option<String>, String)>>,
    as_text: Option<Vec<String>>,
    epoch: Option<Vec<NameOrNumber>>,
    pm: Option<Vec<NameOrNumber>>,
    error: Option<Vec<NameOrNumber>>,
    ellipse: Option<Vec<NameOrNumber>>,
    pm_error: Option<Vec<NameOrNumber>>,
}

#[derive(FromPyObject)]
enum NameOrNumber {
    Name(String),
    Number(f64),
}

impl From<NameOrNumber> for Declared {
    fn from(given: NameOrNumber) -> Self {
        match given {
            NameOrNumber::Name(name) => Self::Column(name),
            NameOrNumber::Number(number) => Self::Number(number),
        }
    }
}

impl TryFrom<Names> for ColumnNames {
    type Error = client::Error;

    fn try_from(
        Names { id, ra, dec, epoch, pm, error, ellipse, pm_error, .. }: Names,
    ) -> client::Result<Self> {
        let (mut motion, arguments) =
            (DeclaredMotion::default(), ["epoch", "pm", "error", "ellipse", "pm_error"]);
        for (argument, values) in arguments.into_iter().zip([epoch, pm, error, ellipse, pm_error]) {
            if let Some(values) = values {
                motion.declare(argument, values.into_iter().map(Declared::from).collect())?;
            }
        }
        Ok(Self { id, ra, dec, motion })
    }
}

impl Names {
    fn stated(&self) -> PyResult<Stated> {
        Ok(Stated {
            unit: self.unit.as_deref().map(str::parse).transpose().map_err(raise)?,
            frame: self.frame.as_deref().map(str::parse).transpose().map_err(raise)?,
        })
    }

    fn opening(&self) -> Opening {
        let nulls =
            self.null.iter().flatten().cloned().map(|(column, text)| NullValue { column, text });
        Opening {
            hdu: self.hdu.clone(),
            nulls: nulls.collect(),
            as_text: self.as_text.clone().unwrap_or_default(),
            is_list: false,
        }
    }
}

/// Rows to send, and the roles of their columns.
#[pyclass(frozen, module = "skyweave._native")]
pub(crate) struct Table(pub(crate) Input);

#[pymethods]
impl Table {
    #[staticmethod]
    fn of_path(python: Python<'_>, path: PathBuf, names: Names, waiter: Waiter) -> PyResult<Self> {
        let table =
            waiter.wait(python, || client::open_table(path, names.opening(), waiter.call()))?;
        Ok(Self(Input { table, names: names.try_into().map_err(raise)? }))
    }

    #[staticmethod]
    fn of_memory(
        schema: PyArrowType<Schema>,
        batches: Vec<Batch>,
        names: Option<Names>,
    ) -> PyResult<Self> {
        let (schema, batches) =
            (Arc::new(schema.0), batches.into_iter().map(|batch| batch.0).collect());
        let table = client::Table::from_batches(schema, batches).lent();
        Self::of_arrow(table, names.unwrap_or_default())
    }

    /// A stream of whatever is then sent to the feed.
    #[staticmethod]
    fn of_feed(schema: PyArrowType<Schema>, names: Names) -> PyResult<(Self, Feed)> {
        let (sender, receiver) = sync_channel(1);
        let receiver = Arc::new(Mutex::new(Some(receiver)));
        let feed = Feed { sender: Some(sender), receiver: Arc::downgrade(&receiver) };
        // A feed that is dropped before its end must not pass for a shorter table.
        let broken = || Some(Err(ArrowError::ExternalError("it broke off".into())));
        let batches = std::iter::from_fn(move || {
            let next = receiver.lock().as_ref().and_then(|receiver| receiver.recv().ok());
            next.map_or_else(broken, |batch: Option<_>| batch.map(Ok))
        });
        let reader = Box::new(RecordBatchIterator::new(batches, Arc::new(schema.0)));
        Ok((Self::of_arrow(client::Table::from_stream(reader), names)?, feed))
    }

    /// Whether [`Self::with_plain_roles`] may have anything to do.
    fn needs_known_roles(&self) -> bool {
        self.0.table.needs_known_roles(&self.0.names)
    }

    /// The same table with ordinary columns for its id and position, and their names.
    fn with_plain_roles(
        &self,
        python: Python<'_>,
        names: Names,
        known: Option<[String; 3]>,
        may_lack: bool,
        waiter: Waiter,
    ) -> PyResult<(Self, [Option<String>; 3])> {
        let (unit, table) = (names.stated()?.unit, self.0.table.clone());
        let known = known.as_ref().map(|all| all.each_ref().map(String::as_str));
        let names = table.roles_in_catalog(names.try_into().map_err(raise)?, known);
        let work = move || table.with_plain_roles(names, unit, may_lack);
        let (table, names) =
            waiter.wait(python, || on_own_thread("positions", waiter.call(), work))?;
        let ColumnNames { id, ra, dec, .. } = names.clone();
        Ok((Self(Input { table, names }), [id, ra, dec]))
    }

    /// A table of files, with its position converted and its roles as the files and `names` give them.
    fn as_stated(&self, names: Names) -> PyResult<Self> {
        let stated = names.stated()?;
        guarded(|| Input::stated(self.0.table.clone(), names.try_into()?, stated))
            .map(Self)
            .map_err(raise)
    }

    /// The rows that have a valid position where `names` leads, and the number of the others.
    fn without_invalid_rows(
        &self,
        python: Python<'_>,
        names: Names,
        is_matched: bool,
        waiter: Waiter,
    ) -> PyResult<(Self, u64)> {
        let mut input = self.0.clone();
        (input.names.ra, input.names.dec) =
            (input.names.ra.or(names.ra), input.names.dec.or(names.dec));
        let work = move || input.without_invalid_rows(is_matched);
        let (input, skipped) =
            waiter.wait(python, || on_own_thread("positions", waiter.call(), work))?;
        Ok((Self(input), skipped))
    }

    /// The same rows in an order that depends only on their values.
    fn in_one_order(&self, python: Python<'_>, waiter: Waiter) -> PyResult<Self> {
        let Input { table, names } = self.0.clone();
        let table = waiter
            .wait(python, || on_own_thread("copy", waiter.call(), || table.in_one_order()))?;
        Ok(Self(Input { table, names }))
    }

    /// The columns that `names` leads to as its positions, if they are in another unit than degrees.
    fn positions_to_convert(&self, names: Names) -> Vec<String> {
        let schema = self.0.table.schema();
        let positions = ColumnNames::try_from(names).unwrap_or_default().positions(&schema);
        let fields = positions.into_iter().map(|column| schema.field(column));
        fields.filter(|it| degrees_per_unit(it).is_some()).map(|it| it.name().clone()).collect()
    }

    /// The unit and the frame of each column that has either. Times on another scale than UTC cannot
    /// be read, and that counts as their frame.
    fn meaning(&self) -> HashMap<String, [Option<String>; 2]> {
        let is_refused =
            |name: &str| self.0.table.select(&[name]).and_then(|it| it.read()).is_err();
        let of_field = |field: &FieldRef| {
            let mut labels = ["unit", OTHER_FRAME].map(|key| field.metadata().get(key).cloned());
            if matches!(field.data_type(), DataType::Timestamp(..)) && is_refused(field.name()) {
                labels[1] = Some("not UTC".into());
            }
            labels.iter().any(Option::is_some).then(|| (field.name().clone(), labels))
        };
        self.0.table.schema().fields().iter().filter_map(of_field).collect()
    }

    /// The columns whose labels would cast a doubt on them as a position.
    fn doubted_columns(&self) -> HashSet<String> {
        let schema = self.0.table.schema();
        let is_doubted = |field: &&FieldRef| {
            implied_frame(field).is_some()
                || check_remarked_frame(field).is_err()
                || RemarkedUnits::of([field; 2]).first().is_some()
        };
        schema.fields().iter().filter(is_doubted).map(|field| field.name().clone()).collect()
    }

    /// The epoch that its notes declare for each column that has one.
    fn epochs(&self) -> HashMap<String, f64> {
        let of_field = |field: &FieldRef| Some((field.name().clone(), epoch_of_file(field)?));
        self.0.table.schema().fields().iter().filter_map(of_field).collect()
    }

    /// The same table, in which `column` has the epoch that each row's file gives to the `dated` ones.
    fn with_epochs_from(
        &self,
        python: Python<'_>,
        column: String,
        dated: Vec<String>,
        waiter: Waiter,
    ) -> PyResult<Self> {
        let Input { table, names } = self.0.clone();
        let work = move || {
            let table = table.with_epochs_from(&column, &dated)?;
            Ok(Input { table: table.with_motions_of_each_file(&names)?, names })
        };
        waiter.wait(python, || on_own_thread("copy", waiter.call(), work)).map(Self)
    }

    /// The same table, with the positions that `names` leads to in degrees.
    fn in_degrees(&self, names: Names) -> PyResult<Self> {
        let stated = names.stated()?;
        let Input { table, names } =
            guarded(|| Input::stated(self.0.table.clone(), names.try_into()?, stated))
                .map_err(raise)?;
        let names = if stated.is_any() { names } else { self.0.names.clone() };
        Ok(Self(Input { table, names }))
    }

    /// The columns that its RA and declination will be read from, unless it has none.
    fn position_columns(&self) -> Option<[String; 2]> {
        positions(&self.0.table.schema(), &self.0.names).ok()
    }
}

impl Table {
    fn of_arrow(table: client::Table, names: Names) -> PyResult<Self> {
        let table =
            guarded(|| table.as_noted()?.with_nulls(&names.opening().nulls)).map_err(raise)?;
        Ok(Self(Input { table, names: names.try_into().map_err(raise)? }))
    }
}

/// Where a Python thread puts a stream's batches, so that the engine's threads never run Python.
#[pyclass(module = "skyweave._native")]
pub(crate) struct Feed {
    sender: Option<SyncSender<Option<RecordBatch>>>,
    receiver: Weak<Mutex<Option<Receiver<Option<RecordBatch>>>>>,
}

#[pymethods]
impl Feed {
    /// Waits to hand over a copy of a batch, or `None` for the end. False means that nobody is reading.
    fn send(&self, python: Python<'_>, batch: Option<Batch>) -> PyResult<bool> {
        let hand_over = || {
            let copy = guarded(|| batch.as_ref().map(|batch| copy_of_lent(&batch.0)).transpose())?;
            Ok(self.sender.as_ref().is_some_and(|sender| sender.send(copy).is_ok()))
        };
        python.detach(hand_over).map_err(raise)
    }

    /// Wakes a `send` that is waiting, and breaks the table off. While the table is being read,
    /// no `send` has to wait.
    fn abandon(&self) {
        if let Some(receiver) = self.receiver.upgrade()
            && let Some(mut receiver) = receiver.try_lock()
        {
            *receiver = None;
        }
    }

    fn close(&mut self) {
        self.sender = None;
    }
}

/// The columns that a table with this schema would have its RA and declination read from, as far
/// as it has any. A table that is given to a statement need not.
#[pyfunction]
pub(crate) fn position_columns(schema: PyArrowType<Schema>, names: Names) -> Vec<String> {
    let columns = ColumnNames::try_from(names).unwrap_or_default().positions(&schema.0);
    columns.into_iter().map(|column| schema.0.field(column).name().clone()).collect()
}

/// Each column that is noted in a schema's metadata, and how many degrees its unit is if that is
/// another unit of angle.
#[pyfunction]
pub(crate) fn noted_angles(schema: PyArrowType<Schema>) -> HashMap<String, Option<f64>> {
    let columns = noted_columns(&schema.0);
    columns.iter().map(|field| (field.name().clone(), degrees_per_unit(field))).collect()
}

/// Refuses a dataset's files if they may hold a lake's deleted rows. Unless they are on a disk, a
/// function must give the `names_in` a folder.
#[pyfunction]
pub(crate) fn check_lakes(paths: Vec<PathBuf>, names_in: Option<Bound<'_, PyAny>>) -> PyResult<()> {
    let Some(names_in) = names_in else { return check_files_are_live(&paths).map_err(raise) };
    let list = |folder: &Path| names_in.call1((folder.to_string_lossy(),))?.extract();
    check_files_have_no_log(&paths, &|folder| list(folder).unwrap_or_default()).map_err(raise)
}

/// The metadata that marks each of these columns with the frame that FITS `keywords` declare, and
/// with what the table's `remarks` speak of.
#[pyfunction]
pub(crate) fn frame_marks(
    names: Vec<String>,
    keywords: HashMap<String, String>,
    remarks: &str,
) -> Vec<HashMap<String, String>> {
    let keyword = |key: &str| keywords.get(key).cloned();
    let mut fields =
        Vec::from_iter(names.iter().map(|name| Field::new(name, DataType::Null, true)));
    (1..).zip(&mut fields).for_each(|(number, field)| mark_frame(keyword, number, field));
    left_open_by_keywords(Remarks::of(remarks), keyword).mark_table(&mut fields);
    fields.iter().map(|field| field.metadata().clone()).collect()
}

fn positions(schema: &Schema, names: &ColumnNames) -> PyResult<[String; 2]> {
    let purpose = Purpose::Upload(Radius::USUAL_MARGIN);
    let layout = guarded(|| Intake::new(schema, names, purpose)).map_err(raise)?.layout;
    Ok([layout.ra, layout.dec].map(|column| layout.schema.field(column).name().clone()))
}

/// `schema` as pyarrow can take it.
pub(crate) fn exportable(schema: &Schema) -> Schema {
    let fields = Vec::from_iter(schema.fields().iter().map(skyweave_batch::without_nul));
    Schema::new_with_metadata(fields, schema.metadata().clone())
}

/// A `pyarrow.Table`.
pub(crate) fn export(
    python: Python<'_>,
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
) -> PyResult<Bound<'_, PyAny>> {
    reader(python, &schema, batches)?.call_method0("read_all")
}

/// A `pyarrow.RecordBatch`.
pub(crate) fn export_batch(python: Python<'_>, batch: RecordBatch) -> PyResult<Bound<'_, PyAny>> {
    reader(python, &batch.schema(), vec![batch])?.call_method0("read_next_batch")
}

fn reader<'py>(
    python: Python<'py>,
    schema: &Schema,
    batches: Vec<RecordBatch>,
) -> PyResult<Bound<'py, PyAny>> {
    let reader: Box<dyn RecordBatchReader + Send> =
        Box::new(RecordBatchIterator::new(batches.into_iter().map(Ok), exportable(schema).into()));
    reader.into_pyarrow(python)
}
