//! Jobs as the Universal Worker Service 1.1 has them: a list, and for each a tree of small pages.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::Router;
use axum::extract::{FromRequestParts, Path};
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use humantime::Timestamp;
use serde::Deserialize;
use skyweave_error::{Error, Result, invalid};
use tokio::time::timeout;

use super::job::{Document, Job};
use super::{error_document, job_documents};
use crate::{BaseUrl, Caller, Parameters, Refusal};

/// Proxies commonly give up on a silent request after a minute.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

pub(super) fn routes() -> Router {
    Router::new()
        .route("/tap/async", get(list).post(create))
        .route("/tap/async/{id}", get(show).post(change).delete(destroy))
        .route("/tap/async/{id}/{*part}", get(show).post(change))
}

/// The page that a request is for.
struct Page {
    job: Arc<Job>,
    /// The rest of the path, which is empty for the job itself.
    part: String,
    list_url: String,
    url: String,
}

impl FromRequestParts<()> for Page {
    type Rejection = Refusal;

    async fn from_request_parts(request: &mut Parts, _: &()) -> Result<Self, Refusal> {
        #[derive(Deserialize)]
        struct Named {
            id: String,
            part: Option<String>,
        }
        let path = Path::<Named>::from_request_parts(request, &()).await;
        let Named { id, part } = path.map_err(|cause| invalid!("{cause}; check the address"))?.0;
        let caller = Caller::of(&request.extensions)?;
        let job = caller.site.jobs.find(&caller, &id)?;
        let list_url = list_url(&BaseUrl::from_request_parts(request, &()).await?);
        Ok(Self { job, part: part.unwrap_or_default(), url: format!("{list_url}/{id}"), list_url })
    }
}

fn list_url(BaseUrl(base): &BaseUrl) -> String {
    format!("{base}/tap/async")
}

async fn list(caller: Caller, base: BaseUrl, parameters: Parameters) -> Result<Response, Refusal> {
    // Strangers all count as one user, so only a job's address keeps it from the others.
    let mut jobs = if caller.is_anonymous() { Vec::new() } else { caller.site.jobs.of(&caller) };
    let (after, phases) = (time(&parameters, "AFTER")?, Vec::from_iter(parameters.all("PHASE")));
    jobs.retain(|job| after.is_none_or(|after| job.created > after));
    jobs.retain(|job| phases.is_empty() || phases.contains(&job.state.borrow().phase.name()));
    jobs.truncate(parameters.get("LAST")?.unwrap_or(usize::MAX));
    Ok(job_documents::list(&jobs, &list_url(&base)))
}

async fn create(
    caller: Caller,
    base: BaseUrl,
    parameters: Parameters,
) -> Result<Redirect, Refusal> {
    let jobs = caller.site.jobs.clone();
    let job = jobs.create(&caller, parameters.clone())?;
    control(&job, &parameters, caller).inspect_err(|_| jobs.destroy(&job))?;
    Ok(Redirect::to(&format!("{}/{}", list_url(&base), job.id)))
}

async fn change(page: Page, caller: Caller, parameters: Parameters) -> Result<Redirect, Refusal> {
    match &*page.part {
        "" if parameters.all("ACTION").any(|action| action == "DELETE") => {
            return Ok(destroy(page, caller).await);
        }
        "" | "parameters" => page.job.set_parameters(parameters.clone())?,
        "phase" | "executionduration" | "destruction" => {
            parameters.require::<String>(&page.part.to_uppercase())?;
        }
        _ => return Err(no_such_part().into()),
    }
    control(&page.job, &parameters, caller)?;
    Ok(Redirect::to(&page.url))
}

async fn destroy(page: Page, caller: Caller) -> Redirect {
    caller.site.jobs.destroy(&page.job);
    Redirect::to(&page.list_url)
}

/// Obeys those parameters that are about the job, and not its query.
fn control(job: &Arc<Job>, parameters: &Parameters, caller: Caller) -> Result<()> {
    if let Some(seconds) = parameters.get::<f64>("EXECUTIONDURATION")? {
        job.set_duration(seconds.ceil() as u64)?;
    }
    if let Some(destruction) = time(parameters, "DESTRUCTION")? {
        job.set_destruction(destruction);
    }
    match parameters.get::<String>("PHASE")?.map(|phase| phase.to_uppercase()).as_deref() {
        Some("RUN") => job.run(caller),
        Some("ABORT") => job.abort(),
        Some(other) => return Err(invalid!("PHASE cannot be {other:.80}; write RUN or ABORT")),
        None => {}
    }
    Ok(())
}

async fn show(caller: Caller, page: Page, parameters: Parameters) -> Result<Response, Refusal> {
    let Page { job, part, url, .. } = page;
    if let Some(seconds) = parameters.get::<i64>("WAIT")? {
        let longest = u64::try_from(seconds).map_or(LONGEST_WAIT, Duration::from_secs);
        let mut states = job.state.subscribe();
        let seen = parameters.get("PHASE")?.unwrap_or(states.borrow().phase.name().to_owned());
        let other = states.wait_for(|state| state.phase.is_final() || state.phase.name() != seen);
        let _ = timeout(longest.min(LONGEST_WAIT), other).await;
    }
    if part == "results/result" {
        let Document { content_type, bytes, sources } = job.result()?;
        caller.guarded.check_still_shown(&sources).await?;
        return Ok(([(CONTENT_TYPE, content_type)], bytes).into_response());
    }
    let state = job.state.borrow();
    Ok(match (&*part, &state.phase) {
        ("", _) => job_documents::job(&job, &state, &url),
        ("parameters", _) => job_documents::parameters(&state),
        ("results", _) => job_documents::results(&state, &url),
        ("phase", phase) => phase.name().into_response(),
        ("executionduration", _) => state.duration.as_secs().to_string().into_response(),
        ("destruction", _) => job_documents::written(state.destruction).into_response(),
        ("owner", _) => job.owner.to_string().into_response(),
        ("quote", _) => "".into_response(),
        ("error", phase) => error_document(phase.error().ok_or_else(no_such_part)?),
        _ => return Err(no_such_part().into()),
    })
}

fn no_such_part() -> Error {
    Error::NotFound("the job has no such part, or not in this phase; look at the job".into())
}

fn time(parameters: &Parameters, name: &str) -> Result<Option<SystemTime>> {
    // DALI allows a date alone, which means its midnight.
    let date = parameters.get::<String>(name)?;
    if let Some(midnight) =
        date.and_then(|date| format!("{date}T00:00:00").parse::<Timestamp>().ok())
    {
        return Ok(Some(midnight.into()));
    }
    Ok(parameters.get::<Timestamp>(name)?.map(SystemTime::from))
}
