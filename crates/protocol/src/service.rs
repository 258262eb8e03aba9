//! What a client asks of a gateway.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use futures::future::{TryFutureExt, try_join_all};
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use skyweave_batch::ColumnNames;
use skyweave_error::{Result, invalid};
use skyweave_ledger::{
    Author, CallOutcome, Change, Digest, Layout, Look, Mark, MatchList, Origin, Ownership, Part,
    Position, Principal, Sources, Space, Time, Version, schema_bytes,
};
use skyweave_query::Question;
use skyweave_sky::{EVERY_KEY, Key};
use skyweave_store::SegmentId;

use crate::{
    Acknowledgement, Chart, Era, Handover, Health, Hints, Metrics, Moment, Outline, Page, Ping,
    Poll, Receipt, Recipient, Remainder, Route, Running, Shipment, User,
};

/// A batch with more rows than this is a bulk load, for which throughput matters and waits do not.
pub const MOST_ROWS_OF_A_VISIT: u64 = 1_000_000;

/// How many batches of each priority a gateway works on at once.
pub const MOST_BATCHES: usize = 256;

/// A gateway as its ports have it. They can ask it nothing except in somebody's name.
pub trait Entrance: Send + Sync {
    /// The gateway, which does and shows only what the holder of this token may ask for.
    fn enter(self: Arc<Self>, who: Principal) -> Arc<dyn Service>;
}

/// How many keys one call may ask about.
pub const MOST_KEYS_AT_ONCE: usize = 1024;

/// A gateway, near or far.
#[async_trait]
pub trait Service: Ping {
    /// Stores a batch atomically, durably and once for its key, and matches it.
    async fn ingest(self: Arc<Self>, ingest: Ingest, rows: Rows) -> Result<Acknowledgement>;

    /// What it takes to send the visits of `catalog` straight to the nodes, if that is allowed.
    async fn chart(self: Arc<Self>, catalog: String) -> Result<Option<Chart>>;

    /// Where each part of such a visit is to go. This changes nothing.
    async fn route(self: Arc<Self>, outline: Outline) -> Result<Route>;

    /// Commits a visit that has gone there, once for its key, as [`Service::ingest`] would.
    async fn hand_over(self: Arc<Self>, handover: Handover) -> Result<Remainder>;

    /// The receipt of the batch that has `key`, if it has been committed so far. It has no pairs:
    /// [`Receipt::query`] reads those.
    async fn receipt(self: Arc<Self>, catalog: String, key: String) -> Result<Option<Receipt>>;

    /// For each of `keys`, whether it has no receipt so far.
    async fn are_unused(self: Arc<Self>, catalog: String, keys: Vec<String>) -> Result<Vec<bool>> {
        if keys.len() > MOST_KEYS_AT_ONCE {
            return Err(invalid!(
                "a call asks about over {MOST_KEYS_AT_ONCE} keys; ask about fewer"
            ));
        }
        let receipts = keys.into_iter().map(|key| self.clone().receipt(catalog.clone(), key));
        try_join_all(receipts.map(|receipt| receipt.map_ok(|found| found.is_none()))).await
    }

    /// A page of a catalog's batches and retractions. It is `NotFound` once all have been given
    /// of a catalog that has been dropped.
    async fn history(self: Arc<Self>, poll: Poll) -> Result<Page>;

    /// The last version that had been made by `time`. It is `NotFound` if that has expired.
    async fn version_at(self: Arc<Self>, time: Time) -> Result<Version>;

    /// What a sender may know of `catalog`, with up to so many keys, if the latest version has it.
    async fn recipient(
        self: Arc<Self>,
        catalog: String,
        most_keys: u16,
    ) -> Result<Option<Recipient>>;

    /// Every catalog, at the latest version.
    async fn catalogs(self: Arc<Self>) -> Result<Vec<CatalogSummary>>;

