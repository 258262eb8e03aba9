//! The calls on a store, and their arguments in the client's own types.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::path::PathBuf;

use arrow_pyarrow::ToPyArrow;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use skyweave_client::{
    self as client, Batch, CatalogSummary, Condition, Find, Join, Keep, Language, Look, Match,
    Part, Query, Radius, Running, Side, Source, Statement, Subject, TilingPolicy, Version,
};

use crate::answer::Answer;
use crate::call::{Waiter, guarded, raise};
use crate::history::{BatchFields, Following, Ids, batch_fields};
use crate::receipt::receipt_fields;
use crate::region::{Region, RegionOrFile};
use crate::table::Table;

/// An `Associate`'s `position`, `new_id`, `time` and `found_where`.
type OptionsOfObjects = (String, Option<String>, Option<String>, Option<String>);

fn association(
    (arcsec, options): (f64, Option<OptionsOfObjects>),
) -> PyResult<client::Association> {
    let checked = |(position, new_id, time, found_where): OptionsOfObjects| {
        let rules =
            client::ObjectRules { position: position.parse().map_err(raise)?, new_id, time };
        PyResult::Ok(client::ObjectOptions { rules: rules.into(), found_where }.into())
    };
    Ok(client::Association { radius: radius(arcsec)?, options: options.map(checked).transpose()? })
}

/// A batch that is ready to send, and the key that it gets if it has none.
#[pyclass(frozen, skip_from_py_object, module = "skyweave._native")]
#[derive(Clone)]
pub(crate) struct Outgoing {
    pub(crate) batch: Batch,
    pub(crate) spare_key: String,
    /// Whether an outbox is to make its key from its rows.
    pub(crate) is_keyed_later: bool,
}

#[pymethods]
impl Outgoing {
    #[new]
    fn new(
        table: &Table,
        catalog: String,
        keys: (Option<String>, String),
        matches: Vec<(String, Question<'_>)>,
        part: Option<(u32, u32)>,
        changes: (bool, Vec<String>, bool),
        associate: Option<(f64, Option<OptionsOfObjects>)>,
    ) -> PyResult<Self> {
        let ((key, spare_key), (may_evolve, replaces, upserts)) = (keys, changes);
        let matches = matches.into_iter().map(|(name, question)| question.into_match(name));
        let batch = Batch {
            catalog,
            input: table.0.clone(),
            key,
            key_of_rows: None,
            matches: matches.collect::<PyResult<_>>()?,
            part: part.map(|(index, count)| Part { index, count }),
            may_evolve,
            replaces,
            upserts,
            only_new_after: None,
            associate: associate.map(association).transpose()?,
        };
        Ok(Self { batch, spare_key, is_keyed_later: false })
    }

    fn keyed_later(&self) -> Self {
        Self { is_keyed_later: self.batch.key.is_none(), ..self.clone() }
    }

    /// Its rows times its columns. A table whose length is not known is taken to be a large one.
    fn values(&self) -> u64 {
        let table = &self.batch.input.table;
        table.rows().map_or(8_000_000, |rows| rows * table.schema().fields().len() as u64)
    }
}

/// An open store, or a cluster.
#[pyclass(frozen, module = "skyweave._native")]
pub(crate) struct Sky(pub(crate) client::Sky);

#[pymethods]
impl Sky {
    #[staticmethod]
    fn open(
        python: Python<'_>,
        folder: PathBuf,
        rows_per_cell: Option<u64>,
        margin_arcsec: Option<f64>,
        waiter: Waiter,
    ) -> PyResult<Self> {
        let usual = TilingPolicy::default();
        let tiling = TilingPolicy {
            rows_per_cell: rows_per_cell.unwrap_or(usual.rows_per_cell),
            margin: margin_arcsec.map_or(Ok(usual.margin), radius)?,
            ..usual
        };
        waiter.wait(python, || client::Sky::open_within(folder, tiling, waiter.call())).map(Self)
    }

    #[staticmethod]
    fn open_temporary(python: Python<'_>, folder: PathBuf, waiter: Waiter) -> PyResult<Self> {
        waiter.wait(python, || client::Sky::open_temporary(folder, waiter.call())).map(Self)
    }

    #[staticmethod]
    fn connect(
        python: Python<'_>,
        url: &str,
        token: Option<&str>,
        authority: Option<PathBuf>,
    ) -> PyResult<Self> {
        python
            .detach(|| guarded(|| client::Sky::connect(url, token, authority.as_deref())))
            .map(Self)
            .map_err(raise)
    }

