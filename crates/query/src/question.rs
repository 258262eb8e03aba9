//! The ways to ask: a query of a fixed form, a statement in SQL, or a grouping.

use serde::{Deserialize, Serialize};
use skyweave_ledger::Version;

use crate::{Grouping, Query};

/// Anything whose answer is a table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a call has only one question")]
pub enum Question {
    /// A search or a match.
    Query(Query),
    /// SQL.
    Statement(Statement),
    /// Which rows of some catalogs are linked by chains of pairs.
    Groups(Grouping),
}

/// One read-only statement in SQL.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    /// The SQL.
    pub text: String,
    /// What it calls each of the tables that come with it and are not stored.
    #[serde(deserialize_with = "skyweave_ledger::lists::bounded")]
    pub uploads: Vec<String>,
    /// The snapshot to ask; the latest if none.
    pub at: Option<Version>,
    /// How its text is read.
    pub language: Language,
    /// Whether a client has made it as an [echo](Statement::echo), and no user has written it.
    pub echoes: bool,
}

/// What a statement may be written in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Language {
    /// DataFusion's SQL, with the sky's functions.
    Sql,
    /// The Virtual Observatory's dialect, which has `TOP` and shapes.
    Adql,
    /// SQL in which a quotient of integers keeps its fraction, as in the condition of a search.
    Filter,
}

impl Statement {
    /// A statement about the latest version of what is stored.
    pub fn new(text: impl Into<String>) -> Self {
        Self {
            text: text.into(),
            uploads: Vec::new(),
            at: None,
            language: Language::Sql,
            echoes: false,
        }
    }

    /// The statement by which a client sends back the rows of an answer, to save them.
    pub fn echo() -> Self {
        Self {
            uploads: vec!["rows_as_read".into()],
            echoes: true,
            ..Self::new("SELECT * FROM rows_as_read")
        }
    }

    /// Whether it is that one. It computes nothing, so its table may have larger rows than others may.
    pub fn is_echo(&self) -> bool {
        let echo = Self::echo();
        self.echoes && self.text == echo.text && self.uploads == echo.uploads
    }
}

impl Question {
    /// The snapshot to ask; the latest if none.
    pub fn at(&self) -> Option<Version> {
        let (Self::Query(Query { at, .. })
        | Self::Statement(Statement { at, .. })
        | Self::Groups(Grouping { at, .. })) = self;
        *at
    }

    /// The same question, about `version`.
    #[must_use]
    pub fn pinned(mut self, version: Version) -> Self {
        let (Self::Query(Query { at, .. })
        | Self::Statement(Statement { at, .. })
        | Self::Groups(Grouping { at, .. })) = &mut self;
        *at = Some(version);
        self
    }
}

impl From<Query> for Question {
    fn from(query: Query) -> Self {
        Self::Query(query)
    }
}

impl From<Statement> for Question {
    fn from(statement: Statement) -> Self {
        Self::Statement(statement)
    }
}
