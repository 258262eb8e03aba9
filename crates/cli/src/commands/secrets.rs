//! `skyweave secrets` and `skyweave token`: a cluster's certificates, and its clients' tokens.

use std::path::PathBuf;

use skyweave_error::Result;
use skyweave_security::{GatewaySecrets, Principal, Right, create_secrets};

use crate::terminal;

/// Make the certificates and keys of a new cluster
#[derive(clap::Args)]
pub(crate) struct Secrets {
    /// A new or empty folder for them
    dir: PathBuf,
    /// A name or address by which clients reach a gateway; may be repeated
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
}

impl Secrets {
    pub(crate) fn run(self) -> Result<()> {
        create_secrets(&self.dir, &self.hosts)?;
        terminal::note(format_args!(
            "made {}; copy node/, gateway/ and ledger/ to the machines of those roles, and \
             authority.pem to clients",
            self.dir.display()
        ));
        Ok(())
    }
}

/// Print a token for a user of a cluster
#[derive(clap::Args)]
pub(crate) struct Token {
    /// The folder that `skyweave secrets` made, or a gateway's part of it
    #[arg(long, value_name = "DIR")]
    secrets: PathBuf,
    /// Who it is for, as the logs will show
    #[arg(long, value_name = "NAME")]
    user: String,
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

impl Token {
    pub(crate) fn run(self) -> Result<()> {
        let tokens = GatewaySecrets::load(&self.secrets)?.tokens();
        let catalogs = self.catalogs.iter().map(|name| name.trim().to_owned()).collect();
        let holder = Principal { catalogs, ..Principal::new(&self.user, &self.rights) };
        terminal::print(tokens.issue_to(&holder, self.expires_in.map(Into::into))?)
    }
}
