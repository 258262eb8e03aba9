//! Jobs in the XML of the Universal Worker Service.

use std::sync::Arc;
use std::time::SystemTime;

use axum::response::Response;
use skyweave_formats::votable::escape;

use super::job::{Job, Phase, State};
use super::{element, xml};

const NAMESPACES: &str = r#"xmlns:uws="http://www.ivoa.net/xml/UWS/v1.0"
  xmlns:xlink="http://www.w3.org/1999/xlink"
  xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance""#;

pub(super) fn list(jobs: &[Arc<Job>], url: &str) -> Response {
    let reference = |job: &Arc<Job>| {
        let (id, state) = (&job.id, job.state.borrow());
        let parts = [
            element("uws:phase", Some(state.phase.name())),
            run_id(&state),
            element("uws:ownerId", Some(job.owner.to_string())),
            time("uws:creationTime", Some(job.created)),
        ];
        format!(
            "<uws:jobref id=\"{id}\" xlink:href=\"{url}/{id}\">{}</uws:jobref>\n",
            parts.concat()
        )
    };
    let references: String = jobs.iter().map(reference).collect();
    xml(&format!("<uws:jobs version=\"1.1\" {NAMESPACES}>\n{references}</uws:jobs>"))
}

pub(super) fn job(job: &Job, state: &State, url: &str) -> Response {
    let error = state.phase.error().map(|error| {
        let kind = if error.may_pass() { "transient" } else { "fatal" };
        let message = element("uws:message", Some(error.to_string()));
        format!("<uws:errorSummary type=\"{kind}\" hasDetail=\"true\">{message}</uws:errorSummary>")
    });
    let parts = [
        element("uws:jobId", Some(&job.id)),
        run_id(state),
        element("uws:ownerId", Some(job.owner.to_string())),
        element("uws:phase", Some(state.phase.name())),
        time("uws:quote", None),
        time("uws:creationTime", Some(job.created)),
        time("uws:startTime", state.started),
        time("uws:endTime", state.ended),
        element("uws:executionDuration", Some(state.duration.as_secs().to_string())),
        time("uws:destruction", Some(state.destruction)),
        format!("<uws:parameters>{}</uws:parameters>", each_parameter(state)),
        format!("<uws:results>{}</uws:results>", result(state, url)),
        error.unwrap_or_default(),
    ];
    xml(&format!("<uws:job version=\"1.1\" {NAMESPACES}>\n{}</uws:job>", parts.join("\n")))
}

pub(super) fn parameters(state: &State) -> Response {
    xml(&format!("<uws:parameters {NAMESPACES}>{}</uws:parameters>", each_parameter(state)))
}

pub(super) fn results(state: &State, url: &str) -> Response {
    xml(&format!("<uws:results {NAMESPACES}>{}</uws:results>", result(state, url)))
}

pub(super) fn written(time: SystemTime) -> String {
    humantime::format_rfc3339_millis(time).to_string()
}

fn each_parameter(state: &State) -> String {
    let parameter = |(name, value): (&str, &str)| {
        let (name, value) = (name.to_lowercase(), escape(value));
        format!("\n<uws:parameter id=\"{}\">{value}</uws:parameter>", escape(&name))
    };
    state.parameters.texts().map(parameter).collect()
}

fn result(state: &State, url: &str) -> String {
    let Phase::Completed(document) = &state.phase else { return String::new() };
    let kind = document.content_type;
    format!(r#"<uws:result id="result" xlink:href="{url}/results/result" mime-type="{kind}"/>"#)
}

/// DALI gives it 64 characters.
fn run_id(state: &State) -> String {
    element("uws:runId", state.parameters.all("RUNID").next().map(|id| format!("{id:.64}")))
}

fn time(name: &str, time: Option<SystemTime>) -> String {
    match time {
        Some(time) => element(name, Some(written(time))),
        None => format!("<{name} xsi:nil=\"true\"/>"),
    }
}
