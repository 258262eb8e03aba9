//! What a driver asks about the server and its tables. Each of our catalogs is one of its tables.

use arrow::array::RecordBatch;
use arrow_flight::error::Result as FlightResult;
use arrow_flight::sql::metadata::{SqlInfoData, SqlInfoDataBuilder};
use arrow_flight::sql::{Command, SqlInfo, SqlSupportedTransaction};
use futures::FutureExt;
use futures::stream::{self, StreamExt};
use prost::Message;
use skyweave_error::{Error, invalid};
use skyweave_protocol::CatalogSummary;
use tokio::task::yield_now;
use tonic::Status;

use super::rows::Table;
use super::status::{malformed, status, unsupported};

/// SQL has two levels of names above a table. We have neither, which Flight SQL writes so.
const DATABASE: &str = "";
const SCHEMA: &str = "";

const TABLE_TYPE: &str = "TABLE";

/// For all the patterns and lists of one question. A table's name has at most 128 bytes. A pattern is
/// compiled for each table, which takes hundreds of times its length in memory.
const MOST_ASKED_BYTES: usize = 1024;

/// The whole answer. Tables may come with all their columns, so they are listed one at a time.
pub(super) fn listing(command: Command, mut tables: Vec<CatalogSummary>) -> Result<Table, Status> {
    let without_tables = answer(command.clone(), &[])?;
    let schema = without_tables.schema();
    let Command::CommandGetTables(asked) = &command else {
        return Ok((schema, stream::iter([Ok(without_tables)]).boxed()));
    };
    // ADBC asks for one table's columns with its name as the pattern, and reads only the first rows.
    let wanted = asked.table_name_filter_pattern.as_deref().filter(|_| asked.include_schema);
    tables.sort_by_key(|table| wanted != Some(&*table.name));
    let describe = move |table| {
        let rows = answer(command.clone(), &[table]).map_err(Error::internal);
        // There may be thousands, and this thread serves other calls too.
        yield_now().map(|()| rows)
    };
    Ok((schema, stream::iter(tables).then(describe).boxed()))
}

pub(super) fn answer(command: Command, tables: &[CatalogSummary]) -> Result<RecordBatch, Status> {
    let asked_bytes = match &command {
        Command::CommandGetDbSchemas(asked) => asked.encoded_len(),
        Command::CommandGetTables(asked) => asked.encoded_len(),
        Command::CommandGetSqlInfo(asked) => asked.encoded_len(),
        _ => 0,
    };
    if asked_bytes > MOST_ASKED_BYTES {
        return Err(status(invalid!(
            "a question about the tables is over {MOST_ASKED_BYTES} bytes long; shorten its patterns"
        )));
    }
    let rows = match command {
        Command::CommandGetCatalogs(asked) => {
            let mut rows = asked.into_builder();
            rows.append(DATABASE);
            rows.build()
        }
        Command::CommandGetDbSchemas(asked) => {
            let mut rows = asked.into_builder();
            rows.append(DATABASE, SCHEMA);
            rows.build()
        }
        Command::CommandGetTableTypes(asked) => {
            let mut rows = asked.into_builder();
            rows.append(TABLE_TYPE);
            rows.build()
        }
        Command::CommandGetTables(asked) => {
            let mut rows = asked.into_builder();
            let add = |table: &CatalogSummary| {
                rows.append(DATABASE, SCHEMA, &table.name, TABLE_TYPE, &table.layout.schema)
            };
            tables.iter().try_for_each(add).and_then(|()| rows.build())
        }
        Command::CommandGetSqlInfo(asked) => server().and_then(|all| all.record_batch(asked.info)),
        _ => return Err(unsupported()),
    };
    rows.map_err(|cause| status(malformed(cause)))
}

fn server() -> FlightResult<SqlInfoData> {
    let mut facts = SqlInfoDataBuilder::new();
    facts.append(SqlInfo::FlightSqlServerName, "Skyweave");
    facts.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    facts.append(SqlInfo::FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
    facts.append(SqlInfo::FlightSqlServerReadOnly, true);
    facts.append(SqlInfo::FlightSqlServerSql, true);
    facts.append(SqlInfo::FlightSqlServerTransaction, SqlSupportedTransaction::None as i32);
    facts.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
    for lacking in [
        SqlInfo::FlightSqlServerSubstrait,
        SqlInfo::FlightSqlServerBulkIngestion,
        SqlInfo::SqlDdlCatalog,
        SqlInfo::SqlDdlSchema,
        SqlInfo::SqlDdlTable,
    ] {
        facts.append(lacking, false);
    }
    facts.build()
}
