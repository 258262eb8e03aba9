//! A statement's way from its text, through a handle and a ticket, to its rows.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow_flight::sql::{ActionCreatePreparedStatementResult, Command};
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Digest, Origin, Version};
use skyweave_protocol::{Prepared, Run, Service};
use skyweave_query::{Question, Statement};
use tonic::Status;

use super::caller::Caller;
use super::placeholders::Template;
use super::rows::{Table, describe};
use super::status::{malformed, status, unsupported};

/// A prepared statement. It has no version, so that each execution sees all that came before it.
#[derive(Serialize, Deserialize)]
struct Handle {
    text: String,
    /// The text with the parameters that were last bound, if any were.
    bound: Option<String>,
}

/// One execution, which gives the same rows wherever and however often it is read.
#[derive(Serialize, Deserialize)]
struct Pinned {
    text: String,
    version: Version,
    origin: Option<Origin>,
    digest: Option<Digest>,
}

pub(super) async fn prepare(
    gateway: &Arc<dyn Service>,
    text: String,
    caller: &Caller,
) -> Result<ActionCreatePreparedStatementResult> {
    let template = Template::new(&text)?;
    let count = template.parameters();
    let columns = match check(gateway, template.fill(&vec!["NULL".into(); count])?, caller).await {
        Ok(prepared) if template.has_fixed_columns()? => describe(&prepared.schema)?,
        // JDBC would take a statement that declares no columns for an update.
        Ok(Prepared { schema, .. }) => untyped(schema.fields().iter().map(|it| it.name().clone()))?,
        // Nulls only stand in for the parameters, and may be what is wrong.
        Err(Error::InvalidInput(_)) if count > 0 => Bytes::new(),
        Err(error) => return Err(error),
    };
    Ok(ActionCreatePreparedStatementResult {
        dataset_schema: columns,
        parameter_schema: untyped((1..=count).map(|number| format!("${number}")))?,
        prepared_statement_handle: encode(&Handle { text, bound: None })?,
    })
}

/// The null type is how Flight SQL says that a type is not known.
fn untyped(names: impl Iterator<Item = String>) -> Result<Bytes> {
    describe(&Schema::new(Vec::from_iter(names.map(|name| Field::new(name, DataType::Null, true)))))
}

/// The handle of the same statement with these parameters.
pub(super) fn bind(handle: &[u8], literals: Vec<String>) -> Result<Bytes> {
    let Handle { text, .. } = decode(handle)?;
    encode(&Handle { bound: Some(Template::new(&text)?.fill(&literals)?), text })
}

/// The SQL that `command` asks to run, if it is that kind of command.
pub(super) fn text_of(command: &Command) -> Result<Option<String>, Status> {
    let text = match command {
        Command::CommandStatementQuery(query) if query.transaction_id.is_some() => {
            return Err(unsupported());
        }
        Command::CommandStatementQuery(query) => query.query.clone(),
        Command::CommandPreparedStatementQuery(query) => {
            let Handle { text, bound } =
                decode(&query.prepared_statement_handle).map_err(status)?;
            bound.unwrap_or(text)
        }
        _ => return Ok(None),
    };
    Template::new(&text).and_then(|unbound| unbound.fill(&[])).map(Some).map_err(status)
}

/// The columns of the answer at the latest version, and the ticket for its rows.
pub(super) async fn pin(
    gateway: &Arc<dyn Service>,
    text: String,
    caller: &Caller,
) -> Result<(SchemaRef, Bytes)> {
    let Prepared { schema, version, origin, digest, .. } =
        check(gateway, text.clone(), caller).await?;
    Ok((schema, encode(&Pinned { text, version, origin, digest })?))
}

pub(super) async fn run(
    gateway: &Arc<dyn Service>,
    ticket: &[u8],
    caller: &Caller,
) -> Result<Table> {
    let Pinned { text, version, origin, digest } = decode(ticket)?;
    let question = Question::from(Statement::new(text)).pinned(version);
    let schema = gateway.clone().prepare(caller.run(question.clone()), Vec::new()).await?.schema;
    let replies =
        gateway.clone().run(Run { origin, digest, ..caller.run(question) }, Vec::new()).await?;
    let batches = replies.map_ok(|reply| stream::iter(reply.batches).map(Ok)).try_flatten();
    Ok((schema, batches.boxed()))
}

async fn check(gateway: &Arc<dyn Service>, text: String, caller: &Caller) -> Result<Prepared> {
    gateway.clone().prepare(caller.run(Statement::new(text)), Vec::new()).await
}

fn encode(value: &impl Serialize) -> Result<Bytes> {
    skyweave_encoding::to_bytes(value).map(Bytes::from).map_err(Error::internal)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    skyweave_encoding::from_bytes(bytes).map_err(malformed)
}
