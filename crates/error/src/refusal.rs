//! What a request was refused for, as a type that code can decide by.

use std::fmt::{self, Display};
use std::ops::Deref;

use serde::{Deserialize, Serialize};

/// A message for people, and a subject for code. No decision reads the message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    /// What was wrong, and then the remedy.
    pub message: String,
    /// What it was about, if some caller needs to know.
    pub subject: Option<Subject>,
}

/// The things that a caller acts on, when a request has been refused for one of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// A row, which only the caller can find in its file.
    Row {
        /// Which of the tables that came with the call.
        table: usize,
        /// The row's number there.
        row: u64,
    },
    /// The match of a receipt that has this name.
    Match(String),
    /// A statement's lack of memory, for which other queries may be to blame.
    Memory,
    /// Rows that came while the sender looked whether its own were stored, so that it must look again.
    RowsCameMeanwhile,
    /// A key that does not stand for the rows that were sent with it.
    Key,
    /// The rows at these places of a batch, which its catalog once had. Only a sender that wants only new rows is told.
    RowsTakenOut(Vec<u64>),
}

impl From<String> for Refusal {
    fn from(message: String) -> Self {
        Self { message, subject: None }
    }
}

impl From<&str> for Refusal {
    fn from(message: &str) -> Self {
        message.to_owned().into()
    }
}

impl Deref for Refusal {
    type Target = str;

    fn deref(&self) -> &str {
        &self.message
    }
}

impl Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.message.fmt(formatter)
    }
}
