//! `skyweave queries` and `cancel`: what is running, and stopping it.

use indicatif::HumanCount;
use serde_json::{Value, json};
use skyweave_client::Running;
use skyweave_error::Result;

use crate::arguments::StoreOptions;
use crate::terminal;

/// List your running queries or, with the admin right, everybody's
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave queries --url grpc+tls://gateway:7100")]
pub(crate) struct Queries {
    /// Print a JSON array instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    store: StoreOptions,
}

/// End a running query
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave cancel 5f0c2a9d41be --url grpc+tls://gateway:7100")]
pub(crate) struct Cancel {
    /// Its id, as `skyweave queries` shows it
    id: String,
    #[command(flatten)]
    store: StoreOptions,
}

impl Queries {
    pub(crate) fn run(self) -> Result<()> {
        let queries = self.store.open()?.queries(self.store.watch().call())?;
        if self.json {
            return terminal::print(queries.iter().map(to_json).collect::<Value>());
        }
        print_line(["ID", "USER", "AGE", "DONE", "ROWS", "QUESTION"].map(String::from))?;
        queries.into_iter().map(to_line).try_for_each(print_line)
    }
}

fn to_json(query: &Running) -> Value {
    json!({
        "id": query.id,
        "user": query.user,
        "question": query.question,
        "age_seconds": query.age.as_secs_f64(),
        "progress": query.progress,
        "rows": query.rows,
    })
}

fn to_line(Running { id, user, question, age, progress, rows }: Running) -> [String; 6] {
    let (age, done) = (format!("{}s", age.as_secs()), format!("{:.0}%", 100.0 * progress));
    [id, user.to_string(), age, done, HumanCount(rows).to_string(), terminal::inert(&question)]
}

fn print_line([id, user, age, done, rows, question]: [String; 6]) -> Result<()> {
    terminal::print(format_args!("{id:14}{user:12}{age:>7}{done:>6}{rows:>15}  {question}"))
}

impl Cancel {
    pub(crate) fn run(self) -> Result<()> {
        self.store.open()?.cancel(&self.id, self.store.watch().call())?;
        terminal::print_done(format_args!("query {} is cancelled", self.id))
    }
}