    /// How full the private space of `user` is, or else the caller's own.
    async fn space(self: Arc<Self>, user: Option<String>) -> Result<Space> {
        Err(invalid!("there is no private space for {user:?} here; ask a gateway"))
    }

    /// The latest version, as an attempt must name it.
    async fn now(self: Arc<Self>) -> Result<Moment>;

    /// The latest version.
    async fn version(self: Arc<Self>) -> Result<Version> {
        Ok(self.now().await?.version)
    }

    /// The latest version, or the error that making `change` there would give. This changes nothing.
    async fn rehearse(self: Arc<Self>, change: Change) -> Result<Moment>;

    /// Whether `token` is known to be none of this cluster's. Only a gateway's port has the keys to tell.
    async fn is_foreign(self: Arc<Self>, _token: String) -> Result<bool> {
        Ok(false)
    }

    /// Changes what there was `as_of` then, and gives the first version that shows it.
    async fn change(self: Arc<Self>, change: Change, as_of: Moment) -> Result<Version> {
        self.change_in_call(change, as_of, None).await
    }

    /// The same, as one of the attempts of the `call` that has this random number.
    async fn change_in_call(
        self: Arc<Self>,
        change: Change,
        as_of: Moment,
        call: Option<u64>,
    ) -> Result<Version>;

    /// Voids every further attempt of a `call` that was made `as_of` then, and says what the earlier
    /// ones did. A call that makes no version, such as a drain, leaves no record.
    ///
    /// If the call is older than the record, the key of the `batch` that it brought may still tell.
    async fn settle(
        self: Arc<Self>,
        call: u64,
        as_of: Moment,
        batch: Option<Ingest>,
    ) -> Result<CallOutcome>;

    /// Pins the latest version and ships those of its segments that are `wanted`, which the caller
    /// may choose once it has seen the contents. They are kept for as long as the shipment lasts.
    async fn back_up(
        self: Arc<Self>,
        wanted: BoxStream<'static, Result<SegmentId>>,
    ) -> Result<Shipment>;

    /// Whether this store's log has had the entry that a [`Shipment::mark`] names.
    /// It is `NotFound` if damage has lost that knowledge.
    async fn has_had(self: Arc<Self>, mark: Mark) -> Result<bool>;

    /// Makes a whole shipment visible at once, where there is no version yet, and gives its version.
    /// If that very version was restored here before, nothing changes.
    async fn restore(self: Arc<Self>, shipment: Shipment) -> Result<Version>;

    /// The position of the ledger's latest entry. Unlike a version, a cluster has one before it has nodes.
    async fn position(self: Arc<Self>) -> Result<Position>;

    /// Begins to empty `node`, unless it has been put in service `since` that position.
    async fn drain(self: Arc<Self>, node: String, since: Position) -> Result<Version>;

    /// Puts the running node at `address` in service, unless it has been drained `since`, and gives its name.
    async fn join(self: Arc<Self>, address: String, since: Option<Position>) -> Result<String>;

    /// Which nodes answer, and whether every segment is safe. It fails until batches can be taken.
    async fn health(self: Arc<Self>) -> Result<Health>;

    /// Which build each server runs. If this `finishes` an upgrade, the ledger is given the newest
    /// one's level, unless another is too old for that.
    async fn upgrade(self: Arc<Self>, finishes: bool) -> Result<crate::Upgrade>;

    /// The gateway's own metrics and, if asked, those of every node that answers.
    async fn metrics(self: Arc<Self>, with_nodes: bool) -> Result<Vec<Metrics>>;

    /// Checks the question of `run` and pins its version, without reading a row. Planning is work
    /// too, so this needs a place in the user's share, just as the run itself will.
    async fn prepare(self: Arc<Self>, run: Run, uploads: Vec<Heading>) -> Result<Prepared>;

    /// Answers a query. The answer is complete if, and only if, the stream ends without an error.
    async fn run(
        self: Arc<Self>,
        run: Run,
        uploads: Vec<Rows>,
    ) -> Result<BoxStream<'static, Result<Reply>>>;