    /// The same batch with a key that is made from its rows, unless it needs none.
    fn keyed_by_rows(
        &self,
        python: Python<'_>,
        outgoing: &Outgoing,
        waiter: Waiter,
    ) -> PyResult<(Outgoing, Option<String>)> {
        let batch = outgoing.batch.clone();
        let batch = waiter.wait(python, || Ok(self.0.keyed_by_rows(batch, waiter.call())?.0))?;
        let key = batch.key_of_rows.clone().map(|(key, _)| key);
        Ok((Outgoing { batch, ..outgoing.clone() }, key))
    }

    fn ingest<'py>(
        &self,
        python: Python<'py>,
        outgoing: &Outgoing,
        waiter: Waiter,
    ) -> PyResult<Bound<'py, PyDict>> {
        let Outgoing { batch, spare_key, .. } = outgoing.clone();
        let ingest = || {
            let receipt = self.0.ingest_with_spare_key(batch, spare_key, waiter.call())?;
            outgoing.batch.unless_retracted_earlier(receipt)
        };
        receipt_fields(python, waiter.wait_for_change(python, ingest)?)
    }

    /// The same for rows that a `look` did not find, which is its version and some hashes. If the catalog
    /// may have had any, or the key is in use, there is no receipt. This then gives the places of those
    /// that were taken out.
    fn ingest_new<'py>(
        &self,
        python: Python<'py>,
        outgoing: &Outgoing,
        look: (u64, Vec<u64>),
        waiter: Waiter,
    ) -> PyResult<(Option<Bound<'py, PyDict>>, Vec<u64>)> {
        let only_new_after = Some(Look::new(Version(look.0), look.1).into());
        let batch = Batch { only_new_after, ..outgoing.batch.clone() };
        let ingest = || match self.0.ingest(batch, waiter.call()) {
            Ok(receipt) => Ok((Some(receipt), Vec::new())),
            Err(refusal) => match refusal.subject() {
                Some(Subject::RowsCameMeanwhile | Subject::Key) => Ok((None, Vec::new())),
                Some(Subject::RowsTakenOut(places)) => Ok((None, places.clone())),
                _ => Err(refusal),
            },
        };
        let (receipt, taken_out) = waiter.wait_for_change(python, ingest)?;
        Ok((receipt.map(|receipt| receipt_fields(python, receipt)).transpose()?, taken_out))
    }

    fn receipt<'py>(
        &self,
        python: Python<'py>,
        catalog: &str,
        key: &str,
        waiter: Waiter,
    ) -> PyResult<Option<Bound<'py, PyDict>>> {
        let receipt = waiter.wait(python, || self.0.receipt(catalog, key, waiter.call()))?;
        receipt.map(|receipt| receipt_fields(python, receipt)).transpose()
    }

    fn batches(
        &self,
        python: Python<'_>,
        catalog: &str,
        since: u64,
        waiter: Waiter,
    ) -> PyResult<Vec<BatchFields>> {
        let batches =
            waiter.wait(python, || self.0.batches(catalog, Version(since), waiter.call()));
        Ok(batches?.into_iter().map(batch_fields).collect())
    }

    fn follow(
        &self,
        python: Python<'_>,
        catalog: &str,
        since: Option<u64>,
        waiter: Waiter,
    ) -> PyResult<Following> {
        let first =
            waiter.wait(python, || self.0.follow(catalog, since.map(Version), waiter.call()));
        Ok(Following(self.0.clone(), first?))
    }

    fn catalogs<'py>(
        &self,
        python: Python<'py>,
        waiter: Waiter,
    ) -> PyResult<Vec<Bound<'py, PyDict>>> {
        let catalogs = waiter.wait(python, || self.0.catalogs(waiter.call()))?;
        catalogs.into_iter().map(|catalog| catalog_fields(python, catalog)).collect()
    }

    /// The columns that have the ids and the positions of a catalog that is about to be sent a batch.
    fn roles_to_join(
        &self,
        python: Python<'_>,
        catalog: &str,
        waiter: Waiter,
    ) -> PyResult<Vec<String>> {
        let layout = waiter.wait(python, || self.0.layout_to_join(catalog, waiter.call()))?;
        Ok(layout
            .iter()
            .filter_map(|layout| layout.role_names())
            .flatten()
            .map(String::from)
            .collect())
    }

    fn queries<'py>(
        &self,
        python: Python<'py>,
        waiter: Waiter,
    ) -> PyResult<Vec<Bound<'py, PyDict>>> {
        let queries = waiter.wait(python, || self.0.queries(waiter.call()))?;
        queries.into_iter().map(|query| running_fields(python, query)).collect()
    }

    fn cancel(&self, python: Python<'_>, id: &str, waiter: Waiter) -> PyResult<()> {
        waiter.wait(python, || self.0.cancel(id, waiter.call()))
    }

    fn retract(
        &self,
        python: Python<'_>,
        catalog: &str,
        key: &str,
        waiter: Waiter,
    ) -> PyResult<u64> {
        Ok(waiter.wait_for_change(python, || self.0.retract(catalog, key, waiter.call()))?.0)
    }

    fn withdraw(
        &self,
        python: Python<'_>,
        catalog: &str,
        ids: Ids,
        keys: (Option<String>, String),
        waiter: Waiter,
    ) -> PyResult<u64> {
        let withdraw = || {
            let ids = client::RowIds::from(ids).into_table()?;
            self.0.withdraw_with_spare_key((catalog, ids), keys, waiter.call())
        };
        Ok(waiter.wait_for_change(python, withdraw)?.0)
    }

    fn put_regions(
        &self,
        python: Python<'_>,
        set: &str,
        regions: BTreeMap<String, RegionOrFile<'_>>,
        keys: (Option<String>, String),
        waiter: Waiter,
    ) -> PyResult<u64> {
        let regions = regions.into_iter().map(|(name, region)| (name, region.into())).collect();
        let put = || self.0.put_regions_with_spare_key((set, regions), keys, waiter.call());
        Ok(waiter.wait_for_change(python, put)?.0)
    }

    fn merge_objects(
        &self,
        python: Python<'_>,
        catalog: &str,
        pairs: Vec<(i64, i64)>,
        keys: (Option<String>, String),
        waiter: Waiter,
    ) -> PyResult<u64> {
        let merge = || {
            let pairs = client::table_of_pairs(&pairs)?;
            self.0.merge_objects_with_spare_key((catalog, pairs), keys, waiter.call())
        };
        Ok(waiter.wait_for_change(python, merge)?.0)
    }

    fn drop(&self, python: Python<'_>, catalog: &str, waiter: Waiter) -> PyResult<u64> {
        Ok(waiter.wait_for_change(python, || self.0.drop(catalog, waiter.call()))?.0)
    }

    fn share(
        &self,
        python: Python<'_>,
        table: &str,
        user: &str,
        may_write: Option<bool>,
        waiter: Waiter,
    ) -> PyResult<u64> {
        let grant =
            may_write.map(|may| if may { client::Grant::Write } else { client::Grant::Read });
        Ok(waiter.wait_for_change(python, || self.0.share(table, user, grant, waiter.call()))?.0)
    }

    fn transfer(
        &self,
        python: Python<'_>,
        table: &str,
        user: &str,
        waiter: Waiter,
    ) -> PyResult<u64> {
        Ok(waiter.wait_for_change(python, || self.0.transfer(table, user, waiter.call()))?.0)
    }

    fn rename(&self, python: Python<'_>, name: &str, new: &str, waiter: Waiter) -> PyResult<u64> {
        Ok(waiter.wait_for_change(python, || self.0.rename(name, new, waiter.call()))?.0)
    }

    fn set_quota(
        &self,
        python: Python<'_>,
        user: &str,
        bytes: u64,
        waiter: Waiter,
    ) -> PyResult<u64> {
        Ok(waiter.wait_for_change(python, || self.0.set_quota(user, bytes, waiter.call()))?.0)
    }

    fn space(
        &self,
        python: Python<'_>,
        user: Option<&str>,
        waiter: Waiter,
    ) -> PyResult<(String, u64, u64)> {
        let space = waiter.wait(python, || self.0.space(user, waiter.call()))?;
        Ok((space.user, space.used_bytes, space.quota_bytes))
    }

    fn partition(&self, partition: &[u8]) -> PyResult<Answer> {
        client::Answer::of_partition(self.0.clone(), partition).map(Answer).map_err(raise)
    }

    fn retain(
        &self,
        python: Python<'_>,
        catalog: &str,
        days: Option<f64>,
        waiter: Waiter,
    ) -> PyResult<u64> {
        Ok(waiter.wait_for_change(python, || self.0.retain(catalog, days, waiter.call()))?.0)
    }

    /// The `time` is in ISO 8601.
    fn version_at(&self, python: Python<'_>, time: &str, waiter: Waiter) -> PyResult<u64> {
        Ok(waiter.wait(python, || self.0.version_at(time.parse()?, waiter.call()))?.0)
    }

    fn expire(&self, python: Python<'_>, oldest: u64, waiter: Waiter) -> PyResult<u64> {
        Ok(waiter.wait_for_change(python, || self.0.expire(Version(oldest), waiter.call()))?.0)
    }

    fn export(
        &self,
        catalog: String,
        path: PathBuf,
        at: Option<u64>,
        margin_arcsec: Option<f64>,
        rows_per_partition: Option<u64>,
        waiter: Waiter,
    ) -> PyResult<(u64, u64)> {
        let (at, margin) = (at.map(Version), margin_arcsec.map(radius).transpose()?);
        let export = client::Export { catalog, path, at, margin, rows_per_partition };
        let (version, rows) =
            Python::attach(|python| waiter.wait(python, || self.0.export(&export, waiter.call())))?;
        Ok((version.0, rows))
    }

    fn query(
        &self,
        python: Python<'_>,
        question: Asked<'_>,
        uploads: Vec<Bound<'_, Table>>,
        allow_partial: bool,
        waiter: Waiter,
    ) -> PyResult<Answer> {
        let question: client::Question = match question {
            Asked::Groups { catalogs, radius_arcsec, at_epoch, at } => {
                let at_epoch = at_epoch.as_deref().map(str::parse).transpose().map_err(raise)?;
                let (radius, at) = (radius(radius_arcsec)?, at.map(Version));
                client::Question::Groups(client::Grouping { catalogs, radius, at_epoch, at })
            }
            Asked::Query(query) => query.into_query()?.into(),
            Asked::Statement { text, uploads, at, is_filter } => {
                let language = if is_filter { Language::Filter } else { Language::Sql };
                Statement { uploads, at: at.map(Version), language, ..Statement::new(text) }.into()
            }
        };
        let uploads = uploads.iter().map(|table| table.get().0.clone()).collect();
        let answer = waiter.wait(python, || {
            let answer = self.0.query(question, uploads, waiter.call())?;
            if allow_partial { answer.allow_partial(waiter.call()) } else { Ok(answer) }
        });
        answer.map(Answer)
    }
}

