//! `skyweave secrets` and `skyweave token`: a cluster's certificates, and its clients' tokens.

use std::path::PathBuf;

use skyweave_error::{Result, invalid};
use skyweave_security::{
    GatewaySecrets, Principal, Right, create_secrets, retire_secrets, rotate_secrets, token_id,
};

use crate::arguments::StoreOptions;
use crate::terminal;

const COPY: &str =
    "copy node/, gateway/ and ledger/ to the machines of those roles, and authority.pem to clients";

/// Make the certificates and keys of a new cluster, or replace those of a running one
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub(crate) struct Secrets {
    #[command(subcommand)]
    step: Option<Step>,
    /// A new or empty folder for them
    #[arg(required = true)]
    dir: Option<PathBuf>,
    /// A name or address by which clients reach a gateway; may be repeated
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Make new keys and certificates, which are trusted beside the old
    Rotate {
        /// The whole folder that `skyweave secrets` made
        dir: PathBuf,
        /// One more name or address by which clients reach a gateway; may be repeated
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
    },
    /// Stop trusting the keys, certificates and tokens from before the rotation
    Retire {
        /// The folder that was rotated
        dir: PathBuf,
    },
}

impl Secrets {
    pub(crate) fn run(self) -> Result<()> {
        let news = match (self.step, self.dir.unwrap_or_default()) {
            (None, dir) => {
                create_secrets(&dir, &self.hosts)?;
                format!("made {}; {COPY}", dir.display())
            }
            (Some(Step::Rotate { dir, hosts }), _) => {
                rotate_secrets(&dir, &hosts)?;
                format!("rotated {}; {COPY}, and then give every user a new token", dir.display())
            }
            (Some(Step::Retire { dir }), _) => {
                retire_secrets(&dir)?;
                format!("retired the old secrets of {}; {COPY}", dir.display())
            }
        };
        terminal::note(format_args!("{news}"));
        Ok(())
    }
}

/// Print a token for a user of a cluster, or revoke one
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub(crate) struct Token {
    #[command(subcommand)]
    action: Option<Action>,
    /// The folder that `skyweave secrets` made, or a gateway's part of it
    #[arg(long, value_name = "DIR", required = true)]
    secrets: Option<PathBuf>,
    /// Who it is for, as the logs will show
    #[arg(long, value_name = "NAME", required = true)]
    user: Option<String>,
    /// Any of read, ingest, curate, monitor and admin
    #[arg(long, value_name = "RIGHT,...", value_delimiter = ',', required = true)]
    rights: Vec<Right>,
    /// The only catalogs that it is good for. A last * stands for any ending, as in 'vera~*'
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    catalogs: Vec<String>,
    /// How long it is good for, such as 12h or 90d [default: for ever]
    #[arg(long, value_name = "TIME")]
    expires_in: Option<humantime::Duration>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Have every gateway refuse one token, for good. This takes the admin right
    Revoke {
        /// The id that was shown when the token was made, or the token itself
        id: String,
        #[command(flatten)]
        store: StoreOptions,
    },
}

impl Token {
    pub(crate) fn run(self) -> Result<()> {
        if let Some(Action::Revoke { id, store }) = &self.action {
            return revoke(id.trim(), store);
        }
        let tokens = GatewaySecrets::load(&self.secrets.unwrap_or_default())?.tokens();
        let catalogs = self.catalogs.iter().map(|name| name.trim().to_owned()).collect();
        let user = self.user.unwrap_or_default();
        let holder = Principal { catalogs, ..Principal::new(&user, &self.rights) };
        let token = tokens.issue_to(&holder, self.expires_in.map(Into::into))?;
        token_id(&token).inspect(|id| terminal::note(format_args!("its id is {id}")));
        terminal::print(token)
    }
}

fn revoke(named: &str, store: &StoreOptions) -> Result<()> {
    let id = token_id(named).map_or_else(|| named.parse(), Ok)?;
    // A server learns of what another process has written to its store only when it next reads that.
    if store.cluster().is_none() {
        return Err(invalid!("a token is revoked through its server; give that one's --url"));
    }
    let (sky, call) = (store.open()?, store.watch().call());
    match token_id(named) {
        Some(_) => sky.revoke_whole((id, named), call)?,
        None => sky.revoke(id, call)?,
    };
    terminal::note(format_args!("revoked the token {id}"));
    Ok(())
}