    /// This gateway's queries: those of `whose`, or everybody's. Its port takes that from the token.
    async fn running(self: Arc<Self>, whose: Option<User>) -> Result<Vec<Running>>;

    /// Ends one of the queries that [`Service::running`] lists, and says whether it was there.
    async fn cancel(self: Arc<Self>, id: String, whose: Option<User>) -> Result<bool>;

    /// Hears that the client of the run with this [`Run::id`] is reading rows that it has been sent.
    async fn note_reading(self: Arc<Self>, id: u64, whose: Option<User>) -> Result<()>;
}

/// A table's columns, and which of them hold ids and positions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heading {
    /// The columns.
    #[serde(with = "crate::plain_schema")]
    pub schema: SchemaRef,
    /// Their roles.
    pub names: ColumnNames,
}

/// A table on its way in.
pub struct Rows {
    /// Its columns.
    pub heading: Heading,
    /// Its rows. It is whole if, and only if, this ends without an error.
    pub batches: BoxStream<'static, Result<RecordBatch>>,
}

/// Where a batch goes, and what it is matched with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ingest {
    /// The catalog, which its first batch creates.
    pub catalog: String,
    /// The batch's name. Sending it again with the same rows adds nothing.
    pub key: String,
    /// The tables that its receipt is to have.
    #[serde(deserialize_with = "skyweave_ledger::lists::bounded_matches")]
    pub matches: MatchList,
    /// Set if these rows are only one part of the batch, which is visible once all parts are in.
    pub part: Option<Part>,
    /// Any version that the sender knows of. If the catalog was dropped since, this is refused.
    pub as_of: Version,
    /// The era in which `as_of` was heard of.
    pub era: Option<Era>,
    /// How long its sender has been at it already. This is only ever shown.
    pub waited: Duration,
    /// The rows are only to be compared with those that have the key. If none has it, that is a
    /// `Conflict` too, and they are not stored.
    pub must_repeat: bool,
    /// The key was made from the rows. It is a `Conflict` if the catalog had those rows by `as_of`,
    /// under this key or any other, and has not retracted them.
    pub must_be_new: bool,
    /// It is a `Conflict` too if a batch that came after this look may have some of the rows.
    pub look: Option<Arc<Look>>,
    /// Whether the batch may add columns to the catalog, leave some out, or widen their types.
    pub may_evolve: bool,
    /// Whether the types of its columns were only guessed from their values, as those of CSV are.
    pub has_guessed_types: bool,
    /// The keys of the batches to retract, in the version that first shows this one.
    pub replaces: Vec<String>,
    /// If set, each row joins an object within this radius, or else founds one.
    pub associate: Option<skyweave_sky::Radius>,
    /// Who sends it. A gateway takes this from the token.
    #[serde(skip)]
    pub author: Option<Author>,
    /// A random number that all the attempts of one call share.
    pub call: Option<u64>,
    /// What decides when it is let in.
    #[serde(default)]
    pub hints: Hints,
    /// Which earlier rows go in the version that first shows this batch.
    #[serde(default)]
    pub withdraws: Withdraws,
    /// What it asks of its association besides the radius.
    #[serde(default)]
    pub object_options: Option<Arc<skyweave_ledger::ObjectOptions>>,
    /// Its `look` found none of its rows, and it is a `Conflict` if the catalog has ever had any.
    /// A gateway of release 0.6 heeds only the look.
    #[serde(default)]
    pub wants_only_new: bool,
}

/// Which of a catalog's rows a batch takes out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Withdraws {
    /// None.
    #[default]
    Nothing,
    /// Those that have any of its own ids. It is then an upsert.
    SameIds,
    /// Those with the ids that are its table's only column. It brings no rows.
    Listed,
    /// Those of the objects in its table's first column, which are merged into those in its second.
    Duplicates,
}

