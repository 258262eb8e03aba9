//! The options that several commands share, each group with what it means.

mod association;
mod astrometry;
mod at;
mod columns;
mod gateway;
mod grouping;
mod limits;
mod output;
mod question;
mod reading;
mod receipt;
mod region;
mod sides;
mod store;
pub(crate) mod values;

pub(crate) use association::AssociationOptions;
pub(crate) use at::At;
pub(crate) use columns::ColumnOptions;
pub(crate) use gateway::GatewayOptions;
pub(crate) use grouping::GroupingOptions;
pub(crate) use limits::LimitOptions;
pub(crate) use output::OutputOptions;
pub(crate) use question::{Asked, QuestionOptions};
pub(crate) use reading::ReadingOptions;
pub(crate) use receipt::ReceiptOptions;
pub(crate) use region::RegionOptions;
pub(crate) use sides::{Searched, temporary_store};
pub(crate) use store::StoreOptions;
