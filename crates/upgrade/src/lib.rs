//! Reads what earlier releases stored, once, and converts it to today's formats.
//!
//! No other crate knows an old rule or an old encoding of the ledger. This one has a frozen
//! copy of the last state machine that did. Its state becomes today's *by the names of its fields*,
//! so a new field with `#[serde(default)]` needs no change here.

mod backups;
mod etcd_files;
mod frozen;
mod log;
mod replay;
#[cfg(test)]
mod tests;

pub use backups::{NEWEST_OLD_BACKUP_FORMAT, convert_manifest};
pub use etcd_files::EtcdFiles;
pub use log::UpgradingLog;