impl Ingest {
    /// How its rows are to get their objects, if they are.
    pub fn association(&self) -> Option<skyweave_ledger::Association> {
        let options = self.object_options.clone();
        self.associate.map(|radius| skyweave_ledger::Association { radius, options })
    }

    /// A whole batch that is matched with nothing, from a sender who knows of no version yet.
    pub fn new(catalog: impl Into<String>, key: impl Into<String>) -> Self {
        let (catalog, key) = (catalog.into(), key.into());
        let (matches, part, as_of, era, waited, must_repeat, must_be_new) = Default::default();
        let (may_evolve, has_guessed_types, replaces) = Default::default();
        Self {
            catalog,
            key,
            matches,
            part,
            as_of,
            era,
            waited,
            must_repeat,
            must_be_new,
            look: None,
            may_evolve,
            associate: None,
            has_guessed_types,
            replaces,
            author: None,
            call: None,
            hints: Hints::default(),
            withdraws: Withdraws::Nothing,
            object_options: None,
            wants_only_new: false,
        }
    }
}

/// What a catalog holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogSummary {
    /// Its name.
    pub name: String,
    /// Its columns and margin.
    pub layout: Arc<Layout>,
    /// The first version that has it.
    pub created: Version,
    /// The version of its newest batch.
    pub version: Version,
    /// How many batches it has, besides those that were retracted.
    pub batches: u64,
    /// How many rows it has.
    pub rows: u64,
    /// How many more are copies in margins.
    pub margin_rows: u64,
    /// How many cells it has segments for.
    pub cells: u64,
    /// How many bytes it counts for in a quota.
    pub bytes: u64,
    /// Whose it is, and who else may use it.
    pub ownership: Arc<Ownership>,
    /// For how many days it keeps its batches, unless that is for ever.
    #[serde(default)]
    pub retention_days: Option<f64>,
}

/// A query that is known to make sense.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepared {
    /// The snapshot to run it at.
    pub version: Version,
    /// The columns of its answer.
    #[serde(with = "schema_bytes")]
    pub schema: SchemaRef,
    /// The only columns of each upload that need be sent.
    pub upload_columns: Vec<Vec<String>>,
    /// If the answer may be large, keys in order at which it can be cut into runs of like size.
    pub cuts: Vec<Key>,
    /// The snapshot again, with the store or cluster that has it.
    pub origin: Option<Origin>,
    /// What the catalogs held in that snapshot.
    pub digest: Option<Digest>,
    /// Whether two runs could give different rows, both right, as those of a bare `LIMIT` can.
    pub may_vary: bool,
    /// Whether even the number of its rows does.
    pub count_may_vary: bool,
    /// A table that it reads and that not everyone may, if there is one.
    pub private_source: Option<String>,
    /// For each upload of a statement, the regions outside which its rows need not be sent, if it
    /// has such. They are of the position that its heading names.
    #[serde(default)]
    pub upload_regions: Vec<Option<Vec<skyweave_sky::Region>>>,
    /// The tables that it reads, if it was asked with a token.
    #[serde(default)]
    pub sources: Sources,
}

