//! The commands, one in each file.

mod backup;
mod bench;
mod catalogs;
mod change;
mod cluster;
mod cross_match;
mod export;
mod group;
mod history;
mod ingest;
mod kafka;
mod merge_objects;
mod nodes;
mod owning;
mod put_regions;
mod queries;
mod search;
mod secrets;
mod servers;
mod sql;
mod synth;
mod upgrade;
mod verify;
mod withdraw;

use std::process::ExitCode;

use skyweave_error::Result;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    Match(cross_match::Match),
    Ingest(ingest::Ingest),
    Search(search::Search),
    Group(group::Group),
    Sql(sql::Sql),
    Serve(servers::Serve),
    Export(export::Export),
    Catalogs(catalogs::Catalogs),
    Batches(history::Batches),
    Follow(history::Follow),
    #[command(subcommand)]
    Kafka(kafka::Kafka),
    Queries(queries::Queries),
    Cancel(queries::Cancel),
    Retract(change::Retract),
    Retain(change::Retain),
    Withdraw(withdraw::Withdraw),
    PutRegions(put_regions::PutRegions),
    MergeObjects(merge_objects::MergeObjects),
    Drop(change::Drop),
    Expire(change::Expire),
    Rename(owning::Rename),
    Share(owning::Share),
    Unshare(owning::Unshare),
    Transfer(owning::Transfer),
    Quota(owning::Quota),
    Backup(backup::Backup),
    Restore(backup::Restore),
    Verify(verify::Verify),
    #[command(subcommand)]
    Synth(synth::Synth),
    #[command(subcommand)]
    Cluster(cluster::Cluster),
    Health(nodes::Health),
    Join(nodes::Join),
    Drain(nodes::Drain),
    #[command(subcommand)]
    Upgrade(upgrade::Upgrade),
    Node(servers::Node),
    Gateway(servers::Gateway),
    Ledger(servers::Ledger),
    Secrets(secrets::Secrets),
    Token(secrets::Token),
    #[command(subcommand)]
    Bench(bench::Bench),
}

impl Command {
    pub(crate) fn run(self) -> Result<ExitCode> {
        match self {
            Self::Match(command) => command.run()?,
            Self::Ingest(command) => command.run()?,
            Self::Group(command) => command.run()?,
            Self::Search(command) => command.run()?,
            Self::Sql(command) => command.run()?,
            Self::Serve(command) => command.run()?,
            Self::Export(command) => command.run()?,
            Self::Catalogs(command) => command.run()?,
            Self::Batches(command) => command.run()?,
            Self::Follow(command) => command.run()?,
            Self::Kafka(command) => command.run()?,
            Self::Queries(command) => command.run()?,
            Self::Cancel(command) => command.run()?,
            Self::Retract(command) => command.run()?,
            Self::Retain(command) => command.run()?,
            Self::Withdraw(command) => command.run()?,
            Self::PutRegions(command) => command.run()?,
            Self::MergeObjects(command) => command.run()?,
            Self::Drop(command) => command.run()?,
            Self::Expire(command) => command.run()?,
            Self::Rename(command) => command.run()?,
            Self::Share(command) => command.run()?,
            Self::Unshare(command) => command.run()?,
            Self::Transfer(command) => command.run()?,
            Self::Quota(command) => command.run()?,
            Self::Backup(command) => command.run()?,
            Self::Restore(command) => command.run()?,
            Self::Verify(command) => return command.run(),
            Self::Synth(command) => command.run()?,
            Self::Cluster(command) => command.run()?,
            Self::Health(command) => return command.run(),
            Self::Join(command) => command.run()?,
            Self::Drain(command) => command.run()?,
            Self::Upgrade(command) => command.run()?,
            Self::Node(command) => command.run()?,
            Self::Gateway(command) => command.run()?,
            Self::Ledger(command) => command.run()?,
            Self::Secrets(command) => command.run()?,
            Self::Token(command) => command.run()?,
            Self::Bench(command) => return command.run(),
        }
        Ok(ExitCode::SUCCESS)
    }
}