/// From a `skyweave._question.Statement` or `Grouping`, or else from its `Question`.
#[derive(FromPyObject)]
#[allow(clippy::large_enum_variant, reason = "a call has only one question")]
pub(crate) enum Asked<'py> {
    Statement { text: String, uploads: Vec<String>, at: Option<u64>, is_filter: bool },
    Groups { catalogs: Vec<String>, radius_arcsec: f64, at_epoch: Option<String>, at: Option<u64> },
    Query(Question<'py>),
}

/// From a `skyweave._question.Question`.
#[derive(FromPyObject)]
pub(crate) struct Question<'py> {
    left: NameOrUpload,
    batch: Option<String>,
    pairing: Option<Pairing>,
    region: Option<Bound<'py, Region>>,
    columns: Vec<String>,
    conditions: Vec<(Option<String>, String)>,
    at: Option<u64>,
}

/// From a `skyweave._question.Pairing`.
#[derive(FromPyObject)]
struct Pairing {
    right: NameOrUpload,
    radius_arcsec: Option<f64>,
    own_radii: Option<(String, bool)>,
    find: String,
    k: NonZeroU16,
    keep: String,
    at_epoch: Option<String>,
    sigma: Option<f64>,
    prior: Option<(f64, Option<f64>, u8)>,
    credible_level: Option<f64>,
}

