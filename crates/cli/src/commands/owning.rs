//! `skyweave share`, `unshare`, `transfer`, `rename` and `quota`: whose a table is, and who may use it.

use indicatif::HumanBytes;
use serde_json::json;
use skyweave_client::{EVERYONE, Grant, Space, split_name};
use skyweave_error::Result;

use super::change::Options;
use crate::arguments::StoreOptions;
use crate::terminal;

/// Let another user read one of your private tables, or write to a catalog of yours
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  skyweave share vera~candidates ada\n  skyweave share detections camera --write"
)]
pub(crate) struct Share {
    #[command(flatten)]
    sharing: Sharing,
    /// Let them append, change the columns, replace and retract as well
    #[arg(long)]
    write: bool,
}

/// Take back what was shared with a user, or with everyone
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave unshare vera~candidates ada")]
pub(crate) struct Unshare {
    #[command(flatten)]
    sharing: Sharing,
}

#[derive(clap::Args)]
struct Sharing {
    /// The catalog or saved result
    table: String,
    /// The user's name, as their token has it
    #[arg(required_unless_present = "everyone")]
    user: Option<String>,
    /// All users, in place of one
    #[arg(long, conflicts_with = "user")]
    everyone: bool,
    #[command(flatten)]
    options: Options,
}

/// Give a catalog an owner, or another one
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave transfer gaia archive")]
pub(crate) struct Transfer {
    /// The catalog or saved result
    table: String,
    /// Its new owner
    user: String,
    #[command(flatten)]
    options: Options,
}

/// Give a saved result another name. Older versions keep the old one
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave rename vera~try3 vera~candidates")]
pub(crate) struct Rename {
    /// The saved result
    name: String,
    /// Its new name
    new: String,
    #[command(flatten)]
    options: Options,
}

/// Show how full a private space is, or set its quota
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  skyweave quota\n  skyweave quota vera --set 20000")]
#[command(group = clap::ArgGroup::new("whose"))]
pub(crate) struct Quota {
    /// Whose space [default: your own]
    #[arg(group = "whose")]
    user: Option<String>,
    /// That of each user who has no quota of their own
    #[arg(long, group = "whose")]
    everyone: bool,
    /// Set the quota first, which takes the admin right
    #[arg(long, value_name = "MIB", requires = "whose")]
    set: Option<u32>,
    /// Print JSON, with sizes in bytes
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    store: StoreOptions,
}

impl Share {
    pub(crate) fn run(self) -> Result<()> {
        self.sharing.set(Some(if self.write { Grant::Write } else { Grant::Read }))
    }
}

impl Unshare {
    pub(crate) fn run(self) -> Result<()> {
        self.sharing.set(None)
    }
}

impl Sharing {
    fn set(&self, grant: Option<Grant>) -> Result<()> {
        let (Self { table, options, .. }, store) = (self, &self.options.store);
        let user = self.user.as_deref().unwrap_or(EVERYONE);
        let version = store.open()?.share(table, user, grant, store.watch().call())?;
        let news = match (grant, split_name(table).0) {
            (Some(Grant::Write), _) => format!("'{table}' is shared to write with {user}"),
            (Some(Grant::Read), Some(_)) => format!("'{table}' is shared to read with {user}"),
            (None, Some(_)) => format!("'{table}' is not shared with {user}"),
            (_, None) => format!(
                "everyone can still read '{table}', and it is not shared for writing with {user}"
            ),
        };
        options.report(&format!("{news} from version"), version)
    }
}

impl Transfer {
    pub(crate) fn run(self) -> Result<()> {
        let (Self { table, user, options }, store) = (&self, &self.options.store);
        let version = store.open()?.transfer(table, user, store.watch().call())?;
        options.report(&format!("'{table}' belongs to {user} from version"), version)
    }
}

impl Rename {
    pub(crate) fn run(self) -> Result<()> {
        let (Self { name, new, options }, store) = (&self, &self.options.store);
        let version = store.open()?.rename(name, new, store.watch().call())?;
        options.report(&format!("'{name}' is called '{new}' from version"), version)
    }
}

impl Quota {
    pub(crate) fn run(self) -> Result<()> {
        let (sky, user) = (self.store.open()?, self.user.as_deref());
        let user = user.or(self.everyone.then_some(EVERYONE));
        if let Some((user, mib)) = user.zip(self.set) {
            sky.set_quota(user, u64::from(mib) << 20, self.store.watch().call())?;
        }
        let space = sky.space(user, self.store.watch().call())?;
        if self.json {
            return terminal::print(json!(space));
        }
        let Space { user, used_bytes, quota_bytes, .. } = space;
        let [used, quota] = [used_bytes, quota_bytes].map(HumanBytes);
        terminal::print(format_args!("{user}: {used} of {quota}"))
    }
}