/// One run of a query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// What is asked.
    pub question: Question,
    /// What is wanted of it.
    pub want: Want,
    /// Left rows in these cells are left out: they are unanswerable, or another run has them.
    pub missing: Vec<Range<Key>>,
    /// Runs with the same id are stripes of one answer, and are cancelled together.
    pub id: Option<u64>,
    /// After this long, nobody is waiting for it any more, and the gateway ends it.
    pub time_left: Option<Duration>,
    /// If set, the rows are stored as a table instead of being sent.
    pub save: Option<Save>,
    /// The [key](Save::key) of this answer, if it may have been saved. A statement that has several right
    /// answers then gives the saved one.
    pub saved_key: Option<String>,
    /// The snapshot that it was prepared at. A gateway refuses it if its own version of that number
    /// is another.
    pub origin: Option<Origin>,
    /// What the catalogs held in that snapshot. It is checked with the `origin`.
    pub digest: Option<Digest>,
    /// Whether a match may read a side that is a saved result into the gateway, and cut it as an upload.
    /// That costs as much as the whole result, however small the region.
    pub may_cut_saved: bool,
    /// Whether it is a plain search by which a sender looks for its own rows. That is part of a write, so
    /// it takes the right to write and a batch's place, and waits for nothing that queries hold.
    pub is_for_a_batch: bool,
    /// If set, preparing it gives the cuts for about so many parts, however small its answer.
    pub partitions: Option<u16>,
    /// Further tables that preparing it is to search for a [private source](Prepared::private_source).
    #[serde(default)]
    pub made_from: Sources,
    /// Whose share of the cluster it uses. A gateway's port takes this from the token.
    #[serde(skip)]
    pub user: User,
    /// Whose token says which catalogs it may see. Without one, it sees them all.
    #[serde(skip)]
    pub principal: Option<Arc<Principal>>,
}

/// What to save an answer as.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Save {
    /// The table's name, which nothing else may have.
    pub name: String,
    /// Stands for the answer. Saving it again under the same name changes nothing.
    pub key: String,
    /// Any version that the caller knows of. If the name was dropped since, this is refused.
    pub as_of: Version,
    /// The era in which `as_of` was heard of.
    pub era: Option<Era>,
    /// A random number that all the attempts of one call share.
    pub call: Option<u64>,
}

impl Run {
    /// A run over the whole sky.
    pub fn new(question: impl Into<Question>, want: Want) -> Self {
        let (missing, id, time_left, save, origin, digest, user, principal) = Default::default();
        Self {
            may_cut_saved: false,
            partitions: None,
            made_from: Sources::new(),
            saved_key: None,
            is_for_a_batch: false,
            question: question.into(),
            want,
            missing,
            id,
            time_left,
            save,
            origin,
            digest,
            user,
            principal,
        }
    }

    /// Refuses `missing` ranges that no survey would have found, and saving less than everything.
    pub fn check(&self) -> Result<()> {
        if self.missing.len() > MOST_MISSING_RANGES {
            return Err(invalid!(
                "there are over {MOST_MISSING_RANGES} missing ranges; send those of a survey"
            ));
        }
        let ends = self.missing.iter().flat_map(|keys| [keys.start, keys.end]);
        if !ends.chain([EVERY_KEY.end]).is_sorted() {
            return Err(invalid!(
                "the missing ranges are out of order or off the sky; send those of a survey"
            ));
        }
        let is_search = matches!(&self.question, Question::Query(query)
            if query.join.is_none() && query.conditions.is_empty() && query.region.is_some());
        if self.is_for_a_batch && !(is_search && self.save.is_none()) {
            return Err(invalid!("only a search of a region can be part of a batch; ask a query"));
        }
        if self.save.is_some() && (self.want != Want::Rows || !self.missing.is_empty()) {
            return Err(invalid!(
                "only a whole answer can be saved, for a table would not say what it lacks; ask again without allow_partial"
            ));
        }
        Ok(())
    }
}

/// A survey of a million cells could find no more.
const MOST_MISSING_RANGES: usize = 500_000;

/// What is wanted of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    /// Its rows.
    Rows,
    /// Only how many they are.
    Count,
    /// Only the cells that depend on unreachable data.
    Survey,
}

/// The next part of an answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reply {
    /// More rows, if rows are wanted.
    #[serde(skip)]
    pub batches: Vec<RecordBatch>,
    /// How many more rows.
    pub rows: u64,
    /// For a survey, the cells that cannot be answered, in order.
    pub missing: Vec<Range<Key>>,
    /// About how much of the query is done, from 0 to 1.
    pub progress: f64,
    /// The first version that has the answer as a table, once it has been saved.
    pub saved: Option<Version>,
}