#[derive(FromPyObject)]
enum NameOrUpload {
    Name(String),
    Upload(usize),
}

impl Question<'_> {
    /// The table of a receipt that asks this about its batch.
    fn into_match(self, name: String) -> PyResult<Match> {
        let Query { join, at_epoch, uncertainty, columns, conditions, own_radii, within, .. } =
            self.into_query()?;
        let Some(Join { right: Source::Catalog(catalog), radius, find, keep }) = join else {
            return Err(raise(client::Error::internal("a match names no catalog")));
        };
        Ok(Match {
            name,
            catalog,
            radius,
            find,
            keep,
            at_epoch,
            uncertainty,
            columns,
            conditions,
            own_radii,
            within,
        })
    }

    fn into_query(self) -> PyResult<Query> {
        let side = |side: String| if side == "left" { Side::Left } else { Side::Right };
        let condition = |(name, sql): (Option<String>, _)| Condition { sql, side: name.map(side) };
        let at_epoch = self.pairing.as_ref().and_then(|pairing| pairing.at_epoch.as_deref());
        let radii = self.pairing.as_ref().and_then(|pairing| pairing.own_radii.clone());
        let level = self.pairing.as_ref().and_then(|pairing| pairing.credible_level);
        Ok(Query {
            within: level.map(|level| client::Within { level }),
            own_radii: radii.map(|(column, is_scaled)| client::OwnRadii { column, is_scaled }),
            at_epoch: at_epoch.map(str::parse).transpose().map_err(raise)?,
            uncertainty: self.pairing.as_ref().map(Pairing::uncertainty).unwrap_or_default(),
            left: self.left.into(),
            batch: self.batch,
            join: self.pairing.map(Pairing::into_join).transpose()?,
            region: self.region.map(|region| region.get().0.clone()),
            columns: self.columns,
            conditions: self.conditions.into_iter().map(condition).collect(),
            at: self.at.map(Version),
        })
    }
}

