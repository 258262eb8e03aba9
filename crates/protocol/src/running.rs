//! A query that is under way, as it is listed.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_query::{Query, Question, Source};

use crate::{Run, User, Want};

const MOST_SUMMARY_CHARACTERS: usize = 200;

/// A query that a gateway is running, or is about to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Running {
    /// What to cancel it by.
    pub id: String,
    /// Who asked.
    pub user: User,
    /// What they asked, in one line.
    pub question: String,
    /// How long ago.
    pub age: Duration,
    /// About how much of it is done, from 0 to 1.
    pub progress: f64,
    /// How many rows it has sent or counted.
    pub rows: u64,
}

impl Run {
    /// What is asked, in one line that is safe to show on another user's terminal.
    pub fn summary(&self) -> String {
        let question = match &self.question {
            Question::Query(query) => &describe(query),
            Question::Groups(grouping) => &format!("group {}", grouping.catalogs.join(", ")),
            Question::Statement(statement) => &statement.text,
        };
        let want = (self.want != Want::Rows).then(|| format!("{:?}:", self.want).to_lowercase());
        let words = question.split(|each: char| each.is_whitespace() || each.is_control());
        let words = want.as_deref().into_iter().chain(words).filter(|word| !word.is_empty());
        let characters = words.flat_map(|word| " ".chars().chain(word.chars())).skip(1);
        characters.take(MOST_SUMMARY_CHARACTERS).collect()
    }
}

fn describe(query: &Query) -> String {
    let name = |source: &Source| match source {
        Source::Catalog(name) => name.clone(),
        Source::Upload(_) => "an upload".into(),
    };
    let (left, place) = (name(&query.left), query.region.as_ref().map_or("", |_| " in a region"));
    let Some(join) = &query.join else { return format!("search {left}{place}") };
    let (right, arcsec) = (name(&join.right), join.radius.angle().arcsec() as f32);
    if query.within.is_some() {
        return format!("match {left} with the regions of {right}{place}");
    } else if join.radius == skyweave_sky::Radius::UNLIMITED {
        return format!("match {left} with the nearest in {right}{place}");
    }
    format!("match {left} with {right} at {arcsec}\"{place}")
}

#[cfg(test)]
mod tests {
    use skyweave_query::Statement;

    use super::*;

    #[test]
    fn a_summary_is_one_short_line_with_no_escapes() {
        let summary = |text: &str| Run::new(Statement::new(text), Want::Count).summary();
        assert_eq!(summary("select *\n  from\u{1b}[2J t"), "count: select * from [2J t");
        assert_eq!(summary(&"é".repeat(1000)).chars().count(), MOST_SUMMARY_CHARACTERS);
    }
}
