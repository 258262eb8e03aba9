//! `skyweave serve`: a gateway's two ports, in front of an embedded store.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde_json::json;
use skyweave_client::TilingPolicy;
use skyweave_embedded::{open_embedded_with, require_embedded};
use skyweave_error::{Error, Result};
use skyweave_security::{GatewaySecrets, Right, check_exposure, create_secrets};
use skyweave_store::Access;
use skyweave_web::{Readers, serve_web};
use skyweave_wire::{listen, serve_gateway};

use super::{LevelFilter, on_divided_threads, prepare_process};
use crate::arguments::LimitOptions;
use crate::terminal;

const EXAMPLES: &str = "\
Examples:
  skyweave serve --store sky --anonymous-read
  skyweave serve --store sky --secrets /etc/skyweave --tls --http 0.0.0.0:7180";

/// The name in the token that is printed.
const OWNER: &str = "owner";

/// Serve an embedded store: the console, TAP, cone search, xMatch and Flight SQL
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Serve {
    /// The folder of the store. Other processes may go on using it
    #[arg(long, value_name = "DIR", env = "SKYWEAVE_STORE", hide_env_values = true)]
    store: PathBuf,
    /// Where to serve HTTP. Anywhere but loopback needs --tls, and port 0 is any that is free
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7180")]
    http: SocketAddr,
    /// Where to listen for Skyweave's own clients and for Flight SQL, likewise
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    // This serves clients that cannot send a token, a gain that was not measured. It is off because
    // anyone who reaches the port can then read the whole store. Turn it on if all of it is public.
    // See journal/0043-the-http-port.md.
    /// Answer HTTP requests that have no token
    #[arg(long)]
    anonymous_read: bool,
    /// The folder that `skyweave secrets` made [default: make one in the store, and print a token]
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
    // TLS keeps tokens and rows from others on the network. It is off because loopback has no such
    // others. Turn it on to listen anywhere else, where it is required. Its cost was not measured.
    // See journal/bugs/plain_url_leaks_the_token.md.
    /// Serve over TLS, on both ports
    #[arg(long, requires = "secrets")]
    tls: bool,
    /// Print the addresses as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    limits: LimitOptions,
}

/// Makes the folder of `secrets` in `store` whole or not at all, for a later start trusts what it finds.
fn create_whole_secrets(store: &Path, secrets: &Path) -> Result<()> {
    let draft = tempfile::TempDir::with_prefix_in(".secrets-", store);
    let draft = draft.map_err(|cause| Error::writing(secrets, &cause))?;
    create_secrets(draft.path(), &[])?;
    Access::like(store)
        .give_folder(draft.path())
        .map_err(|cause| Error::writing(secrets, &cause))?;
    match std::fs::rename(&draft, secrets) {
        // Another server of this store may have been quicker.
        Err(cause) if !secrets.exists() => Err(Error::writing(secrets, &cause)),
        _ => Ok(()),
    }
}

impl Serve {
    pub(crate) fn run(self) -> Result<()> {
        check_exposure(self.listen, self.tls)?;
        check_exposure(self.http, self.tls)?;
        require_embedded(&self.store)?;
        let own = self.store.join("secrets");
        if self.secrets.is_none() && !own.exists() {
            create_whole_secrets(&self.store, &own)?;
        }
        let secrets = GatewaySecrets::load(self.secrets.as_ref().unwrap_or(&own))?;
        prepare_process(LevelFilter::WARN)?;
        on_divided_threads(self.serve(secrets))
    }

    async fn serve(&self, secrets: GatewaySecrets) -> Result<()> {
        let (gateway, _lock) =
            open_embedded_with(&self.store, TilingPolicy::default(), self.limits.limits()).await?;
        let (calls, pages) = (listen(self.listen).await?, listen(self.http).await?);
        let (tokens, tls) = (super::tokens_of(&secrets, &gateway), self.tls);
        let token = self.secrets.is_none().then(|| tokens.issue(OWNER, &[Right::Admin]));
        let [url, http] = [&calls, &pages].map(|port| port.local_addr().map_err(Error::internal));
        self.announce(url?, http?, token.transpose()?)?;
        let readers = Readers { tokens: tokens.clone(), may_be_anonymous: self.anonymous_read };
        tokio::spawn(gateway.clone().report_waits());
        tokio::spawn(gateway.clone().keep_within_budget());
        let tls_config = tls.then(|| secrets.server_tls()).transpose()?;
        let served = tokio::try_join!(
            serve_gateway(calls, gateway.clone(), tokens, tls_config.clone()),
            serve_web(pages, gateway, readers, tls_config),
        );
        served.map(drop)
    }

    fn announce(&self, calls: SocketAddr, pages: SocketAddr, token: Option<String>) -> Result<()> {
        let (grpc, http) = if self.tls { ("grpc+tls", "https") } else { ("grpc", "http") };
        let (url, http) = (format!("{grpc}://{calls}"), format!("{http}://{pages}"));
        if self.json {
            return terminal::print(json!({ "url": url, "http": http, "token": token }));
        }
        let token = token.map(|token| format!("\ntoken        {token}")).unwrap_or_default();
        terminal::print(format_args!(
            "console      {http}/\n\
             TAP          {http}/tap\n\
             cone search  {http}/scs/CATALOG\n\
             xMatch       {http}/xmatch/api/v1/sync\n\
             Flight       {url}{token}"
        ))
    }
}
