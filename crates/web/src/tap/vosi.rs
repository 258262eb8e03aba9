//! What the service says of itself in VOSI's documents: what it can do, if it is up, and its tables.

use std::convert::Infallible;
use std::iter::once;

use axum::body::Body;
use axum::extract::Path;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::stream::{self, StreamExt};
use skyweave_error::Error;
use skyweave_formats::votable::escape;

use super::job::{LONGEST_LIFE, LONGEST_RUN, USUAL_LIFE};
use super::tables::{self, Column, SCHEMAS, Table};
use super::tap_schema::KEYS;
use super::{DECLARATION, element, xml};
use crate::encoders::XML;
use crate::parameters::LARGEST_MULTIPART_BYTES;
use crate::{BaseUrl, Caller, Refusal};

const NAMESPACES: &str = r#"xmlns:vosi="http://www.ivoa.net/xml/VOSITables/v1.0"
  xmlns:vs="http://www.ivoa.net/xml/VODataService/v1.1"
  xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance""#;

/// A part describes one column, usually in a few hundred bytes.
const PARTS_AT_ONCE: usize = 32;

pub(super) async fn capabilities(BaseUrl(base): BaseUrl) -> Response {
    xml(&format!(
        include_str!("capabilities.xml"),
        base = base,
        usual_life = USUAL_LIFE.as_secs(),
        longest_life = LONGEST_LIFE.as_secs(),
        longest_run = LONGEST_RUN.as_secs(),
        upload_bytes = LARGEST_MULTIPART_BYTES,
    ))
}

pub(super) async fn availability(caller: Caller) -> Response {
    let failure = caller.gateway().version().await.err().map(|error| error.to_string());
    xml(&format!(
        r#"<availability xmlns="http://www.ivoa.net/xml/VOSIAvailability/v1.0"><available>{}</available>{}</availability>"#,
        failure.is_none(),
        element("note", failure),
    ))
}

pub(super) async fn tables(caller: Caller) -> Result<Response, Refusal> {
    let tables = tables::all(&caller).await?;
    let schemas = SCHEMAS.map(|(name, description)| {
        let own = Vec::from_iter(tables.iter().filter(|table| table.schema == name).cloned());
        let own = own
            .into_iter()
            .flat_map(|table| within("\n<table>".into(), describe(table), "</table>"));
        let start = format!("<schema><name>{name}</name><description>{description}</description>");
        within(start, own, "</schema>\n")
    });
    let start = format!("<vosi:tableset {NAMESPACES}>\n");
    Ok(long_xml(within(start, schemas.into_iter().flatten(), "</vosi:tableset>")))
}

pub(super) async fn table(caller: Caller, Path(name): Path<String>) -> Result<Response, Refusal> {
    let tables = tables::all(&caller).await?;
    let missing = || Error::NotFound(format!("there is no table {name:.200}; see /tap/tables"));
    let table = tables.into_iter().find(|table| table.name == name).ok_or_else(missing)?;
    Ok(long_xml(within(format!("<vosi:table {NAMESPACES}>"), describe(table), "</vosi:table>")))
}

/// A document that is written only as fast as it is read.
fn long_xml(parts: impl Iterator<Item = String> + Send + 'static) -> Response {
    let parts = stream::iter(within(DECLARATION.into(), parts, "\n")).chunks(PARTS_AT_ONCE);
    let text = parts.then(async |parts| {
        tokio::task::yield_now().await;
        Ok::<_, Infallible>(parts.concat())
    });
    ([(CONTENT_TYPE, XML)], Body::from_stream(text)).into_response()
}

fn within<Parts: Iterator<Item = String>>(
    start: String,
    parts: Parts,
    end: &str,
) -> impl Iterator<Item = String> + use<Parts> {
    once(start).chain(parts).chain(once(end.to_owned()))
}

fn describe(table: Table) -> impl Iterator<Item = String> {
    let head = [
        element("name", Some(&table.name)),
        element("description", Some(&table.description)),
        element("nrows", table.rows.map(|rows| rows.to_string())),
    ];
    let keys = KEYS.iter().filter(|key| key[0] == table.name).map(|[_, from, table, to]| {
        format!(
            "\n<foreignKey><targetTable>{table}</targetTable><fkColumn><fromColumn>{from}</fromColumn>\
             <targetColumn>{to}</targetColumn></fkColumn></foreignKey>"
        )
    });
    let keys: String = keys.collect();
    let columns = table.columns().map(move |column| describe_column(&table, &column));
    within(head.concat(), columns, &keys)
}

fn describe_column(table: &Table, column: &Column) -> String {
    let Column { name, declaration, description, unit, ucd, utype, is_indexed } = column;
    let attribute = |name, value: &Option<String>| {
        value.as_ref().map(|value| format!(r#" {name}="{}""#, escape(value))).unwrap_or_default()
    };
    [
        format!("\n<column std=\"{}\">", table.is_standard()),
        element("name", Some(name)),
        element("description", description.as_ref()),
        element("unit", unit.as_ref()),
        element("ucd", ucd.as_ref()),
        element("utype", utype.as_ref()),
        r#"<dataType xsi:type="vs:VOTableType""#.into(),
        attribute("arraysize", &declaration.arraysize),
        attribute("extendedType", &declaration.xtype),
        format!(">{}</dataType>", declaration.datatype),
        element("flag", is_indexed.then_some("indexed")),
        "</column>".into(),
    ]
    .concat()
}