impl Pairing {
    fn uncertainty(&self) -> client::Uncertainty {
        let prior = |(completeness, density, order)| client::Prior { completeness, density, order };
        client::Uncertainty { sigma: self.sigma, prior: self.prior.map(prior) }
    }

    fn into_join(self) -> PyResult<Join> {
        let find = match self.find.as_str() {
            "nearest" => Find::Nearest(self.k),
            "best" => Find::Best,
            "mutual" => Find::Mutual,
            _ => Find::All,
        };
        let keep = match self.keep.as_str() {
            "left" => Keep::Left,
            "both" => Keep::Both,
            "unmatched" => Keep::Unmatched,
            _ => Keep::Matched,
        };
        Ok(Join {
            right: self.right.into(),
            radius: self.radius_arcsec.map_or(Ok(Radius::UNLIMITED), radius)?,
            find,
            keep,
        })
    }
}

impl From<NameOrUpload> for Source {
    fn from(source: NameOrUpload) -> Self {
        match source {
            NameOrUpload::Name(name) => Self::Catalog(name),
            NameOrUpload::Upload(index) => Self::Upload(index),
        }
    }
}

fn radius(arcsec: f64) -> PyResult<Radius> {
    Radius::from_arcsec(arcsec).map_err(raise)
}

/// The fields of a `skyweave.Catalog`.
fn catalog_fields(python: Python<'_>, catalog: CatalogSummary) -> PyResult<Bound<'_, PyDict>> {
    let (fields, layout) = (PyDict::new(python), catalog.layout);
    for (number, role) in ["id", "ra", "dec"].into_iter().enumerate() {
        fields.set_item(role, layout.role_names().map(|names| names[number]))?;
    }
    fields.set_item("saved", layout.is_saved())?;
    fields.set_item("name", catalog.name)?;
    fields.set_item("schema", crate::table::exportable(&layout.schema).to_pyarrow(python)?)?;
    fields.set_item("version", catalog.version.0)?;
    fields.set_item("batches", catalog.batches)?;
    fields.set_item("rows", catalog.rows)?;
    fields.set_item("margin_rows", catalog.margin_rows)?;
    fields.set_item("cells", catalog.cells)?;
    fields.set_item("bytes", catalog.bytes)?;
    fields.set_item("retention_days", catalog.retention_days)?;
    fields.set_item("owner", &catalog.ownership.owner)?;
    let grants = catalog.ownership.grants.iter().map(|(user, grant)| (user, grant.name()));
    fields.set_item("shared_with", BTreeMap::from_iter(grants))?;
    Ok(fields)
}

/// The fields of a `skyweave.RunningQuery`.
fn running_fields(python: Python<'_>, query: Running) -> PyResult<Bound<'_, PyDict>> {
    let fields = PyDict::new(python);
    fields.set_item("id", query.id)?;
    fields.set_item("user", query.user.to_string())?;
    fields.set_item("question", query.question)?;
    fields.set_item("age_seconds", query.age.as_secs_f64())?;
    fields.set_item("progress", query.progress)?;
    fields.set_item("rows", query.rows)?;
    Ok(fields)
}
