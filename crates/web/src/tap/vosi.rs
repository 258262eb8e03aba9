//! What the service says of itself in VOSI's documents: what it can do, if it is up, and its tables.

use axum::extract::Path;
use axum::response::Response;
use skyweave_error::Error;
use skyweave_formats::votable::escape;

use super::job::{LONGEST_LIFE, LONGEST_RUN, USUAL_LIFE};
use super::tables::{self, Column, SCHEMAS, Table};
use super::tap_schema::KEYS;
use super::{element, xml};
use crate::parameters::LARGEST_MULTIPART_BYTES;
use crate::{BaseUrl, Caller, Refusal};

const NAMESPACES: &str = r#"xmlns:vosi="http://www.ivoa.net/xml/VOSITables/v1.0"
  xmlns:vs="http://www.ivoa.net/xml/VODataService/v1.1"
  xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance""#;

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
    let (tables, mut schemas) = (tables::all(&caller).await?, String::new());
    for (name, description) in SCHEMAS {
        schemas += &format!("<schema><name>{name}</name><description>{description}</description>");
        for table in tables.iter().filter(|table| table.schema == name) {
            schemas += &format!("\n<table>{}</table>", describe(table));
        }
        schemas += "</schema>\n";
    }
    Ok(xml(&format!("<vosi:tableset {NAMESPACES}>\n{schemas}</vosi:tableset>")))
}

pub(super) async fn table(caller: Caller, Path(name): Path<String>) -> Result<Response, Refusal> {
    let tables = tables::all(&caller).await?;
    let missing = || Error::NotFound(format!("there is no table {name:.200}; see /tap/tables"));
    let table = tables.iter().find(|table| table.name == name).ok_or_else(missing)?;
    Ok(xml(&format!("<vosi:table {NAMESPACES}>{}</vosi:table>", describe(table))))
}

fn describe(table: &Table) -> String {
    let mut parts = vec![
        element("name", Some(&table.name)),
        element("description", Some(&table.description)),
        element("nrows", table.rows.map(|rows| rows.to_string())),
    ];
    parts.extend(table.columns.iter().map(|column| describe_column(table, column)));
    parts.extend(KEYS.iter().filter(|key| key[0] == table.name).map(|[_, from, table, to]| {
        format!(
            "\n<foreignKey><targetTable>{table}</targetTable><fkColumn><fromColumn>{from}</fromColumn>\
             <targetColumn>{to}</targetColumn></fkColumn></foreignKey>"
        )
    }));
    parts.concat()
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
