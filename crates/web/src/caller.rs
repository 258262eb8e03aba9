//! Who is calling, and asking the gateway in their name.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::header::{SERVER, WWW_AUTHENTICATE, X_CONTENT_TYPE_OPTIONS};
use axum::http::request::Parts;
use axum::http::{Extensions, HeaderMap, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{AppendHeaders, IntoResponse, Response};
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_gateway::{Gateway, Guarded};
use skyweave_ledger::{Layout, Sources};
use skyweave_protocol::{Prepared, Rows, Run, Service, User, Want};
use skyweave_query::Question;
use skyweave_security::{Place, Principal, Right, token_in};
use tracing::Instrument;

use crate::origin::{has_fixed_host, header, refuse_other_sites};
use crate::{Answer, Refusal, Site, metrics, upload};

/// No token can have this name, for it has a space.
const ANONYMOUS: &str = "(no token)";

/// All the pages are under this and a token too, for clients that can be given only an address.
const TOKEN_PATH: &str = "/token/";

/// The sender of a request that was admitted, and so may read, unless it is for the metrics.
#[derive(Clone)]
pub(crate) struct Caller {
    /// Whose share of the gateway their work takes.
    pub(crate) user: User,
    /// What came before the path of the page.
    pub(crate) root: String,
    pub(crate) site: Arc<Site>,
    /// The gateway, as this caller may use it.
    pub(crate) guarded: Arc<Guarded>,
}

impl Caller {
    pub(crate) fn gateway(&self) -> Arc<dyn Service> {
        self.guarded.clone()
    }

    /// A run in this user's name: it takes their share, and they can list it and cancel it.
    pub(crate) fn run(&self, question: impl Into<Question>, want: Want) -> Run {
        Run { user: self.user.clone(), ..Run::new(question, want) }
    }

    /// Asks a question of the latest version, unless it names another.
    pub(crate) async fn ask(
        &self,
        question: impl Into<Question>,
        uploads: Vec<Rows>,
    ) -> Result<Answer> {
        self.answer(self.run(question, Want::Rows), uploads).await
    }

    /// The same, for a [run](Self::run) that has other options.
    pub(crate) async fn answer(&self, run: Run, uploads: Vec<Rows>) -> Result<Answer> {
        Ok(self.answer_with_sources(run, uploads).await?.0)
    }

    /// The same, with the tables that it reads.
    pub(crate) async fn answer_with_sources(
        &self,
        run: Run,
        uploads: Vec<Rows>,
    ) -> Result<(Answer, Sources)> {
        let headings = uploads.iter().map(|rows| rows.heading.clone()).collect();
        let Prepared { schema, version, sources, .. } =
            self.gateway().prepare(run.clone(), headings).await?;
        let replies =
            self.gateway().run(Run { question: run.question.pinned(version), ..run }, uploads);
        let batches = replies.await?.map_ok(|reply| stream::iter(reply.batches).map(Ok));
        Ok((Answer { schema, batches: batches.try_flatten().boxed() }, sources))
    }

    /// Opens a table that this user has sent.
    pub(crate) async fn upload(&self, name: &str, file: upload::File) -> Result<Answer> {
        upload::read(name, file, self.site.uploads.open(self.user.clone())).await
    }

    /// The columns of a catalog that has positions.
    pub(crate) async fn layout(&self, name: &str) -> Result<Arc<Layout>> {
        let catalogs = self.gateway().catalogs().await?;
        let catalog =
            catalogs.into_iter().find(|catalog| catalog.name == name).ok_or_else(|| {
                Error::NotFound(format!("there is no catalog '{name:.80}'; check its name"))
            })?;
        catalog.layout.check_has_positions(name).map(|()| catalog.layout)
    }

    pub(crate) fn is_anonymous(&self) -> bool {
        self.user == ANONYMOUS.into()
    }

    pub(crate) fn of(request: &Extensions) -> Result<Self> {
        request.get().cloned().ok_or_else(|| Error::internal("a request was not admitted"))
    }
}

impl<State: Sync> FromRequestParts<State> for Caller {
    type Rejection = Refusal;

    async fn from_request_parts(request: &mut Parts, _: &State) -> Result<Self, Refusal> {
        Ok(Self::of(&request.extensions)?)
    }
}

/// Lets a request through with its [`Caller`], before a byte of its body is read.
pub(crate) async fn admit(
    State((site, gateway)): State<(Arc<Site>, Arc<Gateway>)>,
    mut request: Request,
    page: Next,
) -> Result<Response, Refusal> {
    refuse_other_sites(request.method(), request.headers())?;
    let in_path = take_token(request.uri_mut());
    let root = in_path.as_ref().map(|token| format!("{TOKEN_PATH}{token}")).unwrap_or_default();
    let token = in_path.or_else(|| header(request.headers(), "authorization").and_then(token_in));
    let (token, tokens) = (token.as_deref(), &site.readers.tokens);
    let holder = match token {
        None if site.readers.may_be_anonymous => anonymous(&site, request.headers())?,
        None => return Ok(challenge("the token is missing; give it as the password of any user")),
        Some(_) => match tokens.identify(token) {
            Err(Error::Denied(reason)) => return Ok(challenge(&reason)),
            Ok(holder) if request.uri().path() == metrics::PATH && holder.has(Right::Monitor) => {
                holder
            }
            _ => tokens.check(token, Right::Read)?,
        },
    };
    if let Some(place) = request.extensions().get::<Place>().filter(|_| token.is_some()) {
        place.admit_user(&holder.user.as_str().into())?;
    }
    let (user, guarded) = (User::from(&*holder.account()), Guarded::new(gateway, holder));
    match guarded.check_token_again().await {
        Err(Error::Denied(reason)) => return Ok(challenge(&reason)),
        checked => checked?,
    }
    let span = tracing::info_span!("request", %user);
    request.extensions_mut().insert(Caller { user, root, site, guarded });
    let response = page.run(request).instrument(span).await;
    Ok(([(X_CONTENT_TYPE_OPTIONS, "nosniff"), (SERVER, "Skyweave")], response).into_response())
}

fn take_token(address: &mut Uri) -> Option<String> {
    let rest = address.path_and_query()?.as_str().strip_prefix(TOKEN_PATH)?;
    let (token, page) = rest.split_at(rest.find('/')?);
    let token = token.to_owned();
    *address = page.parse().ok()?;
    Some(token)
}

/// With TLS, the browser has checked the name against the certificate.
fn anonymous(site: &Site, headers: &HeaderMap) -> Result<Principal> {
    if site.is_encrypted || has_fixed_host(headers) {
        return Ok(Principal::new(ANONYMOUS, &[Right::Read]));
    }
    Err(Error::Denied("without a token or TLS, call this server localhost or 127.0.0.1".into()))
}

fn challenge(reason: &str) -> Response {
    let schemes = [r#"Basic realm="Skyweave""#, r#"Bearer realm="Skyweave""#];
    let schemes = AppendHeaders(schemes.map(|scheme| (WWW_AUTHENTICATE, scheme)));
    (StatusCode::UNAUTHORIZED, schemes, format!("{reason}\n")).into_response()
}
