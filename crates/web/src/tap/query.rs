//! What a request's parameters ask for.

use skyweave_error::{Result, invalid};
use skyweave_formats::votable::Serialization;
use skyweave_ledger::Sources;
use skyweave_protocol::{Heading, Rows, Want};
use skyweave_query::{Language, Statement};

use super::identifiers::is_plain;
use super::outputs::{FITS, Output, PARQUET};
use super::{tables, tap_schema};
use crate::encoders::Format;
use crate::upload::File;
use crate::{Answer, Caller, Parameters};

const MOST_UPLOADS: usize = 16;

/// A query that can be asked, and asked again.
pub(super) struct Query {
    adql: String,
    /// Each table's full name, and its file.
    uploads: Vec<(String, File)>,
    /// The tables behind those uploads that are the results of jobs.
    made_from: Sources,
    pub(super) format: Output,
    pub(super) most_rows: u64,
}

impl Query {
    pub(super) fn new(parameters: &Parameters, caller: &Caller) -> Result<Self> {
        if parameters.all("REQUEST").any(|request| !request.eq_ignore_ascii_case("doQuery")) {
            return Err(invalid!("REQUEST can only be doQuery; leave it out"));
        }
        let language: String = parameters.require("LANG")?;
        if !["ADQL", "ADQL-2.0", "ADQL-2.1"].contains(&&*language.to_uppercase()) {
            return Err(invalid!("LANG cannot be {language:.80}; write ADQL"));
        }
        let uploads = parameters.all("UPLOAD").flat_map(|list| list.split_terminator(';'));
        let uploads: Vec<_> = uploads.take(MOST_UPLOADS + 1).collect();
        if uploads.len() > MOST_UPLOADS {
            return Err(invalid!("there are over {MOST_UPLOADS} uploads; send fewer"));
        }
        let (adql, mut made_from) = (parameters.require("QUERY")?, Sources::new());
        let find = |pair| find_upload(pair, parameters, caller, &mut made_from);
        Ok(Self {
            adql,
            uploads: uploads.into_iter().map(find).collect::<Result<_>>()?,
            made_from,
            format: format(parameters)?,
            most_rows: parameters.get("MAXREC")?.unwrap_or(u64::MAX),
        })
    }

    pub(super) async fn ask(&self, caller: &Caller) -> Result<(Answer, Sources)> {
        let rows = |schema, batches| Rows {
            heading: Heading { schema, names: Default::default() },
            batches,
        };
        caller.guarded.check_still_shown(&self.made_from).await?;
        let mut tables = Vec::new();
        for (name, file) in &self.uploads {
            let table = caller.upload(name, file.clone()).await?;
            tables.push((name.clone(), rows(table.schema, table.batches)));
        }
        // The planner knows nothing of TAP_SCHEMA, which comes with the statement as uploads do.
        if self.adql.to_uppercase().contains(tap_schema::NAME) {
            for (name, table) in tap_schema::rows(tables::all(caller).await?) {
                tables.push((name, rows(table.schema, table.batches)));
            }
        }
        let (uploads, rows) = tables.into_iter().unzip();
        let statement = Statement::new(&self.adql);
        let statement = Statement { uploads, language: Language::Adql, ..statement };
        let (answer, sources) =
            caller.answer_with_sources(caller.run(statement, Want::Rows), rows).await?;
        Ok((answer, &sources | &self.made_from))
    }
}

fn format(parameters: &Parameters) -> Result<Output> {
    // Beside `FORMAT`, astroquery says `format=votable` of the table that it uploads.
    let mut parameters = parameters.clone();
    if parameters.texts().any(|(name, _)| name == "FORMAT") {
        parameters.forget("format", "votable");
    }
    let name = parameters.get::<String>("RESPONSEFORMAT")?.or(parameters.get("FORMAT")?);
    let name = name.unwrap_or_else(|| "votable".into()).to_lowercase().replace("; ", ";");
    let (name, serialization) = match name.split_once(";serialization=") {
        Some((name, "binary2")) => (name, Serialization::Binary2),
        Some((name, "tabledata")) => (name, Serialization::TableData),
        None if name == "votable/b2" => ("votable", Serialization::Binary2),
        _ => (&*name, Serialization::TableData),
    };
    match name.parse() {
        Ok(Format::VoTable) => Ok(Output::Text(Format::Tap(serialization))),
        Ok(other) => Ok(Output::Text(other)),
        Err(()) if matches!(name, "parquet" | PARQUET) => Ok(Output::Parquet),
        Err(()) if matches!(name, "fits" | FITS) => Ok(Output::Fits),
        Err(()) => {
            Err(invalid!("there is no format {name:.80}; ask for votable, csv, parquet or fits"))
        }
    }
}

/// Reads `name,param:part`, or `name,` and the address of a job's result, which is looked up here.
fn find_upload(
    pair: &str,
    parameters: &Parameters,
    caller: &Caller,
    made_from: &mut Sources,
) -> Result<(String, File)> {
    let Some((name, address)) = pair.trim().split_once(',').filter(|(name, _)| is_plain(name))
    else {
        return Err(invalid!(
            "UPLOAD cannot be {pair:.80}; write NAME,param:PART, with a name of letters, digits and _"
        ));
    };
    let job =
        address.strip_suffix("/results/result").and_then(|job| job.rsplit_once("/tap/async/"));
    let file = if let Some(part) = address.trim().strip_prefix("param:") {
        let missing = || invalid!("the request has no file called '{part:.80}'; attach the table");
        parameters.file(part)?.ok_or_else(missing)?.into()
    } else if let Some((_, id)) = job {
        let result = caller.site.jobs.find(caller, id)?.result()?;
        made_from.extend(result.sources.iter().cloned());
        let delimiter = match result.content_type.split(';').next().unwrap_or_default().parse() {
            Ok(Format::Separated(delimiter)) => Some(delimiter),
            Ok(Format::VoTable | Format::Tap(_)) => None,
            Ok(Format::Json) | Err(()) => {
                return Err(invalid!(
                    "a result in Parquet, FITS or JSON cannot be uploaded; run its job for a votable"
                ));
            }
        };
        File { bytes: result.bytes, delimiter }
    } else {
        return Err(invalid!(
            "this service fetches no address; send the table '{name:.80}' in the request, as param:PART"
        ));
    };
    Ok((format!("TAP_UPLOAD.{name}"), file))
}
